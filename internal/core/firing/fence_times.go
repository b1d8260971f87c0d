package firing

import (
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core/dutytable"
)

// assignFenceTimes computes the end of each fence of this boot from the latest time that its request can have had. A
// fence only grows. After a reboot the clock can be hours slow, and a fence on that clock blocks nothing once it is
// corrected. No end is final, because the upstreams can share that error.
func (f *fencer) assignFenceTimes() {
	for index := range f.fences {
		if fence := &f.fences[index]; !fence.hasTimes() || fence.Clock.BootID == f.config.Start.BootID {
			f.assignFenceTime(fence)
		}
	}
	f.fences = slices.DeleteFunc(f.fences, func(fence fence) bool {
		return f.isDurable(fence.commit) && fence.LastEpoch+fenceRetentionEpochs < f.getEpoch()
	})
}

// assignFenceTime extends a global fence only on evidence that is decided. Until then, the duties that it could reach
// wait. A fence of some validators grows at once, because a wait would delay the other validators too.
func (f *fencer) assignFenceTime(fence *fence) {
	requestedAt, clockID := clock.Counter(fence.Clock.Counter), int64(f.now.Accepted.ID)
	isLeadPending := !fence.IgnoresDates && fence.IsGlobal() && f.now.Elapsed < f.now.DatesPendingUntil
	var lead time.Duration
	if !fence.IgnoresDates && !isLeadPending {
		lead = f.now.Accepted.DateLead
	}
	latest := f.getLatestAt(requestedAt, lead)
	if !fence.hasTimes() && !fence.IsGlobal() {
		latest = f.coverLockedEpochs(latest)
	}
	isLater := (lead > 0 || f.now.Ambiguous) && f.isLaterThanFence(fence, latest)
	fence.pendingLatest = time.Time{}
	switch {
	case isLater && fence.IsGlobal() && fence.IgnoresDates:
		fence.pendingLatest = latest
	case isLater || !fence.hasTimes() || fence.Clock.ClockID != clockID:
		f.extendFence(fence, f.addFenceMargin(latest), f.spec.EpochOf(f.spec.SlotAt(latest)))
		fence.Clock.ClockID = clockID
	}
	if isLeadPending {
		fence.pendingLatest = f.getLatestAt(requestedAt, clock.GetMaxHeadAge(f.spec))
	}
	// Another process can have fired in a slot that ends during the wait, so its duties are not reported as missed.
	if f.mayReach(fence, duty.Attester, f.cursor.slot) && f.getDeadlineDelay(f.cursor.slot) <= 0 {
		f.extendFence(fence, f.spec.SlotStart(f.cursor.slot+1), fence.LastEpoch)
	}
	if !fence.IgnoresDates && !isLeadPending && !f.isRecentRequest(requestedAt) {
		fence.IgnoresDates = true
		fence.commit = f.commits.getNextCommit()
	}
}

// coverLockedEpochs raises latest to the start of each locked epoch. A lock's root names a slot for an added validator
// too, and the lock exempts from the next boot's fence, so a slow clock must not end the addition's fence before it.
func (f *fencer) coverLockedEpochs(latest time.Time) time.Time {
	for _, l := range f.locks {
		if start := f.spec.EpochStart(l.Epoch); start.After(latest) {
			latest = start
		}
	}
	return latest
}

func (f *fencer) extendFence(fence *fence, dueBefore time.Time, lastEpoch duty.Epoch) {
	if !dueBefore.After(fence.DueBefore) && lastEpoch <= fence.LastEpoch {
		return
	}
	if dueBefore.After(fence.DueBefore) {
		fence.DueBefore = dueBefore
	}
	fence.LastEpoch = max(fence.LastEpoch, lastEpoch)
	fence.commit = f.commits.requestCommit()
	fence.checkedSets = nil
	f.assignPermittedRoot(fence)
	f.restrictionVersion++
}

// isLaterThanFence ignores the widening of the clock's bounds by their age, which would need a commit in each step.
func (f *fencer) isLaterThanFence(fence *fence, latest time.Time) bool {
	dueBefore := f.addFenceMargin(latest)
	return dueBefore.Sub(fence.DueBefore) > duty.LateThreshold ||
		f.spec.SlotAt(dueBefore) > f.spec.SlotAt(fence.DueBefore) ||
		f.spec.EpochOf(f.spec.SlotAt(latest)) > fence.LastEpoch
}

// isRecentRequest is true for a head's greatest age after a request, which counts from the first confirmed reading if
// this process made it. An upstream's clock that jumps ahead later must not reactivate the fence.
func (f *fencer) isRecentRequest(requestedAt clock.Counter) bool {
	if requestedAt >= f.startedAt {
		requestedAt = max(requestedAt, f.fencesLoadedAt)
	}
	return f.now.Counter.Sub(requestedAt) <= clock.GetMaxHeadAge(f.spec)
}

// waitsForClock reports whether undecided evidence about the clock can extend a fence.
func (f *fencer) waitsForClock() bool {
	return slices.ContainsFunc(f.fences, func(fence fence) bool { return !fence.pendingLatest.IsZero() })
}

// mayReach reports whether pending evidence about the clock can extend the fence over the duties of a type and slot.
func (f *fencer) mayReach(fence *fence, dutyType duty.Type, slot duty.Slot) bool {
	if fence.pendingLatest.IsZero() {
		return false
	}
	if epoch := f.spec.EpochOf(slot); dutytable.IsUniquePerEpoch(dutyType) && epoch > fence.LastEpoch {
		slot = f.spec.FirstSlot(epoch)
	}
	return f.spec.SlotStart(slot).Before(f.addFenceMargin(fence.pendingLatest))
}

// getDateHeaderDelay returns how long the duties of a type and slot still wait for evidence that can extend a fence
// over them. The end of a holdover is unknown, and causes a step of its own.
func (f *fencer) getDateHeaderDelay(dutyType duty.Type, slot duty.Slot) time.Duration {
	for index := range f.fences {
		switch {
		case !f.mayReach(&f.fences[index], dutyType, slot):
		case f.now.Elapsed < f.now.DatesPendingUntil:
			return f.now.DatesPendingUntil.Sub(f.now.Elapsed)
		default:
			return f.spec.SlotDuration
		}
	}
	return 0
}

// addFenceMargin returns the end of a fence that was requested by latest. The margin covers another process whose time
// sources have let it open a slot early, and lasts until takeoverDelay after the wall clock's time.
func (f *fencer) addFenceMargin(latest time.Time) time.Time {
	margin := max(f.config.MaxDrift, takeoverDelay-f.config.MaxDrift)
	return latest.Add(margin + time.Nanosecond)
}

// getLatestAt returns the latest time at requestedAt. An old head can have accepted a slow clock, so that time includes
// the lead of the Date headers, and after a history loss it is not before a time in the store. One that leads by more
// than a head's age counts as that of a fast clock, which would otherwise block duties for as long as it was ahead.
func (f *fencer) getLatestAt(requestedAt clock.Counter, lead time.Duration) time.Time {
	latest := f.now.GetLatestAt(requestedAt)
	if requestedAt != f.startedAt || !f.hasLostHistory() {
		return latest.Add(lead)
	}
	coverTime := func(stored time.Time) {
		if storedLead := stored.Sub(latest); storedLead <= clock.GetMaxHeadAge(f.spec) {
			lead = max(lead, storedLead)
		}
	}
	coverTime(f.config.Start.LastEarliest)
	// A process on the slow clock has lowered LastEarliest. Its fence has kept the epoch, but a lock can exempt it.
	for index := range f.config.Start.Fences {
		if stored := &f.config.Start.Fences[index]; stored.IsGlobal() {
			coverTime(f.spec.EpochStart(stored.LastEpoch))
		}
	}
	return latest.Add(lead)
}
