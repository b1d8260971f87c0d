package checker

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/plan"
)

// upstreamState is a period in which one upstream does not change.
type upstreamState struct {
	beacontest.State
	interval
	chain *beacontest.Chain
	// lowestSlot and highestSlot bound the heads that it has on any backend or endpoint.
	lowestSlot, highestSlot duty.Slot
	// headSince is when the upstream imported ImportedHead.
	headSince time.Duration
	// isFit says that it serves this chain's probes, proposers and attesters in time and is not optimistic. If it also
	// has the canonical root and does not lag, it is healthy.
	isFit bool
	// isOptimistic excludes a flag that lasts for less than probeTimeout.
	isOptimistic bool
	// hasValidatedRival says that only one backend has the flag, while a fault can move the other's head.
	hasValidatedRival bool
	// abandonedSlot is the slot of a head that it has left, unannounced, for an older head, and zero from its next block
	// on. Until then it cannot be told from a node that has restarted behind on that branch.
	abandonedSlot duty.Slot
	// headBeforeRestart is the highest head that it has left by restarting behind.
	headBeforeRestart beacontest.Block
	// hasOtherBlocks says that it has another genesis, and isForeign that a start without a stored chain can adopt its chain.
	hasOtherBlocks, isForeign, isOnFork bool
	// announcedUntil is the last time from which the head event at start can confirm a root, or -infinity if there is
	// no such event. A stream that delays events can deliver it until its slot ends.
	announcedUntil time.Duration
	// rootCache holds the last result of listRoots for an even and for an odd boundary.
	rootCache [2]boundaryRoots
}

type boundaryRoots struct {
	boundary duty.Epoch
	// served has the root of each element of State.Heads.
	served   []duty.Root
	imported duty.Root
	// misnamed has the roots of another boundary that duty responses name instead.
	misnamed []duty.Root
}

// upstreamTimeline is the ground truth of one upstream.
type upstreamTimeline struct {
	name                      string
	states                    []*upstreamState
	servesFinality, sendsDate bool
	// maxLatency bounds a request without a fault.
	maxLatency  time.Duration
	faulty, fit intervalSet
	// announcing is when a stream gets each head at once.
	announcing intervalSet
}

func newUpstreamTimeline(p *plan.Plan, index int, node *beacontest.Node, truth *groundTruth) *upstreamTimeline {
	u := &upstreamTimeline{name: p.Upstreams[index].Name}
	config := p.NewNodeConfig(index)
	u.servesFinality, u.sendsDate = !slices.Contains(config.MissingEndpoints, beacontest.EndpointFinality), !config.OmitsDate
	if u.maxLatency = p.RequestBound; config.LatencyP99 == 0 && config.Capacity.RequestsPerSecond == 0 {
		u.maxLatency = config.LatencyP50 + eventLatency // The latency is constant.
	}
	for at, previous := truth.period.start, new(upstreamState); at <= truth.period.end; at = previous.end {
		state := &upstreamState{State: node.GetState(at), chain: truth.Chain, headSince: at, announcedUntil: -infinity}
		state.interval = interval{at, min(state.Until, infinity)}
		state.lowestSlot, state.highestSlot = state.ImportedHead.Slot, state.ImportedHead.Slot
		for _, head := range state.Heads {
			state.lowestSlot, state.highestSlot = min(state.lowestSlot, head.Slot), max(state.highestSlot, head.Slot)
		}
		state.isOnFork = state.HasFault(beacontest.FaultMinorityFork, beacontest.FaultOptimisticFork)
		isSameHead := previous.ImportedHead.Root == state.ImportedHead.Root
		if state.highestSlot < previous.highestSlot && (isSameHead || !state.AnnouncesAll) {
			state.abandonedSlot = previous.highestSlot
		}
		state.headBeforeRestart = previous.headBeforeRestart
		if state.HasFault(beacontest.FaultRestarted) && max(state.ImportedHead.Slot, state.headBeforeRestart.Slot) < previous.ImportedHead.Slot {
			state.headBeforeRestart = previous.ImportedHead
		}
		switch {
		case isSameHead:
			state.headSince, state.abandonedSlot = previous.headSince, max(state.abandonedSlot, previous.abandonedSlot)
		case state.AnnouncesAll:
			state.announcedUntil = at
		case !state.isStreamSilent():
			state.announcedUntil = max(at, truth.GetSlotStart(state.ImportedHead.Slot+1)+2*p.Scenario.Daemon.MaxDrift)
		}
		// With another slot duration an upstream still has this chain's blocks, and a connected operator keeps using it.
		state.hasOtherBlocks = state.HasFault(beacontest.FaultOtherChain)
		if state.IsOtherChain && !state.hasOtherBlocks && (!state.failsEveryRequest() || !state.isStreamSilent()) {
			state.Heads = append(state.Heads, state.ImportedHead)
		}
		state.isForeign = state.IsOtherChain && (!p.Scenario.Daemon.KnowsNetwork || state.HasFault(beacontest.FaultWrongSpec))
		state.isOptimistic = state.IsOptimistic && state.HasFault(beacontest.FaultOptimistic, beacontest.FaultOptimisticFork)
		state.hasValidatedRival = state.isOptimistic && slices.ContainsFunc(state.Faults, state.canMoveValidatedHead)
		state.isFit = (state.AnswersAll || !slices.ContainsFunc(state.Faults, affectsVote)) && !state.isOptimistic && !state.IsOtherChain && 2*state.ExtraLatency <= probeTimeout
		u.states, previous = append(u.states, state), state
		u.faulty.addIf(len(state.Faults) > 0, state.interval)
		u.announcing.addIf(state.AnnouncesAll, state.interval)
		u.fit.addIf(state.isFit, state.interval)
	}
	return u
}

// canMoveValidatedHead reports whether fault can move the head of a backend that is not optimistic.
func (s *upstreamState) canMoveValidatedHead(fault *beacontest.Fault) bool {
	movingKinds := []beacontest.FaultKind{
		beacontest.FaultMinorityFork, beacontest.FaultFrozen, beacontest.FaultSyncing, beacontest.FaultLagging, beacontest.FaultRestarted, beacontest.FaultOldBranch,
	}
	return slices.Contains(movingKinds, fault.Kind) && slices.ContainsFunc([]int{1, 2}, func(backend int) bool {
		return cmp.Or(fault.Backend, backend) == backend && !slices.ContainsFunc(s.Faults, func(flag *beacontest.Fault) bool {
			return (flag.Kind == beacontest.FaultOptimistic || flag.Kind == beacontest.FaultOptimisticFork) && cmp.Or(flag.Backend, backend) == backend
		})
	})
}

// failsEveryRequest reports whether one fault leaves no endpoint of any backend with a valid response.
func (s *upstreamState) failsEveryRequest() bool {
	kinds := []beacontest.FaultKind{beacontest.FaultHang, beacontest.FaultCutOff, beacontest.FaultError, beacontest.FaultTruncatedBody, beacontest.FaultOversizedBody}
	return slices.ContainsFunc(s.Faults, func(fault *beacontest.Fault) bool {
		return slices.Contains(kinds, fault.Kind) && fault.Endpoint == "" && fault.Backend == 0
	})
}

func (s *upstreamState) isStreamSilent() bool {
	return slices.ContainsFunc(s.Faults, func(fault *beacontest.Fault) bool {
		isSilent := fault.Kind == beacontest.FaultHang || fault.Kind == beacontest.FaultCutOff || fault.Kind == beacontest.FaultStreamStalled
		return isSilent && fault.Backend <= 1 && (fault.Endpoint == "" || fault.Endpoint == beacontest.EndpointEvents)
	})
}

// affectsVote reports whether a fault can reach a request that a probe or a set of proposers or attesters needs.
func affectsVote(fault *beacontest.Fault) bool {
	return !slices.Contains([]beacontest.Endpoint{beacontest.EndpointVersion, beacontest.EndpointFinality, beacontest.EndpointSync, beacontest.EndpointPTC}, fault.Endpoint)
}

// hasFaultAt reports whether a fault is restricted to endpoint.
func (s *upstreamState) hasFaultAt(endpoint beacontest.Endpoint) bool {
	return endpoint != "" && slices.ContainsFunc(s.Faults, func(fault *beacontest.Fault) bool { return fault.Endpoint == endpoint })
}

// listRoots returns R(boundary) of each head.
func (s *upstreamState) listRoots(boundary duty.Epoch) *boundaryRoots {
	roots := &s.rootCache[boundary%2]
	if roots.boundary != boundary || roots.imported.IsZero() {
		*roots = boundaryRoots{boundary: boundary, served: roots.served[:0]}
		if !s.hasOtherBlocks {
			roots.imported = s.chain.GetBoundaryRoot(s.ImportedHead, boundary)
		}
		for _, head := range s.Heads {
			roots.served = append(roots.served, s.chain.GetBoundaryRoot(head, boundary))
			if s.HasFault(beacontest.FaultWrongDependentRoot) {
				roots.misnamed = append(roots.misnamed, s.chain.GetBoundaryRoot(head, max(boundary, 1)-1))
			}
		}
	}
	return roots
}

// findLastConfirmation returns the last time up to period.end from which a response or an event of the upstream can
// confirm root as R(boundary). It returns -infinity if no state that overlaps period has that root.
func (u *upstreamTimeline) findLastConfirmation(boundary duty.Epoch, root duty.Root, period interval) time.Duration {
	last := -infinity
	for _, state := range slices.Backward(selectSpans(u.states, period)) {
		if last >= period.end {
			break
		}
		roots := state.listRoots(boundary)
		if slices.Contains(roots.served, root) || slices.Contains(roots.misnamed, root) {
			last = max(last, state.end)
		}
		if roots.imported == root {
			last = max(last, state.announcedUntil)
		}
	}
	return min(last, period.end)
}

// upstreamList is the upstreams of an operator, in its order of preference.
type upstreamList struct {
	members []*upstreamTimeline
	// Each set is when any member has the property. A current one is fit and serves a head that accepts every clock
	// within max-drift, a foreign one is on another chain, and the Date of a misdated one contradicts a correct clock.
	faulty, fit, current, foreign, misdated intervalSet
	// unproven is when members that have just switched to another chain would win the vote. Until their genesis
	// arrives, their roots cannot be told from those of a deep reorg.
	unproven intervalSet
}

func (m *model) newUpstreamList(indices []int) *upstreamList {
	l, maxHeadAge := &upstreamList{}, 2*m.scenario.Chain.SlotDuration+probeTimeout-2*m.scenario.Daemon.MaxDrift
	for _, index := range indices {
		u, current := m.truth.upstreams[index], intervalSet{}
		for _, state := range u.states {
			current.addIf(state.isFit, interval{state.start, min(state.end, m.truth.GetSlotStart(state.lowestSlot)+maxHeadAge)})
		}
		l.members, l.faulty, l.fit, l.current = append(l.members, u), mergeIntervals(l.faulty, u.faulty), mergeIntervals(l.fit, u.fit), mergeIntervals(l.current, current)
	}
	l.foreign = mergeIntervals(slices.Concat(l.selectPeriods(func(state *upstreamState) bool { return state.isForeign })...))
	l.misdated = m.findMisdatedPeriods(l, maxHeadAge)
	l.unproven = m.findUnprovenPeriods(l)
	return l
}

// findMisdatedPeriods returns when a Date that is off by over maxError is not outnumbered by right ones.
func (m *model) findMisdatedPeriods(l *upstreamList, maxError time.Duration) (misdated intervalSet) {
	// A right Date has two votes, a wrong one none, and a member without a Date one.
	var votes []intervalSet
	for index, periods := range l.selectPeriods(func(state *upstreamState) bool {
		return state.ClockError.Abs() > maxError || slices.ContainsFunc(state.Faults, func(fault *beacontest.Fault) bool {
			return fault.Kind == beacontest.FaultWrongClock && fault.Step.Abs() > maxError
		})
	}) {
		var wrong, right intervalSet
		for _, period := range periods {
			// Any backend can answer a probe, and its Date stands until the next one.
			wrong = mergeIntervals(wrong, []interval{{period.start, min(period.end, infinity-m.lease) + m.lease}})
		}
		if l.members[index].sendsDate {
			right = l.members[index].fit.subtract(wrong)
		}
		misdated, votes = mergeIntervals(misdated, wrong), append(votes, right, intervalSet{{-infinity, infinity}}.subtract(wrong))
	}
	return misdated.subtract(findMajority(votes))
}

// findUnprovenPeriods gives each switch to another chain the time for a header, a root and the genesis. A switch closes
// an open stream, which causes a probe at once. Otherwise the next probe can be a lease away.
func (m *model) findUnprovenPeriods(l *upstreamList) intervalSet {
	switched := l.selectPeriods(func(state *upstreamState) bool { return state.hasOtherBlocks })
	var tieWins, earlierFit intervalSet
	for index, periods := range switched {
		for position, period := range periods {
			u, proofTime := l.members[index], m.lease+probeTimeout
			if state := getSpan(u.states, period.start); state.AnswersAll && u.announcing.contains(period.start-1) {
				proofTime = min(proofTime, 3*(u.maxLatency+state.ExtraLatency))
			}
			periods[position].end = min(period.end, period.start+proofTime)
		}
		tieWins, earlierFit = mergeIntervals(tieWins, periods.subtract(earlierFit)), mergeIntervals(earlierFit, l.members[index].fit)
	}
	fitMajority := findMajority(l.selectPeriods(func(state *upstreamState) bool { return state.isFit }))
	return mergeIntervals(findMajority(switched), tieWins.subtract(fitMajority))
}

// selectPeriods returns, for each member, when its state satisfies predicate.
func (l *upstreamList) selectPeriods(predicate func(*upstreamState) bool) []intervalSet {
	sets := make([]intervalSet, len(l.members))
	for index, u := range l.members {
		for _, state := range u.states {
			sets[index].addIf(predicate(state), state.interval)
		}
	}
	return sets
}

// hasState reports whether a member has a state in period that satisfies predicate.
func (l *upstreamList) hasState(period interval, predicate func(*upstreamState) bool) bool {
	return slices.ContainsFunc(l.members, func(u *upstreamTimeline) bool { return slices.ContainsFunc(selectSpans(u.states, period), predicate) })
}

// hasOtherRoot reports whether a member has shown another root than root as R(boundary) during period, or has
// followed a fork, whose chain_reorg can reach that boundary.
func (l *upstreamList) hasOtherRoot(boundary duty.Epoch, root duty.Root, period interval) bool {
	return l.hasState(period, func(state *upstreamState) bool {
		roots := state.listRoots(boundary)
		return state.isOnFork || roots.imported != root || len(roots.misnamed) > 0 || len(roots.served) > 0 && !roots.servesOnly(root)
	})
}

// describeStates returns each member's head, root and faults at instant.
func (l *upstreamList) describeStates(boundary duty.Epoch, instant time.Duration) string {
	var descriptions []string
	for _, u := range l.members {
		state := getSpan(u.states, instant)
		description := fmt.Sprintf("%s has head %d and root %.10s", u.name, state.ImportedHead.Slot, state.listRoots(boundary).imported)
		for _, fault := range state.Faults {
			description += fmt.Sprintf(" [%s since slot %d]", strings.TrimSpace(fmt.Sprint(fault.Kind, " ", fault.Endpoint)), state.chain.GetSlot(fault.Start))
		}
		descriptions = append(descriptions, description)
	}
	return strings.Join(descriptions, ", ")
}
