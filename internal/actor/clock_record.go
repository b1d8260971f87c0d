package actor

import (
	"time"

	"bifrost.internal/dutyd/internal/clock"
)

const (
	// clockRecordTolerance is how far the confirmed clock moves before the clock record is rewritten.
	clockRecordTolerance = 5 * time.Millisecond
	// clockRecordInterval is the period at which a deleted record is restored and a failed write is retried.
	clockRecordInterval = time.Minute
)

// clockRecord describes the last write of the clock record.
type clockRecord struct {
	bootTime time.Time
	// refreshAt is on the monotonic clock.
	refreshAt time.Duration
	isWriting bool
}

// newInitialClockRecord records the wall clock, so that the first start detects a step.
func newInitialClockRecord(hostClock Clock) clock.Record {
	uptime := hostClock.ReadUptime()
	return clock.Record{BootTime: hostClock.Now().Wall.Add(-uptime), ValidAt: uptime}
}

// loadClockHistory continues the clock that an earlier process recorded in this boot.
func (a *Actor) loadClockHistory() clock.History {
	return a.store.ReadClockRecord().GetHistory(a.config.Clock.Now().Monotonic, a.config.Clock.ReadUptime())
}

// maintainClockRecord records the clock while exactly one is confirmed, and invalidates a contradicted record.
func (a *Actor) maintainClockRecord() {
	var next clock.Record
	last, reading := &a.clockRecord, a.ReadClock()
	if reading.Confirmed && !reading.Ambiguous {
		next = clock.NewRecord(reading, a.config.Machine.MaxDrift, a.config.Clock.ReadUptime())
	} else if !reading.Contradicted {
		return
	}
	wasPaused := a.config.Clock.Now().Wall.Sub(reading.Wall).Abs() > clockRecordTolerance
	isCurrent := next.BootTime.Sub(last.bootTime).Abs() <= clockRecordTolerance && reading.Monotonic < last.refreshAt
	if wasPaused || isCurrent || last.isWriting {
		return
	}
	*last = clockRecord{next.BootTime, reading.Monotonic + clockRecordInterval, true}
	a.runTask(ClockQueue, func() continuation {
		if err := a.store.WriteClockRecord(next); err != nil {
			a.config.Logger.Warn("clock record is outdated; the next start may wait for a slot boundary", "error", err)
		}
		return func() error {
			last.isWriting = false
			a.maintainClockRecord()
			return nil
		}
	})
}
