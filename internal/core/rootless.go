package core

import (
	"slices"
	"time"

	"bifrost.internal/dutyd/internal/dutyset"
)

// maxHoldDuration is how long a response that awaits a check of its source suspends the request to other upstreams.
const maxHoldDuration = time.Second

// heldSet is a response without a dependent root. Nothing in it names its chain, and an address can start to lead to
// another chain's node at any time, so it is used only after its upstream's identity has been read again.
type heldSet struct {
	set    *dutyset.Set
	setID  uint64
	source *upstreamNode
	// minSpecOrder is the order after which the identity must be requested.
	minSpecOrder uint64
	// receivedAt is on the monotonic clock.
	receivedAt time.Duration
}

func (m *Machine) holdRootlessSet(t *track, node *upstreamNode, sent *request, set *dutyset.Set) {
	t.heldSet = &heldSet{set: set, setID: sent.ID, source: node, minSpecOrder: m.advanceOrder(), receivedAt: m.now.Monotonic}
	if t.set == nil && t.epoch <= m.cursor.firstEpoch && node.isStreamIdentified(sent.ID) {
		t.heldSet.minSpecOrder = node.stream.openedOrder // A start has only just read the identity.
	}
	m.recheckSpec(node, t.heldSet.minSpecOrder)
	m.cancelRequests(&t.fetchJob, 0, len(t.fetchJob.inFlight))
	m.delayRetry(&t.fetchJob)
}

// isReleaseExpected reports whether waiting for the source's identity is faster than a fetch from another upstream.
func (m *Machine) isReleaseExpected(held *heldSet) bool {
	hasAlternative := slices.ContainsFunc(m.upstreams, func(node *upstreamNode) bool { return m.canServe(node) && !m.isOverloaded(node) })
	if len(m.upstreams) == 1 || (!hasAlternative && !m.waitUntil(held.receivedAt+stallDelay)) {
		return true
	}
	return held.source.specJob.failureCount == 0 && !m.waitUntil(held.receivedAt+maxHoldDuration)
}

// releaseHeldSet installs or discards the track's held set once its upstream's chain is known.
func (m *Machine) releaseHeldSet(t *track) {
	held := t.heldSet
	switch {
	case held == nil:
	case !isSameChain(held.source.spec, m.spec), held.setID < held.source.lease.minOrder:
		// During a pause or a disconnection, the source can have switched to another chain and back.
		t.heldSet = nil
	case held.source.specOrder >= held.minSpecOrder:
		t.heldSet, t.set, t.setID, t.coveredRegistry = nil, held.set, held.setID, nil
	}
}

// reuseSyncSet gives the track the sync committee that was fetched for the previous epoch of the same period.
// A reused set is not passed on, so a wrong response lasts for at most two epochs.
func (m *Machine) reuseSyncSet(t *track) {
	if t.endpoint != dutyset.SyncEndpoint || t.set != nil || uint64(t.epoch)%m.spec.EpochsPerSyncCommitteePeriod == 0 {
		return
	}
	if previous := m.findTrack(t.endpoint, t.epoch-1); previous.isUsable() && previous.set.Epoch == previous.epoch {
		t.set, t.setID = previous.set, m.advanceOrder()
	}
}
