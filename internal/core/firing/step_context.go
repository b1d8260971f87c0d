package firing

import (
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core/dutytable"
)

// stepContext holds what both a Firer and its fencer read. The fencer changes only commits.
type stepContext struct {
	config   Config
	schedule Schedule
	// spec and now are those of the current step.
	spec *duty.ChainSpec
	now  clock.Reading
	// startedAt is the time of the first step.
	startedAt clock.Counter
	cursor    slotCursor
	list      listState
	commits   commitCounter
}

// commitNumber numbers the commits of a process from 1. Each record, fence, lock and list holds the number of the first
// commit that carries it, or 0 if it came from the store. A commit carries everything that is not durable, so a value
// is durable once that commit or a later one has succeeded.
type commitNumber uint64

type commitCounter struct {
	// started is the last commit that has started, durable the last that has succeeded, and requested the last that
	// is needed even without a record or a lock.
	started, durable, requested commitNumber
	// hasCommitted is true once a commit has stored the start's fences and advanced the marker.
	hasCommitted bool
}

func (c *commitCounter) getNextCommit() commitNumber { return c.started + 1 }

// requestCommit makes the next commit happen, and returns its number.
func (c *commitCounter) requestCommit() commitNumber {
	c.requested = c.getNextCommit()
	return c.requested
}

func (c *stepContext) isDurable(commit commitNumber) bool { return commit <= c.commits.durable }

func (c *stepContext) getEpoch() duty.Epoch { return c.spec.EpochOf(c.cursor.slot) }

// listSlots returns the slots that can have batches.
func (c *stepContext) listSlots() [2]duty.Slot {
	return [...]duty.Slot{c.cursor.slot, c.cursor.slot + 1}
}

// getStartDelay returns the time until slot has certainly started.
func (c *stepContext) getStartDelay(slot duty.Slot) time.Duration {
	return c.spec.SlotStart(slot).Sub(c.now.Earliest)
}

// getDeadlineDelay returns the time until slot may have ended.
func (c *stepContext) getDeadlineDelay(slot duty.Slot) time.Duration {
	return c.spec.SlotStart(slot + 1).Sub(c.now.Latest)
}

// getIdealTime returns the true time at which a duty is due.
func (c *stepContext) getIdealTime(dutyType duty.Type, slot duty.Slot) time.Time {
	return c.spec.SlotStart(slot).Add(c.spec.Offset(dutyType, c.spec.EpochOf(slot)))
}

// getDueDelay returns the time until the estimate has reached the ideal time and the slot has certainly started.
func (c *stepContext) getDueDelay(dutyType duty.Type, slot duty.Slot) time.Duration {
	return max(c.getIdealTime(dutyType, slot).Sub(c.now.Estimate), c.getStartDelay(slot))
}

// getLastDueDelay returns the time until the last due time of the cursor's slot, or zero if that has passed.
func (c *stepContext) getLastDueDelay() (delay time.Duration) {
	for dutyType := range duty.TypeCount {
		if dutytable.CanFire(c.spec, dutyType, c.cursor.slot, c.config.MaxDrift) {
			delay = max(delay, min(c.getDueDelay(dutyType, c.cursor.slot), c.spec.SlotDuration))
		}
	}
	return delay
}

// hasDuties reports whether the type is enabled and its usable set has a duty in slot.
func (c *stepContext) hasDuties(dutyType duty.Type, slot duty.Slot) bool {
	set := c.schedule.GetSet(dutyType, slot)
	return set != nil && set.HasDuties(slot) && dutytable.CanFire(c.spec, dutyType, slot, c.config.MaxDrift)
}

func (c *stepContext) hasAnyDuties(slot duty.Slot) bool {
	for dutyType := range duty.TypeCount {
		if c.hasDuties(dutyType, slot) {
			return true
		}
	}
	return false
}
