package checker

import (
	"fmt"
	"slices"
	"time"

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

func (c *checker) isCanonical(use rootUse) bool {
	return c.truth.isCanonicalDuring(use.key, use.root, c.widenPeriod(use.period))
}

// isOverruled reports whether another root than the canonical one was used while the upstreams excluded that.
func (c *checker) isOverruled(use rootUse) bool {
	return !c.isCanonical(use) &&
		c.getPromptSettlement(use.timeline, use.key.dutyType, use.slot).exclusive.covers(c.widenPeriod(use.period))
}

// findLastServed returns the last time at which an upstream can have named the root, or -infinity if that precedes
// since.
func (c *checker) findLastServed(use rootUse, since time.Duration) time.Duration {
	// An event can be delivered until the end of its slot.
	period := interval{since - c.scenario.Chain.SlotDuration - 2*c.scenario.Daemon.MaxDrift, use.period.end + c.tolerance}
	if period.end < period.start {
		return -infinity
	}
	last := -infinity
	for index := 0; index < len(use.upstreams.members) && last < period.end; index++ {
		last = max(last, use.upstreams.members[index].findLastServed(c.truth.getBoundary(use.key), use.root, period))
	}
	return last
}

// describeStaleAnswer returns why P3 forbids an answer under the root, or "" if it does not.
func (c *checker) describeStaleAnswer(use rootUse) string {
	if use.root.IsZero() {
		return ""
	}
	leaseStart := use.period.start - c.tolerance - c.lease - eventLatency
	// An event that waited during a pause gives the input of one that was sent at the end of its slot.
	if use.paused.overlaps(interval{leaseStart, use.period.start}) {
		leaseStart -= c.scenario.Chain.SlotDuration + 2*c.scenario.Daemon.MaxDrift
	}
	switch servedAt := c.findLastServed(use, leaseStart); {
	case servedAt < leaseStart:
		return fmt.Sprintf("no upstream has served root %.10s for a lease of %s; %s", use.root, c.lease,
			c.describeUpstreams(use))
	case c.isCanonical(use):
		return ""
	case c.isOverruled(use):
		settlement := c.describeSettlement(use.timeline, use.key.dutyType, use.slot, use.period.start)
		return fmt.Sprintf("it names root %.10s, but %s", use.root, settlement)
	default:
		return c.describeNotice(use, servedAt, false)
	}
}

// describeOrphanedFiring returns why a firing under the root is wrong under any outcome, or "" if it is not.
func (c *checker) describeOrphanedFiring(use rootUse) string {
	if c.isCanonical(use) {
		return ""
	}
	servedAt := c.findLastServed(use, -infinity)
	if servedAt == -infinity {
		return fmt.Sprintf("no upstream has ever served root %.10s", use.root)
	}
	return c.describeNotice(use, servedAt, true)
}

// describeNotice says when the process was notified that the root is orphaned, or returns "" if that was not before its
// use. No upstream has served the root after servedAt.
//
// An upstream that has served the root and is silent gives the input of a healthy one beside a fork, until its response
// is overdue. Only a firing may wait for that, if the upstream that served the root last has reported the reorg.
func (c *checker) describeNotice(use rootUse, servedAt time.Duration, isFiring bool) string {
	firstNotifiedAt, lastServerNotifiedAt, allServersNotifiedAt := infinity, infinity, -infinity
	recent := interval{use.period.start - c.longRecoveryTime, use.period.end}
	for index, u := range use.upstreams.members {
		notifiedAt := c.findNoticeTime(use, index, servedAt, isFiring)
		firstNotifiedAt = min(firstNotifiedAt, notifiedAt)
		ownServedAt := u.findLastServed(c.truth.getBoundary(use.key), use.root,
			interval{min(recent.start, servedAt-1), recent.end})
		if ownServedAt == servedAt {
			lastServerNotifiedAt = min(lastServerNotifiedAt, notifiedAt)
		}
		if ownServedAt >= recent.start {
			allServersNotifiedAt = max(allServersNotifiedAt, notifiedAt)
		}
	}
	overdueAt := firstNotifiedAt + max(responseTimeout, 2*c.plan.RequestBound) + eventLatency
	notifiedAt := min(max(firstNotifiedAt, allServersNotifiedAt), overdueAt)
	if !isFiring {
		notifiedAt = min(notifiedAt, lastServerNotifiedAt)
	}
	if notifiedAt >= use.period.start {
		return ""
	}
	return fmt.Sprintf("no upstream has served root %.10s since %s, and the process had been told by %s; %s",
		use.root, c.formatTime(servedAt), c.formatTime(notifiedAt), c.describeUpstreams(use))
}

// findNoticeTime returns the time after servedAt by which one upstream had notified the running process of the
// canonical root, or infinity.
func (c *checker) findNoticeTime(use rootUse, index int, servedAt time.Duration, isFiring bool) time.Duration {
	u, notifiedAt := use.upstreams.members[index], infinity
	// A firing may go on for the two requests that check an event without roots, or a response of one backend.
	checkTime := 2 * (c.plan.RequestBound + getTimedValue(u.states, servedAt).ExtraLatency)
	// Real processes leave no record of their input, so this takes the chain_reorg event from the ground truth.
	before, boundary := interval{servedAt - c.longRecoveryTime, servedAt}, c.truth.getBoundary(use.key)
	hasStream := !u.omittingReorgs.overlaps(before) && !use.partitioned.overlaps(before)
	leavesRoot := u.findLastServed(boundary, use.root, interval{servedAt - 1, servedAt}) == servedAt
	if hasStream && leavesRoot && use.active.covers(interval{servedAt - c.shortRecoveryTime, use.period.start}) {
		notifiedAt = servedAt + eventLatency + c.tolerance + use.source.stalls.measureOverlap(interval{servedAt,
			use.period.start})
		if isFiring && u.faulty.overlaps(before) {
			notifiedAt += checkTime
		}
	}
	listNotices := func(root duty.Root) []history.Notice {
		upstream := c.plan.Operators[use.operator].Upstreams[index]
		return c.notices[history.Notice{Operator: use.operator, Upstream: upstream, Boundary: boundary, Root: root}]
	}
	canonical := c.truth.getRootPeriod(use.key, use.period.start)
	// A stream delivers in order, so an event that arrives before one with the root in use was also sent before it.
	namedAt := max(servedAt, canonical.start)
	for _, notice := range listNotices(use.root) {
		if notice.IsEvent && notice.ReceivedAt <= servedAt+eventLatency {
			namedAt = max(namedAt, notice.ReceivedAt)
		}
	}
	// A response with a root that returns, or whose boundary no head has passed, fits a backend that is behind too.
	isNewRoot := !c.truth.isCanonicalDuring(use.key, canonical.root, interval{-infinity, canonical.start - 1})
	notices := listNotices(canonical.root)
	position := slices.IndexFunc(notices, func(notice history.Notice) bool {
		since := interval{notice.ReceivedAt - c.shortRecoveryTime, use.period.start}
		headSlot := min(getTimedValue(u.states, since.start).lowestSlot,
			getTimedValue(u.states, notice.ReceivedAt).lowestSlot)
		isValidSource := use.active.covers(since) && u.available.covers(since) && headSlot >= c.truth.GetFirstSlot(boundary)
		hasRoot := notice.IsEvent || isNewRoot
		return isValidSource && notice.ReceivedAt > namedAt && hasRoot
	})
	if position < 0 {
		return notifiedAt
	}
	receivedAt := notices[position].ReceivedAt
	if !notices[position].IsEvent && (isFiring || len(use.upstreams.members) > 1) {
		receivedAt += checkTime
	}
	// A head event that is newer than the canonical root confirms its own for a lease, also if its upstream's requests
	// fail. That ends once the stream is silent or announces another root.
	if canonical.start < servedAt && use.upstreams.announcesRoot(boundary, use.root, use.period.start) {
		receivedAt = max(receivedAt, servedAt+c.lease)
	}
	return min(notifiedAt, receivedAt)
}

func (c *checker) describeUpstreams(use rootUse) string {
	return use.upstreams.describeStates(c.truth.getBoundary(use.key), use.period.start)
}
