package clock

import (
	"time"

	"bifrost.internal/dutyd/internal/record"
)

// recordInterval is the period at which the record is rewritten. Its interval widens by 12 ms in that time.
const recordInterval = time.Minute

// ID identifies a clock among the processes of one boot. Zero identifies none.
type ID int64

// State says how far a recorded clock is relied on. It only rises.
type State uint8

// The states of a Record.
const (
	// Unused means that nothing can have fired on the clock.
	Unused State = iota
	// Used means that the clock has had a confirmed reading with a window, and that Date headers can still contradict it.
	Used
	// Accepted means that the upstreams' vote has confirmed the clock.
	Accepted
)

// Record is one setting of the wall clock, continued on the counter. The zero value describes no clock.
type Record struct {
	ID ID
	// Offset is the clock's time since the Unix epoch minus the counter. It was within MaxDrift at ValidAt.
	Offset  time.Duration
	ValidAt Counter
	State   State
	// DateOffset is the offset of the Date headers that outvote the wall clock, at their far end, or zero.
	DateOffset time.Duration
	// EarlyHeadOffset is the least offset that the heads have shown while most of them were early, or zero.
	EarlyHeadOffset time.Duration
	// Former is the clock that has shown the latest time among those that this boot has used and replaced.
	Former FormerClock
	// SlotTime is the last argument of SetSlotTime in this boot.
	SlotTime record.SlotTime
}

// SetSlotTime adds slotTime to the Record, so that a process that has lost the store can test a spec against it.
func (e *Estimator) SetSlotTime(slotTime record.SlotTime) { e.record.SlotTime = slotTime }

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
	isOutdated := r.ValidAt.Sub(written.ValidAt) >= recordInterval ||
		(r.DateOffset-written.DateOffset).Abs() > scaleDuration(recordInterval, maxRateError)
	isSameClock := r.ID == written.ID && r.State == written.State && r.Former == written.Former
	hasSameVerdict := (r.EarlyHeadOffset == 0) == (written.EarlyHeadOffset == 0)
	return isOutdated || !isSameClock || !hasSameVerdict || r.SlotTime != written.SlotTime
}

func (r Record) getBounds(now Counter, radius time.Duration) interval {
	return newInterval(r.Offset, radius+scaleDuration(max(now.Sub(r.ValidAt), 0), maxRateError))
}

// followWall moves the record towards the wall clock's offset, but no faster than rate error explains. A slew or a
// series of small steps therefore leaves it behind, and is detected like one large step.
func (r Record) followWall(wallOffset time.Duration, now Counter) Record {
	r.Offset = r.getBounds(now, 0).clamp(wallOffset)
	r.ValidAt = now
	return r
}
