package actor

import (
	"time"

	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core"
	"bifrost.internal/dutyd/internal/exchange"
	"bifrost.internal/dutyd/internal/record"
)

// Clock reads the host's clocks. It is safe for concurrent use.
type Clock interface {
	Now() clock.Sample
	// NowWithKernel also reads Sample.Kernel. It is called only with the kernel time source.
	NowWithKernel() clock.Sample
}

// Driver provides the actor's timer, requests, event streams and tasks. No method blocks or calls Step before it
// returns.
type Driver interface {
	// ArmTimer replaces the pending expiry. An expiry is the input core.Wakeup.
	ArmTimer(delay time.Duration)
	// SendRequest starts a request. Its inputs are core.UploadProgressed, core.ResponseStarted and exchange.Response.
	SendRequest(request exchange.Request)
	// CancelRequest ends a request whose response is no longer needed.
	CancelRequest(requestID uint64)
	// OpenStream connects to an event stream. Its inputs are exchange.Event values, of which the last is StreamClosed.
	OpenStream(subscription exchange.Subscription)
	// CloseStream ends the connection of OpenStream.
	CloseStream(upstreamIndex int)
	// RunTask appends task to its queue. Each queue runs one task at a time, in order, and holds at most
	// MaxQueueLength.
	RunTask(task Task)
	// ObserveStep is called after each step of the machine, once its effects are applied. They are valid until it
	// returns.
	ObserveStep(input core.Input, effects *core.Effects)
}

// Queue identifies tasks that must not overlap. A task never waits for one of another queue.
type Queue uint8

// The queues.
const (
	// CommitQueue writes commits. No other write delays them.
	CommitQueue Queue = iota
	// BackgroundQueue maintains the store.
	BackgroundQueue
	// StateQueue writes the validator list and the duty sets.
	StateQueue
	// GapQueue stores the assignments of the gap before the start, and reads its misses.
	GapQueue
	// ListQueue builds validator lists.
	ListQueue
	// RuntimeQueue writes the marker's refreshes and the clock record.
	RuntimeQueue
	// EncodeQueue encodes batches ahead of their due time.
	EncodeQueue
	QueueCount
)

const (
	// MaxQueueLength bounds the tasks that wait in one queue.
	MaxQueueLength = 16
	// maxRuntimeTaskCount bounds the writes that wait for a stalled runtime directory.
	maxRuntimeTaskCount = 4
)

// UsesDataDirectory reports whether the queue's tasks wait for the disk of the data directory.
func (q Queue) UsesDataDirectory() bool { return q <= GapQueue }

// Task is work that can block or take long, and so runs outside Step.
type Task struct {
	Queue Queue
	// Operation is the store operation that Run executes, or nil. It must not be modified.
	Operation *record.Operation
	// Run returns an input for Step, or nil.
	Run func() core.Input
}

// continuation is the part of a task that Step runs. It can use the actor's state, and its error is fatal.
type continuation func() error

func (a *Actor) runTask(queue Queue, run func() continuation) {
	a.driver.RunTask(Task{Queue: queue, Run: func() core.Input {
		if next := run(); next != nil {
			return next
		}
		return nil
	}})
}

// tryRunTask runs a task without a result. It returns false, and does not run it, if queue holds limit such tasks.
func (a *Actor) tryRunTask(queue Queue, limit int32, run func()) bool {
	count := &a.optionalTaskCounts[queue]
	if count.Load() >= limit {
		return false
	}
	count.Add(1)
	a.runTask(queue, func() continuation {
		defer count.Add(-1)
		run()
		return nil
	})
	return true
}

// errorLog remembers whether a repeated task has failed, so that only the first error of a series is logged.
type errorLog struct{ isFailing bool }

func (a *Actor) logError(log *errorLog, message string, err error) {
	if err != nil && !log.isFailing && a.ctx.Err() == nil {
		a.config.Logger.Warn(message, "error", err)
	}
	log.isFailing = err != nil
}
