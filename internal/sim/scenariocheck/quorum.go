package scenariocheck

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/report"
	"bifrost.internal/dutyd/internal/sim/scenario"
)

const quorumSize = 3

// seatTimes holds, for each seat of a cluster, when its primary subscriber received a duty, or zero if it did not.
type seatTimes [scenario.SeatCount]time.Duration

// attestation is the state of one validator's attestation in an epoch, which a reorg can assign to several slots.
type attestation struct {
	// hasRecord is true for the seats that wrote a record in an earlier slot.
	hasRecord [scenario.SeatCount]bool
	isCounted bool
	hasQuorum bool
}

// quorumCheck judges the duties of one type and epoch against P5.
type quorumCheck struct {
	*checker
	key setKey
	// receipts holds the slot being checked.
	receipts map[duty.ValidatorIndex]seatTimes
	// attestations is indexed by validator. It is nil for the other duty types.
	attestations []attestation
}

// slotCheck judges the duties of one type and slot against P5.
type slotCheck struct {
	*quorumCheck
	slot          duty.Slot
	observations  []*observation
	obligations   map[int]*obligation
	missedCounts  map[int]int
	noQuorumCount int
}

func (c *checker) checkQuorums(key setKey, bySlot map[duty.Slot][]*observation) {
	q := &quorumCheck{checker: c, key: key, receipts: map[duty.ValidatorIndex]seatTimes{}}
	if key.dutyType == duty.Attester {
		q.attestations = make([]attestation, len(c.clusterIndices))
	}
	first, end := c.getCheckedSlots(key.epoch)
	for slot := c.truth.GetFirstSlot(key.epoch); slot < end; slot++ {
		if slot >= first {
			q.collectReceipts(slot, bySlot[slot])
			q.checkSlot(slot, bySlot[slot])
		}
		if q.attestations != nil {
			q.markRecords(bySlot[slot])
		}
	}
	if q.attestations != nil {
		q.countSkippedAttestations(first, end)
	}
}

// collectReceipts finds the firings that primary subscribers, which have their operators' indices, received inside slot.
func (q *quorumCheck) collectReceipts(slot duty.Slot, observations []*observation) {
	clear(q.receipts)
	period := q.getSlotInterval(slot)
	for _, event := range observations {
		if event.source != event.operator || event.Status != duty.Fired || event.at < period.start-q.tolerance || event.at >= period.end+q.tolerance {
			continue
		}
		q.addFiringTime(event.operator, event)
		for _, validator := range event.Validators {
			if seat, times := q.findSeat(event.operator, validator), q.receipts[validator]; seat >= 0 && times[seat] == 0 {
				times[seat] = event.at
				q.receipts[validator] = times
			}
		}
	}
}

func (q *quorumCheck) markRecords(observations []*observation) {
	for _, event := range observations {
		for _, validator := range event.Validators {
			if seat := q.findSeat(event.operator, validator); seat >= 0 && (event.isDurable() || event.Voided) {
				q.attestations[validator].hasRecord[seat] = true
			}
		}
	}
}

// checkSlot judges the duties that are canonical at their ideal time in slot.
func (q *quorumCheck) checkSlot(slot duty.Slot, observations []*observation) {
	s := &slotCheck{quorumCheck: q, slot: slot, observations: observations, obligations: map[int]*obligation{}, missedCounts: map[int]int{}}
	root := q.truth.getRootPeriod(q.key, q.getIdealTime(q.key.dutyType, slot)).root
	for validator := range q.truth.GetDuties(q.key.dutyType, q.key.epoch, root).GetValidators(slot) {
		s.checkDuty(validator)
	}
	for _, operator := range slices.Sorted(maps.Keys(s.missedCounts)) {
		q.addViolation(ruleNotFired, operator, slot, "%d %s duties, due at %s, did not fire inside the slot; %s",
			s.missedCounts[operator], q.key.dutyType, q.formatOffset(slot, s.obligations[operator].dueTime), s.describeEvidence(operator))
	}
	if s.noQuorumCount > 0 {
		q.addViolation(ruleNoQuorum, noOperator, slot, "%d %s duties were fired by fewer than %d operators", s.noQuorumCount, q.key.dutyType, quorumSize)
	}
}

func (s *slotCheck) checkDuty(validator duty.ValidatorIndex) {
	var seats [scenario.SeatCount]seatResult
	firedCount, exemptCount, exemptCause := 0, 0, cause("")
	for seat, receivedAt := range s.receipts[validator] {
		seats[seat] = s.checkSeat(validator, seat, receivedAt)
		if receivedAt != 0 {
			firedCount++
		} else if seats[seat].exemptCause != "" {
			// The duty takes the cause of the exemption that makes its quorum impossible.
			if exemptCount++; scenario.SeatCount-exemptCount == quorumSize-1 {
				exemptCause = seats[seat].exemptCause
			}
		}
	}
	if s.attestations != nil {
		state := &s.attestations[validator]
		if state.hasQuorum {
			return
		}
		state.isCounted, state.hasQuorum = true, firedCount >= quorumSize
	}
	s.report.DutyCount++
	switch summary := s.getSlotSummary(s.slot); {
	case firedCount >= quorumSize:
		summary.QuorumCount++
		s.addLags(s.key.dutyType, s.slot, &seats)
		return
	case exemptCause != "":
		summary.ExemptCount++
		s.report.ExemptDuties[string(exemptCause)]++
	default:
		summary.NoQuorumCount++
		s.report.DutiesWithoutQuorum++
		s.noQuorumCount++
	}
	s.report.DutiesWithoutQuorumIncludingExempt++
}

// seatResult is what one operator did with one duty.
type seatResult struct {
	*obligation
	receivedAt time.Duration
	// exemptCause is set if the operator did not fire and did not have to.
	exemptCause cause
}

func (s *slotCheck) checkSeat(validator duty.ValidatorIndex, seat int, receivedAt time.Duration) seatResult {
	operator := s.getCluster(validator).Operators[seat]
	result := seatResult{obligation: s.obligations[operator], receivedAt: receivedAt}
	if result.obligation == nil {
		result.obligation = new(s.getObligation(operator, s.key.dutyType, s.slot))
		s.obligations[operator] = result.obligation
	}
	switch {
	case receivedAt != 0:
		s.report.FiringCount++
		return result
	case s.attestations != nil && s.attestations[validator].hasRecord[seat]:
		result.exemptCause = causeMovedAttestation
	case result.exemption.cause != "":
		result.exemptCause = result.exemption.cause
		s.addFaultMiss(operator, result.obligation)
	default:
		s.report.AvoidableLossCount++
		s.missedCounts[operator]++
		return result
	}
	s.report.MissedFirings[string(result.exemptCause)]++
	return result
}

func (c *checker) getSlotSummary(slot duty.Slot) *report.SlotSummary {
	return &c.report.Slots[uint64(slot)-c.scenario.FirstSlot]
}

// countSkippedAttestations counts the attestations that a reorg moved from a future slot to a past one.
func (q *quorumCheck) countSkippedAttestations(first, end duty.Slot) {
	root := q.truth.getRootPeriod(q.key, q.getIdealTime(duty.Attester, end-1)).root
	for slot := first; slot < end; slot++ {
		for validator := range q.truth.GetDuties(duty.Attester, q.key.epoch, root).GetValidators(slot) {
			if state := &q.attestations[validator]; !state.isCounted && !slices.Contains(state.hasRecord[:], true) {
				q.report.AttestationsMovedToPast++
			}
		}
	}
}

// describeEvidence lists what the operator's primary subscriber received instead of the missing firings.
func (s *slotCheck) describeEvidence(operator int) string {
	var descriptions []string
	for _, event := range s.observations {
		if event.source == operator {
			descriptions = append(descriptions, s.describeEvent(event))
		}
	}
	evidence := cmp.Or(strings.Join(descriptions, "; "), "no event reports them")
	if file := s.streams[operator].file; file != nil {
		evidence += fmt.Sprintf("; the runner was stalled for %s of the slot", file.stalls.measureOverlap(s.getSlotInterval(s.slot)))
	}
	return evidence
}
