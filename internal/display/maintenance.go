package display

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/maintenance"
)

var quorumCheckTexts = map[maintenance.QuorumCheck]string{
	maintenance.CheckedNothing:   "not checked; set --operators",
	maintenance.CheckedOperators: "checked at the other operators, as they are now",
	maintenance.CheckedReplicas:  "checked at the gateway, as it is now",
}

// FormatPlan returns the window and its cost, after the obstacles of a plan that is not safe.
func FormatPlan(plan maintenance.Plan) string {
	rows, stopTitle := [][]string{{"Safe", formatBool(plan.IsSafe)}}, "Stop at"
	for _, obstacle := range plan.Obstacles {
		rows, stopTitle = append(rows, []string{"Obstacle", obstacle}), "Cheapest stop"
	}
	isReplica := plan.QuorumCheck == maintenance.CheckedReplicas
	if window := plan.Window; window != nil && isReplica && plan.IsSafe {
		rows = append(rows, []string{stopTitle, "now"}, []string{"Costs", "nothing, while the other two replicas vote"})
	} else if window != nil && !isReplica {
		wait := time.Duration(plan.WaitSeconds * float64(time.Second)).Round(100 * time.Millisecond)
		rows = append(rows,
			[]string{stopTitle, fmt.Sprintf("%s (in %s)", formatTime(window.StopAt), wait)},
			[]string{"Run again by", formatTime(window.RunningBy)},
			[]string{"Firing resumes by", formatTime(window.ResumesAt)},
			[]string{"Costs at most", describeCost(window)})
		if window.AssumesLock {
			rows = append(rows, []string{"Assumes", "the node has locked the next epoch by then; --wait checks that"})
		}
	}
	return formatTable(append(rows, []string{"Quorum", quorumCheckTexts[plan.QuorumCheck]}))
}

func describeCost(window *maintenance.Window) string {
	var parts []string
	for dutyType := range duty.TypeCount {
		count, unknownCount := window.LostDuties[dutyType], window.UnknownSlots[dutyType]
		if unknownCount > 0 {
			parts = append(parts, fmt.Sprintf("%d %s and those of %d unknown slots", count, dutyType, unknownCount))
		} else if count > 0 {
			parts = append(parts, fmt.Sprintf("%d %s", count, dutyType))
		}
	}
	return cmp.Or(strings.Join(parts, ", "), "nothing")
}
