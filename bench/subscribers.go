//go:build linux

package main

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/fatal"
)

const (
	loadedQueriesPerSecond = 20_000
	replaySubscriberCount  = 32
	replaySlotCount        = 100
	// replayInterval is no multiple of the slot, so that replays meet every firing instant.
	replayInterval         = 1700 * time.Millisecond
	stalledSubscriberCount = 100
	minConnectionsPerSlot  = 1500
	smallBufferSize        = 4096
	// clusterCheckDelay moves the checks of 10,000 streams into the gaps between firings.
	clusterCheckDelay = 300 * time.Millisecond
)

// measureLoadedStream adds open-loop queries, refetches of the next epoch, and subscribers that replay together.
// A trivial handler receives the same query load at the same time.
func measureLoadedStream(w *worker) {
	w.scheduleReorgs(1)
	d := w.startDaemon(tailLatency)
	options := w.selectMeasuredSlots()
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	node := openLoopConfig{
		Instance: w.instance, Chain: w.chain.GetConfig(), Address: d.address,
		EndTime: w.chain.GetSpec().SlotStart(*options.ToSlot + 1),
	}
	node.QueriesPerSecond = loadedQueriesPerSecond / w.Divisor
	floor := node
	floor.Address, floor.IsFloor = w.startFloorServer(floorConfig{}), true
	group.Go(func() { fatal.ExitOnError(w.collectSamples("", queryRole, node)) })
	group.Go(func() { fatal.ExitOnError(w.collectSamples("floor_", queryRole, floor)) })
	group.Go(func() { w.repeatReplays(ctx, d, *options.FromSlot) })
	w.recordStream(d, options)
	cancel()
	group.Wait()
}

// repeatReplays replays the last 100 slots, or all since firstSlot while there are fewer.
func (w *worker) repeatReplays(ctx context.Context, d *daemon, firstSlot duty.Slot) {
	var cache sync.Map
	listExpected := func(dutyType duty.Type, slot duty.Slot, root duty.Root) []duty.ValidatorIndex {
		key := [2]uint64{uint64(dutyType), uint64(slot)}
		validators, isCached := cache.Load(key)
		if !isCached {
			validators, _ = cache.LoadOrStore(key, listAssigned(w.chain, dutyType, slot, root))
		}
		return validators.([]duty.ValidatorIndex)
	}
	time.Sleep(time.Until(w.chain.GetSpec().SlotStart(firstSlot + 1)))
	for ticks := time.Tick(replayInterval); ctx.Err() == nil; <-ticks {
		start, slot := time.Now(), w.getCurrentSlot()
		options := duty.SubscribeOptions{FromSlot: new(max(firstSlot, slot-replaySlotCount)), ToSlot: new(slot - 1)}
		var group sync.WaitGroup
		for range replaySubscriberCount {
			group.Go(func() {
				checker := newStreamChecker(w.chain, options)
				checker.isReplay, checker.listExpected = true, listExpected
				for event := range d.openEvents(options, smallBufferSize, 0) {
					fatal.ExitOnError(checker.checkEvent(event))
				}
				fatal.ExitOnError(checker.checkEnd())
			})
		}
		group.Wait()
		w.addDuration("replay", time.Since(start))
	}
}

// measureClusterSubscribers opens one stream per cluster. A sample is the time from the submission of a record until
// the last subscriber has received it.
func measureClusterSubscribers(w *worker) {
	d, members := w.startDaemon(tailLatency), map[string][]duty.ValidatorIndex{}
	for _, validator := range w.listValidators() {
		members[validator.Cluster] = append(members[validator.Cluster], validator.Index)
	}
	options := w.selectMeasuredSlots()
	connectionSlotCount := duty.Slot(1 + len(members)/minConnectionsPerSlot)
	options.FromSlot, options.ToSlot = new(*options.FromSlot+connectionSlotCount), new(*options.ToSlot+connectionSlotCount)
	var group sync.WaitGroup
	var mutex sync.Mutex
	delays := map[time.Time]time.Duration{}
	for options.Cluster = range members {
		checker, events := w.newClusterChecker(options, members[options.Cluster]), d.openEvents(options, smallBufferSize,
			clusterCheckDelay)
		group.Go(func() {
			for event, receivedAt := range events {
				fatal.ExitOnError(checker.checkEvent(event))
				if event.Kind == duty.DutyEvent {
					dueAt := w.getDueTime(event.Type, event.Slot)
					mutex.Lock()
					delays[dueAt] = max(delays[dueAt], receivedAt.Sub(event.FiredAt))
					mutex.Unlock()
				}
			}
			fatal.ExitOnError(checker.checkEnd())
		})
	}
	group.Wait()
	for _, delay := range delays {
		w.addDuration("submitted_to_last", delay)
	}
	w.addValues("peak_rss_mib", d.getPeakResidentMiB())
}

func (w *worker) newClusterChecker(options duty.SubscribeOptions, members []duty.ValidatorIndex) *streamChecker {
	checker := newStreamChecker(w.chain, options)
	checker.listExpected = func(dutyType duty.Type, slot duty.Slot, root duty.Root) []duty.ValidatorIndex {
		duties := w.chain.GetDuties(dutyType, w.chain.GetEpoch(slot), root)
		return slices.DeleteFunc(slices.Clone(members), func(index duty.ValidatorIndex) bool {
			return !duties.IsAssigned(slot, index)
		})
	}
	return checker
}

// measureStalledSubscribers samples the memory of a daemon whose other subscribers never read.
func measureStalledSubscribers(w *worker) {
	d := w.startDaemon(tailLatency)
	options := w.selectMeasuredSlots()
	for range stalledSubscriberCount {
		defer requireBody(http.MethodGet, d.getEventsURL(options), nil).Close()
	}
	time.AfterFunc(w.getMeasuredDuration()/2, func() { w.addValues("halfway_peak_rss_mib", d.getPeakResidentMiB()) })
	w.recordStream(d, options)
	w.addDuration("exit", d.terminateProcess())
}
