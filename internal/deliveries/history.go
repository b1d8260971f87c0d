// Package deliveries remembers, in memory, which subscribers have received which firings.
//
// A subscription receives the events that its filter selects in the order of the log. So its history is run-length
// encoded: a run is a range of event IDs that were all in time, or all late. A healthy subscriber has one run, and a
// write only moves that run's end.
package deliveries

import (
	"sync"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clusterset"
)

// maxEndedRunCount holds two reconnections of 10,000 subscribers that are late at first, in 3 MiB.
const maxEndedRunCount = 50_000

// subscriber is the immutable description of a subscription.
type subscriber struct {
	name string
	// types is empty if it selects all.
	types    []duty.Type
	clusters *clusterset.Set
}

// run holds the firings from first to last, inclusive. Either can be a slot event's ID. The zero value is no run.
type run struct {
	subscriber  *subscriber
	first, last duty.EventID
	isLate      bool
}

func (r *run) overlapsSlot(slot duty.Slot) bool {
	return r.subscriber != nil && r.first.Slot <= slot && slot <= r.last.Slot
}

// History holds the deliveries of one process. Its zero value is empty. Its methods are safe for concurrent use.
type History struct {
	mutex    sync.Mutex
	trackers map[*Tracker]struct{}
	// endedRuns is in the order in which they ended.
	endedRuns []run
	gate      gateHistory
	firings   gatewayFirings
	// firstCompleteSlot follows the last slot of which something was evicted.
	firstCompleteSlot duty.Slot
}

// addEndedRun requires h.mutex.
func (h *History) addEndedRun(ended run) {
	if ended.subscriber == nil {
		return
	}
	if len(h.endedRuns) == maxEndedRunCount {
		h.firstCompleteSlot = max(h.firstCompleteSlot, h.endedRuns[0].last.Slot+1)
		h.endedRuns[0] = run{}
		h.endedRuns = h.endedRuns[1:]
	}
	h.endedRuns = append(h.endedRuns, ended)
}

// listRuns returns the runs that overlap slot. It requires h.mutex.
func (h *History) listRuns(slot duty.Slot) (runs []run) {
	for index := range h.endedRuns {
		if h.endedRuns[index].overlapsSlot(slot) {
			runs = append(runs, h.endedRuns[index])
		}
	}
	for tracker := range h.trackers {
		if current := tracker.getRun(); current.overlapsSlot(slot) {
			runs = append(runs, current)
		}
	}
	return runs
}
