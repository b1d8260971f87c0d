package clock

import "time"

const (
	// minUpstreamDrift is the clock error that an upstream is allowed even if MaxDrift is smaller.
	minUpstreamDrift = 500 * time.Millisecond
	// voteLifetimeSlots is the number of slots for which an upstream keeps its vote after its last slot check.
	voteLifetimeSlots = 16
	// maxHeadLagSlots is how far the head of an upstream that reports only its head may be behind its clock.
	maxHeadLagSlots = 32
	// timelyBlockDivisor gives the fraction of a slot within which at least some blocks reach an upstream.
	timelyBlockDivisor = 4
)

// upstreamClock bounds the offset of one upstream's clock by intersecting its consecutive consistent slot checks.
type upstreamClock struct {
	// lastCheck has a zero SlotDuration before the first check.
	lastCheck SlotCheck
	// slotSeenAt is when the upstream first reported the slot of lastCheck.
	slotSeenAt time.Duration
	// hasBounds is false before the first check, after a step, and while the upstream's slot does not advance.
	hasBounds bool
	// bounds holds at lastCheck.ReceivedAt.
	bounds interval
	// upperSlotEnd identifies the slot that gave bounds.upper.
	upperSlotEnd time.Time
	// secondUpper is the lowest upper bound from any other slot. A frozen upstream repeats one slot, so it can
	// falsify bounds.upper but not secondUpper.
	secondUpper time.Duration
	// lastUpper is the upper bound from lastCheck alone.
	lastUpper time.Duration
	// previousSlotUpper is the last one from the slot before that of lastCheck, or unboundedOffset.
	previousSlotUpper time.Duration
	// retained holds the tightest bounds since the last step, even if bounds has been reset since. An end moves
	// outward only as far as later evidence locates the upstream's clock. It is valid if hasRetained, and can be empty.
	retained    interval
	hasRetained bool
	// needsBoundary is true while the upstream supports a clock only by checks on both sides of a slot boundary.
	needsBoundary bool
	// hasContradictingDate has the same effect. A proxy can have set the date, so it rejects no clock by itself.
	hasContradictingDate bool
	// needsSlotStart is true while it does so only by evidence from just after a boundary. Slot 0 without a date gives
	// no lower bound.
	needsSlotStart bool
	// allowsLateHead is true while the wall clock is one that an earlier process confirmed. A late block would not
	// have stopped that process, so it does not delay this one.
	allowsLateHead bool
	// reportsClock is true once a check was not HeadOnly. Until then each late block falsifies an upper bound.
	reportsClock bool
}

func (u *upstreamClock) addCheck(check SlotCheck, upstreamDrift time.Duration) {
	margin := u.getRateMargin(check.ReceivedAt)
	u.bounds, u.retained, u.secondUpper = u.bounds.widen(margin), u.retained.widen(margin), u.secondUpper+margin
	if !check.SlotEnd.Equal(u.lastCheck.SlotEnd) {
		u.slotSeenAt, u.previousSlotUpper = check.ReceivedAt, unboundedOffset
		if u.hasBounds && check.SlotStart.Equal(u.lastCheck.SlotEnd) {
			u.previousSlotUpper = u.lastUpper
		}
	}
	u.lastCheck, u.reportsClock = check, u.reportsClock || !check.HeadOnly

	bounds := interval{computeOffset(check.SlotStart, check.ReceivedAt), computeOffset(check.SlotEnd, check.SentAt)}
	bounds = bounds.widen(scaleDuration(check.ReceivedAt-check.SentAt, maxRateError))
	if !u.hasBounds || !u.bounds.overlaps(bounds) {
		u.bounds, u.upperSlotEnd, u.secondUpper = bounds, check.SlotEnd, unboundedOffset
	}
	if !check.SlotEnd.Equal(u.upperSlotEnd) {
		u.secondUpper = min(u.secondUpper, max(u.bounds.upper, bounds.upper))
	}
	if bounds.upper < u.bounds.upper {
		u.upperSlotEnd = check.SlotEnd
	}
	u.bounds, u.lastUpper = u.bounds.intersect(bounds), bounds.upper
	u.updateRetained(bounds)
	u.needsSlotStart = u.needsSlotStart || check.SlotStart.IsZero() && check.Date.IsZero()

	frozen := !check.SlotStart.IsZero() && check.SentAt-u.slotSeenAt > check.SlotDuration+2*upstreamDrift
	u.hasBounds = !frozen
}

// updateRetained applies the bounds of one check. The lower end decreases only on checks from two consecutive
// slots, because one upper bound can result from a late block.
func (u *upstreamClock) updateRetained(checkBounds interval) {
	if u.hasRetained && !u.retained.widen(u.getMaxHeadLag()).overlaps(checkBounds) {
		// No late block explains the difference, so the earlier reports say nothing about this clock.
		u.hasRetained, u.needsBoundary = false, true
	}
	if !u.hasRetained {
		u.retained, u.hasRetained = checkBounds, true
	}
	located := u.computeLocatedBounds(interval{u.bounds.lower, max(u.secondUpper, u.previousSlotUpper)})
	u.retained = interval{min(u.retained.lower, located.lower), max(u.retained.upper, located.upper)}.intersect(checkBounds)
}

// addHead applies the lower bound that a block's arrival gives.
func (u *upstreamClock) addHead(lower time.Duration) {
	located := u.computeLocatedBounds(interval{lower, unboundedOffset})
	u.retained = interval{max(u.retained.lower, lower), max(u.retained.upper, located.upper)}
}

// computeLocatedBounds returns the offsets that are close to both ends of bounds, and so to the upstream's clock.
// The result is empty if bounds is wide.
func (u *upstreamClock) computeLocatedBounds(bounds interval) interval {
	if u.reportsClock {
		return interval{bounds.upper - checkResolution, bounds.lower + checkResolution}
	}
	return interval{bounds.upper - checkMargin, bounds.lower + u.lastCheck.SlotDuration/timelyBlockDivisor}
}

// getSupportedBounds returns the bounds by which a clock is accepted while no other one is.
func (u *upstreamClock) getSupportedBounds() interval {
	if u.needsBoundary || u.hasContradictingDate {
		return u.getLocatedBounds()
	}
	bounds := u.getRetainedBounds()
	if u.needsSlotStart {
		bounds.upper = u.getLocatedBounds().upper
	} else if u.allowsLateHead && !u.reportsClock {
		bounds.upper += u.getMaxHeadLag()
	}
	return bounds
}

// getLocatedBounds returns the offsets that checks on both sides of a slot boundary support.
func (u *upstreamClock) getLocatedBounds() interval {
	bounds := u.getRetainedBounds()
	return bounds.intersect(u.computeLocatedBounds(interval{bounds.lower, u.bounds.upper}))
}

// getTightestBounds returns bounds that hold if every check reported the upstream's clock.
func (u *upstreamClock) getTightestBounds() interval { return u.bounds }

// getBounds returns bounds that do not retain the effect of an earlier late block.
func (u *upstreamClock) getBounds() interval {
	if u.reportsClock {
		return u.bounds
	}
	return interval{u.bounds.lower, u.lastUpper}
}

// getRetainedBounds excludes a contradicted clock until a check or a block near a slot boundary supports it.
func (u *upstreamClock) getRetainedBounds() interval {
	if u.reportsClock {
		return u.retained.intersect(u.bounds)
	}
	return u.retained
}

// getCorroboratedBounds returns bounds that also hold if the upstream has just frozen or its head is behind.
func (u *upstreamClock) getCorroboratedBounds() interval {
	if u.reportsClock {
		return interval{u.bounds.lower, u.secondUpper}
	}
	return interval{u.bounds.lower, u.secondUpper + u.getMaxHeadLag()}
}

func (u *upstreamClock) getMaxHeadLag() time.Duration {
	return maxHeadLagSlots * u.lastCheck.SlotDuration
}

func (u *upstreamClock) getRateMargin(now time.Duration) time.Duration {
	return scaleDuration((now - u.lastCheck.ReceivedAt).Abs(), maxRateError)
}

func (u *upstreamClock) hasVote(now time.Duration) bool {
	return u.hasBounds && now-u.lastCheck.ReceivedAt <= voteLifetimeSlots*u.lastCheck.SlotDuration
}
