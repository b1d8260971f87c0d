package replicas_test

import (
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/replicas"
)

func TestUpcomingQueriesOnlyASlotThatOneOfTwoSummariesLacks(t *testing.T) {
	summarize := func(firstSlot duty.Slot) duty.Upcoming {
		return duty.SummarizeUpcoming(spec, firstSlot, func(duty.Type, duty.Slot) duty.SetResult {
			return duty.SetResult{Status: duty.NotAssigned}
		})
	}
	oneReplicaTwice := newAnswers(summarize(slot), summarize(slot))
	oneReplicaTwice[1].ID = oneReplicaTwice[0].ID
	for name, c := range map[string]struct {
		answers                   replicas.UpcomingAnswers
		firstReason, secondReason duty.Reason
		isSufficient              bool
	}{
		"equal clocks":      {newAnswers(summarize(slot), summarize(slot)), "", "", true},
		"a slow clock":      {newAnswers(summarize(slot-1), summarize(slot)), "", "", true},
		"a fast clock":      {newAnswers(summarize(slot), summarize(slot+1)), duty.ReasonReorg, "", true},
		"one answer":        {newAnswers(summarize(slot + 1)), duty.ReasonNoQuorum, duty.ReasonNoQuorum, false},
		"one replica twice": {oneReplicaTwice, duty.ReasonNoQuorum, duty.ReasonNoQuorum, false},
	} {
		merged := c.answers.Merge(spec, slot, func(duty.Type, duty.Slot) duty.SetResult {
			return duty.SetResult{Status: duty.Unresolved, Reason: duty.ReasonReorg}
		})
		first, second := merged.Slots[0].Unresolved[duty.Attester], merged.Slots[1].Unresolved[duty.Attester]
		if first != c.firstReason || second != c.secondReason || c.answers.IsSufficient() != c.isSufficient {
			t.Errorf("with %s, the reasons are %q and %q and IsSufficient is %t, expected %q, %q and %t",
				name, first, second, c.answers.IsSufficient(), c.firstReason, c.secondReason, c.isSufficient)
		}
	}
}
