package miss

import (
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/record"
)

// SettingsEndpoint is in the key of the assignment that holds the settings of a gap. The number is stored.
const SettingsEndpoint dutyset.Endpoint = 255

// Settings holds what the misses of a gap depend on, and can differ between the processes of one store.
type Settings struct {
	Offsets, GloasOffsets [duty.TypeCount]time.Duration
	MaxDrift              time.Duration
	// List was in use at the start of the gap. It is zero if the gap cannot get assignments.
	List record.ListID
}

// NewSettingsAssignment returns the assignment that binds the misses of gap to the settings of timing.
func NewSettingsAssignment(timing Timing, gap Gap, list record.ListID) *Assignment {
	return &Assignment{
		Key:      Key{Endpoint: SettingsEndpoint, FirstSlot: gap.FirstSlot, EndSlot: gap.EndSlot, GapEndSlot: gap.EndSlot},
		Settings: Settings{timing.Spec.Offsets, timing.Spec.GloasOffsets, timing.MaxDrift, list},
	}
}

// ApplySettings returns t with the settings of assignment, which can be nil.
func (t Timing) ApplySettings(assignment *Assignment) Timing {
	if assignment == nil {
		return t
	}
	spec, settings := *t.Spec, &assignment.Settings
	spec.Offsets, spec.GloasOffsets = settings.Offsets, settings.GloasOffsets
	return Timing{Spec: &spec, MaxDrift: settings.MaxDrift}
}
