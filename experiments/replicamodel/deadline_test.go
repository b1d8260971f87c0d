package replicamodel

import (
	"slices"
	"testing"
)

// This model of a gateway's deadline is separate from the search, which has no time. Its times are in milliseconds
// since the slot's start, and its messages have no delay.
const (
	maxDrift  = 500
	errorStep = 100
)

// clockErrors has the error of the gateway's clock, and those of the replicas that are up, in increasing order.
type clockErrors struct {
	gateway  int
	replicas []int
}

// deadlineRule returns the clock error by which a gateway bounds true time.
type deadlineRule func(clockErrors) int

func getOwnError(errors clockErrors) int { return errors.gateway }

// getSecondSlowestError also trusts the second slowest replica, which one wrong clock cannot make too slow.
func getSecondSlowestError(errors clockErrors) int { return min(errors.gateway, errors.replicas[1]) }

// countOutcomes tries each combination of errors for the slot's last duty. The first wrongCount replicas are 2 s
// slower. A stalled link can delay a vote, so a rule is late if its deadline follows the slot's end.
func countOutcomes(rule deadlineRule, slotDuration, upCount, wrongCount int) (total, lostCount, lateCount int) {
	var visit func(errors []int)
	visit = func(errors []int) {
		if len(errors) <= upCount {
			for value := -maxDrift; value <= maxDrift; value += errorStep {
				visit(append(slices.Clip(errors), value))
			}
			return
		}
		clocks := clockErrors{errors[0], slices.Clone(errors[1:])}
		for index := range wrongCount {
			clocks.replicas[index] -= 2000
		}
		slices.Sort(clocks.replicas)
		secondVoteAt := slotDuration*2/3 - clocks.replicas[upCount-2]
		deadline := slotDuration - maxDrift - rule(clocks)
		total++
		if secondVoteAt >= deadline {
			lostCount++
		}
		if deadline > slotDuration {
			lateCount++
		}
	}
	visit(nil)
	return total, lostCount, lateCount
}

func TestDeadlineRules(t *testing.T) {
	for _, c := range []struct {
		name                              string
		rule                              deadlineRule
		slotDuration, upCount, wrongCount int
		canLose, canBeLate                bool
	}{
		{"in use", getOwnError, 2000, 3, 0, true, false},
		{"in use, one replica down", getOwnError, 2000, 2, 0, true, false},
		{"in use, 4.5 s slots, one replica down", getOwnError, 4500, 2, 0, true, false},
		{"in use, 5 s slots, one replica down", getOwnError, 5000, 2, 0, false, false},
		{"in use, 12 s slots, two wrong clocks", getOwnError, 12000, 3, 2, false, false},
		{"replicas' clocks", getSecondSlowestError, 2000, 3, 0, false, false},
		{"replicas' clocks, one replica down", getSecondSlowestError, 2000, 2, 0, true, false},
		{"replicas' clocks, one wrong clock", getSecondSlowestError, 2000, 3, 1, false, false},
		{"replicas' clocks, 12 s slots, two wrong clocks", getSecondSlowestError, 12000, 3, 2, false, true},
	} {
		total, lostCount, lateCount := countOutcomes(c.rule, c.slotDuration, c.upCount, c.wrongCount)
		t.Logf("%s: of %d combinations, %d lose the duty and %d can deliver it late", c.name, total, lostCount, lateCount)
		if (lostCount > 0) != c.canLose || (lateCount > 0) != c.canBeLate {
			t.Errorf("%s: expected a loss to be %t, and a late delivery %t", c.name, c.canLose, c.canBeLate)
		}
	}
}
