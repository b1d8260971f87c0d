package scheduler_test

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/require"
)

// readNotices returns the notices of subscription until the middle of lastSlot.
func (f *fixture) readNotices(subscription duty.Subscription, lastSlot duty.Slot) (notices []delivery) {
	timeout := f.getChain().GetSlotStart(lastSlot) + slotDuration/2 - f.getElapsed()
	ctx, cancel := context.WithTimeout(f.t.Context(), timeout)
	defer cancel()
	for event, err := subscription.Next(ctx); err == nil; event, err = subscription.Next(ctx) {
		if event.Kind.IsNotice() {
			notices = append(notices, delivery{event, time.Now()})
		}
	}
	return notices
}

func (f *fixture) subscribeToNotice(kind duty.EventKind, cluster string) duty.Subscription {
	return f.openSubscription(duty.SubscribeOptions{Cluster: cluster, Notices: []duty.EventKind{kind}})
}

// assertPreferences requires one notice for each slot of [firstSlot, endSlot), with its canonical proposer and root.
func (f *fixture) assertPreferences(notices []delivery, firstSlot, endSlot duty.Slot) {
	f.t.Helper()
	if len(notices) != int(endSlot-firstSlot) {
		f.t.Fatalf("%d notices, expected one for each slot of [%d, %d)", len(notices), firstSlot, endSlot)
	}
	slices.SortFunc(notices, func(a, b delivery) int { return int(a.Slot) - int(b.Slot) })
	for index, notice := range notices {
		slot, chain := firstSlot+duty.Slot(index), f.getChain()
		root := chain.GetBoundaryRoot(chain.GetHead(f.getElapsed()), chain.GetEpoch(slot)-1)
		proposers := f.listAssigned(duty.Proposer, slot, f.getElapsed())
		if notice.Slot != slot || notice.DependentRoot != root || !slices.Equal(notice.Validators, proposers) {
			f.t.Fatalf("notice is %+v, expected slot %d, root %s, validators %v", notice.Event, slot, root, proposers)
		}
		if !notice.receivedAt.Before(notice.SlotStart) {
			f.t.Fatalf("notice of slot %d arrived at %s, expected before %s", slot, notice.receivedAt, notice.SlotStart)
		}
	}
}

func setGloasEpoch(epoch duty.Epoch) func(*beacontest.Config) {
	return func(config *beacontest.Config) { config.Chain.GloasEpoch = epoch }
}

func TestPreferencesAreAnnouncedOnceFromTheEpochBeforeGloas(t *testing.T) {
	for name, isV1Only := range map[string]bool{"v2": false, "v1": true} {
		t.Run(name, func(t *testing.T) {
			configure := func(config *beacontest.Config) { config.Chain.GloasEpoch, config.V1Only = 12, isV1Only }
			runWithFixture(t, 1, configure, func(_ *testing.T, f *fixture) {
				f.startScheduler()
				subscription := f.subscribeToNotice(duty.ProposerPreferencesNotice, "")
				f.assertPreferences(f.readNotices(subscription, boundarySlot-1), 0, 0)
				f.assertPreferences(f.readNotices(subscription, boundarySlot+31), boundarySlot+32, boundarySlot+64)
				f.assertPreferences(f.readNotices(subscription, boundarySlot+63), boundarySlot+64, boundarySlot+96)
			})
		})
	}
}

func TestPreferencesAreAnnouncedAgainAfterTheirRootChanges(t *testing.T) {
	runWithFixture(t, 2, setGloasEpoch(0), func(t *testing.T, f *fixture) {
		f.startScheduler()
		const slot = boundarySlot + 20 // The next epoch has been fetched by then.
		f.sleepUntil(slot, slotDuration/2)
		subscription := f.subscribeToNotice(duty.ProposerPreferencesNotice, "")
		f.assertPreferences(f.readNotices(subscription, slot+1), slot+1, boundarySlot+64)
		injectReorg := func(depth uint64) {
			for _, node := range f.nodes {
				require.NoError(t, node.InjectReorg(beacontest.Reorg{At: f.getElapsed(), Depth: depth}))
			}
		}
		injectReorg(1) // It changes no dependent root.
		f.assertPreferences(f.readNotices(subscription, slot+3), 0, 0)
		injectReorg(30) // It changes the next epoch's root.
		f.assertPreferences(f.readNotices(subscription, slot+6), boundarySlot+32, boundarySlot+64)
		injectReorg(64) // It changes the roots of both epochs.
		f.assertPreferences(f.readNotices(subscription, slot+9), slot+7, boundarySlot+64)
	})
}

func TestPreferencesFollowAValidatorToItsNewCluster(t *testing.T) {
	runWithFixture(t, 1, setGloasEpoch(0), func(t *testing.T, f *fixture) {
		const slot = boundarySlot + 5
		f.startScheduler()
		subscription := f.subscribeToNotice(duty.ProposerPreferencesNotice, "alpha")
		f.assertPreferences(f.readNotices(subscription, startSlot+3), 0, 0)
		validators := slices.Clone(f.config.Validators)
		validators[f.listAssigned(duty.Proposer, slot, f.getElapsed())[0]].Cluster = "alpha"
		_, err := f.scheduler.SetValidators(validators)
		require.NoError(t, err)
		f.assertPreferences(f.readNotices(subscription, startSlot+4), slot, slot+1)
	})
}

// assertPayloads requires one notice for each canonical block of [firstSlot, lastSlot], and no other.
func (f *fixture) assertPayloads(notices []delivery, firstSlot, lastSlot duty.Slot) {
	f.t.Helper()
	chain, expected, actual := f.getChain(), map[duty.Slot]duty.Root{}, map[duty.Slot]duty.Root{}
	for block := chain.GetHead(f.getElapsed()); block.Slot >= firstSlot; block = chain.GetParent(block) {
		expected[block.Slot] = block.Root
	}
	for _, notice := range notices {
		actual[notice.Slot] = notice.BlockRoot
	}
	if !maps.Equal(actual, expected) || len(notices) != int(lastSlot-firstSlot+1) {
		f.t.Fatalf("%d notices name %v, expected %v", len(notices), actual, expected)
	}
}

func TestPayloadIsAnnouncedOncePerBlockFromGloas(t *testing.T) {
	runWithFixture(t, 2, setGloasEpoch(11), func(t *testing.T, f *fixture) {
		f.startScheduler()
		subscription := f.subscribeToNotice(duty.PayloadNotice, "")
		f.assertPayloads(f.readNotices(subscription, boundarySlot+40), boundarySlot, boundarySlot+40)

		require.NoError(t, f.nodes[0].AddFault(beacontest.Fault{Kind: beacontest.FaultCutOff, Start: f.getElapsed()}))
		require.NoError(t, f.scheduler.SetBeaconNodes(f.config.BeaconNodes[:1], nil))
		f.assertPayloads(f.readNotices(subscription, boundarySlot+45), boundarySlot+46, boundarySlot+45)
		require.NoError(t, f.scheduler.SetBeaconNodes(f.config.BeaconNodes[1:], nil))
		f.assertPayloads(f.readNotices(subscription, boundarySlot+50), boundarySlot+46, boundarySlot+50)
	})
}

func TestPayloadOfAMinorityForkIsNotAnnounced(t *testing.T) {
	runWithFixture(t, 3, setGloasEpoch(0), func(t *testing.T, f *fixture) {
		f.startScheduler()
		f.sleepUntil(startSlot+2, slotDuration/2)
		subscription := f.subscribeToNotice(duty.PayloadNotice, "")
		require.NoError(t, f.nodes[0].InjectReorg(beacontest.Reorg{At: f.getElapsed() + time.Millisecond, Depth: 1}))
		f.assertPayloads(f.readNotices(subscription, startSlot+8), startSlot+3, startSlot+8)
	})
}

func TestUpstreamWithoutThePayloadTopicCostsNoDuty(t *testing.T) {
	configure := func(config *beacontest.Config) { config.Chain.GloasEpoch, config.V1Only = 11, true }
	runWithFixture(t, 1, configure, func(t *testing.T, f *fixture) {
		f.startScheduler()
		f.sleepUntil(startSlot+2, 0)
		if count := f.countRequests(beacontest.EndpointEvents); count != 1 {
			t.Errorf("%d subscriptions to the upstream without a subscriber of payloads, expected 1", count)
		}
		subscription := f.subscribeToNotice(duty.PayloadNotice, "")
		if notices := f.readNotices(subscription, boundarySlot+4); len(notices) > 0 {
			t.Errorf("%d notices, expected none", len(notices))
		}
		f.assertFired(startSlot+2, boundarySlot+3, defaultTypes...)

		subscription.Close()
		f.sleepUntil(boundarySlot+6, 0)
		countAfterClose := f.countRequests(beacontest.EndpointEvents)
		f.sleepUntil(boundarySlot+12, 0)
		if count := f.countRequests(beacontest.EndpointEvents) - countAfterClose; count > 0 {
			t.Errorf("%d subscriptions to the upstream after the subscriber has left, expected none", count)
		}
	})
}

// A gateway discards a replica's proposals at each notice of their epoch.
func TestPreferencesFollowAReloadInAStreamWithClusterKeys(t *testing.T) {
	runWithFixture(t, 1, setGloasEpoch(0), func(t *testing.T, f *fixture) {
		f.startScheduler()
		const slot = boundarySlot + 20
		f.sleepUntil(slot, slotDuration/2)
		subscription := f.openSubscription(duty.SubscribeOptions{
			ClusterKeys: true, Types: []duty.Type{duty.Proposer},
			Notices: []duty.EventKind{duty.EpochNotice, duty.ProposerPreferencesNotice},
		})
		f.readNotices(subscription, slot+1)
		kept := f.listAssigned(duty.Proposer, boundarySlot+63, f.getElapsed())[0]
		_, err := f.scheduler.SetValidators([]duty.Validator{{Index: kept, Cluster: fmt.Sprint("cluster-", uint64(kept)/4)}})
		require.NoError(t, err)
		notices := f.readNotices(subscription, slot+3)
		if last := len(notices) - 1; last < 0 || !slices.Equal(notices[last].Validators, []duty.ValidatorIndex{kept}) {
			t.Errorf("the %d notices after the reload do not end with the proposal of validator %d", len(notices), kept)
		}
	})
}
