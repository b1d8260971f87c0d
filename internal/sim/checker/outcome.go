package checker

import (
	"slices"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
)

// This file applies the three outcomes of docs/checker.md to the ground truth of an operator's upstreams. It knows
// which root is canonical and which upstreams are healthy, so it needs no vote.

// member is the condition of one upstream for one boundary.
type member struct {
	state *upstreamState
	roots *boundaryRoots
	// Each time is infinity while its condition fails. servingSince: it is available, has only the canonical root and
	// is under lagLimit behind. healthySince: it also keeps up. justifiedSince: it also shows the boundary as
	// justified.
	servingSince, healthySince, justifiedSince time.Duration
	// conflict is when it last showed another root that outcome 2 does not disregard.
	conflict recentCondition
}

func (m member) isHealthy() bool { return m.healthySince != infinity }

func (m member) isServing() bool { return m.servingSince != infinity }

// recentCondition is a condition and the last time at which it held.
type recentCondition struct {
	isActive bool
	lastAt   time.Duration
}

func (r *recentCondition) update(now time.Duration, isActive bool) {
	if r.isActive || isActive {
		r.lastAt = now
	}
	r.isActive = isActive
}

// verdict is what the upstreams oblige an operator to do with the sets of one boundary.
type verdict struct {
	// meetsOutcome says that one of the three outcomes has applied for the recovery time.
	meetsOutcome bool
	// excludesOthers says that no outcome would elect another root, even if that root were canonical.
	excludesOthers bool
	// hasConflict says that an upstream shows another root now, even one that outcome 2 disregards.
	hasConflict bool
}

// evaluateUpstreams updates the members and returns the verdict at s.now.
func (s *sweep) evaluateUpstreams() (result verdict) {
	var healthyCount, servingCount, conflictCount int
	var healthySlot, servingSlot duty.Slot
	for index, u := range s.upstreams.members {
		s.updateMember(&s.members[index], u)
		if current := &s.members[index]; s.hasElapsed(current.healthySince, s.longRecoveryTime) {
			healthyCount++
			healthySlot = max(healthySlot, current.state.lowestSlot)
		} else if s.hasElapsed(current.servingSince, s.longRecoveryTime) {
			servingCount++
			servingSlot = max(servingSlot, current.state.lowestSlot)
		}
	}
	// A healthy upstream that is lagLimit behind a fork gives the input of outcome 2, with the fork as the healthy one.
	var appearsToLag, servingAppearsToLag bool
	for index, u := range s.upstreams.members {
		current := &s.members[index]
		hasConflict, isValidated := s.findConflict(current, u)
		hasValidatedUpstream := healthyCount+servingCount > 0
		isBehindHealthy := healthyCount > 0 && s.isLagging(current, healthySlot)
		isIgnored := !isValidated && hasValidatedUpstream || isBehindHealthy
		current.conflict.update(s.now, hasConflict && !isIgnored)
		result.hasConflict = result.hasConflict || hasConflict
		s.hasConflictingRoot = s.hasConflictingRoot || hasConflict && current.state.highestSlot >= s.firstSlot
		if s.isRecent(current.conflict) {
			conflictCount++
			appearsToLag = appearsToLag || s.leadsByLagLimit(current.state, healthySlot, member.isHealthy)
			servingAppearsToLag = servingAppearsToLag || s.leadsByLagLimit(current.state, servingSlot, member.isServing)
		}
	}
	s.lag.update(s.now, appearsToLag && healthyCount > 0)
	s.servingLag.update(s.now, servingAppearsToLag && servingCount > 0)
	isMajority := func(count int) bool { return 2*count > len(s.members) }
	// Without a block after the boundary, a healthy majority gives the input of a frozen one beside a healthy upstream.
	s.majorityLag.update(s.now, s.lag.isActive && healthySlot < s.firstSlot)

	first := &s.members[0]
	hasHealthyFirst := s.hasElapsed(first.healthySince, s.longRecoveryTime) && !s.isRecent(s.lag)
	hasHealthyMajority := isMajority(healthyCount) && !s.isRecent(s.majorityLag)
	hasSoleRoot := conflictCount == 0 && (healthyCount > 0 || servingCount > 0 && !s.hasConflictingRoot)
	isHealthyFirstOfTwo := hasHealthyFirst && len(s.members) == 2
	result.meetsOutcome = isHealthyFirstOfTwo || hasSoleRoot || hasHealthyMajority

	otherWins := isMajority(conflictCount) || s.isRecent(first.conflict) && conflictCount >= healthyCount
	// An upstream that lags by under lagLimit elects nothing against another root, but no outcome disregards it either.
	hasVoteAgainst := healthyCount > 0 || servingCount > 0 && !s.isRecent(s.servingLag)
	outvotesOthers := hasVoteAgainst && !otherWins && !s.isRecent(s.lag)
	result.excludesOthers = outvotesOthers || servingCount > 0 && conflictCount == 0
	return result
}

func (s *sweep) isRecent(condition recentCondition) bool {
	return condition.isActive || !s.hasElapsed(condition.lastAt, s.longRecoveryTime)
}

func (s *sweep) updateMember(current *member, u *upstreamTimeline) {
	if current.state == nil || current.state.end <= s.now {
		current.state = getTimedValue(u.states, s.now)
	}
	state := current.state
	s.scheduleStep(state.end)
	current.roots = state.listRoots(s.key.boundary)
	// A node serves the duties of an epoch only from the boundary on its own clock.
	hasReachedBoundary := state.ClockError >= -responseTimeout ||
		s.hasElapsed(s.getEpochStart(s.key.boundary), -state.ClockError)
	answers := state.isAvailable && hasReachedBoundary && !state.hasFaultAt(s.key.endpoint)
	hasRoot := current.roots.servesOnly(s.root.root) && current.roots.imported == s.root.root
	keepsUp := !s.hasElapsed(state.healthyUntil, 0)
	hasRoot = hasRoot && !s.sendsReorgWithoutHead(state)
	isInSync := keepsUp || state.lowestSlot+lagLimit > s.head.Slot
	isServing := answers && hasRoot && isInSync
	s.updateSince(&current.servingSince, isServing)
	s.updateSince(&current.healthySince, isServing && keepsUp)
	servesFinality := u.servesFinality && !state.hasFaultAt(beacontest.EndpointFinality)
	isJustified := s.truth.GetEpoch(state.lowestSlot) > s.key.boundary &&
		s.truth.GetJustifiedEpoch(state.ImportedHead) >= s.key.boundary
	s.updateSince(&current.justifiedSince, isServing && servesFinality && isJustified)
}

// sendsReorgWithoutHead reports whether a chain_reorg without a head event is on its way. It fits a reorg of any depth.
func (s *sweep) sendsReorgWithoutHead(state *upstreamState) bool {
	return state.startsWithReorgWithoutHead && !s.hasElapsed(state.start, eventLatency)
}

// findConflict reports whether a response or an event of the upstream can name another root than the canonical one,
// and whether it can do so without the optimistic flag and without contradicting itself.
func (s *sweep) findConflict(current *member, u *upstreamTimeline) (hasConflict, isValidated bool) {
	state, roots := current.state, current.roots
	if state.hasOtherGenesis {
		// Until its genesis arrives, the switch to another chain gives the input of a deep reorg.
		hidesGenesis := !state.AnswersAll && !state.isStreamSilent()
		return hidesGenesis || !s.hasElapsed(u.otherGenesis.findStart(s.now), eventLatency), true
	}
	isOther := func(root duty.Root) bool { return root != s.root.root }
	announcesOther := (isOther(roots.imported) || s.sendsReorgWithoutHead(state)) && !state.isStreamSilent()
	// The head events of a stream that has been open for the recovery time disprove an incorrect dependent root.
	announced := interval{s.truth.GetSlotStart(state.ImportedHead.Slot) - s.longRecoveryTime, s.now}
	namesOther := slices.ContainsFunc(roots.incorrect, isOther) &&
		(!u.announcing.covers(announced) || !s.active.covers(announced))
	if slices.ContainsFunc(roots.served, isOther) || announcesOther || namesOther {
		return true, !state.isOptimistic
	}
	// Its own responses contradict such events.
	return state.HasFault(beacontest.FaultExchangedEventRoots) && !state.isStreamSilent(), false
}

// isLagging reports whether outcome 2 disregards an upstream as behind. A majority that is behind on one other branch
// gives the input of outcome 3, on a chain with empty slots.
func (s *sweep) isLagging(current *member, healthySlot duty.Slot) bool {
	if current.state.hasOtherGenesis || s.findOtherSlot(current.state)+lagLimit > healthySlot {
		return false
	}
	for _, boundary := range []duty.Epoch{s.key.boundary, max(s.key.boundary, 1) - 1} {
		canonical, counts := getTimedValue(s.truth.listBoundaryRoots(boundary), s.now).root, map[duty.Root]int{}
		for _, other := range s.members {
			roots := other.state.listRoots(boundary)
			// A fork that a stream announces is a reorg to that backend's client, whatever the other backend answers.
			isConsistent := roots.servesOnly(roots.imported) || other.state.isOnFork
			if isConsistent && roots.imported != canonical && s.truth.GetEpoch(other.state.ImportedHead.Slot) >= boundary {
				counts[roots.imported]++
			}
			if 2*counts[roots.imported] > len(s.members) {
				return false
			}
		}
	}
	return true
}

// findOtherSlot returns the highest slot of the upstream's heads that have another root than the canonical one.
func (s *sweep) findOtherSlot(state *upstreamState) (slot duty.Slot) {
	roots := state.listRoots(s.key.boundary)
	if roots.imported != s.root.root || len(roots.incorrect) > 0 || state.startsWithReorgWithoutHead {
		slot = state.ImportedHead.Slot
	}
	for index, head := range state.Heads {
		if roots.served[index] != s.root.root {
			slot = max(slot, head.Slot)
		}
	}
	return slot
}

// leadsByLagLimit reports whether the members that isSelected accepts, whose head is at headSlot, can appear lagLimit
// behind the slot on an operator's clock while an upstream with another root does not.
func (s *sweep) leadsByLagLimit(state *upstreamState, headSlot duty.Slot, isSelected func(member) bool) bool {
	for index, u := range s.upstreams.members {
		// Without a stream, the operator learns of a block only by a request.
		if isSelected(s.members[index]) && !s.hasElapsed(s.getStart(u.announcing), s.lease) {
			earlier := getTimedValue(u.states, s.now-s.lease)
			s.scheduleStep(earlier.end + s.lease)
			headSlot = min(headSlot, earlier.lowestSlot)
		}
	}
	maxLead := 2 * s.scenario.Daemon.MaxDrift
	isBehind := func(slot duty.Slot) bool { return s.hasElapsed(s.truth.GetSlotStart(slot+lagLimit), -maxLead) }
	otherSlot := s.findOtherSlot(state)
	return !state.hasOtherGenesis && (headSlot+lagLimit <= otherSlot || isBehind(headSlot) && !isBehind(otherSlot))
}
