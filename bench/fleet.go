//go:build linux

package main

import (
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/fatal"
)

const (
	fleetSize = 300
	// fleetRequestsPerSecond is the capacity of each of the fleet's two beacon nodes.
	fleetRequestsPerSecond = 240
	// fleetStartSlots lets the processes finish their first requests, and ends early in an epoch.
	fleetStartSlots = 20
	// A run has up to maxFleetReorgCount reorgs, all in one epoch.
	fleetReorgIntervalSlots, maxFleetReorgCount = 5, 5
)

// fleetLayout says what the small processes of a fleet use as their beacon node.
type fleetLayout bool

const (
	directFleet fleetLayout = false
	// sharedFleet has one dutyd that lists all validators, and serves the Beacon API to the others.
	sharedFleet fleetLayout = true
)

// measureFleet measures the time from a reorg until each process of one cluster has that epoch's new attesters.
func measureFleet(w *worker, layout fleetLayout, latency latencyModel) {
	firstSlot := startSlot + duty.Slot(max(fleetStartSlots/w.Divisor, reorgIntervalSlots))
	for index := range duty.Slot(min(w.SlotCount/fleetReorgIntervalSlots, maxFleetReorgCount)) {
		slot := firstSlot + index*fleetReorgIntervalSlots
		instant := w.chain.GetSlotStart(slot) + rand.N(slotDuration)
		depth := w.chain.GetReorgDepth(duty.Attester, w.chain.GetEpoch(slot), instant)
		w.chain = fatal.RequireValue(w.chain.AddReorg(beacontest.Reorg{At: instant, Depth: depth}))
	}
	var urls []string
	for range 2 {
		config := w.newUpstreamConfig(latency)
		config.Capacity.RequestsPerSecond = fleetRequestsPerSecond
		urls = append(urls, "http://"+startServer(newRoleCommand(upstreamRole, config)))
	}
	if layout == sharedFleet {
		urls = []string{w.startMember("shared", 0, w.ValidatorCount, urls).readBeaconAPIURL()}
	}
	members := w.startMembers(urls)
	if now := w.getCurrentSlot(); now >= firstSlot && w.Divisor == 1 { // A smoke run measures nothing.
		log.Fatalf("the fleet has started in slot %d, expected before its first reorg in slot %d", now, firstSlot)
	}
	reorgs := w.chain.GetConfig().Reorgs
	delays := make([][]time.Duration, len(members))
	var group sync.WaitGroup
	for index, member := range members {
		group.Go(func() { delays[index] = w.followReorgs(member, duty.ValidatorIndex(index*meanClusterSize), reorgs) })
	}
	group.Wait()
	for reorgIndex := range reorgs {
		var reorgDelays []time.Duration
		for _, memberDelays := range delays {
			reorgDelays = append(reorgDelays, memberDelays[reorgIndex])
			w.addDuration("resolved", memberDelays[reorgIndex])
		}
		w.addDuration("last_resolved", slices.Max(reorgDelays))
	}
}

func (w *worker) startMembers(urls []string) []*daemon {
	members := make([]*daemon, w.ValidatorCount/meanClusterSize)
	var group errgroup.Group
	group.SetLimit(runtime.NumCPU())
	for index := range members {
		group.Go(func() error {
			members[index] = w.startMember(fmt.Sprint(index), index*meanClusterSize, (index+1)*meanClusterSize, urls)
			return nil
		})
	}
	fatal.ExitOnError(group.Wait())
	return members
}

// startMember starts a daemon that lists the validators in [firstIndex, endIndex).
func (w *worker) startMember(name string, firstIndex, endIndex int, urls []string) *daemon {
	own := w.instance
	own.Directory = filepath.Join(w.Directory, name)
	var list []byte
	for index := firstIndex; index < endIndex; index++ {
		list = fmt.Appendln(list, index)
	}
	listPath := filepath.Join(own.Directory, "validators")
	fatal.ExitOnError(os.Mkdir(own.Directory, 0o700))
	fatal.ExitOnError(os.WriteFile(listPath, list, 0o600))
	directories := []string{"--data-dir", own.Directory + "/data", "--runtime-dir", own.Directory + "/runtime"}
	fatal.ExitOnError(newCommand(w.Binary, append([]string{"init"}, directories...)...).Run())
	d := &daemon{instance: &own, arguments: slices.Concat([]string{
		"run", "--validators", listPath, "--beacon-nodes", strings.Join(urls, ","),
		"--listen", "127.0.0.1:0", "--beacon-api-listen", "127.0.0.1:0",
	}, directories)}
	d.startUntilListening()
	return d
}

// followReorgs returns the delay of each reorg's epoch notice, and checks the duty of validator under its root.
func (w *worker) followReorgs(d *daemon, validator duty.ValidatorIndex, reorgs []beacontest.Reorg) []time.Duration {
	ctx, cancel := context.WithDeadline(context.Background(), w.chain.GetTime(reorgs[len(reorgs)-1].At+waitTimeout))
	defer cancel()
	apiClient := d.newClient()
	options := duty.SubscribeOptions{Types: []duty.Type{duty.Attester}, Notices: []duty.EventKind{duty.EpochNotice}}
	subscription := fatal.RequireValue(apiClient.OpenSubscription(ctx, options))
	defer subscription.Close()
	var delays []time.Duration
	epoch := w.chain.GetEpoch(w.chain.GetSlot(reorgs[0].At))
	for len(delays) < len(reorgs) {
		event := fatal.RequireValue(subscription.Next(ctx))
		receivedAt := time.Now()
		lastIndex := slices.IndexFunc(reorgs, func(reorg beacontest.Reorg) bool {
			return event.DependentRoot == w.chain.GetCanonicalRoot(duty.Attester, epoch, reorg.At)
		})
		if event.Status != duty.Resolved || event.Epoch != epoch || lastIndex < len(delays) {
			continue
		}
		for len(delays) <= lastIndex { // A process that has skipped a reorg counts until now.
			delays = append(delays, receivedAt.Sub(w.chain.GetTime(reorgs[len(delays)].At)))
		}
		definition, _ := w.chain.GetDuties(duty.Attester, epoch, event.DependentRoot).GetCommittee(validator)
		result := fatal.RequireValue(apiClient.QueryDuty(ctx, duty.Attester, definition.Slot, validator))
		fatal.ExitOnError(checkResult(w.chain, definition.Slot, validator, &result, receivedAt))
	}
	return delays
}
