package daemon

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"bifrost.internal/dutyd/duty"
)

func TestCollectionsPrecedeEachGroupOfDueTimesOnlyWithManyStreams(t *testing.T) {
	const millisecond = time.Millisecond
	for name, test := range map[string]struct {
		slotDuration    time.Duration
		subscriberCount int
		expected        []time.Duration
	}{
		"mainnet":     {12 * time.Second, 10_000, []time.Duration{300 * millisecond, 3700 * millisecond, 7700 * millisecond}},
		"short slots": {2100 * millisecond, 10_000, []time.Duration{300 * millisecond, 1100 * millisecond}},
		"few streams": {12 * time.Second, 10, nil},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const slotCount, offsetLead = 5, 100 * millisecond
				spec := &duty.ChainSpec{
					GenesisTime: time.Now(), SlotDuration: test.slotDuration, SlotsPerEpoch: 32, GloasForkEpoch: duty.FarFutureEpoch,
				}
				spec.Offsets[duty.Attester] = test.slotDuration/3 - offsetLead
				spec.Offsets[duty.Aggregator] = 2*test.slotDuration/3 - offsetLead
				getStatus := func() duty.NodeStatus {
					return duty.NodeStatus{
						Chain: spec, Slot: spec.SlotAt(time.Now()), Subscribers: make([]duty.SubscriberStatus, test.subscriberCount),
						Clock: duty.ClockStatus{Estimate: time.Now(), MarginSeconds: 0.5},
					}
				}
				ctx, cancel := context.WithTimeout(t.Context(), slotCount*test.slotDuration)
				defer cancel()
				var offsets []time.Duration
				collectBeforeDueTimes(ctx, getStatus, func() {
					offsets = append(offsets, time.Since(spec.GenesisTime)%test.slotDuration)
				})
				if !slices.Equal(offsets, slices.Repeat(test.expected, slotCount)) {
					t.Errorf("collections at the offsets %v, expected %v in each of %d slots", offsets, test.expected, slotCount)
				}
			})
		})
	}
}
