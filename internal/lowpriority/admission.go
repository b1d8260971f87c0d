package lowpriority

import (
	"runtime"
	"sync/atomic"
	"time"
)

const (
	// maxPollDelay is how long a ready socket may wait behind admitted work. It is also the shortest time slice.
	maxPollDelay = 2 * time.Millisecond
	// maxAdmissionSlice bounds the time slice after a long yield, such as a pause of the process.
	maxAdmissionSlice = 5 * time.Millisecond
	// minTaskCost is the least that a task counts toward the slice. Most of a gateway's work for a query comes later,
	// when the replicas have answered.
	minTaskCost = 60 * time.Microsecond
)

// admission paces goroutines that each run briefly and then block. They pass at once while a probe shows that the
// network is polled within maxPollDelay, because parking one costs a fifth of a small request. Otherwise they take turns
// in a queue of empty tasks. Such a task only makes the next one runnable, so its caller's work counts toward the slice.
type admission struct {
	queue Queue
	// passCount counts the goroutines that have passed at once. Each passesPerProbe of them start a probe.
	passCount      atomic.Int64
	passesPerProbe int64
	// probeStart is nil unless a probe waits for probePipe.
	probeStart atomic.Pointer[time.Time]
	probePipe  pollerPipe
}

// newAdmission returns an admission whose time slice is at least the preceding yield's length divided by ratio.
func newAdmission(ratio time.Duration, passesPerProbe int64) *admission {
	a := &admission{passesPerProbe: passesPerProbe}
	a.queue = newQueue(runtime.GOMAXPROCS(0), func(w *worker, task func()) {
		// A probe is also late after a long step of other work, which then counts as the worker's yield.
		if probeStart := a.probeStart.Load(); probeStart != nil && w.sliceStart.Before(*probeStart) {
			w.startSlice(*probeStart)
		}
		timeSlice := min(max(w.yieldDuration/ratio, maxPollDelay), maxAdmissionSlice)
		if max(time.Since(w.sliceStart), time.Duration(w.taskCount)*minTaskCost) >= timeSlice {
			w.yieldProcessor()
		}
		w.taskCount++
		task()
	})
	return a
}

func (a *admission) waitForTurn(flow Flow) {
	probeStart := a.probeStart.Load()
	switch {
	case a.queue.hasWaiters() || (probeStart != nil && time.Since(*probeStart) >= maxPollDelay):
		a.queue.RunFlowTask(flow, func() {})
	case probeStart == nil && a.passCount.Add(1)%a.passesPerProbe == 0:
		a.startProbe()
	}
}

func (a *admission) startProbe() {
	if a.probeStart.CompareAndSwap(nil, new(time.Now())) {
		go func() {
			_ = a.probePipe.waitForPoll() // Without free descriptors, the work only loses its lower priority.
			a.probeStart.Store(nil)
		}()
	}
}
