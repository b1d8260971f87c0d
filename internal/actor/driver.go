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

// Driver runs what an actor cannot. No method blocks or calls Step before it returns.
type Driver interface {
	// ArmTimer replaces the pending expiry. An expiry is the input core.Wakeup.
	ArmTimer(delay time.Duration)
	// SendRequest starts a request. Its inputs are core.ResponseStarted and exchange.Response.
	SendRequest(request exchange.Request)
	// CancelRequest ends a request whose response is no longer needed.
	CancelRequest(requestID uint64)
	// OpenStream connects to an event stream. Its inputs are exchange.Event values, of which the last is StreamClosed.
	OpenStream(subscription exchange.Subscription)
	// CloseStream ends the connection of OpenStream.
	CloseStream(upstreamIndex int)
	// RunTask appends task to its queue. Each queue runs one task at a time, in order, and holds at most MaxQueueLength.
	RunTask(task Task)
	// ObserveStep follows each step of the machine, once its effects are applied. They are valid until it returns.
	ObserveStep(input core.Input, effects *core.Effects)
}

// Queue identifies tasks that must not overlap. A task never waits for one of another queue.
type Queue uint8

// The queues.
const (
	// CommitQueue writes the history.
	CommitQueue Queue = iota
	// StateQueue writes what only makes the next start faster.
	StateQueue
	// ListQueue builds and records validator lists.
	ListQueue
	// ClockQueue writes the clock record.
	ClockQueue
	// EncodeQueue encodes batches ahead of their due time.
	EncodeQueue
	QueueCount
)

// MaxQueueLength bounds the tasks that wait in one queue. It holds the batches of two slots.
const MaxQueueLength = 16

// UsesDataDirectory reports whether the queue's tasks wait for the disk of the data directory.
func (q Queue) UsesDataDirectory() bool { return q == CommitQueue || q == StateQueue }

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
