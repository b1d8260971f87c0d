package lowpriority

import "sync"

// FlowLimiter runs a bounded number of each flow's tasks at a time, in FIFO order. Flows share nothing, so unlike in a
// Queue, a task can wait for the network. It does not lower a task's priority.
type FlowLimiter struct {
	concurrency int

	mutex sync.Mutex
	flows map[Flow]*flowTasks
}

type flowTasks struct {
	semaphore chan struct{}
	// count includes the waiting tasks. The limiter's mutex guards it.
	count int
}

// NewFlowLimiter returns a limiter that runs concurrency tasks of each flow at a time.
func NewFlowLimiter(concurrency int) *FlowLimiter {
	return &FlowLimiter{concurrency: concurrency, flows: map[Flow]*flowTasks{}}
}

// RunFlowTask calls task once the flow is under its limit.
func (l *FlowLimiter) RunFlowTask(flow Flow, task func()) {
	semaphore := l.addToCount(flow, 1)
	defer l.addToCount(flow, -1)
	semaphore <- struct{}{}
	defer func() { <-semaphore }()
	task()
}

func (l *FlowLimiter) addToCount(flow Flow, delta int) (semaphore chan struct{}) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	tasks := l.flows[flow]
	if tasks == nil {
		tasks = &flowTasks{semaphore: make(chan struct{}, l.concurrency)}
		l.flows[flow] = tasks
	}
	tasks.count += delta
	if tasks.count == 0 {
		delete(l.flows, flow)
	}
	return tasks.semaphore
}

// CountWaiters returns the number of the flow's tasks that have not started.
func (l *FlowLimiter) CountWaiters(flow Flow) int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if tasks := l.flows[flow]; tasks != nil {
		return max(tasks.count-l.concurrency, 0)
	}
	return 0
}
