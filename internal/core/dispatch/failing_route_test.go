package dispatch_test

import (
	"testing"
	"time"
)

func TestDelayAfterALastingFailureIsAtLeastHalfOfItsLimit(t *testing.T) {
	for maxBackoff, limit := range map[time.Duration]time.Duration{0: 3 * time.Second, time.Minute: time.Minute} {
		f, task := newFixture(1), newTask(1, 0)
		task.MaxBackoff = maxBackoff
		f.setTasks(task)
		for failureCount := 1; failureCount < 1000; failureCount++ {
			f.completeRequest(0, 500)
			start := f.now
			f.advanceBy(f.dispatcher.GetNextDeadline().Sub(f.now))
			if delay := f.now.Sub(start); failureCount > 8 && (delay < limit/2 || delay > limit+time.Microsecond) {
				t.Fatalf("failure %d delays the next attempt by %s, expected %s to %s", failureCount, delay, limit/2, limit)
			}
		}
	}
}

func TestBackoffEndsAtTheNextSlotUnlessTheUpstreamLimitsTheRate(t *testing.T) {
	const timeToSlot = 500 * time.Millisecond
	for statusCode, isEnded := range map[int]bool{0: true, 500: true, 503: true, 429: false} {
		f, task := newFixture(1), newTask(1, 0)
		f.setTasks(task)
		for range 10 {
			f.completeRequest(0, statusCode)
			f.waitForRequest()
		}
		f.completeRequest(0, statusCode)
		task.RetryBy = f.dispatcher.GetNextDeadline().Add(timeToSlot)
		f.setTasks(task)
		f.waitForRequest()
		f.completeRequest(0, statusCode)
		if delay := f.waitForRequest(); (delay <= timeToSlot+100*time.Millisecond) != isEnded {
			t.Errorf("status %d: the retry follows after %s, and the slot starts after %s", statusCode, delay, timeToSlot)
		}
	}
}

func TestSetOfAReorgIsHedgedLaterAfterARejection(t *testing.T) {
	for isReorg, expectedCount := range map[bool]int{false: 2, true: 1} {
		f := newFixture(1)
		f.setTasks(newTask(1, 0))
		f.completeRequest(0, 429)
		task := newTask(2, 0)
		if isReorg {
			task.MayLagUntil = f.now.Add(time.Minute)
		}
		f.setTasks(task)
		f.advanceBy(300 * time.Millisecond)
		f.assertSentCount(t, expectedCount)
	}
}
