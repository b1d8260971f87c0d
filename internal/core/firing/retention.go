package firing

import (
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core/dutytable"
)

// retentionClock is the first clock that this process used, continued on the counter. Deletion is irreversible, and the
// evidence that accepts a step can be wrong, so a forward step of the wall clock does not count towards a record's age.
type retentionClock struct {
	anchorTime    time.Time
	anchorCounter clock.Counter
}

func (c *retentionClock) anchorOnce(now *clock.Reading) {
	if c.anchorTime.IsZero() {
		c.anchorTime, c.anchorCounter = now.Accepted.Latest, now.Counter
	}
}

func (c *retentionClock) getTime(counter clock.Counter) time.Time {
	return c.anchorTime.Add(counter.Sub(c.anchorCounter))
}

// getFirstRetainedSlot counts the retention from a slot that has certainly begun. A clock that no head has accepted can
// be two epochs fast, and after its correction the cursor stays that far ahead.
func (f *Firer) getFirstRetainedSlot() duty.Slot {
	slot := min(f.cursor.slot, f.spec.SlotAt(f.now.Accepted.Latest),
		f.spec.SlotAt(f.background.retention.getTime(f.now.Counter)))
	if f.now.Record.State != clock.Accepted {
		slot -= min(slot, f.spec.FirstSlot(2))
	}
	retainedSince := f.spec.SlotStart(slot + 1).Add(-f.config.Retention - 1)
	return min(f.spec.SlotAt(retainedSince), f.spec.FirstSlot(dutytable.GetPreviousEpoch(f.spec.EpochOf(slot))))
}
