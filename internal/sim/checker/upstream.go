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

// reorgWithoutHeadKinds are the faults that can deliver a chain_reorg event, and omit, lose or hold back its head
// event.
var reorgWithoutHeadKinds = []beacontest.FaultKind{
	beacontest.FaultReorgWithoutHead, beacontest.FaultUnderstatedReorg, beacontest.FaultStreamLossy,
	beacontest.FaultStreamBuffered,
}

// upstreamState is a period in which one upstream does not change.
type upstreamState struct {
	beacontest.State
	interval
	chain *beacontest.Chain
	// lowestSlot and highestSlot bound the heads that it has on any backend or endpoint.
	lowestSlot, highestSlot duty.Slot
	// isAvailable says that it answers for this chain within responseTimeout and is not optimistic.
	isAvailable bool
	// healthyUntil is, for an available upstream, one slot after its heads were last canonical. Otherwise it is
	// -infinity.
	healthyUntil time.Duration
	// isOptimistic says that every backend has a lasting optimistic flag, or that those without one have no fault.
	isOptimistic bool
	// hasOtherGenesis says that it has no block of this chain.
	hasOtherGenesis, isOnFork bool
	// startsWithReorgWithoutHead says that it can start with a chain_reorg event that no head event follows.
	startsWithReorgWithoutHead bool
	// announcedUntil is the last time at which the head event at start can arrive, or -infinity if there is none. A
	// stream that delays events can deliver it until its slot ends.
	announcedUntil time.Duration
	// rootCache holds the last result of listRoots for an even and for an odd boundary.
	rootCache [2]boundaryRoots
}

type boundaryRoots struct {
	boundary duty.Epoch
	// served has the root of each element of State.Heads.
	served   []duty.Root
	imported duty.Root
	// incorrect has the roots of another boundary that duty responses name instead.
	incorrect []duty.Root
}

func (r *boundaryRoots) servesOnly(root duty.Root) bool {
	return len(r.served) > 0 && !slices.ContainsFunc(r.served, func(served duty.Root) bool { return served != root })
}

// upstreamTimeline is the ground truth of one upstream.
type upstreamTimeline struct {
	name                      string
	states                    []*upstreamState
	servesFinality, sendsDate bool
	faulty, available         intervalSet
	// confirmsClock is when it is healthy and confirms a right clock.
	confirmsClock intervalSet
	// announcing is when a stream gets each head at once.
	announcing intervalSet
	// omittingReorgs is when it has a fault under which a reorg need not cause a chain_reorg event.
	omittingReorgs intervalSet
	// otherGenesis is when it has no block of this chain, and wrongClock when its clock is beyond max-drift.
	otherGenesis, wrongClock intervalSet
}

func newUpstreamTimeline(p *plan.Plan, index int, node *beacontest.Node, truth *groundTruth) *upstreamTimeline {
	config := p.NewNodeConfig(index)
	u := &upstreamTimeline{
		name: p.Upstreams[index].Name, sendsDate: !config.OmitsDate,
		servesFinality: !slices.Contains(config.MissingEndpoints, beacontest.EndpointFinality),
	}
	for at, previous := truth.period.start, new(upstreamState); at <= truth.period.end; at = previous.end {
		state := newUpstreamState(node.GetState(at), at, truth)
		switch {
		case previous.ImportedHead.Root == state.ImportedHead.Root:
		case state.AnnouncesAll:
			state.announcedUntil = at
		case !state.isStreamSilent():
			state.announcedUntil = max(at, truth.GetSlotStart(state.ImportedHead.Slot+1)+2*p.Scenario.Daemon.MaxDrift)
		}
		if len(u.states) > 0 && state.HasFault(reorgWithoutHeadKinds...) {
			former := previous.ImportedHead
			state.startsWithReorgWithoutHead = truth.GetAncestor(state.ImportedHead, former.Slot).Root != former.Root
		}
		if state.isAvailable {
			state.healthyUntil = truth.findCanonicalEnd(state.Heads, at) + p.Scenario.Chain.SlotDuration
		}
		u.states = append(u.states, state)
		u.faulty.addIf(len(state.Faults) > 0, state.interval)
		u.available.addIf(state.isAvailable, state.interval)
		u.announcing.addIf(state.AnnouncesAll, state.interval)
		u.omittingReorgs.addIf(slices.ContainsFunc(state.Faults, canOmitReorg), state.interval)
		u.otherGenesis.addIf(state.hasOtherGenesis, state.interval)
		u.wrongClock.addIf(state.HasFault(beacontest.FaultWrongClock), state.interval)
		u.confirmsClock.addIf(state.healthyUntil > at, interval{at, min(state.end, state.getClockConfirmationEnd())})
		previous = state
	}
	return u
}

func newUpstreamState(observed beacontest.State, at time.Duration, truth *groundTruth) *upstreamState {
	state := &upstreamState{
		State: observed, interval: interval{at, min(observed.Until, infinity)}, chain: truth.Chain,
		lowestSlot: observed.ImportedHead.Slot, highestSlot: observed.ImportedHead.Slot,
		healthyUntil: -infinity, announcedUntil: -infinity,
		hasOtherGenesis: observed.HasFault(beacontest.FaultOtherChain),
		isOnFork:        observed.HasFault(beacontest.FaultMinorityFork, beacontest.FaultOptimisticFork),
	}
	for _, head := range state.Heads {
		state.lowestSlot = min(state.lowestSlot, head.Slot)
		state.highestSlot = max(state.highestSlot, head.Slot)
	}
	// With another slot duration an upstream still serves this chain's blocks.
	if state.IsOtherChain && !state.hasOtherGenesis && !state.isUnreachable() {
		state.Heads = append(state.Heads, state.ImportedHead)
	}
	hasFlag := state.IsOptimistic && state.HasFault(beacontest.FaultOptimistic, beacontest.FaultOptimisticFork)
	state.isOptimistic = hasFlag && !slices.ContainsFunc(state.Faults, state.canMoveValidatedHead)
	answers := state.AnswersAll || !slices.ContainsFunc(state.Faults, affectsEverySet)
	answers = answers && !state.HasFault(beacontest.FaultExchangedEventRoots)
	isPrompt := 2*state.ExtraLatency <= responseTimeout
	isValid := !hasFlag && !state.IsOtherChain
	state.isAvailable = answers && isPrompt && isValid
	return state
}

// getClockConfirmationEnd returns until when a healthy upstream confirms a right clock. One whose own clock is wrong
// does so by a head of the last lease, if that head would be over a lease from the time of its clock.
func (s *upstreamState) getClockConfirmationEnd() time.Duration {
	end, lease := s.healthyUntil, s.chain.GetSlotStart(1)+responseTimeout
	for _, fault := range s.Faults {
		if fault.Kind == beacontest.FaultWrongClock && fault.Step.Abs() <= 2*lease {
			return -infinity
		} else if fault.Kind == beacontest.FaultWrongClock {
			end = min(end, s.chain.GetSlotStart(s.lowestSlot+1)+lease)
		}
	}
	return end
}

// canMoveValidatedHead reports whether fault can move the head of a backend that is not optimistic.
func (s *upstreamState) canMoveValidatedHead(fault *beacontest.Fault) bool {
	movingKinds := []beacontest.FaultKind{
		beacontest.FaultMinorityFork, beacontest.FaultFrozen, beacontest.FaultSyncing, beacontest.FaultLagging,
		beacontest.FaultRestarted, beacontest.FaultOldBranch,
	}
	return slices.Contains(movingKinds, fault.Kind) && slices.ContainsFunc([]int{1, 2}, func(backend int) bool {
		isFlagged := slices.ContainsFunc(s.Faults, func(flag *beacontest.Fault) bool {
			isFlag := flag.Kind == beacontest.FaultOptimistic || flag.Kind == beacontest.FaultOptimisticFork
			return isFlag && cmp.Or(flag.Backend, backend) == backend
		})
		return cmp.Or(fault.Backend, backend) == backend && !isFlagged
	})
}

// isUnreachable reports whether no endpoint of any backend has a valid response, and no stream an event.
func (s *upstreamState) isUnreachable() bool {
	kinds := []beacontest.FaultKind{
		beacontest.FaultHang, beacontest.FaultCutOff, beacontest.FaultError, beacontest.FaultTruncatedBody,
		beacontest.FaultOversizedBody, beacontest.FaultStalledBody,
	}
	return s.isStreamSilent() && slices.ContainsFunc(s.Faults, func(fault *beacontest.Fault) bool {
		return slices.Contains(kinds, fault.Kind) && fault.Endpoint == "" && fault.Backend == 0
	})
}

func (s *upstreamState) isStreamSilent() bool {
	kinds := []beacontest.FaultKind{beacontest.FaultHang, beacontest.FaultCutOff, beacontest.FaultStreamStalled}
	return slices.ContainsFunc(s.Faults, func(fault *beacontest.Fault) bool {
		reachesStream := fault.Backend <= 1 && cmp.Or(fault.Endpoint, beacontest.EndpointEvents) == beacontest.EndpointEvents
		return reachesStream && slices.Contains(kinds, fault.Kind)
	})
}

func canOmitReorg(fault *beacontest.Fault) bool {
	return fault.Kind != beacontest.FaultReorgWithoutHead && fault.Kind != beacontest.FaultUnderstatedReorg
}

// affectsEverySet is false for a fault of an endpoint without which proposers and attesters can be resolved.
func affectsEverySet(fault *beacontest.Fault) bool {
	return !slices.Contains([]beacontest.Endpoint{
		beacontest.EndpointVersion, beacontest.EndpointFinality, beacontest.EndpointSync, beacontest.EndpointPTC,
		beacontest.EndpointHeaderByRoot,
	}, fault.Endpoint)
}

// hasFaultAt reports whether a fault is restricted to endpoint.
func (s *upstreamState) hasFaultAt(endpoint beacontest.Endpoint) bool {
	return endpoint != "" && slices.ContainsFunc(s.Faults, func(fault *beacontest.Fault) bool {
		return fault.Endpoint == endpoint
	})
}

// listRoots returns R(boundary) of each head.
func (s *upstreamState) listRoots(boundary duty.Epoch) *boundaryRoots {
	roots := &s.rootCache[boundary%2]
	if roots.boundary != boundary || roots.imported.IsZero() {
		*roots = boundaryRoots{boundary: boundary, served: roots.served[:0]}
		if !s.hasOtherGenesis {
			roots.imported = s.chain.GetBoundaryRoot(s.ImportedHead, boundary)
		}
		for _, head := range s.Heads {
			roots.served = append(roots.served, s.chain.GetBoundaryRoot(head, boundary))
			if s.HasFault(beacontest.FaultWrongDependentRoot) {
				roots.incorrect = append(roots.incorrect, s.chain.GetBoundaryRoot(head, max(boundary, 1)-1))
			}
		}
	}
	return roots
}

// findLastServed returns the last time up to period.end at which a response or an event of the upstream can name root
// as R(boundary). It returns -infinity if no state that overlaps period has that root.
func (u *upstreamTimeline) findLastServed(boundary duty.Epoch, root duty.Root, period interval) time.Duration {
	last := -infinity
	for _, state := range slices.Backward(selectTimedValues(u.states, period)) {
		if last >= period.end {
			break
		}
		roots := state.listRoots(boundary)
		if slices.Contains(roots.served, root) || slices.Contains(roots.incorrect, root) {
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
	// Each set is when any member has the property.
	faulty, available, confirmsClock, wrongClock intervalSet
}

func (m *model) newUpstreamList(indices []int) *upstreamList {
	l := &upstreamList{}
	for _, index := range indices {
		u := m.truth.upstreams[index]
		l.members = append(l.members, u)
		l.faulty = mergeIntervals(l.faulty, u.faulty)
		l.available = mergeIntervals(l.available, u.available)
		l.confirmsClock = mergeIntervals(l.confirmsClock, u.confirmsClock)
		l.wrongClock = mergeIntervals(l.wrongClock, u.wrongClock)
	}
	return l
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
	return slices.ContainsFunc(l.members, func(u *upstreamTimeline) bool {
		return slices.ContainsFunc(selectTimedValues(u.states, period), predicate)
	})
}

// hasOtherRoot reports whether a member has shown another root than root as R(boundary) during period, or has
// followed a fork, whose chain_reorg can reach that boundary.
func (l *upstreamList) hasOtherRoot(boundary duty.Epoch, root duty.Root, period interval) bool {
	return l.hasState(period, func(state *upstreamState) bool {
		roots := state.listRoots(boundary)
		servesOther := len(roots.incorrect) > 0 || len(roots.served) > 0 && !roots.servesOnly(root)
		return state.isOnFork || roots.imported != root || servesOther
	})
}

// announcesRoot reports whether, at instant, a member's stream gets each head, and its last one has root as R(boundary).
func (l *upstreamList) announcesRoot(boundary duty.Epoch, root duty.Root, instant time.Duration) bool {
	return l.hasState(interval{instant, instant}, func(state *upstreamState) bool {
		return state.AnnouncesAll && state.listRoots(boundary).imported == root
	})
}

// listDissentWaits returns the periods of probeTime, near period, that start when a member moves to another R(boundary)
// than that of canonicalHead. Until the other members have answered, that move gives the input of a reorg. A member
// that only catches up with canonicalHead starts none.
func (l *upstreamList) listDissentWaits(
	boundary duty.Epoch, canonicalHead beacontest.Block, period interval, probeTime time.Duration,
) (waits intervalSet) {
	if len(l.members) == 1 {
		return nil
	}
	for _, u := range l.members {
		states := selectTimedValues(u.states, interval{period.start - probeTime, period.end})
		for index := 1; index < len(states); index++ {
			former, next := states[index-1], states[index]
			root := next.listRoots(boundary).imported
			if root == former.listRoots(boundary).imported || root == next.chain.GetBoundaryRoot(canonicalHead, boundary) {
				continue
			}
			if !next.isAncestorOf(canonicalHead) || !former.isAncestorOf(next.ImportedHead) {
				waits = mergeIntervals(waits, []interval{{next.start, next.start + probeTime}})
			}
		}
	}
	return waits
}

// isAncestorOf reports whether the imported head is block or one of its ancestors.
func (s *upstreamState) isAncestorOf(block beacontest.Block) bool {
	return !s.hasOtherGenesis && s.chain.GetAncestor(block, s.ImportedHead.Slot).Root == s.ImportedHead.Root
}

// describeStates returns each member's head, root and faults at instant.
func (l *upstreamList) describeStates(boundary duty.Epoch, instant time.Duration) string {
	var descriptions []string
	for _, u := range l.members {
		state := getTimedValue(u.states, instant)
		text := fmt.Sprintf("%s has head %d and root %.10s", u.name, state.ImportedHead.Slot,
			state.listRoots(boundary).imported)
		for _, fault := range state.Faults {
			name := strings.TrimSpace(fmt.Sprint(fault.Kind, " ", fault.Endpoint))
			if fault.Backend != 0 {
				name += fmt.Sprint(" on backend ", fault.Backend)
			}
			text += fmt.Sprintf(" [%s since slot %d]", name, state.chain.GetSlot(fault.Start))
		}
		descriptions = append(descriptions, text)
	}
	return strings.Join(descriptions, ", ")
}
