package checker

import (
	"fmt"
	"slices"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/history"
)

// rootUse is an operator's use of a dependent root at an unknown time inside period.
type rootUse struct {
	*timeline
	key    setKey
	slot   duty.Slot
	root   duty.Root
	period interval
	source *sourceState
}

func (c *checker) widenPeriod(period interval) interval {
	return interval{period.start - c.tolerance, period.end + c.tolerance}
}

// isOverruled reports whether a root was used while the set was settled under another one.
func (c *checker) isOverruled(use rootUse) bool {
	period := c.widenPeriod(use.period)
	return !c.truth.isCanonicalDuring(use.key, use.root, period) && c.isSettled(use.timeline, use.key.dutyType, use.slot, period)
}

// isMisnamed reports whether an upstream has served other duties under the root, so that it does not determine them.
func (c *checker) isMisnamed(use rootUse) bool {
	boundary := c.truth.getBoundary(use.key)
	requested := interval{c.getEpochStart(boundary) - c.getEpochStart(maxCursorLead), use.period.end}
	return !c.truth.isCanonicalDuring(use.key, use.root, use.period) && use.upstreams.hasState(requested, func(state *upstreamState) bool {
		return state.HasFault(beacontest.FaultWrongDependentRoot) && slices.Contains(state.listRoots(boundary).misnamed, use.root)
	})
}

// findLastConfirmation returns the last time from which an upstream can have confirmed the root, or -infinity if that
// precedes since.
func (c *checker) findLastConfirmation(use rootUse, since time.Duration) time.Duration {
	// An event can be delivered until the end of its slot.
	period, last := interval{since - c.scenario.Chain.SlotDuration - 2*c.scenario.Daemon.MaxDrift, use.period.end + c.tolerance}, -infinity
	for index := 0; index < len(use.upstreams.members) && last < period.end; index++ {
		last = max(last, use.upstreams.members[index].findLastConfirmation(c.truth.getBoundary(use.key), use.root, period))
	}
	return last
}

// describeStaleAnswer returns why P3 forbids an answer under the root, or "" if it does not.
func (c *checker) describeStaleAnswer(use rootUse) string {
	if use.root.IsZero() {
		return ""
	}
	leaseStart := use.period.start - c.tolerance - c.lease - eventLatency
	// An event that waited during a pause cannot be told from one that was sent at the end of its slot.
	if use.paused.overlaps(interval{leaseStart, use.period.start}) {
		leaseStart -= c.scenario.Chain.SlotDuration + 2*c.scenario.Daemon.MaxDrift
	}
	confirmedAt := c.findLastConfirmation(use, leaseStart)
	switch {
	case confirmedAt < leaseStart:
		return fmt.Sprintf("no upstream has served root %.10s for a lease of %s; %s", use.root, c.lease, use.upstreams.describeStates(c.truth.getBoundary(use.key), use.period.start))
	case c.truth.isCanonicalDuring(use.key, use.root, c.widenPeriod(use.period)):
		return ""
	case c.isOverruled(use):
		return fmt.Sprintf("it names root %.10s, but %s", use.root, c.describeSettlement(use.timeline, use.key.dutyType, use.slot, use.period.start))
	}
	for index, u := range use.upstreams.members {
		// Only an upstream that leaves a root ends the others' leases on it, and a response ends its own only.
		hasLeft := u.findLastConfirmation(c.truth.getBoundary(use.key), use.root, interval{confirmedAt - c.lease, use.period.end}) == confirmedAt
		if toldAt := c.findNoticeTime(use, index, confirmedAt, len(use.upstreams.members) == 1, 0); hasLeft && toldAt < use.period.start {
			return c.describeNotice(use, confirmedAt, toldAt)
		}
	}
	return ""
}

// describeOrphanedFiring returns why a firing under the root is wrong even if its set is not settled, or "" if it is not:
// no upstream has ever served it, or none still does and most of them, with all that recently did, have told the process so.
func (c *checker) describeOrphanedFiring(use rootUse) string {
	if c.truth.isCanonicalDuring(use.key, use.root, c.widenPeriod(use.period)) {
		return ""
	}
	confirmedAt := c.findLastConfirmation(use, -infinity)
	if confirmedAt == -infinity {
		return fmt.Sprintf("no upstream has ever served root %.10s", use.root)
	}
	lastToldAt, toldCount := -infinity, 0
	for index, u := range use.upstreams.members {
		// A response that disagrees causes a probe, which takes up to two requests.
		if toldAt := c.findNoticeTime(use, index, confirmedAt, true, 2*(c.plan.RequestBound+getSpan(u.states, confirmedAt).ExtraLatency)); toldAt < use.period.start {
			lastToldAt, toldCount = max(lastToldAt, toldAt), toldCount+1
		} else if recent := (interval{use.period.start - c.longSettleTime, use.period.end}); u.findLastConfirmation(c.truth.getBoundary(use.key), use.root, recent) >= recent.start {
			return ""
		}
	}
	if 2*toldCount > len(use.upstreams.members) {
		return c.describeNotice(use, confirmedAt, lastToldAt)
	}
	return ""
}

// findNoticeTime returns the time by which one upstream had told the running process of the canonical root, after the
// last confirmation of the root in use. A response counts only if acceptsResponse, and after responseDelay.
func (c *checker) findNoticeTime(use rootUse, index int, confirmedAt time.Duration, acceptsResponse bool, responseDelay time.Duration) time.Duration {
	u, toldAt := use.upstreams.members[index], infinity
	if !u.faulty.overlaps(interval{confirmedAt - c.longSettleTime, confirmedAt}) && use.active.covers(interval{confirmedAt - c.shortSettleTime, use.period.start}) &&
		!use.partitioned.overlaps(interval{confirmedAt - c.longSettleTime, confirmedAt}) {
		toldAt = confirmedAt + eventLatency + c.tolerance + use.source.stalls.measureOverlap(interval{confirmedAt, use.period.start})
	}
	boundary, upstream := c.truth.getBoundary(use.key), c.plan.Operators[use.operator].Upstreams[index]
	canonical := c.truth.getRootPeriod(use.key, use.period.start)
	// A root that returns, or whose boundary no head has passed, can equally come from a backend that is behind.
	isConclusive := !c.truth.isCanonicalDuring(use.key, canonical.root, interval{-infinity, canonical.start - 1})
	notices := c.notices[history.Notice{Operator: use.operator, Upstream: upstream, Boundary: boundary, Root: canonical.root}]
	// A stream delivers in order, so an event that arrives before one with the root in use was also sent before it.
	namedAt := max(confirmedAt, canonical.start)
	for _, notice := range c.notices[history.Notice{Operator: use.operator, Upstream: upstream, Boundary: boundary, Root: use.root}] {
		if notice.IsEvent && notice.ReceivedAt <= confirmedAt+eventLatency {
			namedAt = max(namedAt, notice.ReceivedAt)
		}
	}
	position := slices.IndexFunc(notices, func(notice history.Notice) bool {
		if notice.ReceivedAt <= max(confirmedAt, canonical.start) || notice.IsEvent && notice.ReceivedAt <= namedAt {
			return false
		}
		since := interval{notice.ReceivedAt - c.shortSettleTime, use.period.start}
		return use.active.covers(since) && u.fit.covers(since) && (notice.IsEvent || acceptsResponse && isConclusive) &&
			min(getSpan(u.states, since.start).lowestSlot, getSpan(u.states, notice.ReceivedAt).lowestSlot) >= c.truth.GetFirstSlot(boundary)
	})
	if position >= 0 && notices[position].IsEvent {
		toldAt = min(toldAt, notices[position].ReceivedAt)
	} else if position >= 0 {
		toldAt = min(toldAt, notices[position].ReceivedAt+responseDelay)
	}
	return toldAt
}

func (c *checker) describeNotice(use rootUse, confirmedAt, toldAt time.Duration) string {
	return fmt.Sprintf("no upstream has served root %.10s since %s, and the process had been told by %s; %s",
		use.root, c.formatTime(confirmedAt), c.formatTime(toldAt), use.upstreams.describeStates(c.truth.getBoundary(use.key), use.period.start))
}
