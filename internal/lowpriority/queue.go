// Package lowpriority runs the work of HTTP clients so that it delays neither a firing nor a query.
package lowpriority

import (
	"sync"
	"sync/atomic"
	"time"
)

// TimeSlice is the usual time slice of a queue, which adds to the latency of a query.
const TimeSlice = 250 * time.Microsecond

// Queue runs tasks at a lower priority than all other goroutines, a bounded number at a time. Flows take turns, and
// each flow's tasks run in FIFO order.
//
// The Go scheduler has no priorities. But a processor polls the network only when it has no goroutine to run, so a
// goroutine that waits for a readable pipe resumes after the runnable ones, and together with the queries and timers
// that became ready meanwhile. A plain semaphore hands the processor from task to task, and the network is then polled
// every 10 ms. See journal/expensive-requests.md.
type Queue struct{ *queueState }

type queueState struct {
	// executeTask calls task, and first yields the processor if the worker's time slice has ended.
	executeTask func(w *worker, task func())

	mutex       sync.Mutex
	idleWorkers []*worker
	waiters     waiterTable
	// waiterCount can be read without the mutex.
	waiterCount atomic.Int64
}

// worker is the permit to run one task. It passes from task to task.
type worker struct {
	pollerPipe
	// sliceStart is the end of the last yield, and taskCount counts the admissions since then.
	sliceStart time.Time
	taskCount  int
	// yieldDuration is the length of the last yield.
	yieldDuration time.Duration
	// isContended is true if the current task has waited for the worker.
	isContended bool
	load        workerLoad
}

// NewQueue returns a queue that runs concurrency tasks at a time, which yield after timeSlice.
func NewQueue(concurrency int, timeSlice time.Duration) Queue {
	return newQueue(concurrency, func(w *worker, task func()) {
		if time.Since(w.sliceStart) >= timeSlice {
			w.yieldProcessor()
		}
		task()
	})
}

func newQueue(concurrency int, executeTask func(*worker, func())) Queue {
	state := &queueState{executeTask: executeTask}
	for range concurrency {
		state.idleWorkers = append(state.idleWorkers, &worker{})
	}
	return Queue{state}
}

// RunFlowTask calls task, which must be short and must not wait for a client.
func (q Queue) RunFlowTask(flow Flow, task func()) {
	acquired := q.acquireWorker(flow)
	defer q.releaseWorker(acquired)
	q.executeTask(acquired, task)
}

// RunTask is RunFlowTask for the zero Flow.
func (q Queue) RunTask(task func()) { q.RunFlowTask(Flow{}, task) }

// YieldProcessor gives a loop the queue's priority, if nothing else runs that loop concurrently.
func (q Queue) YieldProcessor() { q.RunTask(func() {}) }

func (q *queueState) acquireWorker(flow Flow) *worker {
	q.mutex.Lock()
	if lastIndex := len(q.idleWorkers) - 1; lastIndex >= 0 {
		idle := q.idleWorkers[lastIndex]
		q.idleWorkers = q.idleWorkers[:lastIndex]
		q.mutex.Unlock()
		idle.isContended = false
		return idle
	}
	granted := q.waiters.addWaiter(flow)
	q.waiterCount.Add(1)
	q.mutex.Unlock()
	return <-granted
}

func (q *queueState) releaseWorker(released *worker) {
	q.mutex.Lock()
	granted := q.waiters.takeWaiter()
	if granted == nil {
		q.idleWorkers = append(q.idleWorkers, released)
	} else {
		q.waiterCount.Add(-1)
	}
	q.mutex.Unlock()
	if granted != nil {
		released.isContended = true
		granted <- released
	}
}

// CountWaiters returns the number of the flow's tasks that wait for their turn.
func (q Queue) CountWaiters(flow Flow) int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if entry := q.waiters.flows[flow]; entry != nil {
		return len(entry.waiters)
	}
	return 0
}

func (q *queueState) hasWaiters() bool {
	return q.waiterCount.Load() > 0
}

// yieldProcessor starts a new time slice.
func (w *worker) yieldProcessor() {
	start := time.Now()
	_ = w.waitForPoll() // Without free descriptors, the task only loses its lower priority.
	w.startSlice(start)
}

func (w *worker) startSlice(yieldStart time.Time) {
	w.sliceStart = time.Now()
	w.taskCount = 0
	w.yieldDuration = w.sliceStart.Sub(yieldStart)
}
