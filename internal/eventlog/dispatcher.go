package eventlog

import (
	"runtime"
	"time"

	"bifrost.internal/dutyd/internal/lowpriority"
)

// The publisher signals the dispatcher, a goroutine that runs from the first wait of a cursor until none is open. It
// takes batches of cursors from the notifier's queues, with a helper on each other processor while more are queued.
// Each of them delivers the events itself if the cursor can take them without blocking, and otherwise starts or wakes
// the subscriber's goroutine. So no delivery depends on another subscriber's speed. See journal/peak-load.md.
const (
	// wakeBatchSize also bounds the subscribers that are runnable at once. The Go scheduler has no priorities, so the
	// actor would otherwise wait in a run queue behind all of them.
	wakeBatchSize = 16
	// deliveryTimeSlice is how long deliveries run before they give way to queries. After a longer yield they run for
	// deliveryShareRatio times its length, up to maxDeliveryTimeSlice, so that their share does not depend on the others.
	deliveryTimeSlice    = time.Millisecond
	deliveryShareRatio   = 3
	maxDeliveryTimeSlice = 8 * time.Millisecond
	// maxDutyTimeSlice applies instead while duties are queued, because their deadline outranks a query's 50 ms.
	maxDutyTimeSlice = 32 * time.Millisecond
)

// signalDispatcher never blocks, and does not take the mutex.
func (n *notifier) signalDispatcher() {
	select {
	case n.signal <- struct{}{}:
	default:
	}
}

// stopDispatcher also wakes every cursor without resume functions.
func (n *notifier) stopDispatcher() {
	n.mutex.Lock()
	n.isStopped = true
	for _, cursor := range n.cursors {
		cursor.unpark()
	}
	n.mutex.Unlock()
	n.signalDispatcher()
	n.dispatcher.Wait()
}

func (n *notifier) runDispatcher() {
	for n.serveQueues(); n.continueDispatching(); n.serveQueues() {
		<-n.signal
	}
}

// continueDispatching returns false if the dispatcher must exit.
func (n *notifier) continueDispatching() bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.isDispatching = n.hasQueuedCursors() || (!n.isStopped && len(n.cursors) > 0)
	if n.hasQueuedCursors() {
		n.signalDispatcher()
	}
	return n.isDispatching
}

func (n *notifier) runHelper() {
	n.serveQueues()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.helperCount--
}

// serveQueues returns once no cursor is queued.
func (n *notifier) serveQueues() {
	var buffer [wakeBatchSize]*Cursor
	for sliceStart, timeSlice := time.Now(), deliveryTimeSlice; ; {
		cursors, hasMore := n.takeBatch(buffer[:0])
		hasRunnableSubscriber := false
		for _, cursor := range cursors {
			switch {
			case cursor.resume == nil:
				hasRunnableSubscriber = true
			case !cursor.tryResume():
				hasRunnableSubscriber = true
				go cursor.resume()
			}
		}
		switch {
		case !hasMore:
			return
		case time.Since(sliceStart) >= timeSlice:
			timeSlice = n.yieldProcessor(timeSlice)
			sliceStart = time.Now()
		case hasRunnableSubscriber:
			runtime.Gosched()
		}
	}
}

// yieldProcessor returns the next time slice. That is at most twice lastSlice, so that the queries that have waited for
// one long step of other work do not wait for a long slice too.
func (n *notifier) yieldProcessor(lastSlice time.Duration) time.Duration {
	start := time.Now()
	n.yields.YieldProcessor()
	timeSlice := min(max(deliveryShareRatio*time.Since(start), deliveryTimeSlice), 2*lastSlice)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.hasQueuedDuties() {
		return min(timeSlice, maxDutyTimeSlice)
	}
	return min(timeSlice, maxDeliveryTimeSlice)
}

// takeBatch unparks the next cursors and appends them to the empty cursors, up to its capacity.
func (n *notifier) takeBatch(cursors []*Cursor) (_ []*Cursor, hasMore bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.enqueueEvents(); len(n.priorityQueue) == 0 {
		n.enqueuePendingRows()
	}
	for len(cursors) < cap(cursors) {
		cursor := n.dequeueCursor()
		if cursor == nil {
			break
		}
		if cursor.unpark() {
			cursors = append(cursors, cursor)
		}
	}
	if !n.hasQueuedDuties() {
		n.dutiesDrained.releaseWaiters()
	}
	if !n.hasQueuedCursors() {
		n.broadcastDrained.releaseWaiters()
		return cursors, false
	}
	processorCount := runtime.GOMAXPROCS(0)
	if n.yields == (lowpriority.Queue{}) {
		n.yields = lowpriority.NewQueue(processorCount, 0)
	}
	if n.helperCount < processorCount-1 {
		n.helperCount++
		n.dispatcher.Go(n.runHelper)
	}
	return cursors, true
}

// drainSignal is nil while nobody waits for it. The notifier's mutex guards it.
type drainSignal chan struct{}

func (s *drainSignal) releaseWaiters() {
	if *s != nil {
		close(*s)
		*s = nil
	}
}

// waitForSignal returns at once unless the dispatcher runs and isQueued returns true.
func (n *notifier) waitForSignal(signal *drainSignal, isQueued func() bool) {
	n.mutex.Lock()
	if !n.isDispatching || !isQueued() {
		n.mutex.Unlock()
		return
	}
	if *signal == nil {
		*signal = make(drainSignal)
	}
	drained := *signal
	n.mutex.Unlock()
	<-drained
}

func (n *notifier) waitUntilDrained() { n.waitForSignal(&n.dutiesDrained, n.hasQueuedDuties) }

// WaitForBroadcast is WaitForLiveDeliveries for slot events and notices too.
func (l *Log) WaitForBroadcast() {
	l.notifier.waitForSignal(&l.notifier.broadcastDrained, l.notifier.hasQueuedCursors)
}
