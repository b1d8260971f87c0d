package core

import (
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/core/dutytable"
	"bifrost.internal/dutyd/internal/dutyset"
)

// track follows one endpoint's duties of one epoch. The previous, current and next epoch have tracks.
type track struct {
	endpoint dutyset.Endpoint
	epoch    duty.Epoch
	dutytable.Dependency

	// set is usable while keyRoot is the root in use. An orphaned set stays until it is replaced, since its root can
	// become canonical again.
	set     *dutyset.Set
	keyRoot duty.Root
	// v1Source is the upstream whose v1 proposer response has yet to be keyed by the v2 dependent root.
	v1Source *upstreamNode
	// heldSet is a response that waits to replace set. It can be nil.
	heldSet *heldSet
	// coveredRegistry is the registry for which isComplete was computed.
	coveredRegistry *dutyset.Registry
	isComplete      bool

	// usableSince is on the Elapsed clock. It is zero while there is no usable set.
	usableSince   time.Duration
	hasBeenUsable bool
	// fetchRoot is the root in use when fetchJob was last considered.
	fetchRoot duty.Root
	fetchJob  job
}

func (t *track) isUsable() bool { return t != nil && t.usableSince != 0 }

func (m *Machine) findTrack(endpoint dutyset.Endpoint, epoch duty.Epoch) *track {
	for _, t := range m.tracks {
		if t.endpoint == endpoint && t.epoch == epoch {
			return t
		}
	}
	return nil
}

func (m *Machine) findDutyTrack(dutyType duty.Type, slot duty.Slot) *track {
	endpoint := dutytable.GetEndpoint(dutyType)
	return m.findTrack(endpoint, dutytable.GetSetEpoch(m.spec, endpoint, slot))
}

// updateEpochRange moves the boundaries and tracks to the cursor's epoch.
func (m *Machine) updateEpochRange() {
	epoch := m.getEpoch()
	if m.findBoundary(epoch) != nil {
		return
	}
	firstEpoch := dutytable.GetPreviousEpoch(epoch)
	m.tracks = slices.DeleteFunc(m.tracks, func(t *track) bool {
		if t.epoch < epoch {
			m.resetJob(&t.fetchJob)
		}
		return t.epoch < firstEpoch || (t.Boundary < firstEpoch && !m.rekeyTrack(t))
	})
	for len(m.boundaries) > 0 && m.boundaries[0].epoch < firstEpoch {
		for index := range m.upstreams {
			m.resetJob(&m.boundaries[0].reports[index].probeJob)
		}
		m.boundaries = slices.Delete(m.boundaries, 0, 1)
	}
	for boundaryEpoch := firstEpoch + duty.Epoch(len(m.boundaries)); boundaryEpoch <= epoch; boundaryEpoch++ {
		b := &boundary{epoch: boundaryEpoch, reports: make([]report, len(m.upstreams))}
		m.boundaries = append(m.boundaries, b)
		for _, node := range m.upstreams {
			b.reports[node.index].settleAfter = node.stream.branchSwitchEnd
			if node.lastHead.receivedElapsed+m.getLeaseDuration() > m.now.Elapsed {
				m.reportHeadRoot(node, b)
				m.reportReplacedRoot(node, b)
			}
		}
	}
	m.addTracks(epoch)
}

// addTracks adds the missing tracks of epoch and of the next one, and replaces those of another fork schedule.
func (m *Machine) addTracks(epoch duty.Epoch) {
	m.tracks = slices.DeleteFunc(m.tracks, func(t *track) bool {
		isObsolete := t.epoch >= epoch && t.Dependency != dutytable.GetDependency(m.spec, t.endpoint, t.epoch)
		if isObsolete {
			m.resetJob(&t.fetchJob)
		}
		return isObsolete
	})
	for _, trackEpoch := range [...]duty.Epoch{epoch, epoch + 1} {
		for endpoint := range dutyset.EndpointCount {
			if d := dutytable.GetDependency(m.spec, endpoint, trackEpoch); d.Exists && d.Boundary <= epoch && m.findTrack(endpoint, trackEpoch) == nil {
				m.tracks = append(m.tracks, &track{endpoint: endpoint, epoch: trackEpoch, Dependency: d})
			}
		}
	}
}

// rekeyTrack keeps a past epoch's set answerable once its boundary is no longer probed. The next boundary's block
// descends from it, so the set is canonical for as long as that block is. It reports whether both were verified
// on one branch.
func (m *Machine) rekeyTrack(t *track) bool {
	own, next := m.findBoundary(t.Boundary), m.findBoundary(t.Boundary+1)
	if !t.isUsable() || !m.isVerified(own) || !m.isVerified(next) {
		return false
	}
	for index := range m.upstreams {
		if earlier, later := &own.reports[index], &next.reports[index]; earlier.root == own.root && later.root == next.root && areOnOneBranch(earlier, later) {
			t.Boundary, t.keyRoot = next.epoch, next.root
			return true
		}
	}
	return false
}

// updateTracks applies the roots in use and the validator list to each track.
func (m *Machine) updateTracks() {
	for _, t := range m.tracks {
		b := m.findBoundary(t.Boundary)
		if b.root != t.fetchRoot && !t.fetchRoot.IsZero() && !t.IsRootless {
			m.resetJob(&t.fetchJob)
		}
		t.fetchRoot = b.root
		m.releaseHeldSet(t)
		m.reuseSyncSet(t)
		if t.v1Source != nil {
			m.keyV1Set(t)
		}
		if t.set == nil || (!t.IsRootless && !b.canFire(t.keyRoot)) {
			if t.isUsable() {
				m.startRefetchBurst()
			}
			t.usableSince = 0
			continue
		}
		if t.usableSince == 0 {
			t.usableSince, t.hasBeenUsable, t.v1Source = m.now.Elapsed, true, nil
		}
		if registry := m.validators.registry; t.coveredRegistry != registry {
			t.coveredRegistry, t.isComplete = registry, t.set.CoversRegistry(registry)
		}
	}
}

// keyV1Set keys a v1 proposer response of epoch e by R(e-1), on which proposers depend after Fulu. The response
// names R(e) or the head, so it is accepted once the R(e-1) on that block's branch is known.
func (m *Machine) keyV1Set(t *track) {
	var root duty.Root
	if head := &t.v1Source.lastHead; head.Block == t.keyRoot || head.getRoot(m.spec, t.epoch) == t.keyRoot {
		root = head.getRoot(m.spec, t.Boundary)
	}
	if root.IsZero() {
		root = m.findProbedAncestor(t.v1Source, t.epoch, t.keyRoot)
	}
	if !root.IsZero() {
		t.keyRoot, t.set, t.v1Source = root, t.set.ReplaceDependentRoot(root), nil
	}
}

// findProbedAncestor returns the node's R(epoch-1) if the node has held it together with root as R(epoch).
// Otherwise it returns zero and requests the probes that can show this.
func (m *Machine) findProbedAncestor(node *upstreamNode, epoch duty.Epoch, root duty.Root) duty.Root {
	b := m.findBoundary(epoch)
	if b == nil || b.reports[node.index].root != root || m.findBoundary(epoch-1) == nil {
		return duty.Root{}
	}
	earlier, later := &m.findBoundary(epoch - 1).reports[node.index], &b.reports[node.index]
	if areOnOneBranch(earlier, later) {
		return earlier.root
	}
	bothHeldOrder := max(earlier.heldOrder, later.heldOrder)
	earlier.recheckOrder, later.recheckOrder = max(earlier.recheckOrder, bothHeldOrder+1), max(later.recheckOrder, bothHeldOrder+1)
	return duty.Root{}
}
