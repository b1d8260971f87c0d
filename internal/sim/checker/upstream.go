package checker

import (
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
	// headSince is when the upstream imported ImportedHead.
	headSince time.Duration
	// isFit says that it serves every request of this chain in time and is not optimistic. If it also has the canonical
	// root and does not lag, it is healthy.
	isFit bool
	// isOptimistic excludes a flag that lasts for less than probeTimeout.
	isOptimistic bool
	// hasOtherBlocks says that it has another genesis, and isForeign that a start without a stored chain can adopt its chain.
	hasOtherBlocks, isForeign bool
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
	// misnamed is the root of another boundary that duty responses name instead, or zero.
	misnamed duty.Root
}

// upstreamTimeline is the ground truth of one upstream.
type upstreamTimeline struct {
	name           string
	chain          *beacontest.Chain
	states         []*upstreamState
	servesFinality bool
	// current is when the upstream is fit and serves a head that accepts every clock within max-drift.
	faulty, fit, current intervalSet
	// announcing is when a stream gets each head at once, and otherGenesis when the upstream has another genesis.
	announcing, otherGenesis intervalSet
	// foreign is when it is on another chain, and misdated when its Date header contradicts a correct clock.
	foreign, misdated intervalSet
}

func newUpstreamTimeline(p *plan.Plan, index int, node *beacontest.Node, truth *groundTruth) *upstreamTimeline {
	u := &upstreamTimeline{name: p.Upstreams[index].Name, chain: truth.Chain}
	u.servesFinality = !slices.Contains(p.NewNodeConfig(index).MissingEndpoints, beacontest.EndpointFinality)
	clockMargin, operatorCount := 2*p.Scenario.Daemon.MaxDrift, 0
	maxHeadAge := 2*p.Scenario.Chain.SlotDuration + probeTimeout - clockMargin
	for _, operator := range p.Operators {
		if slices.Contains(operator.Upstreams, index) {
			operatorCount++
		}
	}
	for at := truth.period.start; at <= truth.period.end; at = u.states[len(u.states)-1].end {
		state := &upstreamState{State: node.GetState(at), headSince: at, announcedUntil: -infinity}
		state.interval = interval{at, min(state.Until, infinity)}
		if last := len(u.states) - 1; last >= 0 && u.states[last].ImportedHead.Root == state.ImportedHead.Root {
			state.headSince = u.states[last].headSince
		} else if state.AnnouncesAll {
			state.announcedUntil = at
		} else if !state.isStreamSilent() {
			state.announcedUntil = max(at, truth.GetSlotStart(state.ImportedHead.Slot+1)+clockMargin)
		}
		// With another slot duration an upstream still has this chain's blocks, and a connected operator keeps using it.
		state.hasOtherBlocks = state.HasFault(beacontest.FaultOtherChain)
		if state.IsOtherChain && !state.hasOtherBlocks && !state.isStreamSilent() {
			state.Heads = append(state.Heads, state.ImportedHead)
		}
		state.isForeign = state.IsOtherChain && (!p.Scenario.Daemon.KnowsNetwork || state.HasFault(beacontest.FaultWrongSpec))
		state.isOptimistic = state.IsOptimistic && state.HasFault(beacontest.FaultOptimistic, beacontest.FaultOptimisticFork)
		state.isFit = state.AnswersAll && !state.isOptimistic && !state.IsOtherChain && 2*state.ExtraLatency <= probeTimeout &&
			state.ClockError >= -probeTimeout && !state.isOverloaded(operatorCount, p.RequestBound)
		u.states = append(u.states, state)
		u.faulty.addIf(len(state.Faults) > 0, state.interval)
		u.announcing.addIf(state.AnnouncesAll, state.interval)
		u.otherGenesis.addIf(state.hasOtherBlocks, state.interval)
		u.foreign.addIf(state.isForeign, state.interval)
		u.misdated.addIf(state.ClockError.Abs() > maxHeadAge, state.interval)
		u.fit.addIf(state.isFit, state.interval)
		u.current.addIf(state.isFit, interval{at, min(state.end, truth.GetSlotStart(state.getLowestSlot())+maxHeadAge)})
	}
	return u
}

func (s *upstreamState) isOnFork() bool {
	return s.HasFault(beacontest.FaultMinorityFork, beacontest.FaultOptimisticFork)
}

func (s *upstreamState) isStreamSilent() bool {
	return slices.ContainsFunc(s.Faults, func(fault *beacontest.Fault) bool {
		isSilent := fault.Kind == beacontest.FaultHang || fault.Kind == beacontest.FaultCutOff || fault.Kind == beacontest.FaultStreamStalled
		return isSilent && fault.Backend <= 1 && (fault.Endpoint == "" || fault.Endpoint == beacontest.EndpointEvents)
	})
}

// isOverloaded reports whether a rate limit cannot serve the requests of a start, which are a probe and the sets of two
// epochs, to every operator within requestBound.
func (s *upstreamState) isOverloaded(operatorCount int, requestBound time.Duration) bool {
	const startRequestCount = 5
	return slices.ContainsFunc(s.Faults, func(fault *beacontest.Fault) bool {
		return fault.Kind == beacontest.FaultRateLimited && fault.Rate*requestBound.Seconds() < float64(startRequestCount*operatorCount)
	})
}

// getLowestSlot returns the slot of the oldest head that the upstream has on any backend or endpoint.
func (s *upstreamState) getLowestSlot() duty.Slot {
	slot := s.ImportedHead.Slot
	for _, head := range s.Heads {
		slot = min(slot, head.Slot)
	}
	return slot
}

// listRoots returns R(boundary) of each head of state.
func (u *upstreamTimeline) listRoots(state *upstreamState, boundary duty.Epoch) *boundaryRoots {
	roots := &state.rootCache[boundary%2]
	if roots.boundary != boundary || roots.imported.IsZero() {
		*roots = boundaryRoots{boundary: boundary, served: roots.served[:0]}
		if !state.hasOtherBlocks {
			roots.imported = u.chain.GetBoundaryRoot(state.ImportedHead, boundary)
		}
		if state.HasFault(beacontest.FaultWrongDependentRoot) {
			roots.misnamed = u.chain.GetBoundaryRoot(state.ImportedHead, max(boundary, 1)-1)
		}
		for _, head := range state.Heads {
			roots.served = append(roots.served, u.chain.GetBoundaryRoot(head, boundary))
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
		roots := u.listRoots(state, boundary)
		if slices.Contains(roots.served, root) || roots.misnamed == root {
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
	// Each set is the union of the members' sets.
	faulty, fit, current, foreign, misdated intervalSet
	// majority is when most members are fit.
	majority intervalSet
}

func (g *groundTruth) newUpstreamList(indices []int) *upstreamList {
	l := &upstreamList{}
	for _, index := range indices {
		u := g.upstreams[index]
		l.members = append(l.members, u)
		l.faulty, l.fit, l.current = mergeIntervals(l.faulty, u.faulty), mergeIntervals(l.fit, u.fit), mergeIntervals(l.current, u.current)
		l.foreign, l.misdated = mergeIntervals(l.foreign, u.foreign), mergeIntervals(l.misdated, u.misdated)
	}
	for at := g.period.start; at < infinity; {
		next := infinity
		for _, u := range l.members {
			next = min(next, u.fit.findNextEdge(at))
		}
		if l.isMajority(func(index int) bool { return l.members[index].fit.contains(at) }) {
			l.majority.extend(interval{at, next})
		}
		at = next
	}
	return l
}

// isMajority reports whether most members' indices satisfy predicate.
func (l *upstreamList) isMajority(predicate func(index int) bool) bool {
	count := 0
	for index := range l.members {
		if predicate(index) {
			count++
		}
	}
	return 2*count > len(l.members)
}

func (l *upstreamList) isMostlyForeign(period interval) bool {
	return l.isMajority(func(index int) bool { return l.members[index].foreign.overlaps(period) })
}

func (l *upstreamList) findLastConfirmation(boundary duty.Epoch, root duty.Root, period interval) time.Duration {
	last := -infinity
	for index := 0; index < len(l.members) && last < period.end; index++ {
		last = max(last, l.members[index].findLastConfirmation(boundary, root, period))
	}
	return last
}

// hasOtherRoot reports whether a member has shown another root than root as R(boundary) during period, or has
// followed a fork, whose chain_reorg can reach that boundary.
func (l *upstreamList) hasOtherRoot(boundary duty.Epoch, root duty.Root, period interval) bool {
	return slices.ContainsFunc(l.members, func(u *upstreamTimeline) bool {
		return slices.ContainsFunc(selectSpans(u.states, period), func(state *upstreamState) bool {
			roots := u.listRoots(state, boundary)
			return state.isOnFork() || roots.imported != root || !roots.misnamed.IsZero() || slices.ContainsFunc(roots.served, func(served duty.Root) bool { return served != root })
		})
	})
}

// isMisnamed reports whether a member's responses have named root for the rows of R(boundary) by instant.
func (l *upstreamList) isMisnamed(boundary duty.Epoch, root duty.Root, instant time.Duration) bool {
	return slices.ContainsFunc(l.members, func(u *upstreamTimeline) bool {
		return !root.IsZero() && slices.ContainsFunc(selectSpans(u.states, interval{-infinity, instant}), func(state *upstreamState) bool {
			return state.HasFault(beacontest.FaultWrongDependentRoot) && u.listRoots(state, boundary).misnamed == root
		})
	})
}

// describeStates returns each member's head, root and faults at instant.
func (l *upstreamList) describeStates(boundary duty.Epoch, instant time.Duration) string {
	var descriptions []string
	for _, u := range l.members {
		state := getSpan(u.states, instant)
		description := fmt.Sprintf("%s has head %d and root %.10s", u.name, state.ImportedHead.Slot, u.listRoots(state, boundary).imported)
		for _, fault := range state.Faults {
			description += fmt.Sprintf(" [%s since slot %d]", strings.TrimSpace(fmt.Sprint(fault.Kind, " ", fault.Endpoint)), u.chain.GetSlot(fault.Start))
		}
		descriptions = append(descriptions, description)
	}
	return strings.Join(descriptions, ", ")
}
