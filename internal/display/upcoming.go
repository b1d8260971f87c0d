package display

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/inspect"
)

// FormatUpcoming returns a row per range of slots with equal summaries, and the gaps without a proposal.
func FormatUpcoming(upcoming inspect.Upcoming) string {
	header := []string{"SLOT", "START"}
	for _, dutyType := range inspect.SummarizedTypes {
		header = append(header, strings.ToUpper(dutyType.String()))
	}
	rows := [][]string{header}
	var firstSlot duty.Slot
	var previous []string
	for _, duties := range upcoming.Slots {
		var cells []string
		for _, dutyType := range inspect.SummarizedTypes {
			cells = append(cells, describeSlotDuties(&duties, dutyType))
		}
		if slices.Equal(cells, previous) {
			rows[len(rows)-1][0] = fmt.Sprintf("%d-%d", firstSlot, duties.Slot)
		} else {
			firstSlot, previous = duties.Slot, cells
			rows = append(rows, append([]string{fmt.Sprint(duties.Slot), formatTime(duties.SlotStart)}, cells...))
		}
	}
	return formatTables(rows, [][]string{
		{"Next gap without a proposal", describeGap(upcoming.NextGap)}, {"Longest gap", describeGap(upcoming.LongestGap)},
	})
}

func describeSlotDuties(duties *inspect.SlotDuties, dutyType duty.Type) string {
	switch count, isResolved := duties.Counts[dutyType]; {
	case !isResolved:
		return formatOutcome(duty.Unresolved, duties.Unresolved[dutyType])
	case count == 0:
		return "-"
	case dutyType == duty.Proposer:
		return "validator " + formatIndices(duties.Proposers)
	default:
		return strconv.Itoa(count)
	}
}

func describeGap(gap *inspect.Gap) string {
	if gap == nil {
		return "none is known"
	}
	end := "then a proposal"
	if !gap.EndsAtProposal {
		end = "later proposers are not known yet"
	}
	return fmt.Sprintf("slots %d to %d, %s to %s (%s); %s", gap.FirstSlot, gap.LastSlot, formatTime(gap.Start), formatTime(gap.End), gap.End.Sub(gap.Start), end)
}
