package firing

import (
	"time"

	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/record/stored"
)

// IsShortDowntime reports whether the store was opened within takeoverDelay of the previous process's stop, so that no
// other node can have fired in between. uptime and wall are the present readings of the host's clocks.
func IsShortDowntime(start *stored.Start, uptime time.Duration, wall time.Time) bool {
	return start.HistoryLoss == "" && start.Marker.GetAge(uptime, wall)-(uptime-start.OpenedUptime) < takeoverDelay
}

// setListUnconfirmed applies ListChange.IsUnconfirmed. The confirmation ends a downtime, so it is fenced like a start.
func (f *fencer) setListUnconfirmed(isUnconfirmed bool) {
	if isUnconfirmed == f.isListUnconfirmed {
		return
	}
	f.isListUnconfirmed = isUnconfirmed
	f.restrictionVersion++
	switch {
	case isUnconfirmed:
	case f.config.Start.HistoryLoss != "" || f.cursor.state == cursorUnset:
		f.requestFence(record.Fence{Exemption: f.findExemption()}, f.now.Counter, "the validator list was unavailable")
	default:
		f.requestStandbyFence(f.now.Counter)
	}
}

// getMarkerUptime returns the marker's refresh time for a commit. That of an unconfirmed list is the boot, so that the
// next start does not find a short downtime. Zero would keep the previous value.
func (f *fencer) getMarkerUptime() time.Duration {
	if f.isListUnconfirmed {
		return time.Nanosecond
	}
	return time.Duration(f.now.Counter)
}

// markUnconfirmed excludes every row while the list is unconfirmed.
func (f *fencer) markUnconfirmed(exclusions *exclusionList) {
	if !f.isListUnconfirmed {
		return
	}
	for rowIndex := range exclusions.rows.Validators {
		exclusions.markRow(rowIndex, excludedByFence)
	}
}
