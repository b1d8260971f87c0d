package checker

import (
	"slices"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
)

// settlementKey names the sets that depend on R(boundary), and the time from which their recovery time counts.
type settlementKey struct {
	boundary duty.Epoch
	earliest time.Duration
	// endpoint is that of the sync or payload committees if the plan has a fault of only that endpoint, or else empty.
	endpoint beacontest.Endpoint
}

// settlement says what an operator must do with the sets of one settlementKey.
type settlement struct {
	// settled is when it must hold them under the canonical root, and stored when its disk must hold them too.
	settled, stored intervalSet
	// confirmed is when the running process must have had the canonical root confirmed.
	confirmed intervalSet
	// exclusive is when it must not use another root. It contains settled.
	exclusive intervalSet
	// known is when they have been settled under any root, which suffices for a set without one.
	known intervalSet
	// lockedAt is when the disk must hold the lock of the next epoch's attestations, or infinity.
	lockedAt time.Duration
}

// getSettlementKey returns the key of a set. Duties are fetched an epoch ahead, which leaves a scheduler the first half
// of that epoch to spread its requests over.
func (m *model) getSettlementKey(dutyType duty.Type, slot duty.Slot) settlementKey {
	key := m.truth.getSetKey(dutyType, slot)
	// The members in a period's last slot are those of the next period.
	if next := m.truth.GetEpoch(slot + 1); !key.hasRoot() && uint64(next)%m.scenario.Chain.EpochsPerSyncPeriod == 0 {
		key.epoch = next
	}
	boundary := m.truth.getBoundary(key)
	result := settlementKey{boundary, m.getEpochStart(boundary), m.faultyEndpoints[dutyType]}
	if boundary < key.epoch {
		result.earliest += m.getEpochStart(1)/2 + m.scenario.Daemon.MaxDrift
	}
	return result
}

func (s *settlement) getPeriods(key setKey) intervalSet {
	if key.hasRoot() {
		return s.settled
	}
	return s.known
}

func (m *model) getSettlement(t *timeline, dutyType duty.Type, slot duty.Slot) *settlement {
	return m.getSettlementByKey(t, m.getSettlementKey(dutyType, slot))
}

// getPromptSettlement returns the settlement of a scheduler that fetches each set at its boundary.
func (m *model) getPromptSettlement(t *timeline, dutyType duty.Type, slot duty.Slot) *settlement {
	key := m.getSettlementKey(dutyType, slot)
	key.earliest = m.getEpochStart(key.boundary)
	return m.getSettlementByKey(t, key)
}

func (m *model) getSettlementByKey(t *timeline, key settlementKey) *settlement {
	if t.settlements[key] == nil {
		t.settlements[key] = m.computeSettlement(t, key)
	}
	return t.settlements[key]
}

// operatorFact is a fact that an operator holds in memory, and from storedAt on also on its disk.
type operatorFact struct {
	isHeld   bool
	storedAt time.Duration
	periods  intervalSet
}

func (k *operatorFact) reset() { *k = operatorFact{storedAt: infinity, periods: k.periods} }

// sweep evaluates a settlement at each instant at which one of its terms changes. Every method that reads a term also
// lowers next to the term's next change.
type sweep struct {
	*model
	*timeline
	key       settlementKey
	firstSlot duty.Slot
	now, next time.Duration
	members   []member

	root rootPeriod
	head beacontest.Block
	// hasConflictingRoot says that an upstream has shown another root from a head after the boundary.
	hasConflictingRoot bool
	// lag is when a fork is lagLimit ahead of the healthy upstreams, and majorityLag when their root is provisional
	// too. servingLag is the same for the upstreams that have the canonical root and do not keep up.
	lag, majorityLag, servingLag recentCondition
	settled, known               operatorFact
	isConfirmed                  bool
	result                       settlement
}

func (m *model) computeSettlement(t *timeline, key settlementKey) *settlement {
	never := recentCondition{lastAt: -infinity}
	initial := member{servingSince: infinity, healthySince: infinity, justifiedSince: infinity, conflict: never}
	s := &sweep{
		model: m, timeline: t, key: key, firstSlot: m.truth.GetFirstSlot(key.boundary),
		lag: never, majorityLag: never, servingLag: never,
		members: slices.Repeat([]member{initial}, len(t.upstreams.members)), result: settlement{lockedAt: infinity},
		settled: operatorFact{storedAt: infinity}, known: operatorFact{storedAt: infinity},
	}
	end := min(m.getEpochStart(key.boundary+2), m.truth.period.end)
	for s.now = max(m.getEpochStart(key.boundary), m.truth.period.start); s.now < end; s.now = s.next {
		s.next = end
		s.applyLosses()
		s.updateRoot()
		isExclusive := s.updateFacts(s.evaluateUpstreams())
		s.updateStorage(&s.settled)
		s.updateStorage(&s.known)
		step := interval{s.now, s.next}
		s.settled.periods.addIf(s.settled.isHeld, step)
		s.known.periods.addIf(s.known.isHeld, step)
		s.result.stored.addIf(s.settled.storedAt != infinity, step)
		s.result.confirmed.addIf(s.isConfirmed, step)
		s.result.exclusive.addIf(isExclusive, step)
	}
	s.result.settled = s.settled.periods
	s.result.known = s.known.periods
	return new(s.result)
}

func (s *sweep) scheduleStep(instant time.Duration) {
	if instant > s.now {
		s.next = min(s.next, instant)
	}
}

func (s *sweep) hasElapsed(since, duration time.Duration) bool {
	s.scheduleStep(since + duration)
	return s.now >= since+duration
}

// getStart returns since when set has held without interruption, or infinity.
func (s *sweep) getStart(set intervalSet) time.Duration {
	s.scheduleStep(set.findNextEdge(s.now))
	return set.findStart(s.now)
}

func (s *sweep) getStoreTime() time.Duration {
	return storeSyncCount * s.getSyncLatency(interval{s.now, s.now})
}

func (s *sweep) updateSince(since *time.Duration, condition bool) {
	*since = min(*since, s.now)
	if !condition {
		*since = infinity
	}
}

// applyLosses keeps a fact across the end of a process or the replacement of a disk only if the next disk has it.
func (s *sweep) applyLosses() {
	for _, loss := range s.losses {
		if s.scheduleStep(loss.at); loss.at != s.now {
			continue
		}
		s.isConfirmed = false
		for _, fact := range []*operatorFact{&s.settled, &s.known} {
			if fact.storedAt > loss.retainedUntil {
				fact.reset()
			}
		}
		if s.result.lockedAt > loss.retainedUntil {
			s.result.lockedAt = infinity
		}
	}
}

func (s *sweep) updateRoot() {
	if s.now >= s.root.end {
		s.root = getTimedValue(s.truth.listBoundaryRoots(s.key.boundary), s.now)
		s.settled.reset()
	}
	s.scheduleStep(s.root.end)
	head := getTimedValue(s.truth.heads, s.now)
	s.scheduleStep(head.end)
	s.head = head.head
}

func (s *sweep) updateStorage(fact *operatorFact) {
	if !fact.isHeld || fact.storedAt != infinity {
		return
	}
	knownSince := min(fact.periods.findStart(s.now-1), s.now)
	if s.hasElapsed(s.getStart(s.storing), maxFiringDelay+s.getStoreTime()) && s.hasElapsed(knownSince, s.getStoreTime()) {
		fact.storedAt = s.now
	}
}

// updateFacts applies the verdict, and reports whether another root is forbidden.
func (s *sweep) updateFacts(current verdict) bool {
	lastServing, firstJustified := -infinity, infinity
	for _, upstream := range s.members {
		lastServing = max(lastServing, upstream.servingSince)
		firstJustified = min(firstJustified, upstream.justifiedSince)
	}
	since, recoveryTime := max(s.getStart(s.active), s.root.start), s.longRecoveryTime
	isFaultFree := s.getStart(s.upstreamFaults) == infinity &&
		s.hasElapsed(s.upstreamFaults.findLastEnd(s.now), s.longRecoveryTime)
	if isFaultFree {
		recoveryTime = s.shortRecoveryTime
	}
	// hasRecovered reports whether the process and an outcome have lasted for the recovery time from earliest.
	hasRecovered := func(earliest time.Duration) bool {
		return current.meetsOutcome && s.hasElapsed(max(since, earliest), s.longRecoveryTime) ||
			isFaultFree && s.hasElapsed(max(since, earliest, lastServing), s.shortRecoveryTime)
	}
	switch {
	case hasRecovered(s.key.earliest):
		s.settled.isHeld = true
		s.known.isHeld = true
		s.isConfirmed = true
	case current.hasConflict:
		s.settled.reset()
	}
	if s.settled.isHeld && s.hasElapsed(max(s.getStart(s.storing), firstJustified), recoveryTime+s.getStoreTime()) {
		s.result.lockedAt = min(s.result.lockedAt, s.now)
	}
	return s.settled.isHeld || current.excludesOthers && s.hasElapsed(max(since, s.key.earliest), s.longRecoveryTime)
}
