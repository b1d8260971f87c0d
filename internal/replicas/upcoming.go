package replicas

import (
	"slices"

	"bifrost.internal/dutyd/duty"
)

// UpcomingAnswers holds the replicas' summaries. Each starts with the slot in progress on its own replica's clock.
//
// A summary names no dependent root. But any two replicas include a healthy one, and one of any two that have left a
// root, so a value on which two agree is that of the present root.
type UpcomingAnswers []Answer[duty.Upcoming]

// typeSummary is the part of a duty.SlotDuties that concerns one type.
type typeSummary struct {
	isResolved bool
	count      int
	reason     duty.Reason
	proposers  []duty.ValidatorIndex
}

func isSameTypeSummary(a, b typeSummary) bool {
	hasSameCount := a.isResolved == b.isResolved && a.count == b.count
	return hasSameCount && a.reason == b.reason && slices.Equal(a.proposers, b.proposers)
}

// findAgreement also reports whether every answer has the slot.
func (a UpcomingAnswers) findAgreement(
	dutyType duty.Type,
	slot duty.Slot,
) (agreed typeSummary, isAgreed, isInAll bool) {
	var summaries []Answer[typeSummary]
	for _, answer := range a {
		index := slices.IndexFunc(answer.Value.Slots, func(duties duty.SlotDuties) bool { return duties.Slot == slot })
		if index < 0 {
			continue
		}
		duties := &answer.Value.Slots[index]
		summary := typeSummary{reason: duties.Unresolved[dutyType]}
		summary.count, summary.isResolved = duties.Counts[dutyType]
		if dutyType == duty.Proposer {
			summary.proposers = duties.Proposers
			summary.count = len(duties.Proposers)
		}
		summaries = append(summaries, Answer[typeSummary]{answer.Voter, summary})
	}
	agreed, isAgreed = findAgreement(summaries, isSameTypeSummary)
	return agreed, isAgreed, len(summaries) == len(a)
}

// IsSufficient reports whether two replicas agree on each slot that all answers have.
func (a UpcomingAnswers) IsSufficient() bool {
	if len(a) < QuorumSize {
		return false
	}
	for _, duties := range a[0].Value.Slots {
		for _, dutyType := range duty.SummarizedTypes {
			if _, isAgreed, isInAll := a.findAgreement(dutyType, duties.Slot); isInAll && !isAgreed {
				return false
			}
		}
	}
	return true
}

// Merge is duty.SummarizeUpcoming with the values on which two replicas agree. It calls query only where a summary lacks
// the slot, because its replica's clock is in another one, and the others do not agree.
func (a UpcomingAnswers) Merge(
	spec *duty.ChainSpec, firstSlot duty.Slot, query func(duty.Type, duty.Slot) duty.SetResult,
) duty.Upcoming {
	return duty.SummarizeUpcoming(spec, firstSlot, func(dutyType duty.Type, slot duty.Slot) duty.SetResult {
		switch agreed, isAgreed, isInAll := a.findAgreement(dutyType, slot); {
		case isAgreed && agreed.isResolved:
			return duty.SetResult{Status: duty.Assigned, Definitions: duty.NewDefinitionList(&agreed)}
		case isAgreed:
			return duty.SetResult{Status: duty.Unresolved, Reason: agreed.reason}
		case isInAll || len(a) < QuorumSize:
			return duty.SetResult{Status: duty.Unresolved, Reason: duty.ReasonNoQuorum}
		}
		return query(dutyType, slot)
	})
}

// Len and At make the summary a duty.DefinitionSource with all that duty.SummarizeUpcoming reads.
func (s *typeSummary) Len() int { return s.count }

func (s *typeSummary) At(index int) duty.Definition {
	return duty.Definition{ValidatorIndex: s.proposers[index]}
}
