//go:build linux

package main

import (
	"fmt"
	"regexp"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/fatal"
)

const (
	// probeQueriesPerSecond is the rate of the single-validator queries whose latency is measured beside each load.
	probeQueriesPerSecond = 500
	// replayLag is how many slots behind subscribers reconnect, except in a smoke run.
	replayLag = 100
)

// loadKind selects what a load process does.
type loadKind string

const (
	wholeSlotLoad  loadKind = "whole-slot"
	stalledLoad    loadKind = "stalled"
	subscriberLoad loadKind = "subscribers"
	replayLoad     loadKind = "replay"
)

// loadConfig is the configuration of a process that applies one load until the end of LastSlot.
type loadConfig struct {
	Instance instance
	Chain    beacontest.ChainConfig
	Address  string
	Kind     loadKind
	// StoredSlot is the first slot that the daemon has fired completely.
	StoredSlot, FirstSlot, LastSlot duty.Slot
}

func runLoad(config loadConfig) {
	w := newLoadWorker(config.Instance, config.Chain)
	end := w.chain.GetSpec().SlotStart(config.LastSlot + 1)
	switch config.Kind {
	case wholeSlotLoad:
		w.addValues("whole_slots_per_s", w.querySets(config.Address, end, w.drawSlotPair))
	case stalledLoad:
		w.requestSetsWithoutReading(config.Address, end)
	case subscriberLoad, replayLoad:
		w.followClusters(&config)
	}
	w.printSamples()
}

// measureOverload applies each load to one daemon for a quarter of the slots, and then all of them at once. Beside each
// it measures an unfiltered subscriber, single-validator queries, the memory, and the floor on the daemon's processors.
func measureOverload(w *worker) {
	d, pattern := w.startDaemon(noLatency), regexp.MustCompile(w.PhasePattern)
	storedSlot := w.getCurrentSlot() + 1
	for _, phase := range []struct {
		name  string
		loads []loadKind
	}{
		{"idle", nil},
		{string(wholeSlotLoad), []loadKind{wholeSlotLoad}},
		{string(stalledLoad), []loadKind{stalledLoad}},
		{string(subscriberLoad), []loadKind{subscriberLoad}},
		{string(replayLoad), []loadKind{replayLoad}},
		{"all", []loadKind{wholeSlotLoad, stalledLoad, replayLoad}},
	} {
		if !pattern.MatchString(phase.name) {
			continue
		}
		if slices.Contains(phase.loads, replayLoad) {
			time.Sleep(time.Until(w.chain.GetSpec().SlotStart(storedSlot + duty.Slot(replayLag/w.Divisor))))
		}
		measured := &worker{instance: w.instance, chain: w.chain}
		measured.SlotCount = max(2, w.SlotCount/4)
		measured.measurePhase(d, phase.loads, storedSlot)
		w.addSeries(phase.name+"/", measured.series)
	}
	w.addDuration("exit", d.terminateProcess())
}

func (w *worker) measurePhase(d *daemon, loads []loadKind, storedSlot duty.Slot) {
	options := w.selectMeasuredSlots()
	end := w.chain.GetSpec().SlotStart(*options.ToSlot + 1)
	events := d.openEvents(options, w.getStreamBufferSize(), checkDelay)
	defer w.startFloor(options)()
	var group sync.WaitGroup
	defer group.Wait()
	probe := openLoopConfig{
		Instance: w.instance, Chain: w.chain.GetConfig(), Address: d.address, EndTime: end,
		QueriesPerSecond: probeQueriesPerSecond,
	}
	floorProbe := probe
	floorProbe.Address, floorProbe.IsFloor = w.startFloorServer(floorConfig{}), true
	group.Go(func() { fatal.ExitOnError(w.collectSamples("", queryRole, probe)) })
	group.Go(func() { fatal.ExitOnError(w.collectSamples("floor_", queryRole, floorProbe)) })
	for _, kind := range loads {
		config := loadConfig{w.instance, w.chain.GetConfig(), d.address, kind, storedSlot, *options.FromSlot, *options.ToSlot}
		group.Go(func() { fatal.ExitOnError(w.collectSamples("", loadRole, config)) })
	}
	group.Go(func() {
		process, peakBytes := fatal.RequireValue(procfs.NewProc(d.process.GetID())), uint64(0)
		for ; time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
			peakBytes = max(peakBytes, fatal.RequireValue(process.NewStatus()).VmRSS)
		}
		w.addValues("peak_rss_mib", float64(peakBytes)/(1<<20))
	})

	// A lost duty is counted instead of ending the run, so that a daemon that fails under a load can be compared.
	lags, lostCount := map[time.Time]time.Duration{}, w.SlotCount*int(duty.PayloadAttester)
	for event, receivedAt := range events {
		if event.Status != duty.Fired {
			continue
		}
		root := getFinalRoot(w.chain, event.Type, event.Slot)
		expected := listAssigned(w.chain, event.Type, event.Slot, root)
		if !slices.Equal(event.Validators, expected) {
			fatal.ExitOnError(fmt.Errorf("event %s has %d validators that differ from the %d assigned ones",
				event.ID, len(event.Validators), len(expected)))
		}
		fatal.ExitOnError(checkDefinitions(w.chain, event.Type, event.Slot, root, expected, event.Definitions))
		dueAt := w.getDueTime(event.Type, event.Slot)
		lags[dueAt] = receivedAt.Sub(dueAt)
		lostCount--
	}
	for _, lag := range lags {
		w.addDuration("lag", lag)
	}
	w.addValues("lost_events", float64(lostCount))
}
