package checker

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
)

// missClass says why a firing did not happen. docs/checker.md defines each.
type missClass string

// requirement says whether the validators of one timeline must fire the duties of one type, slot and root, unless their
// identities have a record.
type requirement struct {
	// exemption is empty if they must.
	exemption missClass
	// dueTime is when a zero-latency scheduler fires.
	dueTime time.Duration
	// requiredAt is the start of the first period in which all conditions hold. A firing after lateAt counts as lost.
	requiredAt, lateAt time.Duration
	// isDisturbed says that the conditions do not hold from dueTime on.
	isDisturbed bool
	// mayHaveRecord says that a correct process can have written a record before requiredAt that never fired.
	mayHaveRecord bool
}

// getRequirement requires a firing only if every window that the operator can have requires it.
func (m *model) getRequirement(t *timeline, dutyType duty.Type, slot duty.Slot, root rootPeriod) (result requirement) {
	windows := m.listWindows(t, dutyType, slot)
	for index, window := range windows {
		next := m.evaluateWindow(t, dutyType, slot, root, window)
		if index == 0 {
			result = next
		}
		result.exemption, result.lateAt = cmp.Or(result.exemption, next.exemption), max(result.lateAt, next.lateAt)
		result.isDisturbed, result.mayHaveRecord = result.isDisturbed || next.isDisturbed, result.mayHaveRecord ||
			next.mayHaveRecord
	}
	// The process before a restart can have a window that has not begun, and the one after it a window that has ended.
	if result.exemption == "" && len(windows) > 1 &&
		!t.running.covers(mergeIntervals(slices.Concat(windows...)).getBounds()) {
		result.exemption = "operator_down"
	}
	return result
}

// evaluateWindow removes from window the periods in which each condition fails. The first condition that leaves too
// little of it is the class of a miss.
func (m *model) evaluateWindow(
	t *timeline, dutyType duty.Type, slot duty.Slot, root rootPeriod, window intervalSet,
) requirement {
	key, period := m.truth.getSetKey(dutyType, slot), m.getSlotInterval(slot)
	result := requirement{
		dueTime: m.truth.GetDueTime(dutyType, slot), requiredAt: infinity, lateAt: infinity, isDisturbed: true,
	}
	if len(window) > 0 {
		result.dueTime = window[0].start
	}
	usable, length := window, minActionTime
	fails := func(class missClass, remainder intervalSet) bool {
		usable = remainder
		_, hasFit := usable.findFirstFit(-infinity, length)
		if !hasFit {
			result.exemption = class
		}
		return !hasFit
	}
	if m.getWallWindow(dutyType, slot).getLength() < minActionTime && (len(window) == 0 || !m.timeSources.canBeAligned) {
		result.exemption = "no_window"
		return result
	}
	if fails("clock_fault", usable) || fails("operator_down", usable.intersect(t.running)) ||
		fails("operator_paused", usable.subtract(t.paused)) ||
		fails("validator_unlisted", usable.subtract(t.unlisted)) ||
		fails("clock_fault", usable.subtract(t.clock.wrong).subtract(t.clock.contradicted)) ||
		fails("chain_unknown", usable.subtract(t.otherChain)) {
		return result
	}
	// A batch waits for the sync in progress and for its own.
	syncTime := 2 * t.getSyncLatency(usable.getBounds())
	length += syncTime
	if fails("disk_fault", usable.subtract(t.diskBlocked)) ||
		fails("history_unknown", usable.subtract(m.getFencedPeriod(t, dutyType, slot))) {
		return result
	}
	able, settled := usable, m.getSettledPeriods(t, key, slot, period)
	if fails("unsettled_after_reorg", usable.intersect(intervalSet{root.interval})) {
		return result
	}
	if fails("unsettled_upstream_fault", usable.intersect(settled)) {
		result.exemption = m.classifyUnsettled(t, key, slot, root, able)
		return result
	}
	if fails("clock_fault", usable.subtract(t.clock.unbounded)) {
		return result
	}
	if key.hasRoot() && t.upstreamFaults.overlaps(period) {
		head := getTimedValue(m.truth.heads, max(period.start, root.start)).head
		waits := t.upstreams.listDissentWaits(m.truth.getBoundary(key), head, period, 2*m.plan.RequestBound+eventLatency)
		if _, hasFit := usable.subtract(waits).findFirstFit(-infinity, length); !hasFit {
			result.exemption = "unanswered_dissent"
			return result
		}
	}
	first, _ := usable.findFirstFit(-infinity, length)
	recent := interval{first.start - m.longRecoveryTime, first.end}
	// While an upstream shows another root, the operator may wait for the answer of a healthy one.
	delay := maxFiringDelay
	if key.hasRoot() && t.upstreamFaults.overlaps(recent) &&
		t.upstreams.hasOtherRoot(m.truth.getBoundary(key), root.root, recent) {
		delay += responseTimeout
	}
	long, _ := usable.findFirstFit(-infinity, delay+syncTime)
	result.requiredAt, result.lateAt, result.isDisturbed = first.start, long.start+delay+
		syncTime, first.start > result.dueTime || syncTime > 0
	before := interval{result.dueTime - m.scenario.Daemon.CommitLead, first.start}
	hasConflictingRoot := key.hasRoot() && !settled.covers(before) &&
		t.upstreams.hasOtherRoot(m.truth.getBoundary(key), root.root, interval{before.start - m.longRecoveryTime, before.end})
	result.mayHaveRecord = hasConflictingRoot || t.clock.wrong.overlaps(before) ||
		slices.ContainsFunc(t.losses, func(event loss) bool { return before.overlaps(interval{event.at, event.at}) })
	// A firing may wait for up to delay while the upstreams cannot confirm its root. Until a fault interrupts
	// that wait or slows the sync after it beyond minActionTime, the run equals one without the fault, in which the
	// wait is no loss.
	mayWait := t.upstreamFaults.overlaps(recent) || !t.active.covers(recent) || root.start > recent.start
	last, _ := usable.findFirstFit(window.getBounds().end-length, length)
	if mayWait && long.start == infinity && (last.start == infinity || syncTime >= minActionTime) {
		result.exemption = "interrupted"
	}
	return result
}

// getSettledPeriods returns when a set is settled. One with which the process has answered a query was resolved,
// however early that was.
func (m *model) getSettledPeriods(t *timeline, key setKey, slot duty.Slot, period interval) intervalSet {
	settled := m.getSettlement(t, key.dutyType, slot).getPeriods(key)
	answeredAt, isAnswered := t.answerTimes[answeredSet{key, m.truth.getRootPeriod(key, period.start).root}]
	if !isAnswered || settled.covers(period) {
		return settled
	}
	// The answer covers one validator, and the others can need further requests.
	end := t.running.subtract(t.unlisted).findNextEdge(answeredAt)
	resolved := mergeIntervals([]interval{{answeredAt + m.getRecoveryTime(t, answeredAt), end}})
	prompt := m.getPromptSettlement(t, key.dutyType, slot).settled
	return mergeIntervals(settled, resolved.intersect(prompt.selectOverlapping(interval{answeredAt, answeredAt})))
}

// classifyUnsettled names the reason for which a set was not settled while the process was able to act.
func (m *model) classifyUnsettled(
	t *timeline, key setKey, slot duty.Slot, root rootPeriod, able intervalSet,
) missClass {
	boundary := m.getSettlementKey(key.dutyType, slot).boundary
	prompt := m.getPromptSettlement(t, key.dutyType, slot).getPeriods(key)
	end := able.getBounds().end
	recent := interval{end - m.getRecoveryTime(t, end) - minActionTime, end}
	_, settlesWithoutPrefetch := able.intersect(prompt).findFirstFit(-infinity, minActionTime)
	switch {
	case settlesWithoutPrefetch:
		return "before_prefetch"
	case root.start > max(recent.start, m.getEpochStart(boundary+1)):
		return "unsettled_after_reorg"
	case !t.active.covers(recent):
		return "unsettled_after_start"
	case m.getEpochStart(boundary) > recent.start || root.start > recent.start:
		return "unsettled_no_lookahead"
	}
	return "unsettled_upstream_fault"
}

// describeSettlement states why the operator had to hold a set at instant.
func (m *model) describeSettlement(t *timeline, dutyType duty.Type, slot duty.Slot, instant time.Duration) string {
	key, settlementKey := m.truth.getSetKey(dutyType, slot), m.getSettlementKey(dutyType, slot)
	settled := m.getSettlementByKey(t, settlementKey).getPeriods(key)
	if !settled.contains(instant) {
		settled = m.getPromptSettlement(t, dutyType, slot).exclusive
	}
	return fmt.Sprintf("the set of root %.10s is settled since %s; the process started at %s; %s",
		m.truth.getRootPeriod(key, instant).root,
		m.formatTime(settled.findStart(instant)), m.formatTime(t.getRunStart(instant)),
		t.upstreams.describeStates(settlementKey.boundary, instant))
}
