package display

import (
	"fmt"
	"strings"
	"time"

	"bifrost.internal/dutyd/duty"
)

// maxListedIndices is the number of validators that an event's line names.
const maxListedIndices = 3

// FormatEvent returns one line. It starts with the slot's start time, to which all other times are relative.
func FormatEvent(event duty.Event) string {
	name, details := "slot", ""
	if event.Kind == duty.DutyEvent {
		name, details = event.Type.String(), strings.Join(listDutyDetails(&event), " ")
	}
	line := fmt.Sprintf("%s  %d  %-17s  %-7s  %s",
		formatTime(event.SlotStart), event.Slot, name, formatOutcome(event.Status, event.Reason), details)
	return strings.TrimRight(line, " ") + "\n"
}

func listDutyDetails(event *duty.Event) []string {
	formatOffset := func(instant time.Time) string { return fmt.Sprintf("%+.4fs", instant.Sub(event.SlotStart).Seconds()) }
	details := []string{"validators=" + formatIndices(event.Validators)}
	appendIf := func(condition bool, detail string) {
		if condition {
			details = append(details, detail)
		}
	}
	appendIf(!event.DueAt.IsZero(), "due="+formatOffset(event.DueAt))
	appendIf(!event.FiredAt.IsZero(), "fired="+formatOffset(event.FiredAt))
	appendIf(event.Status != duty.Fired && !event.Deadline.IsZero(), "deadline="+formatOffset(event.Deadline))
	appendIf(event.SyncDuration > 0, "sync="+formatDuration(event.SyncDuration))
	appendIf(!event.ClockEarliest.IsZero(),
		"clock=["+formatOffset(event.ClockEarliest)+","+formatOffset(event.ClockLatest)+"]")
	appendIf(!event.DependentRoot.IsZero(), "root="+abbreviateRoot(event.DependentRoot))
	appendIf(event.Late, "late")
	appendIf(event.Status == duty.Fired && !event.FiredAt.IsZero() && !event.Verified, "unverified")
	appendIf(event.Voided, "voided")
	return details
}

func formatIndices(indices []duty.ValidatorIndex) string {
	if len(indices) == 0 {
		return "unknown"
	}
	var listed []string
	for _, index := range indices[:min(len(indices), maxListedIndices)] {
		listed = append(listed, fmt.Sprint(index))
	}
	if len(indices) > maxListedIndices {
		listed = append(listed, fmt.Sprintf("...(%d)", len(indices)))
	}
	return strings.Join(listed, ",")
}
