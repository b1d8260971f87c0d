package lowpriority

import (
	"runtime"
	"sync/atomic"
	"time"
)

// A Budget divides a process's processors among three classes of work. See journal/overload-classes.md.
//
//  1. Firings, their deliveries and all that they depend on use no queue. They only wait for one time slice of each
//     worker, because every other request is parked here and not in the runtime's FIFO queues. Only the deliveries of
//     large events take turns, so that one tenant's streams do not delay another's.
//  2. Small requests run in time slices. Between two of them, everything else that is ready runs.
//  3. Background tasks run in time slices too. Once they are sustained, they also wait until the first class has
//     delivered its events, and for the second class.
const (
	// shareRatio is the time that a class gives to higher ones, for each unit that it then gets itself. So a lower class
	// keeps a fifth of the processors, which is 8,000 queries a second on two.
	shareRatio = 4
	// deliveryShareRatio is the shareRatio of large deliveries, beside the small ones.
	deliveryShareRatio = 2
	// requestsPerProbe keeps a light load from paying for a poll with each request.
	requestsPerProbe = 8
	// burstDuration is the run time after which a background queue's work is sustained. It exceeds that of one query for
	// a whole slot, whose 50 ms a delivery to 10,000 streams would exceed.
	burstDuration = 25 * time.Millisecond
)

// Budget holds the queues that all servers of a process share.
type Budget struct {
	deliveries, requests *admission
	bulk                 Queue
	// waitForDeliveries is nil until SetDeliveryWait.
	waitForDeliveries atomic.Pointer[func()]
}

// NewBudget starts no goroutine and opens no descriptor.
func NewBudget() *Budget {
	b := &Budget{deliveries: newAdmission(deliveryShareRatio, 1), requests: newAdmission(shareRatio, requestsPerProbe)}
	b.bulk = b.NewQueue(runtime.GOMAXPROCS(0), TimeSlice)
	return b
}

// SetDeliveryWait sets the function that blocks while live events are being delivered.
func (b *Budget) SetDeliveryWait(waitForDeliveries func()) {
	b.waitForDeliveries.Store(&waitForDeliveries)
}

// AdmitRequest returns when it is the turn of a small request. The caller holds nothing afterwards, and can block.
func (b *Budget) AdmitRequest(flow Flow) { b.requests.waitForTurn(flow) }

// HasWaitingRequests reports whether a call of AdmitRequest is waiting.
func (b *Budget) HasWaitingRequests() bool { return b.requests.queue.hasWaiters() }

// AdmitDelivery is AdmitRequest for encoding or writing a part of a large live event.
func (b *Budget) AdmitDelivery(flow Flow) { b.deliveries.waitForTurn(flow) }

// RunBulkTask calls task in the background queue of large responses. It must take at most about 0.5 ms.
func (b *Budget) RunBulkTask(flow Flow, task func()) { b.bulk.RunFlowTask(flow, task) }

// GetBulkQueue returns the queue of RunBulkTask.
func (b *Budget) GetBulkQueue() Queue { return b.bulk }

// NewQueue returns a background queue, whose tasks do not wait behind those of another.
func (b *Budget) NewQueue(concurrency int, timeSlice time.Duration) Queue {
	return newQueue(concurrency, func(w *worker, task func()) {
		start := time.Now()
		if start.Sub(w.sliceStart) >= timeSlice {
			if w.isContended || w.load.isSustained(start) {
				b.waitForHigherClasses(w, max(w.load.lastDuration, timeSlice))
			}
			w.yieldProcessor()
			start = w.sliceStart
		}
		task()
		w.load.addTask(start, time.Now())
	})
}

// waitForHigherClasses gives the admission queues at most shareRatio times the runTime of the worker's last time slice.
func (b *Budget) waitForHigherClasses(w *worker, runTime time.Duration) {
	for start := time.Now(); b.hasWaitingAdmissions() && time.Since(start) < shareRatio*runTime; {
		if w.waitForPoll() != nil {
			break
		}
	}
	if waitForDeliveries := b.waitForDeliveries.Load(); waitForDeliveries != nil {
		(*waitForDeliveries)()
	}
}

func (b *Budget) hasWaitingAdmissions() bool {
	return b.HasWaitingRequests() || b.deliveries.queue.hasWaiters()
}

// workerLoad is a leaky bucket of run time, which drains at 1/shareRatio of the time between tasks.
type workerLoad struct {
	level, lastDuration time.Duration
	lastEnd             time.Time
}

func (l *workerLoad) getLevel(now time.Time) time.Duration {
	return max(l.level-now.Sub(l.lastEnd)/shareRatio, 0)
}

func (l *workerLoad) isSustained(now time.Time) bool { return l.getLevel(now) > burstDuration }

// addTask caps the level, so that the work stops being sustained 300 ms after its last task at the latest.
func (l *workerLoad) addTask(start, end time.Time) {
	l.lastDuration = min(end.Sub(start), shareRatio*burstDuration)
	l.level = min(l.getLevel(start)+l.lastDuration, shareRatio*burstDuration)
	l.lastEnd = end
}
