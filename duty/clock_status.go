package duty

import "time"

// ClockStatus describes the interval clock.
type ClockStatus struct {
	Wall     time.Time `json:"wall"`
	Estimate time.Time `json:"estimate"`
	Earliest time.Time `json:"earliest"`
	Latest   time.Time `json:"latest"`
	// Confirmed is true if the upstreams' current slot agrees with the interval.
	Confirmed bool `json:"confirmed"`
	// Problem describes a clock fault that needs an operator's attention.
	Problem string `json:"problem,omitempty"`
}
