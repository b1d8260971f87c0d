package core

import (
	"time"

	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core/dispatch"
	"bifrost.internal/dutyd/internal/core/firing"
	"bifrost.internal/dutyd/internal/core/miss"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/exchange"
	"bifrost.internal/dutyd/internal/record/stored"
)

// Input is one of Wakeup, Cancel, ReplaceValidators, ReplaceUpstreams, UploadProgressed, ResponseStarted,
// exchange.Response, exchange.Event, record.Result, firing.BackgroundResult, firing.StateSaved, firing.GapMisses and
// clock.Measurement.
type Input any

// Wakeup says that time may have passed. It can arrive early, late or without cause.
type Wakeup struct{}

// Cancel is the last input. Its effects can hold one operation for each lane of the store, to run after the one in
// flight.
type Cancel struct{}

// ReplaceValidators installs a new validator list.
type ReplaceValidators struct {
	// Registry must derive from the registry of the latest snapshot.
	Registry *dutyset.Registry
	Change   firing.ListChange
}

// UploadProgressed says that a request whose body takes seconds to send has sent a further part.
type UploadProgressed struct{ RequestID uint64 }

// ResponseStarted says that the first or a further part of a successful response has arrived.
type ResponseStarted struct{ RequestID uint64 }

// Effects lists what the caller must do after a step, in the order of the fields.
type Effects struct {
	// Reading is the clock reading that the step used.
	Reading clock.Reading
	// Snapshot replaces the snapshot that answers queries, unless it is nil.
	Snapshot *Snapshot
	firing.Effects
	// State replaces what the store holds for the next start, unless it is nil. Its List is zero.
	State *stored.State
	// Changes holds the requests to send and to cancel. Their responses are inputs.
	dispatch.Changes
	// OpenStreams are opened. Each must end with a StreamClosed input.
	OpenStreams []exchange.Subscription
	// CloseStreams holds upstream indices.
	CloseStreams []int
	// WakeAfter is the delay after which the next step is needed.
	WakeAfter time.Duration
	// PastRoot decides whether the stored sets of the epoch before the start are canonical.
	PastRoot miss.PastRoot
	// Fatal is set if the configuration cannot work on the upstreams' chain. The caller then cancels.
	Fatal error
}
