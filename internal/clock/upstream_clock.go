package clock

import "time"

const (
	// minUpstreamDrift is the clock error that an upstream is allowed even if MaxDrift is smaller.
	minUpstreamDrift = 500 * time.Millisecond
	// voteLifetimeSlots is the number of slots for which an upstream keeps its vote after its last slot check.
	voteLifetimeSlots = 16
	// maxHeadLagSlots is how far the head of an upstream that reports only its head may be behind its clock.
	maxHeadLagSlots = 32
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
	// reportsClock is true once a check was not HeadOnly. Until then each late block falsifies an upper bound.
	reportsClock bool
}

func (u *upstreamClock) addCheck(check SlotCheck, upstreamDrift time.Duration) {
	margin := u.getRateMargin(check.ReceivedAt)
	u.bounds, u.secondUpper = u.bounds.widen(margin), u.secondUpper+margin
	if !check.SlotEnd.Equal(u.lastCheck.SlotEnd) {
		u.slotSeenAt = check.ReceivedAt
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

	frozen := !check.SlotStart.IsZero() && check.SentAt-u.slotSeenAt > check.SlotDuration+2*upstreamDrift
	u.hasBounds = !frozen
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

// getCorroboratedBounds returns bounds that also hold if the upstream has just frozen or its head is behind.
func (u *upstreamClock) getCorroboratedBounds() interval {
	if u.reportsClock {
		return interval{u.bounds.lower, u.secondUpper}
	}
	return interval{u.bounds.lower, u.secondUpper + maxHeadLagSlots*u.lastCheck.SlotDuration}
}

func (u *upstreamClock) getRateMargin(now time.Duration) time.Duration {
	return scaleDuration((now - u.lastCheck.ReceivedAt).Abs(), maxRateError)
}

func (u *upstreamClock) hasVote(now time.Duration) bool {
	return u.hasBounds && now-u.lastCheck.ReceivedAt <= voteLifetimeSlots*u.lastCheck.SlotDuration
}
