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

// fenceRetentionEpochs is how long a fence is kept after its LastEpoch, in case another clock dates it again.
const fenceRetentionEpochs = 2

// fence bars duties whose history is unknown. It has no times until a clock is in use. Except after a downtime, it
// bars whole slots: whatever its offsets and its max-drift, another process fires only in a slot that has certainly begun.
type fence struct {
	record.Fence
	commit commitNumber
	// cause says why the fence was requested. The store keeps only that of a downtime.
	cause string
	// permission says whether PermittedRoot or PermitsAnyRoot applies in this process.
	permission rootPermission
	// checkedSets holds the sets that fenceMovedAttestations has applied to the fence's present DueBefore.
	checkedSets []*dutyset.Set
	// awaitsDates is true from a step in which the fence is recent and a lead is pending or deferred, until that has been applied.
	awaitsDates bool
	// leadCommit is the first commit with the last postponement by the Date headers, or 0.
	leadCommit commitNumber
	// tentativeEnds holds each type's end on the later of two clocks, while either can be the right one. It is not stored.
	tentativeEnds [duty.TypeCount]time.Time
}

// hasTimes is true for a fence of format 1, which has times but no clock.
func (f *fence) hasTimes() bool { return !f.DueBefore.IsZero() }

// loadFences takes over the stored fences, and requests that of this start.
func (f *Firer) loadFences() {
	f.fencesLoadedAt = f.now.Counter
	start := &f.config.Start
	// A reading has both only if the previous process stopped while a fence awaited the vote on a lead.
	inheritsLead := f.now.Record.HasUndecidedLead && f.now.Accepted.DateLead > 0
	for _, stored := range start.Fences {
		// Under a wrong, shorter slot duration that has since been replaced, an earlier process counted epochs years ahead.
		stored.LastEpoch = min(stored.LastEpoch, f.spec.EpochOf(f.spec.SlotAt(stored.DueBefore)))
		since := f.now.Record.UndecidedSince
		hasWaited := stored.Clock.BootID == start.BootID && (since == 0 || clock.Counter(stored.Clock.Counter) >= since)
		loaded := fence{Fence: stored, awaitsDates: inheritsLead && hasWaited}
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
	case !f.marker.isContinuous || f.getUncountedDowntime() > 0 || f.mayFollowAPause():
		f.requestStandbyFence()
	}
}

// requestFence adds a fence that covers whatever another process could have fired until requestedAt.
func (f *Firer) requestFence(requested record.Fence, requestedAt clock.Counter, cause string) {
	requested.Clock = record.FenceClock{BootID: f.config.Start.BootID, Counter: time.Duration(requestedAt)}
	f.fences = append(f.fences, fence{Fence: requested, commit: f.storage.requestCommit(), cause: cause})
}

// appendUnsavedKeyFence appends a fence of the keys that attest in r under an index that the saved list does not give them.
// The next process knows attestations only by index, and its lookup can return another one.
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

// assignFenceTimes dates each fence of this boot that the clock in use has not dated yet, never earlier than before. After
// a reboot the clock can be hours slow, and a fence that it has dated bars nothing once it is corrected. No date is final,
// because the upstreams can share that error.
func (f *Firer) assignFenceTimes() {
	for index := range f.fences {
		fence, clockID := &f.fences[index], int64(f.now.Accepted.ID)
		if fence.hasTimes() && fence.Clock.BootID != f.config.Start.BootID {
			continue
		}
		requestedAt := clock.Counter(fence.Clock.Counter)
		if !fence.hasTimes() || fence.Clock.ClockID != clockID || f.endsBeforeDates(fence) {
			if dueBefore := f.getDueBefore(requestedAt); dueBefore.After(fence.DueBefore) {
				if fence.hasTimes() && f.getDateLead(requestedAt) > 0 {
					fence.leadCommit = f.storage.getNextCommit()
				}
				fence.DueBefore, fence.LastEpoch, fence.commit = dueBefore, f.getLastEpoch(requestedAt), f.storage.requestCommit()
				fence.checkedSets = nil
				f.assignPermittedRoot(fence)
				f.restrictionVersion++
			}
		}
		fence.Clock.ClockID, fence.awaitsDates = clockID, f.mustAwaitDates(requestedAt)
		f.updateTentativeEnds(fence)
	}
	f.fences = slices.DeleteFunc(f.fences, func(fence fence) bool {
		return f.isDurable(fence.commit) && fence.LastEpoch+fenceRetentionEpochs < f.getEpoch()
	})
}

// endsBeforeDates reports whether the Date headers, or a later wall clock that awaits its selection, move the fence into a later
// slot or epoch. A smaller change needs no commit.
func (f *Firer) endsBeforeDates(fence *fence) bool {
	requestedAt := clock.Counter(fence.Clock.Counter)
	return (f.now.Accepted.DateLead > 0 || f.mayFollowAPause()) && f.isRecentRequest(requestedAt) &&
		(f.spec.SlotAt(f.getDueBefore(requestedAt)) > f.spec.SlotAt(fence.DueBefore) || f.getLastEpoch(requestedAt) > fence.LastEpoch)
}

// isRecentRequest is true for a head's greatest age after a fence's first date, or its request by an earlier process, and until a vote of the Date
// headers that began by then has ended. A clock that jumps ahead later, on this host or an upstream's, must not revive the
// fence for good unless it is selected.
func (f *Firer) isRecentRequest(requestedAt clock.Counter) bool {
	for index := range f.fences {
		if fence := &f.fences[index]; fence.awaitsDates && clock.Counter(fence.Clock.Counter) == requestedAt {
			return true
		}
	}
	datedAt := requestedAt
	if requestedAt >= f.startedAt {
		datedAt = max(requestedAt, f.fencesLoadedAt)
	}
	return f.now.Counter.Sub(datedAt) <= clock.GetMaxHeadAge(f.spec)
}

// GetClockRecord returns the reading's record for the next process. It names the oldest fence that awaits the vote on a lead,
// or whose postponement by that lead is not durable. Each later fence is at least as recent.
func (f *Firer) GetClockRecord() clock.Record {
	r := f.now.Record
	if f.cursor.state == cursorUnset {
		return r
	}
	r.HasUndecidedLead, r.UndecidedSince = false, 0
	for index := range f.fences {
		fence := &f.fences[index]
		isUndecided := fence.awaitsDates && f.now.Record.HasUndecidedLead || !f.isDurable(fence.leadCommit)
		if requestedAt := clock.Counter(fence.Clock.Counter); isUndecided && (!r.HasUndecidedLead || requestedAt < r.UndecidedSince) {
			r.HasUndecidedLead, r.UndecidedSince = true, requestedAt
		}
	}
	return r
}

// deferDateLead runs while the clock is unconfirmed. It keeps a fence recent until a confirmed reading applies the lead.
func (f *Firer) deferDateLead() {
	if f.now.Accepted.DateLead == 0 && !f.now.Record.HasUndecidedLead {
		return
	}
	for index := range f.fences {
		if fence := &f.fences[index]; fence.Clock.BootID == f.config.Start.BootID {
			fence.awaitsDates = f.isRecentRequest(clock.Counter(fence.Clock.Counter))
		}
	}
}

// mustAwaitDates is false for an old fence while no Date is ahead: the previous process has fired without one too.
func (f *Firer) mustAwaitDates(requestedAt clock.Counter) bool {
	isOld := f.now.Counter.Sub(requestedAt) > clock.GetMaxHeadAge(f.spec)
	return f.now.Elapsed < f.now.DatesPendingUntil && (!isOld || f.now.Record.HasUndecidedLead && f.isRecentRequest(requestedAt))
}

// updateTentativeEnds makes a fence of any age bar what it would if the later of two clocks were selected. A slot whose
// deadline passes in the wait for the Date headers counts as fenced too, because another process can have fired in it.
func (f *Firer) updateTentativeEnds(fence *fence) {
	for dutyType := range duty.TypeCount {
		var end time.Time
		if f.now.Ambiguous {
			end = f.getPostponedEnd(fence.Fence, 0, dutyType)
		}
		if f.barsDuringVote(fence) {
			end = f.getPostponedEnd(fence.Fence, clock.GetMaxHeadAge(f.spec), dutyType)
		}
		if slot := f.cursor.slot; f.mayBePostponedOver(fence, dutyType, slot) && f.getDeadlineDelay(slot) <= 0 && !end.After(f.spec.SlotStart(slot)) {
			end = f.spec.SlotStart(slot + 1)
		}
		if !end.Equal(fence.tentativeEnds[dutyType]) {
			fence.tentativeEnds[dutyType] = end
			f.restrictionVersion++
		}
	}
}

// getPostponedEnd returns the end of a fence of this boot if a clock that is lead ahead of the reading dated it.
func (f *Firer) getPostponedEnd(stored record.Fence, lead time.Duration, dutyType duty.Type) time.Time {
	postponed, requestedAt := fence{Fence: stored}, clock.Counter(stored.Clock.Counter)
	postponed.DueBefore, postponed.LastEpoch = f.getDueBefore(requestedAt).Add(lead), f.spec.EpochOf(f.spec.SlotAt(f.getLatestAt(requestedAt).Add(lead)))
	return f.getFenceEnd(&postponed, dutyType)
}

// barsDuringVote is true for a fence of some validators while a Date is ahead. A wait would delay the other validators too.
func (f *Firer) barsDuringVote(fence *fence) bool {
	return fence.awaitsDates && !fence.IsGlobal() && f.now.Record.HasUndecidedLead
}

func (f *Firer) mayBePostponedOver(fence *fence, dutyType duty.Type, slot duty.Slot) bool {
	return fence.awaitsDates && f.spec.SlotStart(slot).Before(f.getPostponedEnd(fence.Fence, clock.GetMaxHeadAge(f.spec), dutyType))
}

// getDateDelay returns how long the duties of a type and slot still wait for Date headers that can extend a fence over them.
func (f *Firer) getDateDelay(dutyType duty.Type, slot duty.Slot) time.Duration {
	for index := range f.fences {
		if fence := &f.fences[index]; !f.barsDuringVote(fence) && f.mayBePostponedOver(fence, dutyType, slot) {
			return max(f.now.DatesPendingUntil.Sub(f.now.Elapsed), 0)
		}
	}
	return 0
}

// getDateLead returns by how much the Date headers postpone a fence that was requested at requestedAt.
func (f *Firer) getDateLead(requestedAt clock.Counter) time.Duration {
	if !f.isRecentRequest(requestedAt) {
		return 0
	}
	return f.now.Accepted.DateLead
}

func (f *Firer) getLastEpoch(requestedAt clock.Counter) duty.Epoch {
	return f.spec.EpochOf(f.spec.SlotAt(f.getLatestAt(requestedAt)))
}

// getDueBefore returns the end of a fence that was requested at requestedAt. The margin covers another process whose time
// sources have let it open a slot early, and lasts until takeoverDelay after the wall clock's time.
func (f *Firer) getDueBefore(requestedAt clock.Counter) time.Time {
	margin := max(f.config.MaxDrift, takeoverDelay-f.config.MaxDrift)
	return f.getLatestAt(requestedAt).Add(margin + time.Nanosecond)
}

// getLatestAt returns the latest time at requestedAt. An old head can have accepted a slow clock, so that is not before the
// time of most Date headers, nor, after a history loss, before a time in the store. One that leads by more than a head's age
// counts as that of a fast clock, which would otherwise bar duties for as long as it was ahead.
func (f *Firer) getLatestAt(requestedAt clock.Counter) time.Time {
	latest, lead := f.now.GetLatestAt(requestedAt), f.getDateLead(requestedAt)
	if requestedAt != f.startedAt || !f.hasLostHistory() {
		return latest.Add(lead)
	}
	coverTime := func(stored time.Time) {
		if storedLead := stored.Sub(latest); storedLead <= clock.GetMaxHeadAge(f.spec) {
			lead = max(lead, storedLead)
		}
	}
	coverTime(f.config.Start.LastEarliest)
	// A process on the slow clock has lowered LastEarliest. Its fence has kept the epoch, but can be exempt from it by a lock.
	for index := range f.config.Start.Fences {
		if stored := &f.config.Start.Fences[index]; stored.IsGlobal() {
			coverTime(f.spec.EpochStart(stored.LastEpoch))
		}
	}
	return latest.Add(lead)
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
	return fence.Exemption.Epoch == fence.LastEpoch && slices.ContainsFunc(f.locks, func(l lock) bool { return l.LockID == fence.Exemption })
}

// barsEpoch reports whether the fence bars all attestations of its last epoch under the root in use.
func (f *Firer) barsEpoch(fence *fence) bool {
	return f.coversEpoch(fence) && fence.permission != permissionGranted
}

// coversEpoch reports whether another process can have attested in the fence's last epoch under an unknown root. A standby that takes over inside an epoch
// is fenced for that epoch or bound by this store's lock, but one that took over earlier can have attested under any root.
// A fence from before genesis has no epoch.
func (f *Firer) coversEpoch(fence *fence) bool {
	ranAtEpochStart := fence.IsDueOnly && fence.FirstSlot >= f.spec.FirstSlot(fence.LastEpoch)
	return !ranAtEpochStart && !f.isExempt(fence) && fence.DueBefore.After(f.spec.GenesisTime)
}

// getFenceEnd returns the start of the first slot in which the fence bars no duty of dutyType.
func (f *Firer) getFenceEnd(fence *fence, dutyType duty.Type) time.Time {
	slot := f.spec.SlotAt(fence.DueBefore)
	firstInstant := f.spec.SlotStart(slot)
	// An attestation is slashable, and a standby can have an earlier offset.
	if fence.IsDueOnly && !dutytable.IsUniquePerEpoch(dutyType) {
		firstInstant = f.getIdealTime(dutyType, slot)
	}
	if firstInstant.Before(fence.DueBefore) {
		slot++
	}
	if dutytable.IsUniquePerEpoch(dutyType) && f.barsEpoch(fence) {
		slot = max(slot, f.spec.FirstSlot(fence.LastEpoch+1))
	}
	if tentative := fence.tentativeEnds[dutyType]; tentative.After(f.spec.SlotStart(slot)) {
		return tentative
	}
	return f.spec.SlotStart(slot)
}

// findFirstUnfencedSlot returns the latest end among the fences that bar no attestation in slot.
func (f *Firer) findFirstUnfencedSlot(slot duty.Slot) (firstSlot duty.Slot) {
	for index := range f.fences {
		if endSlot := f.spec.SlotAt(f.getFenceEnd(&f.fences[index], duty.Attester)); endSlot <= slot {
			firstSlot = max(firstSlot, endSlot)
		}
	}
	return firstSlot
}

// markFencedAndLocked excludes the rows that a fence or a lock bars. set is their source, or nil.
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
