package firing

import (
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core/dutytable"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/record"
)

// fenceRetentionEpochs is how long a fence is kept after its LastEpoch, in case another clock timestamps it again.
const fenceRetentionEpochs = 2

// fence blocks duties whose history is unknown. It has no times until a clock is in use. Except after a downtime, it
// blocks whole slots: whatever its offsets and its max-drift, another process fires only in a slot that has certainly
// begun.
type fence struct {
	record.Fence
	commit commitNumber
	// cause says why the fence was requested. The store keeps only that of a downtime.
	cause string
	// permission says whether PermittedRoot or PermitsAnyRoot applies in this process.
	permission rootPermission
	// checkedSets holds the sets that fenceMovedAttestations has applied to the fence's present DueBefore.
	checkedSets []*dutyset.Set
	// pendingLatest is the latest time of the request by evidence about the clock that is still undecided, or zero.
	pendingLatest time.Time
}

// hasTimes is true for a fence of format 1, which has times but no clock.
func (f *fence) hasTimes() bool { return !f.DueBefore.IsZero() }

// loadFences takes over the stored fences, and requests that of this start.
func (f *Firer) loadFences() {
	f.fencesLoadedAt = f.now.Counter
	start := &f.config.Start
	for _, stored := range start.Fences {
		// Under a wrong, shorter slot duration that has since been replaced, an earlier process counted epochs years
		// ahead.
		stored.LastEpoch = min(stored.LastEpoch, f.spec.EpochOf(f.spec.SlotAt(stored.DueBefore)))
		loaded := fence{Fence: stored}
		if stored.IsDueOnly {
			loaded.cause = standbyCause
		}
		f.fences = append(f.fences, loaded)
	}
	switch {
	case start.Marker.IsEmptied:
		// The stored list can hold a validator that has been on another node since, so it counts as added.
		f.requestFence(record.Fence{}, f.startedAt, start.HistoryLoss)
	case start.HistoryLoss != "":
		f.requestFence(record.Fence{Exemption: f.findExemption()}, f.startedAt, start.HistoryLoss)
	case !f.marker.isContinuous || f.getUncountedDowntime() > 0 || f.now.Ambiguous:
		f.requestStandbyFence()
	}
}

// requestFence adds a fence that covers whatever another process could have fired until requestedAt.
func (f *Firer) requestFence(requested record.Fence, requestedAt clock.Counter, cause string) {
	requested.Clock = record.FenceClock{BootID: f.config.Start.BootID, Counter: time.Duration(requestedAt)}
	f.fences = append(f.fences, fence{Fence: requested, commit: f.storage.requestCommit(), cause: cause})
}

// appendUnsavedKeyFence appends a fence of the keys that attest in r under an index that the saved list does not give
// them. The next process knows attestations only by index, and its lookup can return another one.
func (f *Firer) appendUnsavedKeyFence(fences []record.Fence, r *record.Record) []record.Fence {
	saved := f.list.savedRegistry
	if !dutytable.IsUniquePerEpoch(r.Header.Type) || saved == nil || saved.HasSameMembers(f.schedule.GetRegistry()) {
		return fences
	}
	validators := saved.ListUnmatchedKeys(r.Rows.Definitions)
	if len(validators) == 0 {
		return fences
	}
	fence := record.NewFence(validators)
	fence.DueBefore, fence.LastEpoch, fence.FirstSlot = r.Header.SlotStart, r.Header.Epoch, r.Header.Slot
	return append(fences, fence)
}

// hasLostHistory reports whether this start has requested the fence of a history loss.
func (f *Firer) hasLostHistory() bool {
	return slices.ContainsFunc(f.fences, func(fence fence) bool {
		return fence.IsGlobal() && !fence.IsDueOnly && clock.Counter(fence.Clock.Counter) == f.startedAt
	})
}

func (f *Firer) hasFenceWithoutTimes() bool {
	return slices.ContainsFunc(f.fences, func(fence fence) bool { return !fence.hasTimes() })
}

// isExempt reports whether the store had a confirmed lock of the fence's last epoch when the fence was requested.
func (f *Firer) isExempt(fence *fence) bool {
	return fence.Exemption.Epoch == fence.LastEpoch &&
		slices.ContainsFunc(f.locks, func(l lock) bool { return l.LockID == fence.Exemption })
}

// blocksEpoch reports whether the fence blocks all attestations of its last epoch under the root in use.
func (f *Firer) blocksEpoch(fence *fence) bool {
	return f.coversEpoch(fence) && fence.permission != permissionGranted
}

// coversEpoch reports whether another process can have attested in the fence's last epoch under an unknown root. A
// standby that takes over inside an epoch is fenced for that epoch or bound by this store's lock, but one that took
// over earlier can have attested under any root. A fence from before genesis has no epoch.
func (f *Firer) coversEpoch(fence *fence) bool {
	ranAtEpochStart := fence.IsDueOnly && fence.FirstSlot >= f.spec.FirstSlot(fence.LastEpoch)
	return !ranAtEpochStart && !f.isExempt(fence) && fence.DueBefore.After(f.spec.GenesisTime)
}

// getFenceEnd returns the start of the first slot in which the fence blocks no duty of dutyType.
func (f *Firer) getFenceEnd(fence *fence, dutyType duty.Type) time.Time {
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
func (f *Firer) findFirstUnfencedSlot(slot duty.Slot) (firstSlot duty.Slot) {
	for index := range f.fences {
		if endSlot := f.spec.SlotAt(f.getFenceEnd(&f.fences[index], duty.Attester)); endSlot <= slot {
			firstSlot = max(firstSlot, endSlot)
		}
	}
	return firstSlot
}

// markFencedAndLocked excludes the rows that a fence or a lock blocks. set is their source, or nil.
func (f *Firer) markFencedAndLocked(dutyType duty.Type, slot duty.Slot, set *dutyset.Set, exclusions *exclusionList) {
	rows := exclusions.rows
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
