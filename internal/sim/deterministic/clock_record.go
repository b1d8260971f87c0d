package deterministic

import (
	"time"

	"bifrost.internal/dutyd/internal/clock"
)

func (c *hostClock) readUptime() time.Duration { return c.readSample().Monotonic + c.suspendedDuration }

// loadClockHistory reads the clock record as the scheduler does.
func (o *operator) loadClockHistory() clock.History {
	if o.disk.recordedBootTime.IsZero() {
		return clock.History{IsLost: true}
	}
	return clock.History{Previous: clock.Sample{Wall: o.disk.recordedBootTime.Add(o.clock.readUptime()), Monotonic: o.clock.readSample().Monotonic}}
}

// updateClockRecord writes the clock record as the scheduler does.
func (p *process) updateClockRecord() {
	if p.reading.Contradicted {
		p.disk.recordedBootTime = time.Time{}
	} else if p.reading.Confirmed && p.getExcessUncertainty() == 0 {
		p.disk.recordedBootTime = p.readClock().GetMidpoint().Add(-p.clock.readUptime())
	}
}

// needsSlotBoundary reports whether the clock record is missing or differs from the wall clock.
func (o *operator) needsSlotBoundary() bool {
	return o.loadClockHistory().Previous.Wall.Sub(o.clock.readSample().Wall).Abs() > 2*MaxDrift
}
