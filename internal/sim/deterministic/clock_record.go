package deterministic

import (
	"time"

	"bifrost.internal/dutyd/internal/clock"
)

func (c *hostClock) readUptime() time.Duration { return c.readSample().Monotonic + c.suspendedDuration }

// loadClockHistory reads the clock record as the scheduler does.
func (o *operator) loadClockHistory() clock.History {
	return o.disk.clockRecord.GetHistory(o.clock.readSample().Monotonic, o.clock.readUptime())
}

// updateClockRecord writes the clock record as the scheduler does.
func (p *process) updateClockRecord() {
	if p.reading.Contradicted {
		p.disk.clockRecord = clock.Record{}
	} else if p.reading.Confirmed && !p.reading.Ambiguous {
		p.disk.clockRecord = clock.NewRecord(p.reading, MaxDrift, p.clock.readUptime())
	}
}

// needsSlotBoundary reports whether the clock record is missing or differs from the wall clock.
func (o *operator) needsSlotBoundary() bool {
	return o.loadClockHistory().Previous.Wall.Sub(o.clock.readSample().Wall).Abs() > 2*MaxDrift
}
