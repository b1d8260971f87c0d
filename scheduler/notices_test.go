package scheduler_test

import (
	"context"
	"slices"
	"strconv"
	"testing"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/store"
	"bifrost.internal/dutyd/test/require"
)

func TestRemovalOfAValidatorCausesAnEpochNotice(t *testing.T) {
	runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
		f.startScheduler()
		f.sleepUntil(startSlot+2, 0)
		subscription, err := f.scheduler.Subscribe(duty.SubscribeOptions{
			Types: []duty.Type{duty.Attester}, Notices: []duty.EventKind{duty.EpochNotice},
		})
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
			t.Errorf("%d notices at first, %d without a change and %d after a removal, expected 1, 0 and 1",
				initialCount, idleCount, removalCount)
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

// addUnresolvedValidator starts with cluster "alpha", and adds a validator to "beta" whose lookup fails.
func (f *fixture) addUnresolvedValidator() {
	all := slices.Clone(f.config.Validators)
	for index := range all {
		all[index].Cluster = "alpha"
	}
	all[0].Cluster, f.config.Validators = "beta", all[1:]
	f.startScheduler()
	f.sleepUntil(startSlot+2, 0)
	require.NoError(f.t,
		f.nodes[0].AddFault(beacontest.Fault{
			Kind: beacontest.FaultError, Start: f.getElapsed(), Endpoint: beacontest.EndpointValidators,
		}))
	_, err := f.scheduler.SetValidators(all)
	require.NoError(f.t, err)
}

func TestAdditionLeavesTheEpochNoticesOfOtherClustersResolved(t *testing.T) {
	runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
		f.addUnresolvedValidator()
		for cluster, expected := range map[string]duty.Status{
			"alpha": duty.Resolved, "beta": duty.Unresolved, "": duty.Unresolved,
		} {
			subscription := f.openSubscription(duty.SubscribeOptions{
				Cluster: cluster, Types: []duty.Type{duty.Attester}, Notices: []duty.EventKind{duty.EpochNotice},
			})
			var notice duty.Event
			for notice.Kind != duty.EpochNotice || notice.Epoch != f.getChain().GetEpoch(startSlot) {
				var err error
				notice, err = subscription.Next(t.Context())
				require.NoError(t, err)
			}
			if notice.Status != expected || notice.DependentRoot.IsZero() != (expected == duty.Unresolved) {
				t.Errorf("cluster %q: the notice is %s with root %s, expected %s",
					cluster, notice.Status, notice.DependentRoot, expected)
			}
		}
	})
}

func TestMoveOfAnUnresolvedValidatorCausesAnEpochNotice(t *testing.T) {
	runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
		f.addUnresolvedValidator()
		subscription := f.openSubscription(duty.SubscribeOptions{
			Cluster: "alpha", Types: []duty.Type{duty.Attester}, Notices: []duty.EventKind{duty.EpochNotice},
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		waitForNotice := func(status duty.Status) {
			for event := (duty.Event{}); event.Status != status || event.Epoch != f.getChain().GetEpoch(startSlot); {
				var err error
				event, err = subscription.Next(ctx)
				require.NoError(t, err)
			}
		}
		waitForNotice(duty.Resolved)
		_, err := f.scheduler.SetValidators(append(f.config.Validators, duty.Validator{Index: 0, Cluster: "alpha"}))
		require.NoError(t, err)
		waitForNotice(duty.Unresolved)
	})
}

func TestClusterReceivesEpochNoticesBeforeGenesis(t *testing.T) {
	runWithFixture(t, 1, func(c *beacontest.Config) {
		c.Chain.GenesisTime = time.Now().Add(time.Minute)
	}, func(t *testing.T, f *fixture) {
		require.NoError(t,
			f.nodes[0].AddFault(beacontest.Fault{Kind: beacontest.FaultError, Endpoint: beacontest.EndpointSync}))
		f.config.Validators[0].Cluster = "alpha"
		f.startScheduler()
		subscription := f.openSubscription(duty.SubscribeOptions{
			Cluster: "alpha", Types: []duty.Type{duty.SyncMessage}, Notices: []duty.EventKind{duty.EpochNotice},
		})
		for event := (duty.Event{}); event.Reason != duty.ReasonFetching; {
			var err error
			if event, err = subscription.Next(t.Context()); err != nil || event.Kind != duty.EpochNotice {
				t.Fatalf("Next() = %+v, %v; expected an epoch notice before genesis", event, err)
			}
		}
	})
}

func TestUnresolvedAdditionReportsNoMissToOtherClusters(t *testing.T) {
	runUnresolvedAddition(t, (*fixture).addUnresolvedValidator)
}

func TestUnresolvedAdditionToManyClustersReportsNoMissToOthers(t *testing.T) {
	runUnresolvedAddition(t, (*fixture).addManyUnresolvedClusters)
}

func TestReplayOfAnUnresolvedAdditionToManyClustersReportsNoMissToOthers(t *testing.T) {
	runUnresolvedAddition(t, func(f *fixture) {
		f.addManyUnresolvedClusters()
		f.sleepUntil(startSlot+12, 0)
	})
}

func (f *fixture) addManyUnresolvedClusters() {
	f.addUnresolvedValidator()
	validators := slices.Clone(f.config.Validators)
	for index := range 257 {
		validators = append(validators,
			duty.Validator{Index: duty.ValidatorIndex(1000 + index), Cluster: strconv.Itoa(index)})
	}
	_, err := f.scheduler.SetValidators(validators)
	require.NoError(f.t, err)
}

func TestStoredMissOfAnUnresolvedAdditionConcernsOnlyItsCluster(t *testing.T) {
	const slot = startSlot + 4
	runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
		f.addUnresolvedValidator()
		f.sleepUntil(slot+2, 0)
		for _, source := range []string{"memory", "store"} {
			for cluster, expected := range map[string]int{"alpha": 0, "beta": len(defaultTypes), "": len(defaultTypes)} {
				subscription, missCount := f.openSubscription(duty.SubscribeOptions{
					Cluster: cluster, FromSlot: new(slot), ToSlot: new(slot),
				}), 0
				for event, err := subscription.Next(t.Context()); err == nil; event, err = subscription.Next(t.Context()) {
					if event.Reason == duty.ReasonUnresolved {
						missCount++
					}
				}
				if missCount != expected {
					t.Errorf("cluster %q received %d unresolved events from the %s, expected %d", cluster, missCount, source, expected)
				}
			}
			f.stopScheduler()
			f.startScheduler()
		}
		for event, err := range store.ReadRecords(f.config.DataDir,
			store.Filter{Slot: new(slot), Cluster: "alpha", Status: new(duty.Missed)}) {
			t.Errorf("ReadRecords yields %+v, %v for cluster alpha, expected nothing", event, err)
		}
	})
}

func runUnresolvedAddition(t *testing.T, addValidators func(*fixture)) {
	runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
		addValidators(f)
		subscription := f.openSubscription(duty.SubscribeOptions{
			Cluster: "alpha", FromSlot: new(startSlot + 2), ToSlot: new(startSlot + 6),
		})
		for event, err := subscription.Next(t.Context()); err == nil; event, err = subscription.Next(t.Context()) {
			if event.Kind == duty.DutyEvent && event.Status == duty.Missed {
				t.Fatalf("cluster alpha received a %s event that is missed as %s", event.Type, event.Reason)
			}
		}
	})
}
