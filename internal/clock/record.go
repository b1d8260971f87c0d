package clock

import "time"

// Record passes a clock on to the next process of the same boot. The zero value describes no clock.
type Record struct {
	// BootTime is the time of the host's boot according to the clock.
	BootTime time.Time
	// ValidAt is the uptime at which the clock was within MaxDrift of true time.
	ValidAt time.Duration
	// IsConfirmed is false if no upstream has checked the clock.
	IsConfirmed bool
}

// History decides what confirms the first clock. One agreeing slot check can miss an error of almost a slot, so checks
// on both sides of a slot boundary are required if IsLost is true or the wall clock has stepped away from Previous.
type History struct {
	// Previous is a sample of the recorded clock, or zero.
	Previous Sample
	// Age is the time since Previous was within MaxDrift of true time.
	Age time.Duration
	// IsConfirmed is true if an earlier process confirmed Previous.
	IsConfirmed bool
	// IsLost is true if a step since the last confirmed clock cannot be detected, as after a reboot.
	IsLost bool
}

// NewRecord returns the record of a confirmed reading that was taken at uptime. It holds the interval's midpoint, which
// has the least possible error.
func NewRecord(reading Reading, maxDrift, uptime time.Duration) Record {
	radius := reading.Latest.Sub(reading.Earliest) / 2
	age := scaleDuration(max(radius-maxDrift, 0), 1/maxRateError)
	return Record{BootTime: reading.Earliest.Add(radius - uptime), ValidAt: uptime - age, IsConfirmed: true}
}

// GetHistory continues the recorded clock to the instant at which monotonic and uptime were read.
func (r Record) GetHistory(monotonic, uptime time.Duration) History {
	if r.BootTime.IsZero() {
		return History{IsLost: true}
	}
	return History{Previous: Sample{Wall: r.BootTime.Add(uptime), Monotonic: monotonic}, Age: uptime - r.ValidAt, IsConfirmed: r.IsConfirmed}
}
