package daemon

import (
	"context"
	"runtime"
	"runtime/metrics"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/eventlog"
)

// With thousands of streams, a garbage collection takes about as long as the delivery of one event to all of them, and
// one that overlaps a delivery sets the tail of the lag. So a collection that is near runs before each due time
// instead. See journal/peak-load.md.
const (
	// minEarlyCollectionStreamCount streams make a collection take about 10 ms.
	minEarlyCollectionStreamCount = 2000
	// collectionLead exceeds the duration of a collection with 10,000 streams on two processors.
	collectionLead = 200 * time.Millisecond
	// statusRetryInterval applies while the chain is unknown.
	statusRetryInterval = 2 * time.Second
)

// collectBeforeDueTimes runs until ctx is cancelled. It wakes once per slot while there are few streams.
func collectBeforeDueTimes(ctx context.Context, getStatus func() duty.NodeStatus, collect func()) {
	for ctx.Err() == nil {
		status, start := getStatus(), time.Now()
		if status.Chain == nil {
			sleepUntil(ctx, start.Add(statusRetryInterval))
			continue
		}
		if len(status.Subscribers) >= minEarlyCollectionStreamCount {
			for _, instant := range listCollectionTimes(&status) {
				if sleepUntil(ctx, start.Add(instant.Sub(status.Clock.Estimate))) {
					collect()
				}
			}
		}
		sleepUntil(ctx, start.Add(status.Chain.SlotDuration))
	}
}

// listCollectionTimes returns the next ones, up to the end of the next slot, on the status's estimate of true time. Due
// times that follow each other closely share one.
func listCollectionTimes(status *duty.NodeStatus) (instants []time.Time) {
	spec, margin := status.Chain, time.Duration(status.Clock.MarginSeconds*float64(time.Second))
	dueTimes := eventlog.ListDueTimes(spec, status.Clock.Estimate, margin)
	for index, dueAt := range dueTimes {
		isSeparate := index == 0 || dueAt.Sub(dueTimes[index-1]) > 2*collectionLead
		if instant := dueAt.Add(-collectionLead); isSeparate && instant.After(status.Clock.Estimate) {
			instants = append(instants, instant)
		}
	}
	return instants
}

// sleepUntil returns false if ctx is cancelled first.
func sleepUntil(ctx context.Context, instant time.Time) bool {
	select {
	case <-time.After(time.Until(instant)):
		return true
	case <-ctx.Done():
		return false
	}
}

// collectIfNear collects if a third of the heap's headroom is used. The runtime would start at 70% or later.
func collectIfNear() {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"}, {Name: "/memory/classes/heap/objects:bytes"},
	}
	metrics.Read(samples)
	liveBytes, goalBytes, heapBytes := samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64()
	if heapBytes > liveBytes+(max(goalBytes, liveBytes)-liveBytes)/3 {
		runtime.GC()
	}
}
