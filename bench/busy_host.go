//go:build linux

package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	dutyd "bifrost.internal/dutyd/internal/daemon"
	"bifrost.internal/dutyd/internal/fatal"
)

const (
	// busySlotDuration leaves time for a lead, and for a sync of seconds before the deadline.
	busySlotDuration = 12 * time.Second
	// busyQueryRate is low, so that the kernel has time to evict the code that answers a query. At half of
	// it, the daemon would close the last of the connections before their first request.
	busyQueryRate = 10
)

// listBusyHostCases returns the cases that load the whole host. See journal/busy-host.md.
func listBusyHostCases() []benchmarkCase {
	newCase := func(name string, load neighborLoad) benchmarkCase {
		return benchmarkCase{name, 40_000, 1, func(w *worker) { measureBusyHost(w, load) }}
	}
	return []benchmarkCase{
		newCase("host-idle", neighborLoad{}),
		newCase("host-steady-disk", neighborLoad{HasSteadyWriter: true}),
		newCase("host-saturated-disk", neighborLoad{HasSaturatingWriters: true}),
		newCase("host-cache", neighborLoad{HasCachePressure: true}),
		newCase("host-cache-saturated-disk", neighborLoad{HasCachePressure: true, HasSaturatingWriters: true}),
		newCase("host-cpu-bursts", neighborLoad{HasCPUBursts: true}),
	}
}

// measureBusyHost measures firings and queries beside a neighbor, and the floor under the same load.
func measureBusyHost(w *worker, load neighborLoad) {
	// Otherwise the page faults of this process would count as the daemon's lag.
	dutyd.LockMemory(slog.New(slog.DiscardHandler))
	config := w.chain.GetConfig()
	config.SlotDuration, config.GenesisTime = busySlotDuration, time.Now().Truncate(time.Second).Add(-(startSlot+
		1)*busySlotDuration+busySlotDuration/2)
	w.chain = fatal.RequireValue(beacontest.NewChain(config))
	w.RuntimeDirectory = fatal.RequireValue(os.MkdirTemp("/dev/shm", "dutyd-bench-"))
	defer os.RemoveAll(w.RuntimeDirectory)
	d := w.startDaemon(noLatency)
	options := w.selectMeasuredSlots()
	waitForFloor := w.startFloor(options)
	fatal.ExitOnError(newRoleCommand(neighborRole, neighborConfig{load, w.instance, w.listDueTimes(options)}).Start())

	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() { (&queryLoad{worker: w, address: d.address, queriesPerSecond: busyQueryRate}).sendQueries(ctx) })
	w.recordBusyLag(d, options)
	cancel()
	group.Wait()
	waitForFloor()
	running := fatal.RequireValue(procfs.NewProc(d.process.GetID()))
	w.addValues("major_faults", float64(fatal.RequireValue(running.Stat()).MajFlt))
	w.addValues("peak_rss_mib", d.getPeakResidentMiB())
	d.terminateProcess()
}

// listDueTimes returns the sorted due times of the daemon and of the floor.
func (w *worker) listDueTimes(options duty.SubscribeOptions) (dueTimes []time.Time) {
	for slot := *options.FromSlot; slot <= *options.ToSlot; slot++ {
		for _, dutyType := range []duty.Type{duty.Proposer, duty.Attester, duty.Aggregator} {
			dueTimes = append(dueTimes, w.getDueTime(dutyType, slot), w.getFloorDueTime(dutyType, slot))
		}
	}
	slices.SortFunc(dueTimes, time.Time.Compare)
	return dueTimes
}

// recordBusyLag is recordLag for a host on which a record can be saved ahead, or a sync can outlast its window.
// A firing that is missed counts with the lag of that report.
func (w *worker) recordBusyLag(d *daemon, options duty.SubscribeOptions) {
	checker, lags, missedCount := newStreamChecker(w.chain, options), map[time.Time]time.Duration{}, 0
	for event, receivedAt := range d.openEvents(options, w.getStreamBufferSize(), checkDelay) {
		if event.Kind == duty.DutyEvent {
			dueAt := w.getDueTime(event.Type, event.Slot)
			if lags[dueAt] = receivedAt.Sub(dueAt); lags[dueAt] < 0 {
				fatal.ExitOnError(fmt.Errorf("event %s arrived %s before its due time", event.ID, -lags[dueAt]))
			}
			if event.Status != duty.Fired {
				checker.pending[event.Type] = nil
				missedCount++
				continue
			}
		}
		fatal.ExitOnError(checker.checkEvent(event))
	}
	fatal.ExitOnError(checker.checkEnd())
	w.addValues("missed_events", float64(missedCount))
	for _, lag := range lags {
		w.addDuration("lag", lag)
	}
}
