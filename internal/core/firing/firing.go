// Package firing turns duty sets into events. It owns the slot cursor, the reserved identities, the fences, the
// epoch locks and the records that are on their way to the store.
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
	"bifrost.internal/dutyd/internal/record/stored"
)

// Schedule is what the rest of the machine knows. Its methods have no side effect.
type Schedule interface {
	// GetSpec returns nil until the chain is known.
	GetSpec() *duty.ChainSpec
	GetRegistry() *dutyset.Registry
	// IsLookupRecent reports whether the validators that the last lookup did not find certainly have no duties.
	IsLookupRecent() bool
	GetDuties(dutyType duty.Type, slot duty.Slot) Duties
	// GetSet returns Duties.Set at a fraction of the cost. Each step asks for it dozens of times.
	GetSet(dutyType duty.Type, slot duty.Slot) *dutyset.Set
	// GetWaitingSince returns zero unless the root has a view conflict or only pending views hold it. Due duties then
	// wait. It returns clock.Never while the root has a pending conflict or an evidence conflict, because only the end
	// of the vote ends that wait.
	GetWaitingSince(dutyType duty.Type, slot duty.Slot) clock.Instant
	// GetRootState classifies the DependentRoot of a set that holds, or once held, the duties of dutyType in slot.
	GetRootState(dutyType duty.Type, slot duty.Slot, root duty.Root) RootState
	// HasConflictingRoot reports whether an upstream holds a final root other than root for the attesters of epoch.
	// An upstream of another chain does, because a new store can bind to it.
	HasConflictingRoot(epoch duty.Epoch, root duty.Root) bool
	// IsRootUnanimous reports whether every upstream has reported root for the attesters of epoch to this process.
	IsRootUnanimous(epoch duty.Epoch, root duty.Root) bool
	// ListKnownSets returns the sets of the current and the next epoch as of the previous step, also those not in use.
	ListKnownSets() []stored.Set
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
	// HasViewConflict is true if an upstream has left the root.
	HasViewConflict bool
	// HasEvidenceConflict is true if the root would lose the vote by evidence that is not confirmed yet. Its duties do
	// not fire.
	HasEvidenceConflict bool
	// HasForkConflict is true if the type exists only under a fork that the vote has neither adopted nor refuted.
	HasForkConflict bool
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
	// CommitLead is how long before its due time a record is saved.
	CommitLead time.Duration
	Start      stored.Start
	Random     *rand.Rand
}

// Effects lists what the caller must do after a step.
type Effects struct {
	// Publish is appended to the event log.
	Publish []record.Record
	// Store is executed, and its result is passed to CompleteOperation. At most one operation is in flight.
	Store *record.Operation
	// Background is executed beside Store, and its result is a BackgroundResult. At most one is in flight.
	Background *record.Operation
	// RefreshesMarker is true if the marker must record that the process is running now.
	RefreshesMarker bool
	// Prepare holds rows that are due soon. Encoding them ahead of time is optional.
	Prepare []*record.Rows
}

// ListChange accompanies a new validator list.
type ListChange struct {
	// Added names the new validators. It is nil if there is none.
	Added *record.Fence
	// Handover holds the fences that another node's answer gives the validators of Added, or none.
	Handover []record.Fence
	// Generation numbers the lists of this process. That of the store is 0.
	Generation uint64
	// IsUnconfirmed is true for a stored list that its source has not confirmed since a downtime. Its validators can be
	// on another node, so nothing fires, and the downtime lasts until a ListChange without it.
	IsUnconfirmed bool
}

// BackgroundResult completes Effects.Background.
type BackgroundResult struct{ Err error }

// StateSaved says that a validator list and duty sets are durable.
type StateSaved struct {
	ListID record.ListID
	// Generation is that of the ListChange that the list belongs to.
	Generation uint64
	// Registry has the lookup results of the list.
	Registry *dutyset.Registry
	Sets     []stored.Set
}

// ApplySavedState lets the next commit name the saved list, and a lock name the saved sets.
func (f *Firer) ApplySavedState(s StateSaved) {
	if s.ListID != f.list.id || s.Generation != f.list.savedGeneration {
		f.list.id, f.list.savedGeneration, f.list.commit = s.ListID, s.Generation, f.commits.requestCommit()
	}
	f.list.savedRegistry = s.Registry
	f.fencer.applySavedSets(s.Sets)
}

// Firer holds the package's state. A step is BeginStep, at most one input, ProcessDueWork and GetEffects.
type Firer struct {
	stepContext
	effects Effects
	fencer  fencer

	storage    storageState
	background backgroundState
	history    historyState
	batches    batchCache
	identities identityIndex
	report     epochReport
	// pending is in the order of publication.
	pending []pendingRecord
}

// New returns a Firer whose cursor has not started.
func New(config Config, schedule Schedule) *Firer {
	f := &Firer{stepContext: stepContext{
		config: config, schedule: schedule,
		list: listState{id: config.Start.ListID, savedRegistry: config.Start.List.Registry},
	}}
	f.fencer = newFencer(&f.stepContext)
	f.config.Start.State = stored.State{}
	return f
}

// BeginStep discards the effects of the last step.
func (f *Firer) BeginStep(now clock.Reading) {
	isFirstStep := f.now.Wall.IsZero()
	clear(f.effects.Publish)
	f.effects, f.now = Effects{Publish: f.effects.Publish[:0]}, now
	if isFirstStep {
		f.startedAt = now.Counter
		f.fencer.measureDowntime()
	}
}

// ReplaceChain continues on the corrected chain that Schedule.GetSpec now returns, which has the same genesis time. The
// cursor, the identities and the records stay. Earlier fences counted other epochs, so a new one blocks the current
// epoch.
func (f *Firer) ReplaceChain() {
	const cause = "the beacon nodes' majority has corrected the chain"
	f.storage.needsRebind = true
	if f.cursor.state == cursorUnset {
		f.config.Start.HistoryLoss = cause
		return
	}
	f.abortRecords(f.cursor.slot+1, duty.ReasonReorg)
	f.batches, f.effects.Prepare = batchCache{}, nil
	clear(f.cursor.beforeAddition[:])
	f.spec = f.schedule.GetSpec()
	f.fencer.limitLastEpochs()
	f.fencer.requestFence(record.Fence{}, f.now.Counter, cause)
}

// SetReading replaces the reading of the current step.
func (f *Firer) SetReading(now clock.Reading) { f.now = now }

// ApplyListChange fences the added validators. Schedule.GetRegistry returns the old list until it has returned.
func (f *Firer) ApplyListChange(change ListChange) {
	f.list.generation = change.Generation
	f.fencer.setListUnconfirmed(change.IsUnconfirmed)
	if !f.applyHandover(change.Handover) && change.Added != nil {
		f.fencer.requestFence(*change.Added, f.now.Counter, "validators were added")
		if f.cursor.state != cursorUnset {
			f.retainDutiesBeforeAddition()
		}
	}
}

// FenceReassignedKeys fences validators, which can be none, that a lookup has moved to another index.
func (f *Firer) FenceReassignedKeys(validators []duty.Validator) {
	if len(validators) == 0 {
		return
	}
	const cause = "a lookup has changed the indices of validators"
	reassigned := record.NewFence(validators)
	f.fencer.requestFence(reassigned, f.now.Counter, cause)
	// A record that was saved ahead has the former indices, and can be of a slot that follows that fence.
	if count := len(f.pending); count > 0 {
		header := &f.pending[count-1].Header
		reassigned.DueBefore, reassigned.LastEpoch = header.SlotEnd, header.Epoch
		f.fencer.addFence(reassigned, cause)
	}
}

// Cancel is the last input. Its effects can hold one more commit, to run after the one in flight.
func (f *Firer) Cancel() {
	f.abortRecords(f.cursor.slot+1, duty.ReasonCancelled)
	f.effects.RefreshesMarker = f.fencer.canRefreshMarker()
	if f.cursor.state == cursorUnset || f.storage.needsRebind {
		return
	}
	// Without a commit since its end, the previous slot would be part of the next gap.
	needsCommit := f.hasUnsavedState() || f.storage.lastSlot < f.cursor.slot
	if f.history.isLoaded && needsCommit && !f.fencer.hasFenceWithoutTimes() {
		f.effects.Store = f.newCommit() // The commit in flight can fail, so this one repeats its content.
	}
}

// ProcessDueWork does whatever is due. It closes at most one slot, and GetNextDeadline is then the present.
func (f *Firer) ProcessDueWork() {
	f.spec = f.schedule.GetSpec()
	if f.spec != nil && f.now.Confirmed {
		f.startCursor()
		f.fencer.assignFenceTimes()
	}
	if f.cursor.state != cursorUnset {
		f.fencer.updateRootPermissions()
		f.fencer.fenceMovedAttestations()
		f.advanceCursor()
		f.submitBackgroundWork()
	}
	f.effects.RefreshesMarker = f.fencer.refreshMarker(len(f.pending) > 0 || len(f.effects.Publish) > 0)
	f.submitCommit()
}

// GetEffects returns the effects of the current step. They are valid until the next one.
func (f *Firer) GetEffects() Effects { return f.effects }

// GetNextDeadline returns the time at which ProcessDueWork next has work without an input.
func (f *Firer) GetNextDeadline() clock.Instant {
	next := clock.Never
	if b := &f.background; f.cursor.state != cursorUnset {
		next = f.getCursorDeadline().GetNext(f.now.Elapsed, b.maintenanceAt)
	}
	return next.GetNext(f.now.Elapsed, f.storage.retryAt, f.fencer.getMarkerDeadline())
}

// CheckInvariants returns an error if the current step has broken the package's invariant.
func (f *Firer) CheckInvariants() error {
	for _, p := range f.pending {
		if p.canFire() && !f.identities.isReserved(p.Record) {
			return fmt.Errorf("firing: %s record %s is being written, but its identities are not reserved",
				p.Header.Type, p.Header.ID)
		}
	}
	for _, r := range f.effects.Publish {
		if header := &r.Header; header.Status == duty.Fired && !r.IsExpired && !f.now.Latest.Before(header.SlotEnd) {
			return fmt.Errorf("firing: %s record %s fired when latest was %s, but its slot ended at %s",
				header.Type, header.ID, f.now.Latest, header.SlotEnd)
		}
	}
	return nil
}
