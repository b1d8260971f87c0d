//go:build linux

package main

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/fatal"
	"bifrost.internal/dutyd/scheduler"
)

// libraryQueryInterval is long enough for each query to find cold processor caches.
const libraryQueryInterval = 5 * time.Millisecond

// startScheduler makes this process the node. The scheduler runs until the process exits.
func (w *worker) startScheduler(latency latencyModel) *scheduler.Scheduler {
	runtime.GOMAXPROCS(nodeProcessorCount)
	w.startUpstream(latency)
	config := w.newConfig()
	config.Validators = w.listValidators()
	fatal.ExitOnError(scheduler.InitStore(config))
	s := fatal.RequireValue(scheduler.New(config))
	go func() { fatal.ExitOnError(s.Run(context.Background())) }()
	waitUntil("the scheduler is ready", func() bool { return s.GetStatus().Ready })
	return s
}

func measureLibraryLag(w *worker) {
	s := w.startScheduler(tailLatency)
	options := w.selectMeasuredSlots()
	subscription := fatal.RequireValue(s.Subscribe(options))
	defer w.startFloor(options)()
	w.recordLag(options, timestampValues(func(yield func(*duty.Event) bool) {
		for {
			event, err := subscription.Next(context.Background())
			if errors.Is(err, io.EOF) || !yield(fatal.RequireValue(&event, err)) {
				return
			}
		}
	}, checkDelay))
}

// measureLibraryQueries runs through epoch boundaries and through reorgs that change the queried duties.
func measureLibraryQueries(w *worker) {
	w.scheduleReorgs(0)
	s, keys := w.startScheduler(tailLatency), w.newHotKeys()
	var counts queryCounts
	for end := time.Now().Add(w.getMeasuredDuration()); time.Now().Before(end); time.Sleep(libraryQueryInterval) {
		slot, index := w.getCurrentSlot(), duty.ValidatorIndex(keys.Uint64())
		start := time.Now()
		set := s.QueryDuties(duty.Attester, slot)
		middle := time.Now()
		result := s.QueryDuty(duty.Attester, slot, index)
		w.addValues("duty_us", time.Since(middle).Seconds()*1e6)
		w.addValues("set_us", middle.Sub(start).Seconds()*1e6)
		fatal.ExitOnError(errors.Join(checkSetResult(w.chain, slot, &set, start),
			checkResult(w.chain, slot, index, &result, start)))
		counts.countStatus(set.Status)
	}
	w.addValues("unresolved_percent", counts.getUnresolvedPercent())

	var slot duty.Slot
	var set duty.SetResult
	waitUntil("the attesters are resolved", func() bool {
		slot = w.getCurrentSlot()
		set = s.QueryDuties(duty.Attester, slot)
		return set.Status == duty.Assigned
	})
	index := set.Definitions.At(rand.N(set.Definitions.Len())).ValidatorIndex
	w.addValues("duty_allocations", testing.AllocsPerRun(10_000, func() { s.QueryDuty(duty.Attester, slot, index) }))
}
