//go:build linux

package main

import (
	"fmt"
	"iter"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/fatal"
)

const (
	// checkDelay keeps the decoding and checking of an event from competing with the other events of its firing.
	checkDelay = 60 * time.Millisecond
	// receiptQueueLength holds the events of several slots.
	receiptQueueLength = 32
)

// timestampValues reads source in a goroutine that only notes each value's arrival time, and yields both after delay.
func timestampValues[T any](source iter.Seq[T], delay time.Duration) iter.Seq2[T, time.Time] {
	type receipt struct {
		value      T
		receivedAt time.Time
	}
	return func(yield func(T, time.Time) bool) {
		receipts := make(chan receipt, receiptQueueLength)
		go func() {
			defer close(receipts)
			for value := range source {
				receipts <- receipt{value, time.Now()}
			}
		}()
		for next := range receipts {
			time.Sleep(time.Until(next.receivedAt.Add(delay)))
			if !yield(next.value, next.receivedAt) {
				return
			}
		}
	}
}

// recordLag checks events and adds one sample per firing: from its due time until its last event has arrived.
func (w *worker) recordLag(options duty.SubscribeOptions, events iter.Seq2[*duty.Event, time.Time]) {
	checker, lags := newStreamChecker(w.chain, options), map[time.Time]time.Duration{}
	for event, receivedAt := range events {
		fatal.ExitOnError(checker.checkEvent(event))
		if event.Kind == duty.DutyEvent {
			dueAt := w.getDueTime(event.Type, event.Slot)
			// The margin covers a wall clock that is slewed against the monotonic clock during the sync.
			if submittedAt := event.FiredAt.Add(-event.SyncDuration); submittedAt.Before(dueAt.Add(-100 * time.Microsecond)) {
				fatal.ExitOnError(fmt.Errorf("event %s was submitted to the store %s before its due time",
					event.ID, dueAt.Sub(submittedAt)))
			}
			lags[dueAt] = receivedAt.Sub(dueAt)
		}
	}
	fatal.ExitOnError(checker.checkEnd())
	for _, lag := range lags {
		w.addDuration("lag", lag)
	}
}
