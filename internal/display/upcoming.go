package display

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"bifrost.internal/dutyd/duty"
)

// FormatUpcoming returns a row per range of slots with equal summaries.
func FormatUpcoming(upcoming duty.Upcoming) string {
	header := []string{"SLOT", "START"}
	for _, dutyType := range duty.SummarizedTypes {
		header = append(header, strings.ToUpper(dutyType.String()))
	}
	rows := [][]string{header}
	var firstSlot duty.Slot
	var previous []string
	for _, duties := range upcoming.Slots {
		var cells []string
		for _, dutyType := range duty.SummarizedTypes {
			cells = append(cells, describeSlotDuties(&duties, dutyType))
		}
		if slices.Equal(cells, previous) {
			rows[len(rows)-1][0] = fmt.Sprintf("%d-%d", firstSlot, duties.Slot)
		} else {
			firstSlot, previous = duties.Slot, cells
			rows = append(rows, append([]string{fmt.Sprint(duties.Slot), formatTime(duties.SlotStart)}, cells...))
		}
	}
	return formatTable(rows)
}

func describeSlotDuties(duties *duty.SlotDuties, dutyType duty.Type) string {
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
