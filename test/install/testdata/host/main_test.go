package main

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/scheduler"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestValidatorAttestsOncePerEpochBesideAHungNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		chain, err := beacontest.NewChain(beacontest.NewChainConfig(1, time.Now().Add(-time.Hour), 64))
		requireNoError(t, err)
		config := scheduler.Config{DataDir: t.TempDir(), RuntimeDir: t.TempDir(), Validators: []duty.Validator{{Index: 2}}}
		for index, faults := range [][]beacontest.Fault{{{Kind: beacontest.FaultHang, Start: time.Hour + time.Minute}}, nil} {
			node, err := beacontest.NewNode(chain, beacontest.NodeConfig{LatencyP50: 50 * time.Millisecond, Faults: faults})
			requireNoError(t, err)
			config.Upstreams = append(config.Upstreams,
				scheduler.Upstream{Name: fmt.Sprint("node", index), Client: node.NewClient()})
		}
		requireNoError(t, scheduler.InitStore(config))
		s, err := scheduler.New(config)
		requireNoError(t, err)
		subscription, err := s.Subscribe(scheduler.SubscribeOptions{
			FromSlot: new(chain.GetFirstSlot(10)), Types: []duty.Type{duty.Attester},
		})
		requireNoError(t, err)
		defer subscription.Close()
		ctx, cancel := context.WithDeadline(t.Context(), chain.GetSpec().SlotStart(chain.GetFirstSlot(13)))
		defer cancel()
		result := make(chan error)
		go func() { result <- s.Run(ctx) }()
		firedCount := 0
		for event, err := subscription.Next(ctx); err == nil; event, err = subscription.Next(ctx) {
			root := chain.GetCanonicalRoot(duty.Attester, event.Epoch, chain.GetSlotStart(event.Slot))
			if event.Status == duty.Fired && chain.GetDuties(duty.Attester, event.Epoch, root).IsAssigned(event.Slot, 2) {
				firedCount++
			}
		}
		requireNoError(t, <-result)
		if firedCount != 3 {
			t.Errorf("%d attestations fired in 3 epochs", firedCount)
		}
	})
}
