package scheduler_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/scheduler"
	"bifrost.internal/dutyd/test/require"
)

func TestCancelledLoaderLeavesTheStoreUnlockedAndUnfenced(t *testing.T) {
	runWithFixture(t, 1, preventLocks, func(t *testing.T, f *fixture) {
		f.startScheduler()
		f.sleepUntil(startSlot+2, 0)
		f.stopScheduler()
		config := f.config
		config.Validators, config.LoadValidators = nil, func([32]byte) ([]duty.Validator, [32]byte, error) {
			time.Sleep(400 * time.Millisecond)
			return f.config.Validators[1:], [32]byte{}, nil
		}
		cancelled, err := scheduler.New(config)
		require.NoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
		defer cancel()
		require.NoError(t, cancelled.Run(ctx))
		f.startScheduler()
		f.sleepUntil(startSlot+2, 500*time.Millisecond)
		f.stopScheduler()
		f.startScheduler()
		f.sleepUntil(startSlot+6, 0)
		f.assertFired(startSlot+3, startSlot+5, duty.Attester)
	})
}

func TestValidatorThatIsRemovedAndAddedBeforeRunIsFenced(t *testing.T) {
	runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
		f.startScheduler()
		f.sleepUntil(startSlot+2, 0)
		f.stopScheduler()
		const retainedCount = 320
		s, err := scheduler.New(f.config)
		require.NoError(t, err)
		for _, validators := range [][]duty.Validator{f.config.Validators[:retainedCount], f.config.Validators} {
			_, err = s.SetValidators(validators)
			require.NoError(t, err)
		}
		subscription, err := s.Subscribe(duty.SubscribeOptions{Types: []duty.Type{duty.Attester}})
		require.NoError(t, err)
		defer subscription.Close()
		ctx, cancel := context.WithTimeout(t.Context(), 3*slotDuration)
		defer cancel()
		result := make(chan error)
		go func() { result <- s.Run(ctx) }()
		var fired []duty.ValidatorIndex
		for event, err := subscription.Next(ctx); err == nil; event, err = subscription.Next(ctx) {
			if event.Status == duty.Fired {
				fired = append(fired, event.Validators...)
			}
		}
		if require.NoError(t, <-result); len(fired) == 0 || slices.Max(fired) >= retainedCount {
			t.Errorf("validators %v attested, expected some, all below %d", fired, retainedCount)
		}
	})
}
