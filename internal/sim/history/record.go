// Package history holds the observations of a simulation run, in memory or in files.
//
// Every time in a record is a true time since genesis; a file stores it in microseconds. Operators, subscribers,
// upstreams and faults are indices into the run's plan. Only the Event records of one subscriber need to be appended
// in order.
package history

import (
	"time"

	"bifrost.internal/dutyd/duty"
)

// Manifest identifies the run and the shard that wrote a file.
type Manifest struct {
	// Scenario is the scenario's YAML, with all defaults resolved.
	Scenario    string
	Seed        uint64
	GenesisTime time.Time
	Shard       string
	IsUpgrade   bool
	// IsGateway says that the indices in the file's records refer to the plan's Gateways.
	IsGateway bool
	// StartedAt orders the files of a shard that was restarted.
	StartedAt time.Duration
}

// Record is a pointer to one of the record types in this file.
type Record any

// Outcome is the part of an event that both subscribers and the store report.
type Outcome struct {
	Slot          duty.Slot
	Type          duty.Type
	Status        duty.Status
	Reason        duty.Reason
	Voided        bool
	DependentRoot duty.Root
	Validators    []duty.ValidatorIndex
	// Digest is zero if the event had no definitions.
	Digest Digest
	// NodeFiredAt is the event's fired_at minus genesis: a reading of the node's wall clock, not true time.
	NodeFiredAt time.Duration
}

func newOutcome(event *duty.Event, genesisTime time.Time) Outcome {
	outcome := Outcome{
		Slot: event.Slot, Type: event.Type, Status: event.Status, Reason: event.Reason, Voided: event.Voided,
		DependentRoot: event.DependentRoot, Validators: event.Validators, Digest: ComputeDigest(event.Definitions...),
	}
	if !event.FiredAt.IsZero() {
		outcome.NodeFiredAt = event.FiredAt.Sub(genesisTime)
	}
	return outcome
}

// Event is a slot or duty event that a subscriber received.
type Event struct {
	Subscriber int
	ReceivedAt time.Duration
	Kind       duty.EventKind
	ID         duty.EventID
	Outcome
}

// ReadErrorKind is the Kind of an Event which says that the node could not read the rest of the stream's current slot.
const ReadErrorKind duty.EventKind = "read_error"

// NewEvent returns the record of a received event.
func NewEvent(subscriber int, receivedAt time.Duration, event *duty.Event, genesisTime time.Time) *Event {
	return &Event{subscriber, receivedAt, event.Kind, event.ID, newOutcome(event, genesisTime)}
}

// Subscription states that a subscriber requested another range than the plan's checked slots.
type Subscription struct {
	Subscriber          int
	FirstSlot, LastSlot duty.Slot
}

// StoreRead states that an operator's store was listed from FirstSlot on. Append it after the listing's Stored
// records. List each store at the end of the run, before its directory is wiped or restored, and before retention
// prunes a record that is not listed yet. Listings may overlap.
type StoreRead struct {
	Operator int
	// ReadAt is the time at which the listing started.
	ReadAt    time.Duration
	FirstSlot duty.Slot
}

// Stored is one duty event in a listing of an operator's store.
type Stored struct {
	Operator int
	// ReadAt equals the ReadAt of the listing's StoreRead.
	ReadAt time.Duration
	ID     duty.EventID
	Outcome
}

// NewStored returns the record of a stored event.
func NewStored(operator int, readAt time.Duration, event *duty.Event, genesisTime time.Time) *Stored {
	return &Stored{Operator: operator, ReadAt: readAt, ID: event.ID, Outcome: newOutcome(event, genesisTime)}
}

// Query is one duty query and its answer.
type Query struct {
	Operator int
	Type     duty.Type
	Slot     duty.Slot
	// Validator is the queried validator or, if IsClusterQuery, any validator of the queried cluster.
	Validator      duty.ValidatorIndex
	IsClusterQuery bool
	// IsSlotQuery says that the answer covers all validators of the operator, of which Validator is one.
	IsSlotQuery bool
	// ScheduledAt is the time at which the open-loop generator should have sent the query.
	ScheduledAt, SentAt, ReceivedAt time.Duration

	// Error is set if there was no valid answer.
	Error         string
	Status        duty.Status
	Reason        duty.Reason
	DependentRoot duty.Root
	// Digest covers the answer's definitions, and is zero if there are none.
	Digest Digest
}

// Readiness is an answer of a gateway's /readyz, which was computed between SentAt and ReceivedAt.
type Readiness struct {
	Operator           int
	SentAt, ReceivedAt time.Duration
	IsReady            bool
}

// ProcessAction is a step in the lifecycle of an operator's process.
type ProcessAction string

// The process actions.
const (
	ProcessStarted    ProcessAction = "started"
	ProcessTerminated ProcessAction = "terminated" // SIGTERM or SIGINT was sent.
	ProcessKilled     ProcessAction = "killed"     // SIGKILL was sent.
	ProcessExited     ProcessAction = "exited"
)

// Process is the start or exit of an operator's process, or a signal that ends it.
type Process struct {
	Operator int
	// At is read immediately before a start or a signal, and immediately after an exit.
	At     time.Duration
	Action ProcessAction
	// ExitCode applies to ProcessExited. It is -1 if a signal ended the process.
	ExitCode int
}

// Fault is the time at which a driver in real time had applied, or had reverted, a fault of the plan on one target.
type Fault struct {
	Index, Target int
	At            time.Duration
	IsEnd         bool
}

// Notice states that a process received a head event or a duty response which names Root as R(Boundary), the root of
// the last block before that epoch. For a chain_reorg event, both are zero. Only a driver that carries the upstreams'
// messages can record it.
type Notice struct {
	Operator, Upstream int
	ReceivedAt         time.Duration
	Boundary           duty.Epoch
	Root               duty.Root
	IsEvent            bool
}

// Resources is a sample of one operator's resource use. A value that was not measured is zero.
type Resources struct {
	Operator int
	At       time.Duration
	// CPUTime is the user and system time since the process started.
	CPUTime                             time.Duration
	RSSBytes, PeakRSSBytes, DiskBytes   int64
	GoroutineCount, FileDescriptorCount int64
}

// UpstreamRequests counts the requests that an upstream received in the second that starts at At.
type UpstreamRequests struct {
	Upstream int
	At       time.Duration
	// RejectedCount is the part of RequestCount that exceeded the upstream's capacity.
	RequestCount, RejectedCount int64
}

// Lateness states that a timer of the runner, due at At, was served Delay later. It measures stalls of the runner or
// its host. Append the worst sample of each second, and every sample of at least 10 ms.
type Lateness struct {
	At, Delay time.Duration
}

// ClockOffset is a measurement of the host's clock minus the reference clock. The runner subtracts Offset from every
// time that it records, so only Uncertainty remains as an error of those times.
type ClockOffset struct {
	At, Offset, Uncertainty time.Duration
}
