package core

import (
	"time"

	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/exchange"
)

// admissionDelay is the age from which an attempt that was not rejected counts as being ahead of any new request.
const admissionDelay = 700 * time.Millisecond

// fetchDuties requests the sets that are missing, orphaned or incomplete. Duties that are due soonest go first.
func (m *Machine) fetchDuties() {
	registry := m.validators.registry
	if len(registry.GetIndices()) == 0 {
		return
	}
	epoch := m.getEpoch()
	for _, t := range m.tracks {
		b := m.findBoundary(t.Boundary)
		switch {
		case t.isUsable() && t.isComplete:
			m.resetJob(&t.fetchJob)
		case t.epoch < epoch:
		case t.heldSet != nil && m.isReleaseExpected(t.heldSet):
		case t.set != nil && !t.isUsable() && (b.root.IsZero() || b.root != b.identifiedRoot):
			// The response overtook the probes that will tell whether it is canonical, or its root may return.
		case t.IsRootless && m.spec.AltairForkEpoch > 0 && !m.waitFor(m.getUpstreamEpochDelay(m.spec.AltairForkEpoch)):
			// Before the fork, some servers return an empty committee.
		case t.epoch > epoch && !m.isPrefetchAllowed(t):
		default:
			isUrgent := t.hasBeenUsable || m.isDueSoon(t) || m.isPrefetchOverdue()
			m.sendNextAttempt(&t.fetchJob, exchange.Request{Kind: exchange.FetchDuties, Registry: registry, Endpoint: t.endpoint, Epoch: t.epoch, ProbesForkRoot: true}, m.listSources(b), isUrgent)
		}
	}
}

// isDueSoon reports whether the track's epoch has started or starts within four slots.
func (m *Machine) isDueSoon(t *track) bool { return m.spec.FirstSlot(t.epoch) <= m.getSlot()+4 }

// isPrefetchOverdue reports whether the half of the epoch in which prefetches are sent is over.
func (m *Machine) isPrefetchOverdue() bool {
	return uint64(m.getSlot())%m.spec.SlotsPerEpoch >= m.spec.SlotsPerEpoch/2
}

// isPrefetchAllowed holds back a fetch for the next epoch until this process's prefetch time, and while the same
// endpoint's current epoch still has to be admitted by an upstream, unless the next epoch is about to start.
func (m *Machine) isPrefetchAllowed(t *track) bool {
	current := m.findTrack(t.endpoint, t.epoch-1)
	isCurrentFetching := current != nil && (!current.isUsable() || (len(current.fetchJob.inFlight) > 0 && current.fetchJob.failureCount == 0))
	// A sync committee is awaited, because it can be reused.
	return m.isPrefetchTime() && (!isCurrentFetching || m.isDueSoon(t) || (!t.IsRootless && m.isAdmitted(&current.fetchJob)))
}

func (m *Machine) isAdmitted(j *job) bool {
	return len(j.inFlight) > 0 && m.waitUntil(j.inFlight[0].sentAt+admissionDelay+getRequestSize(&j.inFlight[0].Request)*stallDelayPerValidator)
}

// isPrefetchTime reports whether this process's random time in the first half of the epoch has passed.
func (m *Machine) isPrefetchTime() bool {
	offset := time.Duration(m.prefetchPhase * float64(m.spec.SlotsPerEpoch) * float64(m.spec.SlotDuration))
	return m.waitFor(m.spec.SlotStart(m.spec.FirstSlot(m.getEpoch())).Add(offset).Sub(m.now.Estimate))
}

// listSources returns, in order of preference, the voters that hold the boundary's root in use, followed by the
// other upstreams that are not known to hold another root. b can be nil.
func (m *Machine) listSources(b *boundary) []*upstreamNode {
	var voters, others, dissenters []*upstreamNode
	for index, node := range m.upstreams {
		switch {
		case !m.canServe(node):
		case b != nil && b.reports[index].root != b.root && !b.reports[index].root.IsZero():
			dissenters = append(dissenters, node)
		case m.isVoter(node):
			voters = append(voters, node)
		default:
			others = append(others, node)
		}
	}
	if len(voters)+len(others) == 0 {
		return dissenters
	}
	return append(voters, others...)
}

func (m *Machine) applyDutySet(node *upstreamNode, sent *request, response exchange.Response) {
	leaseEnd := m.renewLeaseByResponse(node, sent)
	t, set := m.findTrack(sent.Endpoint, sent.Epoch), response.Set
	if t.IsRootless {
		m.holdRootlessSet(t, node, sent, set)
		return
	}
	b := m.findBoundary(t.Boundary)
	m.confirmHeldSets(node, sent, b, set.DependentRoot)
	root, r := b.root, &b.reports[node.index]
	if r.root.IsZero() && !node.needsSpec && sent.sentAt >= r.settleAfter && m.isBoundaryRootNamed(node, t, response) {
		// The response serves as the first probe, so a failing attester endpoint does not hold up the other duty types.
		m.setServedRoot(node, b, set.DependentRoot, sent, leaseEnd)
	}
	r.isServed = r.isServed || (set.DependentRoot == r.root && sent.ID > r.knownOrder)
	received := *t
	received.set, received.keyRoot = set, set.DependentRoot
	received.v1Source, received.coveredRegistry = nil, nil
	if response.ProposerV1 && t.Boundary < t.epoch && received.keyRoot != root {
		received.v1Source = node
		m.keyV1Set(&received)
	}
	isCanonical := received.keyRoot == root && !m.mayPredictOtherBranch(node, t, sent, set)
	if isCanonical || (!t.isUsable() && !m.isPrediction(t, set)) {
		*t = received
		m.recheckValidators(set.ListOmitted(m.validators.registry))
	}
	// The job ends in fetchDuties if the set is usable and complete. Otherwise one of these delays applies.
	if !isCanonical && m.isPremature(sent) {
		m.retryWithoutBackoff(&t.fetchJob)
		return
	}
	m.delayRetry(&t.fetchJob)
	if !isCanonical && !root.IsZero() {
		m.recheckRoots(node)
	}
}

// isBoundaryRootNamed reports whether the response's dependent root is certainly the root of the track's boundary.
func (m *Machine) isBoundaryRootNamed(node *upstreamNode, t *track, response exchange.Response) bool {
	if t.Boundary == t.epoch {
		return m.spec.EpochOf(node.head.slot) >= max(t.epoch, 1)
	}
	return !response.ProposerV1
}

// mayPredictOtherBranch reports whether a set that names the root of an empty epoch can have been predicted from the
// blocks that a recent reorg has removed from that epoch.
func (m *Machine) mayPredictOtherBranch(node *upstreamNode, t *track, sent *request, set *dutyset.Set) bool {
	r := &m.findBoundary(t.Boundary).reports[node.index]
	isBranchSettled := r.root == set.DependentRoot && sent.ID > r.knownOrder && sent.sentAt > node.stream.branchSwitchEnd+m.spec.SlotDuration
	hasEnteredEpoch := m.spec.EpochOf(node.stream.announcedSlot) >= t.epoch && sent.ID > node.head.eventOrder
	return m.isPrediction(t, set) && m.isPremature(sent) && !isBranchSettled && !hasEnteredEpoch
}

// isPrediction reports whether a set without lookahead names the previous boundary, as it does if the upstream
// answers before the epoch starts. A reorg that empties the previous epoch would make that root match.
func (m *Machine) isPrediction(t *track, set *dutyset.Set) bool {
	previous := m.findBoundary(t.Boundary - 1)
	return t.Boundary == t.epoch && previous != nil && set.DependentRoot == previous.root
}
