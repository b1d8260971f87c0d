package scheduler_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/require"
)

func TestRemovalOfAValidatorCausesAnEpochNotice(t *testing.T) {
	runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
		f.startScheduler()
		f.sleepUntil(startSlot+2, 0)
		subscription, err := f.scheduler.Subscribe(duty.SubscribeOptions{Types: []duty.Type{duty.Attester}, Notices: []duty.EventKind{duty.EpochNotice}})
		require.NoError(t, err)
		defer subscription.Close()
		countNotices := func() (noticeCount int) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			for event, err := subscription.Next(ctx); err == nil; event, err = subscription.Next(ctx) {
				if event.Kind == duty.EpochNotice && event.Epoch == f.getChain().GetEpoch(startSlot) {
					noticeCount++
				}
			}
			return noticeCount
		}
		initialCount, idleCount := countNotices(), countNotices()
		_, err = f.scheduler.SetValidators(f.config.Validators[1:])
		require.NoError(t, err)
		if removalCount := countNotices(); initialCount != 1 || idleCount != 0 || removalCount != 1 {
			t.Errorf("%d notices at first, %d without a change and %d after a removal, expected 1, 0 and 1", initialCount, idleCount, removalCount)
		}
		moved := slices.Clone(f.config.Validators[1:])
		moved[0].Cluster = "other"
		_, err = f.scheduler.SetValidators(moved)
		require.NoError(t, err)
		if moveCount := countNotices(); moveCount != 1 {
			t.Errorf("%d notices after a move to another cluster, expected 1", moveCount)
		}
	})
}
