package replicas

import (
	"cmp"
	"math"
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/eventlog"
	"bifrost.internal/dutyd/internal/record"
)

// LastHistoryTimeout is how long a decided slot waits for the third history, which only proves the order. It is also
// how long a live duty waits for a replica that has not ended the previous slot. It must leave such a duty its window,
// which can be as short as 100 ms, also if a reconnection repeats the rebuild.
const LastHistoryTimeout = 40 * time.Millisecond

// minHistoryTimeout is the two round trips of a request to the most distant replica that can still answer a query.
const minHistoryTimeout = 60 * time.Millisecond

// shortHistoryTimeout bounds a rebuild without two responsive replicas, so that a replay is faster than the slots.
const shortHistoryTimeout = ResponseTimeout / 4

// Rebuild collects the histories of one ended slot, and says how long to wait for the others.
type Rebuild struct {
	spec     *duty.ChainSpec
	slot     duty.Slot
	maxDrift time.Duration
	// log has the subscribers that wait for the slot.
	log *eventlog.Log

	histories []SlotHistory
	// answered holds the replicas whose request has ended, with or without a history.
	answered replicaSet
	// result is that of histories, unless it is nil.
	result *rebuiltSlot

	// elapsed sums the waits, each up to its requested length, so that a pause of this process is no replica's timeout.
	elapsed  time.Duration
	lastWall time.Time
	lastWait time.Duration
	// decidedTimeout is zero, or the value of elapsed at which a decided slot ends.
	decidedTimeout time.Duration
	// blockedAt is zero, or the wall clock time since which a live duty has waited.
	blockedAt time.Time
	// hasEndedEarly is true once GetWait has ended the rebuild before a pending replica's timeout.
	hasEndedEarly bool
}

type rebuiltSlot struct {
	records []record.Record
	err     error
}

// NewRebuild returns a rebuild whose requests the caller has just sent to ListHistorySources.
func NewRebuild(spec *duty.ChainSpec, slot duty.Slot, maxDrift time.Duration, log *eventlog.Log) *Rebuild {
	return &Rebuild{spec: spec, slot: slot, maxDrift: maxDrift, log: log}
}

// AddHistory takes the result of a request that has ended. That of a failed request has no replica ID.
func (r *Rebuild) AddHistory(history SlotHistory) {
	r.answered.add(history.Index)
	if history.ID != "" {
		r.histories = append(r.histories, history)
		r.result = nil
	}
}

// GetRecords is RebuildSlot for the histories so far.
func (r *Rebuild) GetRecords() ([]record.Record, error) {
	if r.result == nil {
		records, err := RebuildSlot(r.spec, r.slot, r.histories)
		r.result = &rebuiltSlot{records, err}
	}
	for index := range r.result.records {
		r.result.records[index].IsConcluded = !r.hasEndedEarly
	}
	return r.result.records, r.result.err
}

// isDecided reports whether a further history can change no duty's outcome.
func (r *Rebuild) isDecided() bool {
	if len(r.histories) < QuorumSize {
		return false
	}
	records, err := r.GetRecords()
	return err == nil && !slices.ContainsFunc(records, record.IsInconclusive)
}

// GetWait returns the time from wall until the next call, unless a history arrives or live changes first. If it is not
// positive, the caller cancels the requests, and adds their partial histories.
func (r *Rebuild) GetWait(live LiveSlot, wall time.Time) time.Duration {
	r.elapsed += min(max(wall.Sub(r.lastWall), 0), r.lastWait)
	// A replica with a slow clock ends a slot 2 × maxDrift after the gateway.
	sources, timeout := live.listResponsive(r.slot), 2*r.maxDrift+ResponseTimeout
	if !sources.hasQuorum() {
		sources = live.sameChain
		timeout = shortHistoryTimeout
	}
	pending := sources &^ r.answered
	if pending == 0 {
		return 0
	}
	if r.isDecided() {
		if !r.log.HasCursorInSlot(r.slot) {
			r.hasEndedEarly = true
			return 0
		}
		r.decidedTimeout = cmp.Or(r.decidedTimeout, r.elapsed+LastHistoryTimeout)
		timeout = min(timeout, r.decidedTimeout)
	}
	wait := min(timeout-r.elapsed, shortHistoryTimeout/2, r.getLiveDutyWait(live, wall, pending))
	r.hasEndedEarly = r.hasEndedEarly || (wait <= 0 && r.elapsed < timeout)
	r.lastWall = wall
	r.lastWait = wait
	return wait
}

// getLiveDutyWait returns how long the rebuild may still delay a fired duty of the head slot. A pending replica that
// has ended the slot gets half of the duty's window, because it can have stalled. A slow clock is not awaited.
func (r *Rebuild) getLiveDutyWait(live LiveSlot, wall time.Time, pending replicaSet) time.Duration {
	isPreviousSlot := r.slot+1 == live.slot
	if !wall.Before(live.deadline) || (!isPreviousSlot && !r.log.HasCursorBehind(r.slot, live.slot)) {
		r.blockedAt = time.Time{}
		return math.MaxInt64
	}
	if r.blockedAt.IsZero() {
		if !wall.Add(LastHistoryTimeout).Before(live.deadline) {
			return math.MaxInt64
		}
		r.blockedAt = wall
	}
	timeout := minHistoryTimeout
	switch {
	case pending&live.listEnded(r.slot) != 0:
		timeout = max(timeout, live.deadline.Sub(r.blockedAt)/2)
	case pending&^live.silent == 0: // Each slot of the replay would add its timeout.
		timeout = 0
	case isPreviousSlot && pending&live.distant == 0:
		timeout = LastHistoryTimeout
	}
	return r.blockedAt.Add(timeout).Sub(wall)
}
