// Package firing turns duty sets into events. It owns the slot cursor, the reserved identities, the fences and the
// write that is on its way to the store.
//
// Invariant: an identity is reserved before its write, and published only if it is durable before the deadline.
package firing

import (
	"fmt"
	"math/rand/v2"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/record"
)

// Schedule is what the rest of the machine knows. Its methods have no side effect.
type Schedule interface {
	// GetSpec returns nil until the chain is known.
	GetSpec() *duty.ChainSpec
	GetRegistry() *dutyset.Registry
	GetDuties(dutyType duty.Type, slot duty.Slot) Duties
	// GetRootState judges the DependentRoot of a set that holds, or once held, the duties of dutyType in slot.
	GetRootState(dutyType duty.Type, slot duty.Slot, root duty.Root) RootState
	// IsPreviousEpochJustified reports whether an upstream has shown the epoch before epoch as justified.
	IsPreviousEpochJustified(epoch duty.Epoch) bool
}

// Duties describes the set that holds the duties of one type and slot.
type Duties struct {
	// Set is nil unless its root is in use. Another pointer is another set.
	Set         *dutyset.Set
	UsableSince clock.Instant
	// IsComplete is true if the duties of every managed validator are known.
	IsComplete bool
	IsVerified bool
	// PendingSince is zero unless the root is disputed or only pending views hold it. Due duties then wait.
	PendingSince clock.Instant
	// IsDisputed is true if an upstream has left the root.
	IsDisputed bool
}

// RootState relates a dependent root to the root in use.
type RootState uint8

// The states of a root.
const (
	// RootUnknown means that no root is in use yet.
	RootUnknown RootState = iota
	RootInUse
	RootReplaced
)

// Config holds the settings, and the state that a process starts with.
type Config struct {
	MaxDrift  time.Duration
	Retention time.Duration
	// HistoryLoss is empty if the store's history is complete, and otherwise describes why it is not.
	HistoryLoss string
	Random      *rand.Rand
}

// Effects lists what the caller must do after a step, in the order of the fields.
type Effects struct {
	// Publish is appended to the event log.
	Publish []record.Record
	// Store is executed, and its result is passed to CompleteOperation. At most one operation is in flight.
	Store *record.Operation
	// Prepare holds rows that are due soon. Encoding them ahead of time is optional.
	Prepare []*record.Rows
}

// ListChange accompanies a new validator list.
type ListChange struct {
	// Added names the new validators. It is nil if there is none.
	Added *record.Fence
}

// Firer holds the package's state. A step is BeginStep, at most one input, StartCursor, Advance and GetEffects.
type Firer struct {
	config   Config
	schedule Schedule
	// spec and now are those of the current step.
	spec    *duty.ChainSpec
	now     clock.Reading
	effects Effects
	// startedAt is the time of the first step, on the monotonic clock, which a step of the wall clock does not advance.
	startedAt time.Duration

	cursor     slotCursor
	batches    batchCache
	identities identityIndex
	fences     fenceState
	write      *pendingWrite
	storage    storageState
}

// New returns a Firer whose cursor has not started.
func New(config Config, schedule Schedule) *Firer { return &Firer{config: config, schedule: schedule} }

// BeginStep discards the effects of the last step.
func (f *Firer) BeginStep(now clock.Reading) {
	clear(f.effects.Publish)
	f.effects, f.now = Effects{Publish: f.effects.Publish[:0]}, now
	if f.startedAt == 0 {
		f.startedAt = now.Monotonic
		if f.config.HistoryLoss != "" {
			f.requestFence(record.Fence{})
		}
	}
}

// SetReading replaces the reading of the current step.
func (f *Firer) SetReading(now clock.Reading) { f.now = now }

// ChangeList fences the added validators. Schedule.GetRegistry returns the new list from this step on.
func (f *Firer) ChangeList(change ListChange) {
	if change.Added != nil {
		f.requestFence(*change.Added)
	}
}

// Cancel is the last input. Its effects can hold one store operation, to run after the one in flight.
func (f *Firer) Cancel() {
	f.abandonWrite(duty.ReasonCancelled)
	f.submitFinalOutcomes()
}

// Advance does whatever is due. It closes at most one slot, and returns false while the cursor may be behind.
func (f *Firer) Advance() (isCurrent bool) {
	if f.spec = f.schedule.GetSpec(); f.cursor.state == cursorUnset {
		return true
	}
	isCurrent = f.advanceCursor()
	f.submitStoreOperation()
	return isCurrent
}

// GetEffects returns the effects of the current step. They are valid until the next one.
func (f *Firer) GetEffects() Effects { return f.effects }

// NeedsJustification reports whether Schedule.IsPreviousEpochJustified(epoch) is awaited.
func (f *Firer) NeedsJustification(duty.Epoch) bool { return false }

// NextDeadline returns the time at which Advance next has work without an input.
func (f *Firer) NextDeadline() clock.Instant {
	next := deadline{now: f.getInstant(), at: clock.Never}
	if f.cursor.state != cursorUnset {
		f.addCursorDeadlines(&next)
		next.addInstant(f.storage.retryAt)
		next.addInstant(f.storage.maintenanceAt)
	}
	return next.at
}

// CheckInvariants returns an error if the current step has broken the package's invariant.
func (f *Firer) CheckInvariants() error {
	if f.write != nil {
		for _, r := range f.write.records {
			if isUndecided(r) && !f.identities.isReserved(r) {
				return fmt.Errorf("firing: %s record %s is being written, but its identities are not reserved", r.Header.Type, r.Header.ID)
			}
		}
	}
	for _, r := range f.effects.Publish {
		if header := &r.Header; header.Status == duty.Fired && !header.ClockLatest.Before(header.SlotEnd) {
			return fmt.Errorf("firing: %s record %s fired when latest was %s, but its slot ended at %s", header.Type, header.ID, header.ClockLatest, header.SlotEnd)
		}
	}
	return nil
}

func (f *Firer) getInstant() clock.Instant { return f.now.Elapsed }

// deadline finds the earliest of several times that are still ahead.
type deadline struct{ now, at clock.Instant }

func (d *deadline) addInstant(instant clock.Instant) {
	if instant > d.now {
		d.at = min(d.at, instant)
	}
}

func (d *deadline) addDelay(delay time.Duration) { d.addInstant(d.now.Add(delay)) }
