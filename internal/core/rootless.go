package core

import (
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/dutyset"
)

const (
	// maxHoldDuration is how long a response that awaits a check of its source suspends the request to other upstreams.
	maxHoldDuration = time.Second
	// maxAwaitedFailureCount is the number of failed sync committee requests after which probes stop waiting for one.
	maxAwaitedFailureCount = 3
)

// heldSet is a response without a dependent root. Nothing in it names its chain, and an address can start to lead to
// another chain's node at any time, so it is used only after a later request to its upstream has shown the chain.
type heldSet struct {
	set    *dutyset.Set
	setID  uint64
	source *upstreamNode
	// minCheckOrder is the order after which that request must be sent.
	minCheckOrder uint64
	// isConfirmedByRoot is true if such a request has returned a root of this chain.
	isConfirmedByRoot bool
	// receivedAt is on the monotonic clock.
	receivedAt time.Duration
}

func (m *Machine) holdRootlessSet(t *track, node *upstreamNode, sent *request, set *dutyset.Set) {
	t.heldSet = &heldSet{set: set, setID: sent.ID, source: node, minCheckOrder: m.advanceOrder(), receivedAt: m.now.Monotonic}
	m.cancelRequests(&t.fetchJob, 0, len(t.fetchJob.inFlight))
	m.delayRetry(&t.fetchJob)
}

// checkHeldSets has each held set's source show its chain. Its identity costs two requests, so an overloaded source
// shows an announced root instead, if possible in a response that is needed anyway.
func (m *Machine) checkHeldSets() {
	for _, t := range m.tracks {
		held := t.heldSet
		if held == nil || len(m.validators.registry.GetIndices()) == 0 {
			continue
		}
		node, b := held.source, m.boundaries[len(m.boundaries)-1]
		isCheck := func(r *request) bool { return r.Upstream == node.index && r.ID > held.minCheckOrder }
		switch {
		case node.recheckSpecOrder >= held.minCheckOrder:
		case !m.isOverloaded(node) || m.getAnnouncedRoot(node, b).IsZero() || m.waitUntil(held.receivedAt+stallDelay):
			m.recheckSpec(node, held.minCheckOrder)
		case slices.ContainsFunc(m.tracks, func(t *track) bool { return !t.IsRootless && slices.ContainsFunc(t.fetchJob.inFlight, isCheck) }):
		case m.canServe(node):
			m.sendProbe(node, b, true)
		}
	}
}

// isHeldSetExpected reports whether the first probe of a busy node waits for the sync committee, to confirm that too.
func (m *Machine) isHeldSetExpected(node *upstreamNode) bool {
	t := m.findTrack(dutyset.SyncEndpoint, m.getEpoch())
	return t != nil && t.set == nil && t.heldSet == nil && t.fetchJob.failureCount < maxAwaitedFailureCount && m.isInFetchBurst(node)
}

// getAnnouncedRoot returns the boundary's root in the node's last head event if that is certainly of this chain, or zero.
func (m *Machine) getAnnouncedRoot(node *upstreamNode, b *boundary) duty.Root {
	if !node.isStreamIdentified(node.lastHead.order) {
		return duty.Root{}
	}
	return node.lastHead.getRoot(m.spec, b.epoch)
}

// confirmHeldSets applies the root of b that the node has returned for sent.
func (m *Machine) confirmHeldSets(node *upstreamNode, sent *request, b *boundary, root duty.Root) {
	for _, t := range m.tracks {
		switch held := t.heldSet; {
		case held == nil || held.source != node || sent.ID < held.minCheckOrder:
		case !root.IsZero() && root == m.getAnnouncedRoot(node, b):
			held.isConfirmedByRoot = true
		default:
			m.recheckSpec(node, held.minCheckOrder)
		}
	}
}

// isReleaseExpected reports whether waiting for the source's identity is faster than a fetch from another upstream.
func (m *Machine) isReleaseExpected(held *heldSet) bool {
	hasAlternative := slices.ContainsFunc(m.upstreams, func(node *upstreamNode) bool { return m.canServe(node) && !m.isOverloaded(node) })
	if len(m.upstreams) == 1 || (!hasAlternative && !m.waitUntil(held.receivedAt+stallDelay)) {
		return true
	}
	return !held.source.hasSpecFailed() && !m.waitUntil(held.receivedAt+maxHoldDuration)
}

// releaseHeldSet installs or discards the track's held set once its upstream's chain is known.
func (m *Machine) releaseHeldSet(t *track) {
	held := t.heldSet
	switch {
	case held == nil:
	case !isSameChain(held.source.spec, m.spec), held.setID < held.source.lease.minOrder:
		// During a pause or a disconnection, the source can have switched to another chain and back.
		t.heldSet = nil
	case held.isConfirmedByRoot, held.source.specOrder >= held.minCheckOrder:
		t.heldSet, t.set, t.coveredRegistry = nil, held.set, nil
	}
}

// reuseSyncSet gives the track the sync committee that was fetched for the previous epoch of the same period.
// A reused set is not passed on, so a wrong response lasts for at most two epochs.
func (m *Machine) reuseSyncSet(t *track) {
	if t.endpoint != dutyset.SyncEndpoint || t.set != nil || uint64(t.epoch)%m.spec.EpochsPerSyncCommitteePeriod == 0 {
		return
	}
	if previous := m.findTrack(t.endpoint, t.epoch-1); previous.isUsable() && previous.set.Epoch == previous.epoch {
		t.set = previous.set
	}
}
