package checker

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
	// recordSlots holds for each seat one more than the first slot in which it wrote a record, or zero.
	recordSlots [scenario.SeatCount]duty.Slot
	isCounted   bool
	hasQuorum   bool
}

// quorumCheck judges the duties of one type and epoch against P5.
type quorumCheck struct {
	*checker
	key          setKey
	observations observationsByOperator
	receipts     map[dutyKey]seatTimes
	// attestations is indexed by validator. It is nil for the other duty types.
	attestations []attestation
}

// slotCheck judges the duties of one type and slot against P5.
type slotCheck struct {
	*quorumCheck
	slot          duty.Slot
	obligations   map[int]*obligation
	missedCounts  map[int]int
	noQuorumCount int
}

func (c *checker) checkQuorums(key setKey, observations observationsByOperator) {
	q := &quorumCheck{checker: c, key: key, observations: observations, receipts: map[dutyKey]seatTimes{}}
	if key.dutyType == duty.Attester {
		q.attestations = make([]attestation, len(c.clusterIndices))
	}
	for operator, events := range observations {
		for _, event := range events {
			q.addEvent(operator, event)
		}
	}
	first, end := c.getCheckedSlots(key.epoch)
	for slot := first; slot < end; slot++ {
		q.checkSlot(slot)
	}
	if q.attestations != nil {
		q.countSkippedAttestations(first, end)
	}
}

func (q *quorumCheck) addEvent(operator int, event *observation) {
	slot := q.getSlotInterval(event.Slot)
	// The primary subscriber of an operator has the operator's index.
	isReceipt := event.source == operator && event.Status == duty.Fired && event.at >= slot.start-q.tolerance && event.at < slot.end+q.tolerance
	isAttestationRecord := q.attestations != nil && (event.isDurable() || event.Voided)
	if isReceipt {
		q.addFiringTime(operator, event)
	} else if !isAttestationRecord {
		return
	}
	for _, validator := range event.Validators {
		seat := q.findSeat(operator, validator)
		if seat >= 0 && isReceipt {
			times := q.receipts[dutyKey{event.Slot, validator}]
			times[seat] = cmp.Or(times[seat], event.at)
			q.receipts[dutyKey{event.Slot, validator}] = times
		}
		if seat >= 0 && isAttestationRecord {
			recordSlot := &q.attestations[validator].recordSlots[seat]
			*recordSlot = min(cmp.Or(*recordSlot, event.Slot+1), event.Slot+1)
		}
	}
}

// checkSlot judges the duties that are canonical at their ideal time in slot.
func (q *quorumCheck) checkSlot(slot duty.Slot) {
	s := &slotCheck{quorumCheck: q, slot: slot, obligations: map[int]*obligation{}, missedCounts: map[int]int{}}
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
	for seat, receivedAt := range s.receipts[dutyKey{s.slot, validator}] {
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
	if firedCount >= quorumSize {
		s.report.DutyCount++
		s.getSlotSummary(s.slot).QuorumCount++
		s.addLags(s.key.dutyType, s.slot, &seats)
		return
	}
	if s.countDutyWithoutQuorum(s.slot, exemptCause); exemptCause == "" {
		s.noQuorumCount++
	}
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
	case s.isMovedAttestation(validator, seat):
		result.exemptCause = causeMovedAttestation
	case result.exemption.cause != "":
		result.exemptCause = result.exemption.cause
		s.addFaultMiss(operator, result.obligation)
	default:
		s.report.MissedFiringCount++
		s.missedCounts[operator]++
		return result
	}
	s.report.ExemptFirings[string(result.exemptCause)]++
	return result
}

// isMovedAttestation reports whether the seat has a record of the attestation in an earlier slot, so that P2 forbids it.
func (s *slotCheck) isMovedAttestation(validator duty.ValidatorIndex, seat int) bool {
	return s.attestations != nil && s.attestations[validator].recordSlots[seat] != 0 && s.attestations[validator].recordSlots[seat] <= s.slot
}

func (c *checker) getSlotSummary(slot duty.Slot) *report.SlotSummary {
	return &c.report.Slots[uint64(slot)-c.scenario.FirstSlot]
}

func (c *checker) countDutyWithoutQuorum(slot duty.Slot, exemptCause cause) {
	c.report.DutyCount++
	c.report.DutiesWithoutQuorumIncludingExempt++
	if exemptCause == "" {
		c.report.DutiesWithoutQuorum++
		c.getSlotSummary(slot).NoQuorumCount++
	} else {
		c.report.ExemptDuties[string(exemptCause)]++
		c.getSlotSummary(slot).ExemptCount++
	}
}

// countSkippedAttestations counts the attestations that a reorg moved from a future slot to a past one.
func (q *quorumCheck) countSkippedAttestations(first, end duty.Slot) {
	root := q.truth.getRootPeriod(q.key, q.getIdealTime(duty.Attester, end-1)).root
	for slot := first; slot < end; slot++ {
		for validator := range q.truth.GetDuties(duty.Attester, q.key.epoch, root).GetValidators(slot) {
			if state := &q.attestations[validator]; !state.isCounted && slices.Max(state.recordSlots[:]) == 0 {
				q.countDutyWithoutQuorum(slot, causeReorg)
			}
		}
	}
}

// describeEvidence lists what the operator's primary subscriber received instead of the missing firings.
func (s *slotCheck) describeEvidence(operator int) string {
	var descriptions []string
	for _, event := range s.observations[operator] {
		if event.source == operator && event.Slot == s.slot {
			descriptions = append(descriptions, s.describeEvent(event))
		}
	}
	evidence := cmp.Or(strings.Join(descriptions, "; "), "no event reports them")
	if file := s.streams[operator].file; file != nil {
		evidence += fmt.Sprintf("; the runner was stalled for %s of the slot", file.stalls.measureOverlap(s.getSlotInterval(s.slot)))
	}
	return evidence
}
