package deterministic

import (
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/exchange"
	"bifrost.internal/dutyd/internal/sim/beaconnode"
)

// receivedEvents is what one upstream has told a process.
type receivedEvents struct {
	lastHead, lastReorg sentEvent
	// headTimes holds the send time of each head event.
	headTimes []time.Time
	// hasOneReorg is true if exactly one chain_reorg has followed lastHead.
	hasOneReorg bool
	// conclusiveReorgs holds the events since lastHead whose depth is meaningful.
	conclusiveReorgs []sentEvent
}

func (p *process) recordEvent(event sentEvent) {
	view := p.upstreams[event.Upstream].node.GetView(beaconnode.EndpointAttester, event.sentAt)
	if view.HasFault(beaconnode.FaultOtherChain) && event.Kind != exchange.StreamClosed {
		return
	}
	switch received := &p.network.received[event.Upstream]; event.Kind {
	case exchange.Head:
		received.lastHead, received.conclusiveReorgs, received.hasOneReorg = event, nil, false
		received.headTimes = append(received.headTimes, event.sentAt)
	case exchange.ChainReorg:
		received.hasOneReorg = event.sentAt.After(received.lastHead.sentAt) && !received.lastReorg.sentAt.After(received.lastHead.sentAt)
		received.lastReorg = event
		if event.isContiguous {
			received.conclusiveReorgs = append(received.conclusiveReorgs, event)
		}
		if view.HasFault(beaconnode.FaultReorgWithoutHead) && p.now.Sub(event.sentAt) > maxEventDelay {
			p.delayedReorg, p.delayedReorgAt = event, p.now
		}
		epoch := p.chain.GetEpoch(p.chain.GetSlot(event.sentAt.Add(time.Second)))
		if view.HasFault(beaconnode.FaultReorgWithoutHead) && epoch <= p.scenario.Chain.FuluEpoch && epoch > p.chain.GetEpoch(p.chain.GetSlot(event.sentAt)) {
			p.counts[CountBoundaryReorgs]++
		}
	case exchange.StreamClosed:
		// The last events of a stream that closed during a pause can be of any age, unless their slot is recent.
		if p.now.Sub(event.sentAt) > maxEventDelay && p.chain.GetSlot(p.now) >= max(received.lastHead.Slot, received.lastReorg.Slot)+2 {
			*received = receivedEvents{}
		}
	case exchange.StreamOpened:
	}
}

// mayDistrustRoot reports whether the duties' root is within reach of a chain_reorg without a head event that waited
// during a pause. Such events look simultaneous, so a probe's new root is distrusted for one slot.
func (p *process) mayDistrustRoot(dutyType duty.Type, epoch duty.Epoch, since time.Time) bool {
	return since.Before(p.delayedReorgAt.Add(p.getSlotDuration()+maxRetryTime)) &&
		p.delayedReorg.Slot < p.chain.GetFirstSlot(p.chain.GetDependentEpoch(dutyType, epoch))+duty.Slot(p.delayedReorg.Depth)
}

// getInformedTime returns the send time of the upstream's last event that rules out its earlier roots of boundary.
func (p *process) getInformedTime(index int, boundary duty.Epoch) time.Time {
	received := &p.network.received[index]
	informedAt := received.lastHead.sentAt
	for _, event := range received.conclusiveReorgs {
		formerHead := p.upstreams[index].node.GetView(beaconnode.EndpointEvents, event.sentAt.Add(-1)).Head
		if formerHead.Slot+1 < p.chain.GetFirstSlot(boundary)+duty.Slot(event.Depth) {
			informedAt = event.sentAt
		}
	}
	if informedAt.Before(p.clock.steppedForwardAt) {
		return time.Time{}
	}
	return informedAt
}

// hasAnnouncedEveryReorg reports whether the upstream's only faults since then are in how it switches branches.
func (u *upstreamServer) hasAnnouncedEveryReorg(since time.Time) bool {
	return !slices.ContainsFunc(beaconnode.ListFaultKinds(), func(kind beaconnode.FaultKind) bool {
		return kind != beaconnode.FaultOldBranch && kind != beaconnode.FaultReorgWithoutHead && u.hadFault(since, kind)
	})
}

// checkRootIsNotOrphaned checks the root of an unverified firing.
func (p *process) checkRootIsNotOrphaned(dutyType duty.Type, epoch duty.Epoch, root duty.Root) {
	canonicalRoot := p.chain.GetCanonicalRoot(dutyType, epoch, p.now)
	if root == canonicalRoot {
		return
	}
	p.counts[CountNonCanonicalFirings]++
	since, replacementCount := p.now.Add(-p.getUpstreamRecoveryTime()), 0
	if !p.isHealthySince(since) {
		since = getLaterTime(p.startedAt, p.liveness.exemptSince).Add(-p.getUpstreamRecoveryTime())
	}
	for index, server := range p.upstreams {
		namedAt := p.getNamingTime(index, p.chain.GetDependentEpoch(dutyType, epoch))
		if p.network.isIdentified[index] && namedAt.After(p.clock.steppedForwardAt) && server.hasAnnouncedEveryReorg(since) && p.chain.GetCanonicalRoot(dutyType, epoch, namedAt) == canonicalRoot &&
			!server.hasHeldRoot(beaconnode.EndpointEvents, dutyType, epoch, root, namedAt) {
			replacementCount++
		}
	}
	if 2*replacementCount > len(p.upstreams) && !p.couldAppearFrozen(since, frozenHeadSlots) {
		p.reportViolation("P2 orphaned root", "%s of epoch %d fired under root %s, which the events of %d upstreams have replaced", dutyType, epoch, formatRoot(root), replacementCount)
	}
	if p.getUpstreamHealth(since) != majorityFaulty && !p.wasCanonical(dutyType, epoch, root, since) && !p.mayWinTie(dutyType, epoch, root) {
		p.reportViolation("P2 minority root", "%s of epoch %d fired under root %s, which no majority has held for %s", dutyType, epoch, formatRoot(root), p.now.Sub(since))
	}
}

// checkMissedRoot checks that duties that are reported missed, as after a pause, are not those of a branch that every
// upstream had left before their slot.
func (p *process) checkMissedRoot(event *duty.Event) {
	since := event.SlotStart.Add(-maxEventDelay)
	if !event.DependentRoot.IsZero() && !p.wasCanonical(event.Type, event.Epoch, event.DependentRoot, since) &&
		!p.hadUpstreamFault(since.Add(-p.getUpstreamRecoveryTime())) && !p.hadUpstreamFault(p.liveness.exemptSince.Add(-p.getUpstreamRecoveryTime())) {
		p.reportViolation("P1 orphaned miss", "%s of slot %d is missed under root %s", event.Type, event.Slot, formatRoot(event.DependentRoot))
	}
}

// mayWinTie reports whether an upstream on a minority fork holds root while a root change splits the others' reports.
func (s *simulation) mayWinTie(dutyType duty.Type, epoch duty.Epoch, root duty.Root) bool {
	return !s.isRootStable(dutyType, epoch, s.now.Add(-s.getFetchTime())) && slices.ContainsFunc(s.upstreams, func(u *upstreamServer) bool {
		return u.hadFault(s.now, beaconnode.FaultMinorityFork) && u.hasHeldRoot(beaconnode.EndpointEvents, dutyType, epoch, root, s.now)
	})
}

// getNamingTime returns the send time of the upstream's last received event that names the root of boundary, or zero.
// A chain_reorg does so if its new head precedes the boundary.
func (p *process) getNamingTime(index int, boundary duty.Epoch) (namedAt time.Time) {
	received := &p.network.received[index]
	// A revert of a switch that the stream has missed looks like a delayed event until a probe confirms it.
	isConclusive := func(event *sentEvent) bool {
		return !event.followsGap || event.sentAt.Before(p.now.Add(-p.getFetchTime()))
	}
	if p.chain.GetEpoch(received.lastHead.Slot) <= boundary+1 && isConclusive(&received.lastHead) {
		namedAt = received.lastHead.sentAt
	}
	if p.chain.GetEpoch(received.lastReorg.Slot) < boundary && isConclusive(&received.lastReorg) {
		namedAt = getLaterTime(namedAt, received.lastReorg.sentAt)
	}
	return namedAt
}

// checkRootIsFresh checks that root is canonical, or that an upstream has held it both within one lease and since
// the last event that the process has received from that upstream.
func (p *process) checkRootIsFresh(dutyType duty.Type, epoch duty.Epoch, root duty.Root) {
	if root == p.chain.GetCanonicalRoot(dutyType, epoch, p.now) {
		return
	}
	leaseStart := p.getLeaseStart()
	// While a majority is healthy, the others cannot justify an answer.
	recoveryStart := p.now.Add(-p.getUpstreamRecoveryTime())
	hasHealthyMajority := p.getUpstreamHealth(recoveryStart) != majorityFaulty
	for index, server := range p.upstreams {
		since := getLaterTime(leaseStart, p.getInformedTime(index, p.chain.GetDependentEpoch(dutyType, epoch)))
		// Only a recent event that follows root shows that a duty endpoint still serves an old branch.
		isHeld := server.hasHeldRoot(beaconnode.EndpointEvents, dutyType, epoch, root, since) ||
			(since.Equal(leaseStart) || p.wasCanonical(dutyType, epoch, root, since) || p.mayLookLikeNewRoot(index, dutyType, epoch, root)) &&
				server.hasHeldRoot(beaconnode.EndpointAttester, dutyType, epoch, root, since)
		if isHeld && (!hasHealthyMajority || p.wasCanonical(dutyType, epoch, root, leaseStart)) {
			return
		}
	}
	p.reportViolation("P3 stale root", "%s of epoch %d is verified under root %s, and the canonical root is %s",
		dutyType, epoch, formatRoot(root), formatRoot(p.chain.GetCanonicalRoot(dutyType, epoch, p.now)))
}

// mayLookLikeNewRoot reports whether the upstream's last event is one chain_reorg, and none of its head events has
// named root. A duty endpoint that still serves such a branch seems to serve the new one.
func (p *process) mayLookLikeNewRoot(index int, dutyType duty.Type, epoch duty.Epoch, root duty.Root) bool {
	received := &p.network.received[index]
	return received.hasOneReorg && !slices.ContainsFunc(received.headTimes, func(sentAt time.Time) bool {
		view := p.upstreams[index].node.GetView(beaconnode.EndpointEvents, sentAt)
		return view.Chain.GetDependentRoot(dutyType, epoch, view.Head) == root
	})
}

func (u *upstreamServer) hasHeldRoot(endpoint beaconnode.Endpoint, dutyType duty.Type, epoch duty.Epoch, root duty.Root, since time.Time) bool {
	for instant := since; !instant.After(u.now); {
		view := u.node.GetView(endpoint, instant)
		if view.Chain.GetDependentRoot(dutyType, epoch, view.Head) == root {
			return true
		}
		next := u.node.GetNextChangeTime(&view, instant)
		if fault := view.FindFault(beaconnode.FaultOldBranch); fault != nil {
			for _, reorg := range u.scenario.Chain.Reorgs {
				if switchTime := reorg.Time.Add(fault.Delay); switchTime.After(instant) && switchTime.Before(next) {
					next = switchTime
				}
			}
		}
		instant = next
	}
	return false
}

func (s *simulation) wasCanonical(dutyType duty.Type, epoch duty.Epoch, root duty.Root, since time.Time) bool {
	for instant := since; !instant.After(s.now); instant = s.chain.GetNextHeadTime(instant) {
		if s.chain.GetCanonicalRoot(dutyType, epoch, instant) == root {
			return true
		}
	}
	return false
}
