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
	// IsRejected is true from when most Date headers contradict an unaccepted clock until most support it.
	IsRejected bool
	// IsAdmitted is true from each use of an unaccepted clock until a newer head arrives.
	IsAdmitted bool
	// HasCurrentHead is true once a head has been current on a clock whose acceptance the Date headers defer. A large step keeps it.
	HasCurrentHead bool
	// HasUndecidedLead is true while a Date is ahead of the clock, and the fences await the other upstreams' answers.
	HasUndecidedLead bool
	// UndecidedSince is the request of the oldest of those fences, or zero if it can be any. A reading has that of Config.Record.
	UndecidedSince Counter
	// LaggingOffset is the earliest offset of the Date headers while most of them are behind the clock of a boot, and zero otherwise.
	LaggingOffset time.Duration
	// WallLead is the wall clock's offset minus Offset when it last was steady or stepped. Offset lags small steps and slews.
	WallLead time.Duration
	// Former is the clock that has shown the latest time among those that this boot has used and replaced.
	Former FormerClock
}

// FormerClock is a clock on which duties can have fired. The zero value describes none.
type FormerClock struct {
	// LatestOffset is the offset of its latest bound, and UsedUntil the end of its use.
	LatestOffset time.Duration
	UsedUntil    Counter
}

// getLatestAt returns the latest time that the clock has shown while in use, up to the counter value at.
func (c FormerClock) getLatestAt(at Counter) time.Time {
	if c == (FormerClock{}) {
		return time.Time{}
	}
	return time.Unix(0, int64(c.LatestOffset)+int64(min(at, c.UsedUntil)))
}

// Supersedes reports whether r is to be written over the record that was last written.
func (r Record) Supersedes(written Record) bool {
	return r.ID != written.ID || r.IsAccepted != written.IsAccepted || r.IsRejected != written.IsRejected || r.IsAdmitted != written.IsAdmitted || r.Former != written.Former ||
		r.HasUndecidedLead != written.HasUndecidedLead || r.UndecidedSince != written.UndecidedSince || r.HasCurrentHead != written.HasCurrentHead ||
		max((r.WallLead-written.WallLead).Abs(), (r.LaggingOffset-written.LaggingOffset).Abs()) > scaleDuration(recordInterval, maxRateError) ||
		r.ValidAt.Sub(written.ValidAt) >= recordInterval
}

func (r Record) getBounds(now Counter, radius time.Duration) interval {
	return newInterval(r.Offset, radius+scaleDuration(max(now.Sub(r.ValidAt), 0), maxRateError))
}

// getKeptBounds returns the bounds of the clock after a large step. Either Offset or the wall clock's last setting can be the
// one that was within maxDrift of true time.
func (r Record) getKeptBounds(now Counter, maxDrift time.Duration) interval {
	bounds := r.getBounds(now, maxDrift)
	return bounds.span(interval{bounds.lower + r.WallLead, bounds.upper + r.WallLead})
}

// followWall moves the record towards the wall clock's offset, but no faster than rate error explains. A slew or a series
// of small steps therefore leaves it behind, and is detected like one large step.
func (r Record) followWall(wallOffset time.Duration, now Counter) Record {
	r.Offset, r.ValidAt = r.getBounds(now, 0).clamp(wallOffset), now
	return r
}
