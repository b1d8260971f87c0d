package core

import (
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/core/dispatch"
	"bifrost.internal/dutyd/internal/core/identity"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/exchange"
)

// A root is opaque, so a duty response cannot show that it names the root of the right boundary. A root is tested once
// a header, a head event or the store does.
//
// Invariant: an untested root is usable only while no evidence is against it, no test is expected, and the request for
// the block by its slot has not refuted it. That request can reach another backend, so its answer is not added to the
// block tree, and ends no other conflict.

// needsRootTest reports whether the root in use of v is unusable until it is tested.
func (m *Machine) needsRootTest(v *rootVote) bool {
	root := v.choice.Root
	// An upstream that has named an incorrect root in a response can do so in an event too.
	v.needsBoundaryRoot = v.hasRefutedRoot && root != v.unrefutedRoot
	if root.IsZero() || v.needsBoundaryRoot || m.isInEpochBefore(v.boundary, root) {
		return v.needsBoundaryRoot
	}
	isUnconfirmed, firstSlot := m.hasRefutedClaim(), m.spec.FirstSlot(v.boundary)
	for upstream := range m.upstreams {
		if headRoot, _ := m.blocks.FindLastBefore(m.views.GetHead(upstream).Block, firstSlot, 1<<upstream); headRoot == root {
			v.unrefutedRoot = root // The next head can lack that link.
			return false
		}
		if report := &v.election.Reports[upstream]; report.Root == root {
			isUnconfirmed = isUnconfirmed || report.IsInconsistent || m.views.IsFirstHeadPending(upstream)
		}
	}
	v.needsBoundaryRoot = root != v.unrefutedRoot
	return isUnconfirmed || v.needsBoundaryRoot
}

// addBoundaryRootTasks asks the upstreams that hold an untested root for the last block before its boundary.
func (m *Machine) addBoundaryRootTasks() {
	for index := range m.votes {
		v := &m.votes[index]
		for upstream := 0; v.needsBoundaryRoot && upstream < len(m.upstreams); upstream++ {
			request := exchange.Request{
				Kind: exchange.FetchBoundaryRoot, Spec: m.spec, Epoch: v.boundary, BlockRoot: v.choice.Root,
				HeadSlot: m.views.GetHead(upstream).Slot,
			}
			m.addTask(newUpstreamTask(upstream, request, 0, 0, v.election.Reports[upstream].Root == v.choice.Root))
		}
	}
}

// applyBoundaryRoot ends the wait for the root of attempt, unless response names another block or is a failure that a
// retry can end.
func (m *Machine) applyBoundaryRoot(attempt *dispatch.Attempt, response *exchange.Response) {
	isUnrefuted := response.Err == nil && (response.Root.IsZero() || response.Root == attempt.BlockRoot)
	switch v := m.findVote(attempt.Epoch); {
	case v == nil:
	case isUnrefuted || response.IsUnsupported():
		v.unrefutedRoot = attempt.BlockRoot
	case response.Err == nil:
		v.hasRefutedRoot = true
	}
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
	if set := m.schedule.FindSet(dutyset.AttesterEndpoint, boundary+1); set != nil && set.DependentRoot == root {
		return true // A stored set is not requested again.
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
