package actor

import (
	"slices"

	"bifrost.internal/dutyd/internal/clock"
)

// sampleClock returns the sample for a step. The kernel's state is part of it, so that a proposal never fires on the
// margin of a host that has just lost its synchronization.
func (a *Actor) sampleClock() clock.Sample {
	if slices.Contains(a.config.Machine.TimeSourceNames, clock.KernelSourceName) {
		return a.config.Clock.NowWithKernel()
	}
	return a.config.Clock.Now()
}

// clockRecord describes the last write of the clock record.
type clockRecord struct {
	written   clock.Record
	isWriting bool
}

// maintainClockRecord passes the clock on to the next process of this boot. A failed write is repeated with the next
// record, about a minute later.
func (a *Actor) maintainClockRecord() {
	last, next := &a.clockRecord, a.reading.Load().Record
	if last.isWriting || !next.Supersedes(last.written) {
		return
	}
	*last = clockRecord{next, true}
	a.runTask(ClockQueue, func() continuation {
		if err := a.store.WriteClockRecord(next); err != nil {
			a.config.Logger.Warn("clock record is outdated; the next start may need a recent head", "error", err)
		}
		return func() error {
			last.isWriting = false
			a.maintainClockRecord()
			return nil
		}
	})
}
