package scheduler

import (
	"time"

	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/clock/host"
	"bifrost.internal/dutyd/internal/store"
)

const (
	// clockRecordTolerance is how far the confirmed clock moves before the clock record is rewritten.
	clockRecordTolerance = 5 * time.Millisecond
	// clockRecordInterval is the period at which a deleted record is restored and a failed write is retried.
	clockRecordInterval = time.Minute
)

// newInitialClockRecord records the wall clock, so that the first start detects a step.
func newInitialClockRecord() clock.Record {
	uptime := host.ReadUptime()
	return clock.Record{BootTime: time.Now().Add(-uptime), ValidAt: uptime}
}

// loadClockHistory continues the clock that an earlier process recorded in this boot.
func (s *Scheduler) loadClockHistory(openStore *store.Store) clock.History {
	return openStore.ReadClockRecord().GetHistory(s.clock.Now().Monotonic, host.ReadUptime())
}

// maintainClockRecord records the clock while exactly one is confirmed, and invalidates a contradicted record.
func (a *actor) maintainClockRecord() {
	var recordedBootTime time.Time
	var refreshAt time.Duration
	for range a.clockUpdates {
		var clockRecord clock.Record
		reading := a.readClock()
		if reading.Confirmed && !reading.Ambiguous {
			clockRecord = clock.NewRecord(reading, a.config.MaxDrift, host.ReadUptime())
		} else if !reading.Contradicted {
			continue
		}
		wasPaused := a.clock.Now().Wall.Sub(reading.Wall).Abs() > clockRecordTolerance
		if wasPaused || (clockRecord.BootTime.Sub(recordedBootTime).Abs() <= clockRecordTolerance && reading.Monotonic < refreshAt) {
			continue
		}
		recordedBootTime, refreshAt = clockRecord.BootTime, reading.Monotonic+clockRecordInterval
		if err := a.store.WriteClockRecord(clockRecord); err != nil {
			a.config.Logger.Warn("clock record is outdated; the next start may wait for a slot boundary", "error", err)
		}
	}
}
