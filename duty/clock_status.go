package duty

import "time"

// ClockStatus describes the interval clock.
type ClockStatus struct {
	Wall     time.Time `json:"wall"`
	Estimate time.Time `json:"estimate"`
	Earliest time.Time `json:"earliest"`
	Latest   time.Time `json:"latest"`
	// OffsetSeconds is Estimate minus Wall: positive if the wall clock is behind.
	OffsetSeconds float64 `json:"offset_seconds"`
	// UncertaintySeconds is the largest possible error of Estimate.
	UncertaintySeconds float64 `json:"uncertainty_seconds"`
	// MarginSeconds is Estimate minus Earliest, which is how long a proposal waits.
	MarginSeconds float64 `json:"margin_seconds"`
	// MaxDriftSeconds is a node's setting max-drift.
	MaxDriftSeconds float64 `json:"max_drift_seconds,omitempty"`
	// DateLeadSeconds is how far the upstreams' Date headers put true time after Latest. It lengthens a new fence.
	DateLeadSeconds float64 `json:"date_lead_seconds,omitempty"`
	// State is provisional until the upstreams have confirmed the wall clock, then accepted. It is spanning while the
	// interval also covers the clock from before a large step.
	State string `json:"state,omitempty"`
	// Confirmed is true while the evidence permits the use of the interval. Nothing fires otherwise.
	Confirmed bool `json:"confirmed"`
	// Synchronized is true if a majority of the time sources narrows the interval.
	Synchronized bool               `json:"synchronized"`
	Sources      []TimeSourceStatus `json:"sources,omitempty"`
	// Suspect says what contradicts the wall clock, or is empty. Firing goes on while Confirmed is true.
	Suspect string `json:"suspect,omitempty"`
	// Problem describes a clock fault that needs an operator's attention: Suspect, or a failure of the time sources.
	Problem string `json:"problem,omitempty"`
}

// TimeSourceState says whether a time source contributes to the clock.
type TimeSourceState string

// The states of a time source.
const (
	// TimeSourcePending means that the first poll has not finished.
	TimeSourcePending TimeSourceState = "pending"
	// TimeSourceSelected means that the source agrees with the majority that narrows the interval.
	TimeSourceSelected TimeSourceState = "selected"
	// TimeSourceRejected means that the source is not part of a majority that agrees with the wall clock.
	TimeSourceRejected TimeSourceState = "rejected"
	// TimeSourceUnavailable means that polls fail and no usable measurement remains.
	TimeSourceUnavailable TimeSourceState = "unavailable"
)

// TimeSourceStatus describes one time source. Its numbers are 0 while it is pending or unavailable.
type TimeSourceStatus struct {
	Name  string          `json:"name"`
	State TimeSourceState `json:"state"`
	// OffsetSeconds is the source's time minus the wall clock.
	OffsetSeconds float64 `json:"offset_seconds"`
	// UncertaintySeconds is the largest possible error of OffsetSeconds if the source is correct.
	UncertaintySeconds float64 `json:"uncertainty_seconds"`
	// AgeSeconds is the time since the last successful poll, or since the time daemon's last update.
	AgeSeconds float64 `json:"age_seconds"`
	// Error is set if the last poll failed.
	Error string `json:"error,omitempty"`
}
