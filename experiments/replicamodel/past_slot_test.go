package replicamodel

import (
	"fmt"
	"testing"
)

// This model of one rebuild is separate from the search, in which only replica 0 is faulty and no store is a copy. It
// tries every vote and every fault of each replica. Replicas are symmetric, so they answer in the order of their index.

// answer is what a replica sends for the slot.
type answer struct {
	// origin is the replica that wrote the records, or one of the constants below.
	origin int
	// isRestored is true if the replica ID is younger than the slot.
	isRestored bool
}

const (
	originWiped = iota + 3
	originSilent
)

// rebuildRules selects a design. The zero value is the product, and each field removes one of its rules.
type rebuildRules struct {
	// endsAtSecondAnswer also counts a wiped replica, and endsAtSecondHistory does not.
	endsAtSecondAnswer, endsAtSecondHistory bool
	ignoresEqualRecords, ignoresRestores    bool
}

type pastOutcome string

const (
	outcomeExpired     pastOutcome = "expired"
	outcomeMissed      pastOutcome = "missed"
	outcomeUnconfirmed pastOutcome = "unconfirmed"
)

// pastSlot has each replica's vote, which is 0 if it has cast none.
type pastSlot struct {
	votes   [3]dutyID
	answers [3]answer
}

// canBeCopy sees only what a gateway sees: a vote names its process, and a miss does not.
func (r rebuildRules) canBeCopy(s *pastSlot, a, b answer) bool {
	if s.votes[a.origin] == 0 && s.votes[b.origin] == 0 {
		return !r.ignoresRestores && (a.isRestored || b.isRestored)
	}
	return !r.ignoresEqualRecords && a.origin == b.origin
}

// getOutcome returns the outcome of duty A after answerCount answers, and the number of distinct histories.
func (r rebuildRules) getOutcome(s *pastSlot, answerCount int) (outcome pastOutcome, historyCount int) {
	var distinct []answer
	voteCount := 0
	for _, next := range s.answers[:answerCount] {
		isCounted := next.origin < originWiped
		for _, earlier := range distinct {
			isCounted = isCounted && !r.canBeCopy(s, earlier, next)
		}
		if isCounted {
			distinct = append(distinct, next)
		}
		if isCounted && s.votes[next.origin] == dutyA {
			voteCount++
		}
	}
	switch {
	case voteCount >= 2:
		return outcomeExpired, len(distinct)
	case len(distinct)-voteCount >= 2:
		return outcomeMissed, len(distinct)
	}
	return outcomeUnconfirmed, len(distinct)
}

func (r rebuildRules) rebuildSlot(s *pastSlot) pastOutcome {
	outcome, historyCount := r.getOutcome(s, 2)
	hasTwoAnswers := s.answers[0].origin != originSilent && s.answers[1].origin != originSilent
	hasTimerEnded := (r.endsAtSecondAnswer && hasTwoAnswers) || (r.endsAtSecondHistory && historyCount == 2)
	if outcome == outcomeUnconfirmed && !hasTimerEnded {
		outcome, _ = r.getOutcome(s, 3)
	}
	return outcome
}

// isCorrect permits unconfirmed unless two voters have sent their own records.
func (s *pastSlot) isCorrect(outcome pastOutcome) bool {
	voteCount, sentCount := 0, 0
	for index, vote := range s.votes {
		if vote == dutyA {
			voteCount++
		}
		if vote == dutyA && s.answers[index].origin == index {
			sentCount++
		}
	}
	if outcome == outcomeUnconfirmed {
		return sentCount < 2
	}
	return (outcome == outcomeExpired) == (voteCount >= 2)
}

func listPastSlots() []pastSlot {
	slots := []pastSlot{{}}
	for index := range 3 {
		answers := []answer{{index, false}, {0, true}, {1, true}, {2, true}, {originWiped, true}, {originSilent, false}}
		var extended []pastSlot
		for _, slot := range slots {
			for _, slot.votes[index] = range []dutyID{0, dutyA, conflictOfA} {
				for _, slot.answers[index] = range answers {
					extended = append(extended, slot)
				}
			}
		}
		slots = extended
	}
	return slots
}

func TestRebuildRules(t *testing.T) {
	for _, c := range []struct {
		name  string
		rules rebuildRules
		// expected lists the wrong outcomes.
		expected string
	}{
		{"product", rebuildRules{}, "[]"},
		{"the second answer starts a timer", rebuildRules{endsAtSecondAnswer: true}, "[unconfirmed]"},
		{"the second history starts a timer", rebuildRules{endsAtSecondHistory: true}, "[unconfirmed]"},
		{"equal records count twice", rebuildRules{ignoresEqualRecords: true}, "[expired missed]"},
		{"a restored store's misses count", rebuildRules{ignoresRestores: true}, "[missed]"},
	} {
		slots, wrongCounts := listPastSlots(), map[pastOutcome]int{}
		for _, slot := range slots {
			if outcome := c.rules.rebuildSlot(&slot); !slot.isCorrect(outcome) {
				wrongCounts[outcome]++
			}
		}
		t.Logf("%s: the wrong outcomes in %d slots are %v", c.name, len(slots), wrongCounts)
		var wrong []pastOutcome
		for _, outcome := range []pastOutcome{outcomeExpired, outcomeMissed, outcomeUnconfirmed} {
			if wrongCounts[outcome] > 0 {
				wrong = append(wrong, outcome)
			}
		}
		if fmt.Sprint(wrong) != c.expected {
			t.Errorf("%s: the wrong outcomes are %v, expected %s", c.name, wrong, c.expected)
		}
	}
}
