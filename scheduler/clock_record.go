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

// computeBootTime returns the time of the host's boot according to a clock that currently reads now.
func computeBootTime(now time.Time) time.Time { return now.Add(-host.ReadUptime()) }

// loadClockHistory continues the clock that an earlier process recorded in this boot.
func (s *Scheduler) loadClockHistory(openStore *store.Store) clock.History {
	bootTime := openStore.ReadBootTime()
	if bootTime.IsZero() {
		return clock.History{IsLost: true}
	}
	return clock.History{Previous: clock.Sample{Wall: bootTime.Add(host.ReadUptime()), Monotonic: s.clock.Now().Monotonic}}
}

// maintainClockRecord records the clock while exactly one is confirmed, and invalidates a contradicted record.
func (a *actor) maintainClockRecord() {
	var recordedBootTime time.Time
	var refreshAt time.Duration
	for range a.clockUpdates {
		var bootTime time.Time
		reading := a.readClock()
		if reading.Confirmed && reading.Latest.Sub(reading.Earliest) <= 2*a.config.MaxDrift+clockRecordTolerance {
			bootTime = computeBootTime(reading.GetMidpoint())
		} else if !reading.Contradicted {
			continue
		}
		wasPaused := a.clock.Now().Wall.Sub(reading.Wall).Abs() > clockRecordTolerance
		if wasPaused || (bootTime.Sub(recordedBootTime).Abs() <= clockRecordTolerance && reading.Monotonic < refreshAt) {
			continue
		}
		recordedBootTime, refreshAt = bootTime, reading.Monotonic+clockRecordInterval
		if err := a.store.WriteBootTime(bootTime); err != nil {
			a.config.Logger.Warn("clock record is outdated; the next start may wait for a slot boundary", "error", err)
		}
	}
}
