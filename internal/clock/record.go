package clock

import "time"

// recordInterval is the period at which the record is rewritten. Its interval widens by 12 ms in that time.
const recordInterval = time.Minute

// ID identifies a clock among the processes of one boot. Zero identifies none.
type ID int64

// Record is one setting of the wall clock, continued on the counter. The zero value describes no clock.
type Record struct {
	ID ID
	// Offset is the clock's time since the Unix epoch minus the counter. It was within MaxDrift of true time at ValidAt.
	Offset  time.Duration
	ValidAt Counter
	// IsAccepted is false until a head has accepted the clock.
	IsAccepted bool
}

// Supersedes reports whether r is to be written over the record that was last written.
func (r Record) Supersedes(written Record) bool {
	return r.ID != written.ID || r.IsAccepted != written.IsAccepted || r.ValidAt.Sub(written.ValidAt) >= recordInterval
}

func (r Record) getBounds(now Counter, radius time.Duration) interval {
	return newInterval(r.Offset, radius+scaleDuration(max(now.Sub(r.ValidAt), 0), maxRateError))
}

// followWall moves the record towards the wall clock's offset, but no faster than rate error explains. A slew or a series
// of small steps therefore leaves it behind, and is detected like one large step.
func (r Record) followWall(wallOffset time.Duration, now Counter) Record {
	r.Offset, r.ValidAt = r.getBounds(now, 0).clamp(wallOffset), now
	return r
}
