package firing

import (
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core/dutytable"
)

// assignFenceTimes computes DueBefore and LastEpoch of each fence of this boot, and deletes the expired fences. It
// repeats that with each confirmed reading, and never shortens a fence: a fence that was computed from a wall clock
// that is hours slow lies in the past once that clock is corrected. No value is final, because the upstreams' clocks
// can have the same error.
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

// assignFenceTime extends a global fence only after the clock's vote has ended. Until then it sets pendingLatest, which
// delays the duties that the extension could block. A fence of some validators is extended at once, because that delay
// would apply to all validators.
func (f *fencer) assignFenceTime(fence *fence) {
	requestedAt, clockID := clock.Counter(fence.Clock.Counter), int64(f.now.Accepted.ID)
	isLeadPending := !fence.IgnoresDates && fence.IsGlobal() && f.now.Elapsed < f.now.DatesPendingUntil
	var lead time.Duration
	if !fence.IgnoresDates && !isLeadPending {
		lead = f.now.Accepted.DateLead
	}
	latest := f.getLatestAt(requestedAt, lead)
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
	if f.mayExtendOver(fence, duty.Attester, f.cursor.slot) && f.getDeadlineDelay(f.cursor.slot) <= 0 {
		f.extendFence(fence, f.spec.SlotStart(f.cursor.slot+1), fence.LastEpoch)
	}
	if !fence.IgnoresDates && !isLeadPending && !f.isRecentRequest(requestedAt) {
		fence.IgnoresDates = true
		fence.commit = f.commits.getNextCommit()
	}
}

func (f *fencer) extendFence(fence *fence, dueBefore time.Time, lastEpoch duty.Epoch) {
	if !dueBefore.After(fence.DueBefore) && lastEpoch <= fence.LastEpoch {
		return
	}
	fence.hasMovedEpoch = fence.hasMovedEpoch || (fence.hasTimes() && lastEpoch > fence.LastEpoch)
	if dueBefore.After(fence.DueBefore) {
		fence.DueBefore = dueBefore
	}
	fence.LastEpoch = max(fence.LastEpoch, lastEpoch)
	fence.commit = f.commits.requestCommit()
	fence.checkedSets = nil
	f.assignPermittedRoot(fence)
	f.restrictionVersion++
}

// isLaterThanFence reports whether latest extends fence by more than duty.LateThreshold, or into another slot or epoch.
// The clock's bounds widen continuously, so applying smaller extensions would need a commit in each step.
func (f *fencer) isLaterThanFence(fence *fence, latest time.Time) bool {
	dueBefore := f.addFenceMargin(latest)
	return dueBefore.Sub(fence.DueBefore) > duty.LateThreshold ||
		f.spec.SlotAt(dueBefore) > f.spec.SlotAt(fence.DueBefore) ||
		f.spec.EpochOf(f.spec.SlotAt(latest)) > fence.LastEpoch
}

// isRecentRequest reports whether requestedAt is at most clock.GetMaxHeadAge ago. For a request of this process, the
// age counts from fencesLoadedAt. Older fences ignore Date headers, so that an upstream whose clock steps forward
// cannot reactivate them.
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

// mayExtendOver reports whether pending evidence about the clock can extend the fence over the duties of a type and
// slot.
func (f *fencer) mayExtendOver(fence *fence, dutyType duty.Type, slot duty.Slot) bool {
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
		case !f.mayExtendOver(&f.fences[index], dutyType, slot):
		case f.now.Elapsed < f.now.DatesPendingUntil:
			return f.now.DatesPendingUntil.Sub(f.now.Elapsed)
		default:
			return f.spec.SlotDuration
		}
	}
	return 0
}

// addFenceMargin returns DueBefore for a fence that was requested no later than latest. The margin is at least
// MaxDrift, by which time sources can let another process open a slot early. latest is MaxDrift after the wall clock,
// so the result is also at least takeoverDelay after the wall clock.
func (f *fencer) addFenceMargin(latest time.Time) time.Time {
	margin := max(f.config.MaxDrift, takeoverDelay-f.config.MaxDrift)
	return latest.Add(margin + time.Nanosecond)
}

// getLatestAt returns the upper bound on true time at requestedAt. It adds lead, the lead of the Date headers, because
// an old head can make the estimator accept a slow clock. For a fence of this start, it also covers the times in the
// store that are at most clock.GetMaxHeadAge ahead. A later stored time is attributed to a fast clock, and would block
// duties until true time reached it.
func (f *fencer) getLatestAt(requestedAt clock.Counter, lead time.Duration) time.Time {
	latest := f.now.GetLatestAt(requestedAt)
	if requestedAt != f.startedAt {
		return latest.Add(lead)
	}
	coverTime := func(stored time.Time) {
		if storedLead := stored.Sub(latest); storedLead <= clock.GetMaxHeadAge(f.spec) {
			lead = max(lead, storedLead)
		}
	}
	coverTime(f.config.Start.LastEarliest)
	// A process with a slow clock can have overwritten LastEarliest with an earlier time. The LastEpoch of its fence is
	// still correct, but a lock can exempt from that fence, so the new fence must cover that epoch too.
	for index := range f.config.Start.Fences {
		if stored := &f.config.Start.Fences[index]; stored.IsGlobal() {
			coverTime(f.spec.EpochStart(stored.LastEpoch))
		}
	}
	return latest.Add(lead)
}
