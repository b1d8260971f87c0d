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

// getBoundedError is the product's rule for short slots. It is getSecondSlowestError inside the gateway's own interval.
func getBoundedError(errors clockErrors) int {
	earliest := errors.gateway - 2*maxDrift
	if errors.replicas[1] < earliest-conflictTolerance {
		return errors.gateway
	}
	return max(getSecondSlowestError(errors), earliest)
}

// countOutcomes tries each combination of errors for the slot's last duty. It adds wrongError to the first wrongCount
// replicas' clocks. A stalled link can delay a vote, so a rule is late if its deadline follows the slot's end.
func countOutcomes(
	rule deadlineRule, slotDuration, upCount, wrongCount, wrongError int,
) (total, lostCount, lateCount, maxLateness int) {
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
			clocks.replicas[index] += wrongError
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
			maxLateness = max(maxLateness, deadline-slotDuration)
		}
	}
	visit(nil)
	return total, lostCount, lateCount, maxLateness
}

func TestDeadlineRules(t *testing.T) {
	for _, c := range []struct {
		name                              string
		rule                              deadlineRule
		slotDuration, upCount, wrongCount int
		canLose, canBeLate                bool
	}{
		{"own clock", getOwnError, 2000, 3, 0, true, false},
		{"own clock, one replica down", getOwnError, 2000, 2, 0, true, false},
		{"own clock, 4.5 s slots, one replica down", getOwnError, 4500, 2, 0, true, false},
		{"own clock, 5 s slots, one replica down", getOwnError, 5000, 2, 0, false, false},
		{"own clock, 12 s slots, two wrong clocks", getOwnError, 12000, 3, 2, false, false},
		{"replicas' clocks", getSecondSlowestError, 2000, 3, 0, false, false},
		{"replicas' clocks, one replica down", getSecondSlowestError, 2000, 2, 0, true, false},
		{"replicas' clocks, one wrong clock", getSecondSlowestError, 2000, 3, 1, false, false},
		{"replicas' clocks, 12 s slots, two wrong clocks", getSecondSlowestError, 12000, 3, 2, false, true},
		{"bounded", getBoundedError, 2000, 3, 0, false, false},
		{"bounded, one replica down", getBoundedError, 2000, 2, 0, true, false},
		{"bounded, one wrong clock", getBoundedError, 2000, 3, 1, false, false},
	} {
		total, lostCount, lateCount, _ := countOutcomes(c.rule, c.slotDuration, c.upCount, c.wrongCount, -2000)
		t.Logf("%s: of %d combinations, %d lose the duty and %d can deliver it late", c.name, total, lostCount, lateCount)
		if (lostCount > 0) != c.canLose || (lateCount > 0) != c.canBeLate {
			t.Errorf("%s: expected a loss to be %t, and a late delivery %t", c.name, c.canLose, c.canBeLate)
		}
	}
}

func TestBoundedDeadlineBesideWrongClocks(t *testing.T) {
	for _, c := range []struct{ upCount, wrongCount, expectedLateness int }{{3, 1, 0}, {2, 1, 0}, {3, 2, 2 * maxDrift}} {
		worstLateness := 0
		for wrongError := -3000; wrongError <= 3000; wrongError += errorStep {
			_, _, _, lateness := countOutcomes(getBoundedError, 2000, c.upCount, c.wrongCount, wrongError)
			worstLateness = max(worstLateness, lateness)
		}
		if worstLateness != c.expectedLateness {
			t.Errorf("with %d wrong clocks of %d, a duty can be %d ms late, expected %d",
				c.wrongCount, c.upCount, worstLateness, c.expectedLateness)
		}
	}
}
