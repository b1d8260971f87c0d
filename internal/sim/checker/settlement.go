package checker

import (
	"slices"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
)

// settlementKey names the sets that depend on R(boundary), and the time before which none of them starts to settle.
type settlementKey struct {
	boundary duty.Epoch
	earliest time.Duration
	// endpoint is that of the sync or payload committees if the plan has a fault of only that endpoint, or else empty.
	endpoint beacontest.Endpoint
}

// settlement says when an operator must hold the sets of one settlementKey.
type settlement struct {
	// settled is when it must hold them under the canonical root, and final when it must also know a head after the boundary.
	settled, final intervalSet
	// known is when they have been settled under any root, which suffices for a set without one.
	known intervalSet
	// lockedAt is when the disk must hold the lock of the next epoch's attestations, or infinity.
	lockedAt time.Duration
}

// getSettlementKey returns the key of a set. A set of the next epoch starts to settle when the slowest clock has ended
// the prefetch. The firings that this delay costs count as the known bug outage-before-prefetch.
func (m *model) getSettlementKey(dutyType duty.Type, slot duty.Slot) settlementKey {
	key := m.truth.getSetKey(dutyType, slot)
	// The members in a period's last slot are those of the next period.
	if next := m.truth.GetEpoch(slot + 1); !key.hasRoot() && uint64(next)%m.scenario.Chain.EpochsPerSyncPeriod == 0 {
		key.epoch = next
	}
	boundary := m.truth.getBoundary(key)
	result := settlementKey{boundary, m.getEpochStart(boundary), m.faultyEndpoints[dutyType]}
	if boundary < key.epoch {
		result.earliest += min(m.getEpochStart(1)/2, m.getEpochStart(1)*3/100+maxPrefetchWindow) + m.scenario.Daemon.MaxDrift
	}
	return result
}

func (s *settlement) getPeriods(key setKey) intervalSet {
	if key.hasRoot() {
		return s.settled
	}
	return s.known
}

func (m *model) getSettlement(t *timeline, key settlementKey) *settlement {
	if t.settlements[key] == nil {
		t.settlements[key] = m.computeSettlement(t, key)
	}
	return t.settlements[key]
}

// isSettled reports whether the operator must hold the canonical set of dutyType and slot throughout period.
func (m *model) isSettled(t *timeline, dutyType duty.Type, slot duty.Slot, period interval) bool {
	return m.getSettlement(t, m.getSettlementKey(dutyType, slot)).getPeriods(m.truth.getSetKey(dutyType, slot)).covers(period)
}

// knowledge is a fact that an operator holds in memory, and from storedAt on also on its disk.
type knowledge struct {
	isHeld   bool
	storedAt time.Duration
	periods  intervalSet
}

func (k *knowledge) forget() { k.isHeld, k.storedAt = false, infinity }

// voter is what a sweep remembers about one upstream. Each time that ends in Since is infinity while its condition fails.
type voter struct {
	state *upstreamState
	roots *boundaryRoots
	// supportSince: it is healthy and has the canonical root. finalSince: also with a head after the boundary.
	// justifiedSince: also with a head in the next epoch that has the boundary's epoch justified.
	supportSince, finalSince, justifiedSince time.Duration
	// opposedUntil is when it last had another root that the vote does not discard.
	opposedUntil time.Duration
	isOpposing   bool
	// caughtUpSince: it has passed a head with another final root that it had before a restart, or has reached it and the chain's.
	// Until then, it cannot be
	// told from a node that replays the orphan of a reorg.
	caughtUpSince time.Duration
}

// sweep evaluates the definition of a settled set at each instant at which one of its terms changes. Every method that
// reads a term also lowers next to the term's next change.
type sweep struct {
	*model
	*timeline
	key       settlementKey
	firstSlot duty.Slot
	now, next time.Duration
	voters    []voter

	root rootPeriod
	// shortenedUntil is when a reorg to a shorter chain could last be mistaken for an upstream that restarted behind.
	shortenedUntil time.Duration
	isShortened    bool
	// outvotedUntil is when the canonical root last lost the vote.
	outvotedUntil         time.Duration
	isOutvoted            bool
	settled, final, known knowledge
	result                settlement
}

func (m *model) computeSettlement(t *timeline, key settlementKey) *settlement {
	s := &sweep{model: m, timeline: t, key: key, firstSlot: m.truth.GetFirstSlot(key.boundary), outvotedUntil: -infinity, result: settlement{lockedAt: infinity}}
	facts := []*knowledge{&s.settled, &s.final, &s.known}
	for _, fact := range facts {
		fact.forget()
	}
	s.voters = slices.Repeat([]voter{{supportSince: infinity, finalSince: infinity, justifiedSince: infinity, opposedUntil: -infinity, caughtUpSince: -infinity}}, len(t.upstreams.members))
	end := min(m.getEpochStart(key.boundary+2), m.truth.period.end)
	for s.now = max(m.getEpochStart(key.boundary), m.truth.period.start); s.now < end; s.now = s.next {
		s.next = end
		s.applyLosses(facts)
		s.updateRoot()
		s.updateVoters()
		s.updateKnowledge()
		for _, fact := range facts {
			if fact.isHeld && fact.storedAt == infinity && s.hasElapsed(s.getStart(t.storing), maxFiringDelay+s.getStoreTime()) &&
				s.hasElapsed(min(fact.periods.findStart(s.now-1), s.now), s.getStoreTime()) {
				fact.storedAt = s.now
			}
		}
		for _, fact := range facts {
			fact.periods.addIf(fact.isHeld, interval{s.now, s.next})
		}
	}
	s.result.settled, s.result.final, s.result.known = s.settled.periods, s.final.periods, s.known.periods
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
	if *since = min(*since, s.now); !condition {
		*since = infinity
	}
}

// applyLosses keeps a fact across the end of a process or the replacement of a disk only if the next disk has it.
func (s *sweep) applyLosses(facts []*knowledge) {
	for _, loss := range s.losses {
		if s.scheduleStep(loss.at); loss.at == s.now {
			for _, fact := range facts {
				if fact.storedAt > loss.keptUntil {
					fact.forget()
				}
			}
			if s.result.lockedAt > loss.keptUntil {
				s.result.lockedAt = infinity
			}
		}
	}
}

func (s *sweep) updateRoot() {
	if s.now >= s.root.end {
		s.root = getSpan(s.truth.listBoundaryRoots(s.key.boundary), s.now)
		s.settled.forget()
		s.final.forget()
	}
	head := getSpan(s.truth.heads, s.now)
	if s.scheduleStep(head.end); s.isShortened {
		s.shortenedUntil = s.now
	}
	announcement := interval{head.shortenedAt - s.shortSettleTime, head.shortenedAt + eventLatency}
	s.isShortened = head.shortenedAt != infinity && (!s.isFaultFree() || !s.active.covers(announcement))
}

func (s *sweep) isFaultFree() bool {
	return s.getStart(s.upstreamFaults) == infinity && s.hasElapsed(s.upstreamFaults.findLastEnd(s.now), s.longSettleTime)
}

// isFinalMajority reports whether most upstreams serve only root as R(boundary), from a head after that boundary.
func (s *sweep) isFinalMajority(boundary duty.Epoch, root duty.Root, mustBeFaultFree bool) bool {
	count := 0
	for _, v := range s.voters {
		if v.state.listRoots(boundary).servesOnly(root) && s.truth.GetEpoch(v.state.lowestSlot) >= boundary && (!mustBeFaultFree || len(v.state.Faults) == 0) {
			count++
		}
	}
	return 2*count > len(s.voters)
}

func (r *boundaryRoots) servesOnly(root duty.Root) bool {
	return len(r.served) > 0 && !slices.ContainsFunc(r.served, func(served duty.Root) bool { return served != root })
}

// getReportedSlot returns the head slot of which an upstream has certainly informed the operator. Until an event or a
// probe arrives, one that has caught up cannot be told from one that is still behind.
func (s *sweep) getReportedSlot(u *upstreamTimeline) duty.Slot {
	delay := s.lease
	if s.hasElapsed(s.getStart(u.announcing), s.lease) {
		delay = eventLatency
	}
	state := getSpan(u.states, s.now-delay)
	s.scheduleStep(state.end + delay)
	return state.lowestSlot
}

func (s *sweep) mayReplayOrphan(u *upstreamTimeline, state *upstreamState) bool {
	former := state.headBeforeRestart
	return former.Slot >= max(s.firstSlot, 1) && s.truth.GetBoundaryRoot(former, s.key.boundary) != s.root.root &&
		(min(state.lowestSlot, s.getReportedSlot(u)) < former.Slot || state.lowestSlot == former.Slot && former.Slot < getSpan(s.truth.heads, s.now).head.Slot) &&
		len(s.listOtherRoots(s.key.boundary, s.root.root, interval{s.getEpochStart(s.key.boundary), s.now}, func(served *upstreamState, _ duty.Root, _ interval) bool {
			return served.highestSlot >= s.firstSlot
		})) > 0
}

func (s *sweep) updateVoters() {
	// highestSlot is that of any head, and rivalSlot that of any head with another root.
	var highestSlot, rivalSlot, supportedSlot duty.Slot
	for index, u := range s.upstreams.members {
		v := &s.voters[index]
		if v.state == nil || v.state.end <= s.now {
			v.state = getSpan(u.states, s.now)
		}
		if v.roots = v.state.listRoots(s.key.boundary); !v.state.hasOtherBlocks {
			highestSlot, rivalSlot = max(highestSlot, v.state.highestSlot), max(rivalSlot, v.state.abandonedSlot)
			for position, head := range v.state.Heads {
				if v.roots.served[position] != s.root.root {
					rivalSlot = max(rivalSlot, head.Slot)
				}
			}
		}
		s.scheduleStep(v.state.end)
	}
	hasSupporter := false
	for index, u := range s.upstreams.members {
		v := &s.voters[index]
		slot := v.state.lowestSlot
		reportedSlot := slot
		if rivalSlot > 0 {
			reportedSlot = min(slot, s.getReportedSlot(u))
		}
		isLagging := slot+lagLimit <= highestSlot || reportedSlot+lagLimit <= rivalSlot
		// A node serves the duties of an epoch only from the boundary on its own clock.
		isServing := v.state.abandonedSlot == 0 && !v.state.hasFaultAt(s.key.endpoint) && (v.state.ClockError >= -probeTimeout || s.hasElapsed(s.getEpochStart(s.key.boundary), -v.state.ClockError))
		isSupporting := v.state.isFit && isServing && v.roots.servesOnly(s.root.root) && v.roots.imported == s.root.root &&
			(!isLagging || reportedSlot >= s.firstSlot && s.isFinalMajority(s.key.boundary, s.root.root, true))
		s.updateSince(&v.supportSince, isSupporting)
		s.updateSince(&v.caughtUpSince, !s.mayReplayOrphan(u, v.state))
		s.updateSince(&v.finalSince, isSupporting && slot >= s.firstSlot)
		s.updateSince(&v.justifiedSince, isSupporting && u.servesFinality && !v.state.hasFaultAt(beacontest.EndpointFinality) && s.truth.GetEpoch(slot) > s.key.boundary && s.truth.GetJustifiedEpoch(v.state.ImportedHead) >= s.key.boundary)
		if s.hasElapsed(v.supportSince, s.longSettleTime) {
			hasSupporter, supportedSlot = true, max(supportedSlot, slot)
		}
	}
	for index, u := range s.upstreams.members {
		v := &s.voters[index]
		isOpposing := func(head beacontest.Block, root duty.Root) bool {
			if root == s.root.root || root.IsZero() {
				return false
			}
			// A head that holds another previous root as final is not merely behind: it orphans the set with its ancestor.
			previous := max(s.key.boundary, 1) - 1
			ancestor := s.truth.GetBoundaryRoot(head, previous)
			isOrphaning := s.truth.GetEpoch(head.Slot) >= previous && ancestor != getSpan(s.truth.listBoundaryRoots(previous), s.now).root
			// A provisional root replaces a final one only by a chain_reorg, which an upstream that is merely behind does not send.
			isBehind := s.final.isHeld && head.Slot < s.firstSlot && !v.state.isOnFork && !isOrphaning &&
				!slices.ContainsFunc(s.voters, func(other voter) bool {
					return other.roots.servesOnly(root) && other.state.lowestSlot >= s.firstSlot
				})
			isLagging := max(head.Slot, v.state.ImportedHead.Slot)+lagLimit <= supportedSlot && !s.isFinalMajority(s.key.boundary, root, false) &&
				(!isOrphaning || !s.isFinalMajority(previous, ancestor, false))
			return !isBehind && (!hasSupporter || !isLagging && (!v.state.isOptimistic || v.state.hasValidatedRival))
		}
		if v.isOpposing {
			v.opposedUntil = s.now
		}
		// A misnamed root is a probe's only evidence until an event has named the head.
		announcement := interval{v.state.headSince - s.longSettleTime, s.now}
		isMisleading := len(v.roots.misnamed) > 0 && (!u.announcing.covers(announcement) || !s.active.covers(announcement))
		v.isOpposing = v.isOpposing && v.state.abandonedSlot > 0
		// Another chain's head event cannot be told from a deep reorg while the genesis request fails.
		v.isOpposing = v.isOpposing || v.state.hasOtherBlocks && !v.state.AnswersAll && !v.state.isStreamSilent()
		for position, head := range v.state.Heads {
			v.isOpposing = v.isOpposing || isOpposing(head, v.roots.served[position]) || isMisleading && isOpposing(head, v.roots.misnamed[position])
		}
		if v.state.start == s.now && v.state.announcedUntil > v.opposedUntil && isOpposing(v.state.ImportedHead, v.roots.imported) {
			v.opposedUntil = v.state.announcedUntil
		}
	}
}

// countVotes returns the supporters minus the opponents, and the vote that would decide a tie.
func (s *sweep) countVotes() (balance, tieVote int) {
	var first *voter
	for index := range s.voters {
		v, vote := &s.voters[index], 0
		if s.hasElapsed(v.supportSince, s.longSettleTime) {
			vote = 1
		} else if v.isOpposing || !s.hasElapsed(v.opposedUntil, s.longSettleTime) {
			vote = -1
		}
		if balance += vote; tieVote == 0 {
			tieVote, first = vote, v
		}
	}
	if balance == 0 && tieVote > 0 && s.isStalled(first) || s.hasOnlyStalledSupporters() {
		return min(balance, 0), -1
	}
	return balance, tieVote
}

// isStalled reports whether the upstream has lacked the canonical head for stallDelay. The import of an older block does not end that.
func (s *sweep) isStalled(v *voter) bool {
	earlier, head := getSpan(s.truth.heads, s.now-stallDelay), v.state.ImportedHead
	s.scheduleStep(earlier.end + stallDelay)
	isOld := head.Slot < earlier.head.Slot && head.Root != getSpan(s.truth.heads, s.now).head.Root &&
		slices.ContainsFunc(s.voters, func(other voter) bool { return !other.state.hasOtherBlocks && other.state.highestSlot > head.Slot })
	return isOld || s.hasElapsed(v.state.headSince, stallDelay) && earlier.head.Root != head.Root
}

// hasOnlyStalledSupporters reports whether a fork has another final root, and every upstream with the canonical one is stalled.
// None is healthy then, and they cannot be told from upstreams that froze before a reorg.
func (s *sweep) hasOnlyStalledSupporters() bool {
	return slices.ContainsFunc(s.voters, func(v voter) bool {
		return v.state.isOnFork && v.state.ImportedHead.Slot >= s.firstSlot && v.roots.imported != s.root.root &&
			(v.isOpposing || !s.hasElapsed(v.opposedUntil, s.longSettleTime))
	}) && slices.ContainsFunc(s.voters, func(v voter) bool { return v.supportSince != infinity }) &&
		!slices.ContainsFunc(s.voters, func(v voter) bool { return v.supportSince != infinity && !s.isStalled(&v) })
}

func (s *sweep) updateKnowledge() {
	activeSince, lastSupport := s.getStart(s.active), -infinity
	firstFinal, firstJustified, firstCaughtUp := infinity, infinity, infinity
	for _, v := range s.voters {
		lastSupport, firstFinal, firstJustified = max(lastSupport, v.supportSince), min(firstFinal, v.finalSince), min(firstJustified, v.justifiedSince)
		firstCaughtUp = min(firstCaughtUp, max(v.supportSince, v.caughtUpSince))
	}
	since := max(activeSince, s.root.start, s.key.earliest, s.shortenedUntil)
	balance, tieVote := s.countVotes()
	// An upstream that ends a stall has the vote only once its event has arrived.
	if s.isOutvoted {
		s.outvotedUntil = s.now
	}
	s.isOutvoted = balance < 0 || balance == 0 && tieVote < 0
	isDecisive := (balance > 0 || balance == 0 && tieVote > 0) && s.hasElapsed(since, s.longSettleTime) && s.hasElapsed(s.outvotedUntil, eventLatency)
	settleTime := s.longSettleTime
	if s.isFaultFree() {
		settleTime = s.shortSettleTime
		isDecisive = isDecisive || s.hasElapsed(max(since, lastSupport), settleTime)
	}
	s.known.isHeld = s.known.isHeld || isDecisive && !s.isShortened
	if isDecisive && !s.isShortened && s.hasElapsed(firstCaughtUp, s.shortSettleTime) {
		s.settled.isHeld = true
	} else if balance < 0 || tieVote < 0 {
		s.settled.forget()
		s.final.forget()
	}
	if s.settled.isHeld && s.hasElapsed(max(activeSince, firstFinal), settleTime) {
		s.final.isHeld = true
	}
	if s.settled.isHeld && s.hasElapsed(max(s.getStart(s.storing), firstJustified), settleTime+s.getStoreTime()) {
		s.result.lockedAt = min(s.result.lockedAt, s.now)
	}
}
