package checker

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/plan"
)

const quorumSize = 3

// knownBugsByClass names the classes that are no exemptions: a scheduler with the same observations could fire.
var knownBugsByClass = map[missClass]string{
	"before_prefetch": "outage-before-prefetch", "moved_after_lock": "lock-bars-earlier-attestations",
}

// seatEvents holds, for each node of a cluster, the event that shows most of what it did with a duty of one slot.
type seatEvents [plan.MaxNodeCount]*observation

// attestation is the state of one validator's attestation in an epoch, which a reorg can assign to several slots.
type attestation struct {
	// hasRecord is true for the seats that have a record in an earlier slot, other than one under an overruled root.
	hasRecord [plan.MaxNodeCount]bool
	isCounted bool
	hasQuorum bool
}

// quorumCheck checks the duties of one type and epoch against P5.
type quorumCheck struct {
	*checker
	key setKey
	// attestations is indexed by validator. It is nil for the other duty types.
	attestations []attestation

	// The other fields hold the slot being checked, and the last two one of its roots.
	slot         duty.Slot
	observations []*observation
	events       map[duty.ValidatorIndex]seatEvents
	root         rootPeriod
	// tallies has one element for each timeline, in the order of first use.
	tallies []*tally
}

// tally counts the outcomes of one requirement.
type tally struct {
	requirement
	*timeline
	missCount, lostCount, lateCount int
	firedAt                         time.Duration
	// lockableRoots is computed at the first miss.
	lockableRoots *[]duty.Root
}

// seatResult is what one operator did with one duty.
type seatResult struct {
	dueTime     time.Duration
	isDisturbed bool
	// receivedAt is when the primary subscriber received the firing inside its slot, or zero.
	receivedAt time.Duration
	// exemption is set if the firing was not required.
	exemption missClass
}

func (c *checker) checkQuorums(key setKey, bySlot map[duty.Slot][]*observation) {
	q := &quorumCheck{checker: c, key: key, events: map[duty.ValidatorIndex]seatEvents{}}
	if key.dutyType == duty.Attester {
		q.attestations = make([]attestation, len(c.clusterIndices))
	}
	first, end := max(c.truth.GetFirstSlot(key.epoch),
		duty.Slot(c.scenario.FirstSlot)), min(c.truth.GetFirstSlot(key.epoch+1), c.scenario.GetLastSlot()+1)
	for q.slot = c.truth.GetFirstSlot(key.epoch); q.slot < end; q.slot++ {
		q.observations = bySlot[q.slot]
		if q.collectEvents(); q.slot >= first {
			q.checkSlot()
		}
		for validator, events := range q.events {
			for seat, event := range events {
				if q.attestations != nil && event != nil && !event.isOverruled {
					q.attestations[validator].hasRecord[seat] = true
				}
			}
		}
	}
	if q.attestations != nil && first < end {
		q.countSkippedAttestations(first, end)
	}
}

// isReceipt reports whether a primary subscriber, which has its operator's index, received a firing inside its slot.
func (c *checker) isReceipt(event *observation) bool {
	period := c.widenPeriod(c.getSlotInterval(event.Slot))
	isInSlot := period.start <= event.at && event.at < period.end
	return event.subscriber == event.operator && event.Status == duty.Fired && isInSlot
}

// collectEvents indexes the slot's records. It prefers the first receipt, and then a firing.
func (q *quorumCheck) collectEvents() {
	clear(q.events)
	for _, event := range q.observations {
		if !event.hasRecord() || event.subscriber != event.operator && event.subscriber != fromStore {
			continue
		}
		isReceipt := q.isReceipt(event)
		if isReceipt {
			q.addFiringTime(event)
		}
		for _, validator := range event.Validators {
			seat, events := q.findSeat(event.operator, validator), q.events[validator]
			if seat >= 0 &&
				(events[seat] == nil || isReceipt && !q.isReceipt(events[seat]) || event.isFired() && !events[seat].isFired()) {
				events[seat] = event
				q.events[validator] = events
			}
		}
	}
}

// checkSlot verifies the duties that are canonical at their ideal time, and those that become required later in the
// slot.
func (q *quorumCheck) checkSlot() {
	q.countWrongFirings()
	idealTime, noQuorumCount := q.truth.GetDueTime(q.key.dutyType, q.slot), q.report.DutiesWithoutQuorum
	for index, root := range q.truth.listRootPeriods(q.key,
		interval{idealTime, q.getSlotInterval(q.slot).end - minActionTime}) {
		q.root, q.tallies = root, q.tallies[:0]
		for validator := range q.truth.GetDuties(q.key.dutyType, q.key.epoch, root.root).GetValidators(q.slot) {
			var seats [plan.SeatCount]seatResult
			for seat := range seats {
				seats[seat] = q.checkSeat(validator, seat, index == 0)
			}
			if q.gateway != nil {
				q.checkReplicatedSeat(validator, &seats, index == 0)
			}
			if index == 0 {
				q.countDuty(validator, &seats)
			}
		}
		q.reportCounts()
	}
	if noQuorumCount = q.report.DutiesWithoutQuorum - noQuorumCount; noQuorumCount > 0 {
		q.addViolation("P5 no_quorum", noOperator, q.slot, "%d %s duties were fired by fewer than %d operators",
			noQuorumCount, q.key.dutyType, quorumSize)
	}
}

// countWrongFirings counts each firing under a root that was not canonical, once for the store and the subscribers.
func (q *quorumCheck) countWrongFirings() {
	for _, event := range q.observations {
		if !event.isFired() ||
			q.truth.isCanonicalDuring(q.key, event.DependentRoot, q.getSlotInterval(q.slot)) && !event.isOverruled {
			continue
		}
		count := 0
		for _, validator := range event.Validators {
			if seat := q.findSeat(event.operator, validator); seat >= 0 && q.events[validator][seat] == event {
				count++
			}
		}
		if !event.isOverruled {
			q.report.UnsettledWrongFiringCount += count
		} else if firedAt := q.getFiringTime(event).start; count > 0 {
			q.addLoss("P5 wrong_root", q.timelines[event.operator], q.key.dutyType, q.slot, count, firedAt,
				fmt.Sprintf("fired at %s under root %.10s", q.formatOffset(q.slot, firedAt), event.DependentRoot))
		}
	}
}

func (q *quorumCheck) getTally(t *timeline) *tally {
	if t.tallyIndex >= len(q.tallies) || q.tallies[t.tallyIndex].timeline != t {
		t.tallyIndex, q.tallies = len(q.tallies), append(q.tallies,
			&tally{requirement: q.getRequirement(t, q.key.dutyType, q.slot, q.root), timeline: t})
	}
	return q.tallies[t.tallyIndex]
}

// checkSeat verifies one firing. One that is not required is counted only if its root isIdeal: canonical at its ideal
// time.
func (q *quorumCheck) checkSeat(validator duty.ValidatorIndex, seat int, isIdeal bool) seatResult {
	counts, event := q.getTally(q.getTimeline(q.getCluster(validator).Nodes[seat], validator)), q.events[validator][seat]
	result := seatResult{dueTime: counts.dueTime, isDisturbed: counts.isDisturbed, exemption: counts.exemption}
	if event != nil && event.DependentRoot == q.root.root && q.isReceipt(event) {
		result.receivedAt = event.at
	} else if result.exemption == "" || result.exemption == "before_prefetch" {
		result.exemption = cmp.Or(q.findMissExemption(counts, validator, seat), result.exemption)
	}
	isRequired, isFired := result.exemption == "", result.receivedAt != 0
	if !isIdeal && !isRequired {
		return result
	}
	if q.observeFiring != nil {
		q.observeFiring(Firing{
			counts.operator, q.key.dutyType, q.slot, validator, isRequired, isFired, string(result.exemption),
		})
	}
	if isRequired {
		q.report.RequiredFiringCount++
	}
	switch {
	case isFired:
		q.report.FiringCount++
		if isRequired && event.at > counts.lateAt && q.findSyncEnd(event) > counts.lateAt+q.tolerance {
			counts.lateCount, counts.firedAt = counts.lateCount+1, q.findSyncEnd(event)
		}
		return result
	case isRequired:
		counts.lostCount++
	}
	q.report.MissedFirings[string(cmp.Or(result.exemption, "avoidable"))]++
	if bugName, isKnown := knownBugsByClass[result.exemption]; isKnown {
		q.report.KnownBugs[bugName]++
	}
	if !slices.Contains([]missClass{"moved_attestation", "moved_after_lock", "no_window"}, result.exemption) {
		counts.missCount++
	}
	return result
}

// findMissExemption returns why P2 or a dead connection explains a miss although its requirement holds, or "".
func (q *quorumCheck) findMissExemption(counts *tally, validator duty.ValidatorIndex, seat int) missClass {
	event, period := q.events[validator][seat], q.getSlotInterval(q.slot)
	switch {
	case q.attestations != nil && q.attestations[validator].hasRecord[seat]:
		return "moved_attestation"
	case q.operators[counts.operator].earlySlots.contains(period.start), event != nil && event.Status == duty.Fired &&
		q.getPermittedPeriod(q.slot) != period:
		return "clock_fault"
	case event != nil && event.isOverruled:
		return ""
	case event != nil && event.DependentRoot != q.root.root:
		return "already_recorded"
	case event != nil && event.isFired() && q.isDeliveryInterrupted(counts.timeline, event):
		return "fired_not_delivered"
	case event != nil && !event.isFired() && counts.mayHaveRecord:
		return "already_recorded"
	case q.attestations != nil && counts.lockableRoots == nil:
		counts.lockableRoots = new(q.listLockableRoots(counts.timeline, q.key, q.root.root, counts.requiredAt))
	}
	if q.attestations != nil && slices.ContainsFunc(*counts.lockableRoots, func(root duty.Root) bool {
		return !q.isPermittedByLock(counts.timeline, root, q.slot, validator)
	}) {
		return "moved_after_lock"
	}
	if q.attestations != nil && q.isMovedFromDowntime(counts.timeline, q.slot, q.slot, q.root.root, validator) {
		return "moved_from_downtime"
	}
	return ""
}

// isDeliveryInterrupted reports whether the primary subscriber can have been without a stream at a firing or until the
// deadline after it, because of a start, a stop, a pause or a read error within maxFiringDelay.
func (q *quorumCheck) isDeliveryInterrupted(t *timeline, event *observation) bool {
	firedAt := q.getFiringTime(event)
	period := interval{firedAt.start - maxFiringDelay, min(firedAt.end+maxFiringDelay, q.getSlotInterval(q.slot).end)}
	return !t.responsive.covers(period) || q.streams[t.operator].retries.overlaps(period)
}

func (q *quorumCheck) countDuty(validator duty.ValidatorIndex, seats *[plan.SeatCount]seatResult) {
	firedCount, exemptCount, exemption := 0, 0, missClass("")
	for _, seat := range seats {
		if seat.receivedAt != 0 {
			firedCount++
		} else if seat.exemption != "" {
			// The duty takes the class of the miss that makes its quorum impossible.
			if exemptCount++; plan.SeatCount-exemptCount == quorumSize-1 {
				exemption = seat.exemption
			}
		}
	}
	if q.attestations != nil {
		state := &q.attestations[validator]
		if state.hasQuorum {
			return
		}
		state.isCounted, state.hasQuorum = true, firedCount >= quorumSize
	}
	q.report.DutyCount++
	switch summary := &q.report.Slots[uint64(q.slot)-q.scenario.FirstSlot]; {
	case firedCount >= quorumSize:
		summary.QuorumCount++
		q.addLags(q.key.dutyType, q.slot, seats)
		return
	case exemption != "":
		summary.ExemptCount++
		q.report.ExemptDuties[string(exemption)]++
	default:
		summary.NoQuorumCount++
		q.report.DutiesWithoutQuorum++
	}
	q.report.DutiesWithoutQuorumIncludingExempt++
	runningCount := 0
	for _, operator := range q.getCluster(validator).Operators {
		if q.timelines[operator].responsive.covers(q.getSlotInterval(q.slot)) {
			runningCount++
		}
	}
	if runningCount >= quorumSize && exemption != "no_window" {
		q.report.DutiesWithoutQuorumWithThreeProcesses++
	}
}

func (q *quorumCheck) reportCounts() {
	for _, counts := range q.tallies {
		if operator := &q.operators[counts.operator]; counts.missCount > 0 {
			operator.misses = append(operator.misses, miss{counts.dueTime, counts.missCount})
		}
		if counts.lostCount == 0 {
			q.checkReport(counts)
		}
		addLoss := func(violated rule, count int, outcome string) {
			q.addLoss(violated, counts.timeline, q.key.dutyType, q.slot, count, counts.requiredAt,
				fmt.Sprintf("were due at %s and required from %s, but %s",
					q.formatOffset(q.slot, counts.dueTime), q.formatOffset(q.slot, counts.requiredAt), outcome))
		}
		if counts.lostCount > 0 {
			addLoss("P5 not_fired", counts.lostCount, "did not fire ("+q.describeEvidence(counts.operator)+")")
		}
		if counts.lateCount > 0 {
			addLoss("P5 fired_late", counts.lateCount, "fired at "+q.formatOffset(q.slot, counts.firedAt))
		}
	}
}

// countSkippedAttestations counts the attestations that a reorg moved from a future slot to a past one.
func (q *quorumCheck) countSkippedAttestations(first, end duty.Slot) {
	root := q.truth.getRootPeriod(q.key, q.truth.GetDueTime(duty.Attester, end-1)).root
	for slot := first; slot < end; slot++ {
		for validator := range q.truth.GetDuties(duty.Attester, q.key.epoch, root).GetValidators(slot) {
			if state := &q.attestations[validator]; !state.isCounted && !slices.Contains(state.hasRecord[:], true) {
				q.report.AttestationsMovedToPast++
			}
		}
	}
}

// describeEvidence lists what the operator's primary subscriber received instead of the missing firings.
func (q *quorumCheck) describeEvidence(operator int) string {
	var descriptions []string
	for _, event := range q.observations {
		if event.subscriber == operator {
			descriptions = append(descriptions, q.describeEvent(event))
		}
	}
	return cmp.Or(strings.Join(descriptions, "; "), "no event reports them")
}
