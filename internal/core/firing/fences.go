package firing

import (
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core/dutytable"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/record/stored"
)

// fenceRetentionEpochs is how long a fence is kept after its LastEpoch, in case another clock timestamps it again.
const fenceRetentionEpochs = 2

// fencer decides which duties another process can have fired, and owns the fences, the epoch locks and the marker.
type fencer struct {
	*stepContext
	fences []fence
	locks  []lock
	marker markerState
	// fencesLoadedAt is when a clock first timestamped the fences.
	fencesLoadedAt clock.Counter
	// savedSets holds the durable attester sets.
	savedSets []stored.Set
	// restrictionVersion changes whenever a fence or a lock blocks other duties.
	restrictionVersion int
	// isListUnconfirmed is the last ListChange.IsUnconfirmed.
	isListUnconfirmed bool
}

func newFencer(context *stepContext) fencer {
	sets := context.config.Start.Sets
	f := fencer{stepContext: context, marker: newMarkerState(sets)}
	f.applySavedSets(sets)
	return f
}

// fence blocks the duties that another process may have fired. DueBefore and LastEpoch are zero until the first
// confirmed clock reading. Unless IsDueOnly is set, it blocks whole slots, so it is independent of the other process's
// duty offsets and max-drift: every process fires only in a slot that has begun.
type fence struct {
	record.Fence
	commit commitNumber
	// cause says why the fence was requested. It is not stored, and loadFences restores only standbyCause.
	cause string
	// permission says whether PermittedRoot or PermitsAnyRoot applies in this process.
	permission rootPermission
	// checkedSets holds the sets that fenceMovedAttestations has applied to the fence's present DueBefore.
	checkedSets []*dutyset.Set
	// pendingLatest is the upper bound on the time of the request if the clock's pending votes show a lead, or zero.
	pendingLatest time.Time
	// hasMovedEpoch is true once this process has increased a LastEpoch that was already set.
	hasMovedEpoch bool
}

// hasTimes reports whether DueBefore is set. That includes a fence of format 1, which has times but no clock.
func (f *fence) hasTimes() bool { return !f.DueBefore.IsZero() }

// loadFences loads the stored fences, and requests a new one if this start follows a history loss or a downtime.
func (f *fencer) loadFences() {
	f.fencesLoadedAt = f.now.Counter
	start := &f.config.Start
	for _, entry := range start.Fences {
		loaded := fence{Fence: entry}
		if entry.IsDueOnly {
			loaded.cause = standbyCause
		}
		f.fences = append(f.fences, loaded)
	}
	f.limitLastEpochs()
	switch {
	case start.Marker.IsEmptied:
		// The stored list can hold a validator that has been on another node since, so it counts as added.
		f.requestFence(record.Fence{}, f.startedAt, start.HistoryLoss)
	case start.HistoryLoss != "":
		f.requestFence(record.Fence{Exemption: f.findExemption()}, f.startedAt, start.HistoryLoss)
	case f.hasEmptyLists():
		// Each later validator gets the fence of its addition or handover.
	case !f.marker.isContinuous || f.getUncountedDowntime() > 0 || f.now.Ambiguous:
		f.requestStandbyFence(f.startedAt)
	}
}

// requestFence adds a fence that covers whatever another process could have fired until requestedAt.
func (f *fencer) requestFence(requested record.Fence, requestedAt clock.Counter, cause string) {
	requested.Clock = record.FenceClock{BootID: f.config.Start.BootID, Counter: time.Duration(requestedAt)}
	f.fences = append(f.fences, fence{Fence: requested, commit: f.commits.requestCommit(), cause: cause})
}

// addFence adds a fence that has its times.
func (f *fencer) addFence(added record.Fence, cause string) {
	f.fences = append(f.fences, fence{Fence: added, commit: f.commits.requestCommit(), cause: cause})
	f.restrictionVersion++
}

// limitLastEpochs limits each LastEpoch to the epoch of DueBefore, and must be called after each change of the spec. A
// LastEpoch that was computed with too short a slot duration can be years ahead.
func (f *fencer) limitLastEpochs() {
	for index := range f.fences {
		if fence := &f.fences[index]; fence.hasTimes() {
			fence.LastEpoch = min(fence.LastEpoch, f.spec.EpochOf(f.spec.SlotAt(fence.DueBefore)))
		}
	}
}

// listFences returns the stored form of each fence.
func (f *fencer) listFences() (fences []record.Fence) {
	for index := range f.fences {
		fences = append(fences, f.fences[index].Fence)
	}
	return fences
}

// getHistoryLossEnd returns the latest DueBefore among the fences of a history loss, or zero.
func (f *fencer) getHistoryLossEnd() (end time.Time) {
	for index := range f.fences {
		if fence := &f.fences[index]; fence.IsOfHistoryLoss() && fence.DueBefore.After(end) {
			end = fence.DueBefore
		}
	}
	return end
}

// appendUnsaved adds the locks and fences that are not durable to commit. Each fence must have its times.
func (f *fencer) appendUnsaved(commit *record.Commit) {
	for index := range f.locks {
		switch l := &f.locks[index]; {
		case f.isDurable(l.commit):
		case f.canWriteLock(l.Epoch):
			commit.Locks, l.mayBeStored = append(commit.Locks, l.Lock), true
		default:
			l.commit = f.commits.getNextCommit()
		}
	}
	for index := range f.fences {
		if fence := &f.fences[index]; !f.isDurable(fence.commit) {
			commit.Fences = append(commit.Fences, fence.Fence)
		}
	}
}

func (f *fencer) hasFenceWithoutTimes() bool {
	return slices.ContainsFunc(f.fences, func(fence fence) bool { return !fence.hasTimes() })
}

// isExempt reports whether the store had a confirmed lock of the fence's last epoch when the fence was requested.
func (f *fencer) isExempt(fence *fence) bool {
	return fence.Exemption.Epoch == fence.LastEpoch &&
		slices.ContainsFunc(f.locks, func(l lock) bool { return l.LockID == fence.Exemption })
}

// blocksEpoch reports whether the fence blocks all attestations of its last epoch under the root in use.
func (f *fencer) blocksEpoch(fence *fence) bool {
	return f.coversEpoch(fence) && fence.permission != permissionGranted
}

// coversEpoch reports whether another process can have attested in the fence's last epoch under an unknown root. A
// standby that takes over inside an epoch is fenced for that epoch or bound by this store's lock, but one that took
// over earlier can have attested under any root. A fence from before genesis has no epoch.
func (f *fencer) coversEpoch(fence *fence) bool {
	ranAtEpochStart := fence.IsDueOnly && fence.FirstSlot >= f.spec.FirstSlot(fence.LastEpoch)
	return !ranAtEpochStart && !f.isExempt(fence) && fence.DueBefore.After(f.spec.GenesisTime)
}

// getFenceEnd returns the start of the first slot in which the fence blocks no duty of dutyType.
func (f *fencer) getFenceEnd(fence *fence, dutyType duty.Type) time.Time {
	slot := f.spec.SlotAt(fence.DueBefore)
	// An attestation is slashable, and a standby can have an earlier offset.
	blocksWholeSlots := !fence.IsDueOnly || dutytable.IsUniquePerEpoch(dutyType)
	mayHaveFired := blocksWholeSlots || f.getIdealTime(dutyType, slot).Before(fence.DueBefore.Add(standbyClockMargin))
	if mayHaveFired && f.spec.SlotStart(slot).Before(fence.DueBefore) {
		slot++
	}
	if dutytable.IsUniquePerEpoch(dutyType) && f.blocksEpoch(fence) {
		slot = max(slot, f.spec.FirstSlot(fence.LastEpoch+1))
	}
	return f.spec.SlotStart(slot)
}

// findFirstUnfencedSlot returns the latest end among the fences that block no attestation in slot.
func (f *fencer) findFirstUnfencedSlot(slot duty.Slot) (firstSlot duty.Slot) {
	for index := range f.fences {
		if endSlot := f.spec.SlotAt(f.getFenceEnd(&f.fences[index], duty.Attester)); endSlot <= slot {
			firstSlot = max(firstSlot, endSlot)
		}
	}
	return firstSlot
}

// markFencedAndLocked excludes the rows that a fence or a lock blocks. set is their source, or nil.
func (f *fencer) markFencedAndLocked(dutyType duty.Type, slot duty.Slot, set *dutyset.Set, exclusions *exclusionList) {
	rows := exclusions.rows
	f.markUnconfirmed(exclusions)
	for index := range f.fences {
		fence := &f.fences[index]
		if !f.spec.SlotStart(slot).Before(f.getFenceEnd(fence, dutyType)) {
			continue
		}
		for rowIndex, validator := range rows.Validators {
			if fence.CoversValidator(validator, rows.Definitions[rowIndex].PublicKey) {
				exclusions.markRow(rowIndex, excludedByFence)
			}
		}
	}
	if dutytable.IsUniquePerEpoch(dutyType) {
		f.markLocked(slot, set, exclusions)
	}
}
