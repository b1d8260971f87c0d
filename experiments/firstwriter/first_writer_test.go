// Package firstwriter shows why replicas must not share a log in which the first writer wins. See journal/replicas.md.
package firstwriter

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/replicas"
	"bifrost.internal/dutyd/scheduler"
	"bifrost.internal/dutyd/test/require"
)

const (
	validatorCount = 40_000
	// firstSlot starts the measured epoch. The replicas start an epoch earlier.
	firstSlot duty.Slot = 352
	lastSlot            = firstSlot + 31
)

// recordAttestations runs one scheduler, and returns its attester events of the measured epoch.
func recordAttestations(t *testing.T, upstream *beacontest.Node) (events []duty.Event) {
	config := scheduler.Config{
		BeaconNodes: []string{"http://beacon.test"}, HTTPClient: upstream.NewHTTPClient(),
		DataDir: t.TempDir(), RuntimeDir: t.TempDir(),
	}
	for index := range duty.ValidatorIndex(validatorCount) {
		config.Validators = append(config.Validators, duty.Validator{Index: index})
	}
	require.NoError(t, scheduler.InitStore(config))
	node, err := scheduler.New(config)
	require.NoError(t, err)
	subscription, err := node.Subscribe(duty.SubscribeOptions{
		FromSlot: new(firstSlot), ToSlot: new(lastSlot), Types: []duty.Type{duty.Attester}, ClusterKeys: true,
	})
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { require.NoError(t, node.Run(ctx)) })
	defer running.Wait()
	defer cancel()
	for {
		event, err := subscription.Next(ctx)
		if errors.Is(err, io.EOF) {
			return events
		}
		require.NoError(t, err)
		if event.Status == duty.Fired {
			events = append(events, event)
		}
	}
}

// selectFirstWrites returns what a log accepts that holds one attestation per validator and epoch. Within a slot, the
// earlier stream wins.
func selectFirstWrites(streams [][]duty.Event) map[duty.ValidatorIndex]duty.Root {
	writes := slices.Concat(streams...)
	slices.SortStableFunc(writes, func(a, b duty.Event) int { return cmp.Compare(a.Slot, b.Slot) })
	roots := map[duty.ValidatorIndex]duty.Root{}
	for _, write := range writes {
		for _, validator := range write.Validators {
			roots[validator] = cmp.Or(roots[validator], write.DependentRoot)
		}
	}
	return roots
}

// selectSecondVotes applies the gateway's count to the streams.
func selectSecondVotes(spec *duty.ChainSpec, streams [][]duty.Event) map[duty.ValidatorIndex]duty.Root {
	var histories []replicas.SlotHistory
	for index, events := range streams {
		voter := replicas.Voter{Index: index, ID: fmt.Sprint(index)}
		histories = append(histories, replicas.SlotHistory{Voter: voter, Events: events})
	}
	roots := map[duty.ValidatorIndex]duty.Root{}
	for slot := firstSlot; slot <= lastSlot; slot++ {
		records, _ := replicas.RebuildSlot(spec, slot, histories) // All three histories are complete.
		for _, firing := range records {
			for _, validator := range firing.Rows.Validators {
				roots[validator] = firing.Header.DependentRoot
			}
		}
	}
	return roots
}

func countLost(roots map[duty.ValidatorIndex]duty.Root, canonicalRoot duty.Root) int {
	lostCount := validatorCount
	for _, root := range roots {
		if root == canonicalRoot {
			lostCount--
		}
	}
	return lostCount
}

func TestForkedReplicaCostsHalfOfTheAttestationsIfTheFirstWriterWins(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const startOffset = time.Duration(firstSlot-32) * 12 * time.Second
		chainConfig := beacontest.NewChainConfig(1, time.Now().Add(-startOffset), validatorCount)
		chain, err := beacontest.NewChain(chainConfig)
		require.NoError(t, err)
		streams := make([][]duty.Event, replicas.Count)
		var group sync.WaitGroup
		for index := range streams {
			config := beacontest.Config{Chain: chainConfig}
			if index == len(streams)-1 { // It loses every tie.
				config.Faults = []beacontest.Fault{{Kind: beacontest.FaultMinorityFork, Start: startOffset}}
			}
			upstream, err := beacontest.New(config)
			require.NoError(t, err)
			group.Go(func() { streams[index] = recordAttestations(t, upstream) })
		}
		group.Wait()

		root := chain.GetCanonicalRoot(duty.Attester, chain.GetEpoch(firstSlot), chain.GetSlotStart(lastSlot))
		firstWriterLoss := countLost(selectFirstWrites(streams), root)
		secondVoteLoss := countLost(selectSecondVotes(chain.GetSpec(), streams), root)
		t.Logf("of %d attestations, the first writer loses %d and the second vote %d",
			validatorCount, firstWriterLoss, secondVoteLoss)
		if firstWriterLoss < validatorCount/3 || secondVoteLoss != 0 {
			t.Error("expected about half to be lost with the first writer, and none with the second vote")
		}
	})
}
