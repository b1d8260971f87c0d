package scheduler_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/scheduler"
	"bifrost.internal/dutyd/test/require"
)

// openIdleSubscriptions opens as many subscriptions as the peak load has. Nothing reads them.
func (f *fixture) openIdleSubscriptions() {
	for range 10_000 {
		subscription, err := f.scheduler.Subscribe(scheduler.SubscribeOptions{})
		require.NoError(f.t, err)
		f.t.Cleanup(subscription.Close)
	}
}

func TestReloadGivesWayToTheDueTimeOfManySubscriptions(t *testing.T) {
	const aggregationOffset = 2 * slotDuration / 3
	for name, test := range map[string]struct {
		hasManySubscriptions    bool
		start, earliest, latest time.Duration
	}{
		"before a due time": {true, aggregationOffset - 150*time.Millisecond, aggregationOffset, 3 * slotDuration / 4},
		"between due times": {true, slotDuration / 2, 0, slotDuration/2 + time.Millisecond},
		"few subscriptions": {false, aggregationOffset - 150*time.Millisecond, 0, aggregationOffset - 149*time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
				f.startScheduler()
				f.sleepUntil(startSlot+2, 0)
				if test.hasManySubscriptions {
					f.openIdleSubscriptions()
				}
				f.sleepUntil(startSlot+2, test.start)
				slotStart := time.Now().Add(-test.start)
				_, err := f.scheduler.SetValidators(f.config.Validators)
				require.NoError(t, err)
				if end := time.Since(slotStart); end < test.earliest || end > test.latest {
					t.Errorf("the reload has ended %s after the slot's start, expected %s to %s", end, test.earliest, test.latest)
				}
				f.sleepUntil(startSlot+4, 0)
				f.assertFired(startSlot+2, startSlot+3, duty.Attester, duty.Aggregator)
			})
		})
	}
}

func TestCancellationEndsAReloadThatWaitsForADueTime(t *testing.T) {
	runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
		f.startScheduler()
		f.sleepUntil(startSlot+2, 0)
		f.openIdleSubscriptions()
		f.sleepUntil(startSlot+2, 350*time.Millisecond)
		result := make(chan error)
		go func() {
			_, err := f.scheduler.SetValidators(listValidators(20_000))
			result <- err
		}()
		time.Sleep(10 * time.Millisecond)
		start := time.Now()
		f.stopScheduler()
		if err := <-result; !errors.Is(err, scheduler.ErrStopped) || time.Since(start) > 0 {
			t.Errorf("the reload returns %v after %s, expected ErrStopped at once", err, time.Since(start))
		}
	})
}

func TestPacedWorkIsNotStarvedByDenseDueTimes(t *testing.T) {
	runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
		f.startScheduler()
		f.sleepUntil(startSlot+2, 0)
		f.openIdleSubscriptions()
		var runTime time.Duration
		for end := time.Now().Add(slotDuration); time.Now().Before(end); runTime += time.Millisecond {
			f.scheduler.YieldToFirings(context.Background())
			time.Sleep(time.Millisecond)
		}
		if runTime < slotDuration/2 || runTime > 2*slotDuration/3 {
			t.Errorf("paced work has run for %s of a slot of %s, expected a half to two thirds", runTime, slotDuration)
		}
	})
}
