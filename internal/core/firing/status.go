package firing

import (
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
)

// Status holds what can keep duties from firing. The fields after HasStarted are zero until the cursor has started.
type Status struct {
	StoreError error
	// OperationAge is how long the operation of the commit queue has been in flight, or zero.
	OperationAge             time.Duration
	HasCommitted, HasStarted bool
	// Fences holds the fences that still block a duty.
	Fences []FenceStatus
	// RevokedUntil is duty.StoreStatus.RevokedUntil.
	RevokedUntil time.Time
	// HistoryLoss is the newest one of this boot, or nil.
	HistoryLoss *HistoryLoss
	// IsSlotFenced is true if a fence blocks every duty of the cursor's slot.
	IsSlotFenced bool
	// PrecedesHandover is true until the first slot of validators that a handover has added.
	PrecedesHandover bool
	// IsTakingOver is true during the takeover delay, in which nothing fires.
	IsTakingOver bool
	// Slot and Epoch are those of the cursor. IsJustified is true if the previous epoch has been shown as justified.
	Slot        duty.Slot
	Epoch       duty.Epoch
	IsJustified bool
	// IsLocked is true if Epoch has a lock, and IsLockConfirmed once that would exempt from the fence of a reboot.
	// IsLockUnusable is true if it names a damaged set or another root than the one in use, and so blocks attestations.
	IsLocked, IsLockConfirmed, IsLockUnusable bool
	// BlocksMovedAttestations is true while a remaining attestation is fenced because another root put it in a
	// downtime.
	BlocksMovedAttestations bool
	// HasMissedDeadline is true if a slow sync has cost duties, and no fast one has followed.
	HasMissedDeadline bool
	// HasRecordInFlight is true from the submission of a record as fired until its publication, while a clock is in
	// use.
	HasRecordInFlight bool
	// IsCatchingUp is true while the cursor is over an epoch behind the clock.
	IsCatchingUp bool
	// IsClosingPausedSlots is true after a pause, until the slots that have ended in it are reported. Nothing fires
	// meanwhile.
	IsClosingPausedSlots bool
	// DroppedSince is the start of the slots without outcomes that end at the CompleteSince of the last commit.
	DroppedSince time.Time
	// HasUnsavedOutcomes is true until a commit has the last miss or abort.
	HasUnsavedOutcomes bool
	// Uptime is the time since the first step.
	Uptime time.Duration
}

// FenceStatus describes a fence. End is the start of the first slot in which it blocks nothing, and ProposalEnd that of
// the first in which it blocks only attestations.
type FenceStatus struct {
	End, ProposalEnd time.Time
	IsGlobal         bool
	// IsOfMovedAttestations is true for a fence that Status.BlocksMovedAttestations describes.
	IsOfMovedAttestations bool
	Cause                 string
	// Names holds the fence's Indices and PublicKeys, which must not be modified.
	Names record.Fence
}

// GetStatus returns the status as of the last step.
func (f *Firer) GetStatus() Status {
	status := Status{
		StoreError: f.storage.lastError, HasCommitted: f.commits.hasCommitted, HasStarted: f.cursor.state != cursorUnset,
	}
	status.Uptime, status.HasMissedDeadline = f.now.Counter.Sub(f.startedAt), f.storage.hasMissedDeadline
	if f.storage.inFlight != nil {
		status.OperationAge = f.now.Elapsed.Sub(f.storage.submittedAt)
	}
	if !status.HasStarted {
		return status
	}
	status.Epoch, status.IsJustified = f.getEpoch(), f.schedule.IsPreviousEpochJustified(f.getEpoch())
	status.Slot = f.cursor.slot
	status.HasUnsavedOutcomes = len(f.storage.outcomes.records) > 0
	status.DroppedSince = f.storage.outcomes.droppedSince
	status.IsCatchingUp = f.canAdvanceCursor() && f.getStartDelay(f.cursor.slot+duty.Slot(f.spec.SlotsPerEpoch)+1) <= 0
	status.IsClosingPausedSlots = f.canAdvanceCursor() && f.cursor.resumeAt != 0 && f.getDeadlineDelay(f.cursor.slot) <= 0
	isSubmitted := func(p pendingRecord) bool { return p.Header.Status == duty.Fired && !p.isRecovered }
	status.HasRecordInFlight = f.canAdvanceCursor() && slices.ContainsFunc(f.pending, isSubmitted)
	f.fencer.fillStatus(&status)
	return status
}

// fillStatus sets the fields that describe fences and locks. It reads status.Epoch.
func (f *fencer) fillStatus(status *Status) {
	status.PrecedesHandover = f.precedesHandover(f.cursor.slot)
	status.IsTakingOver = f.getTakeoverDelay() > 0
	status.HistoryLoss = f.findLastHistoryLoss()
	if _, end := f.getLostEpochEnds(); end.After(f.now.Earliest) {
		status.RevokedUntil = end
	}
	for index := range f.fences {
		// The cursor leaves an epoch before the estimate does, and drops the lock that has exempted from the fence.
		fence := &f.fences[index]
		if fence.IsHandover && !f.blocksEpoch(fence) { // It blocks only duties of the old node.
			continue
		}
		end := f.getFenceEnd(fence, duty.Attester)
		if !fence.IsOfAttestation() && end.After(f.now.Estimate) && end.After(f.spec.EpochStart(status.Epoch)) {
			status.Fences = append(status.Fences, FenceStatus{
				end, f.getFenceEnd(fence, duty.Proposer), fence.IsGlobal(), f.isOfMovedAttestations(fence),
				f.describeFence(fence), record.Fence{Indices: fence.Indices, PublicKeys: fence.PublicKeys},
			})
		}
		if fence.IsGlobal() && f.blocksEveryType(fence, f.cursor.slot) {
			status.IsSlotFenced = true
		}
	}
	inUse := f.schedule.GetSet(duty.Attester, f.cursor.slot)
	if l := f.findLock(status.Epoch); l != nil {
		status.IsLocked, status.IsLockConfirmed = true, l.IsConfirmed && f.isDurable(l.commit)
		status.IsLockUnusable = l.set == nil || inUse != nil && inUse.DependentRoot != l.set.DependentRoot
	}
	status.BlocksMovedAttestations = inUse != nil && f.blocksMovedAttestations(inUse)
}

func (f *fencer) blocksEveryType(fence *fence, slot duty.Slot) bool {
	for dutyType := range duty.TypeCount {
		if !f.getFenceEnd(fence, dutyType).After(f.spec.SlotStart(slot)) {
			return false
		}
	}
	return true
}

// GetFenceEnd returns the start of the first slot in which no fence blocks a duty of dutyType, or zero without a fence.
func (f *Firer) GetFenceEnd(dutyType duty.Type) (lastEnd time.Time) {
	for index := range f.fencer.fences {
		if end := f.fencer.getFenceEnd(&f.fencer.fences[index], dutyType); end.After(lastEnd) {
			lastEnd = end
		}
	}
	return lastEnd
}
