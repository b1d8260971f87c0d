package core

import (
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/core/identity"
)

// A root is opaque, so a duty response cannot show that it names the root of the right boundary. A root is tested once
// a header, a head event or the store does.
//
// Invariant: an untested root is usable only while no evidence is against it, and no test is expected.

// needsRootTest reports whether the root in use of v is unusable until it is tested.
func (m *Machine) needsRootTest(v *rootVote) bool {
	root := v.choice.Root
	if root.IsZero() || m.isInEpochBefore(v.boundary, root) {
		return false
	}
	isUnconfirmed, firstSlot := m.hasRefutedClaim(), m.spec.FirstSlot(v.boundary)
	for upstream := range m.upstreams {
		if headRoot, _ := m.blocks.FindLastBefore(m.views.GetHead(upstream).Block, firstSlot, 1<<upstream); headRoot == root {
			return false
		}
		if report := &v.election.Reports[upstream]; report.Root == root {
			isUnconfirmed = isUnconfirmed || report.IsInconsistent || m.views.IsFirstHeadPending(upstream)
		}
	}
	return isUnconfirmed
}

// isInEpochBefore reports whether root, which precedes boundary, is known not to precede the previous boundary too.
func (m *Machine) isInEpochBefore(boundary duty.Epoch, root duty.Root) bool {
	return boundary == 0 || m.blocks.FindEndSlot(root) > m.spec.FirstSlot(boundary-1)
}

// isRootOfBoundary reports whether the epoch of root or a duty response shows that root belongs to boundary. A head
// event alone does not, because it can exchange its two roots.
func (m *Machine) isRootOfBoundary(boundary duty.Epoch, root duty.Root) bool {
	if m.isInEpochBefore(boundary, root) {
		return m.blocks.FindEndSlot(root) <= max(m.spec.FirstSlot(boundary), 1)
	}
	return slices.ContainsFunc(m.upstreams, func(u upstreamState) bool {
		return u.eventRoots.getServedRoot(boundary) == root
	})
}

// hasRefutedClaim reports whether an upstream has reported an incorrect root, and no tested one since. That counts
// against all upstreams, because they often run the same software.
func (m *Machine) hasRefutedClaim() bool {
	return slices.ContainsFunc(m.upstreams, func(u upstreamState) bool { return u.claimsUnconfirmedUntil != 0 })
}

// expireRefutedClaims ends that state after two epochs, when both roots are new: an upstream without events and headers
// has no other way to recover. Some upstream must also have been available for a lease, in which an event can test the
// roots. That need not be the refuted one, which may never return.
func (m *Machine) expireRefutedClaims() {
	if m.views == nil {
		return
	}
	availableSince := m.now.Elapsed
	for upstream := range m.upstreams {
		u := &m.upstreams[upstream]
		if u.isDisconnected || u.hasFailedHead || m.identity.GetState(upstream) != identity.Matching {
			u.unavailableAt = m.now.Elapsed
		}
		availableSince = min(availableSince, u.unavailableAt)
	}
	twoEpochs := 2 * time.Duration(m.spec.SlotsPerEpoch) * m.spec.SlotDuration
	testEnd := max(availableSince, m.resumeAt).Add(m.views.GetLeaseDuration())
	for upstream := range m.upstreams {
		if u := &m.upstreams[upstream]; m.now.Elapsed >= max(u.claimsUnconfirmedUntil.Add(twoEpochs), testEnd) {
			u.claimsUnconfirmedUntil = 0
		}
	}
}

// restoreRefutedClaim follows a start or a reload. The store does not say which upstream had the refuted claim.
func (m *Machine) restoreRefutedClaim() {
	for upstream := 0; upstream < len(m.upstreams) && m.savedState.HasRefutedClaim; upstream++ {
		m.upstreams[upstream].claimsUnconfirmedUntil = m.now.Elapsed
	}
}
