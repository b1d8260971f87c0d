package telemetry

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
)

// eventLogger writes one line per proposal and one summary per epoch.
type eventLogger struct {
	logger  *slog.Logger
	summary *epochSummary
	// summaryLimiter merges the summaries of a node that catches up on many epochs.
	summaryLimiter *rate.Limiter
}

// epochSummary accumulates the events of firstEpoch to lastEpoch.
type epochSummary struct {
	firstEpoch, lastEpoch                                   duty.Epoch
	firedByType, missedByReason                             map[string]int
	slotCount, lateCount, unverifiedCount, unconfirmedCount int
	maxLag, maxSyncDuration                                 time.Duration
}

func newEventLogger(logger *slog.Logger) eventLogger {
	return eventLogger{logger: logger, summaryLimiter: rate.NewLimiter(rate.Every(time.Second), 1)}
}

func (l *eventLogger) observeSlot(event *duty.Event) {
	if l.summary != nil && event.Epoch > l.summary.firstEpoch {
		if l.summaryLimiter.Allow() {
			l.logSummary()
			l.summary = nil
		}
	}
	l.ensureSummary(event.Epoch).slotCount++
}

func (l *eventLogger) observeDuty(event *record.Record) {
	header := &event.Header
	l.ensureSummary(header.Epoch).addDuties(event)
	// During an outage every slot has a missed proposer event without validators. The summary counts those.
	if header.Type == duty.Proposer && event.Rows != nil {
		for _, validator := range event.Rows.Validators {
			l.logProposal(event, validator)
		}
	}
}

func (l *eventLogger) ensureSummary(epoch duty.Epoch) *epochSummary {
	if l.summary == nil {
		l.summary = &epochSummary{firstEpoch: epoch, firedByType: map[string]int{}, missedByReason: map[string]int{}}
	}
	l.summary.lastEpoch = max(l.summary.lastEpoch, epoch)
	return l.summary
}

func (s *epochSummary) addDuties(published *record.Record) {
	event, count := &published.Header, countDuties(published)
	s.maxSyncDuration = max(s.maxSyncDuration, published.SyncDuration)
	switch event.Status {
	case duty.Missed:
		s.missedByReason[string(event.Reason)] += count
	case duty.Unconfirmed:
		s.unconfirmedCount += count
	case duty.Fired:
		s.firedByType[event.Type.String()] += count
		s.maxLag = max(s.maxLag, published.Lag)
		if published.IsLate() {
			s.lateCount += count
		}
		if !event.Verified {
			s.unverifiedCount += count
		}
	}
}

func (l *eventLogger) logSummary() {
	s, level := l.summary, slog.LevelInfo
	if len(s.missedByReason) > 0 || s.unconfirmedCount > 0 {
		level = slog.LevelWarn
	}
	l.logger.Log(context.Background(), level, "epoch summary", "epoch", uint64(s.lastEpoch), "epoch_count",
		uint64(s.lastEpoch-s.firstEpoch)+1,
		"slot_count", s.slotCount, groupCounts("fired", s.firedByType), groupCounts("missed", s.missedByReason),
		"late", s.lateCount, "unverified", s.unverifiedCount, "unconfirmed", s.unconfirmedCount,
		"max_lag", s.maxLag, "max_sync_duration", s.maxSyncDuration)
}

func groupCounts(name string, counts map[string]int) slog.Attr {
	var attributes []slog.Attr
	for _, key := range slices.Sorted(maps.Keys(counts)) {
		attributes = append(attributes, slog.Int(key, counts[key]))
	}
	return slog.GroupAttrs(name, attributes...)
}

func (l *eventLogger) logProposal(published *record.Record, validator duty.ValidatorIndex) {
	event, level := &published.Header, slog.LevelInfo
	attributes := []any{"slot", uint64(event.Slot), "validator", uint64(validator), "due_at", event.DueAt}
	if event.Status == duty.Fired {
		attributes = append(attributes, "fired_at", event.FiredAt, "lag", published.Lag, "late", published.IsLate(),
			"verified", event.Verified)
	} else {
		level = slog.LevelError
		attributes = append(attributes, "reason", event.Reason, "voided", event.Voided)
	}
	if published.SyncDuration > 0 { // A gateway's event and most misses have no sync.
		attributes = append(attributes, "sync_duration", published.SyncDuration)
	}
	attributes = append(attributes, "clock_earliest", event.ClockEarliest, "clock_latest", event.ClockLatest,
		"dependent_root", event.DependentRoot)
	l.logger.Log(context.Background(), level, "proposal "+string(event.Status), attributes...)
}
