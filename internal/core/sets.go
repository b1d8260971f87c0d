package core

import (
	"fmt"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/core/blocktree"
	"bifrost.internal/dutyd/internal/core/chainview"
	"bifrost.internal/dutyd/internal/core/dispatch"
	"bifrost.internal/dutyd/internal/core/dutytable"
	"bifrost.internal/dutyd/internal/core/quorum"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/exchange"
)

// receiveSet adds a set under the root that it names, unless its upstream's headers refute that root.
func (m *Machine) receiveSet(attempt *dispatch.Attempt, response *exchange.Response) {
	upstream, set := attempt.Upstream, response.Set
	dependency := dutytable.GetDependency(m.spec, attempt.Endpoint, attempt.Epoch)
	switch {
	case dependency.IsRootless && m.mayLackCommittee(attempt, set):
		return
	case dependency.IsRootless:
		m.receiveSyncSet(attempt, set)
		return
	case m.findVote(dependency.Boundary) == nil,
		m.mayBePredictedProposerSet(attempt, set) && set.DependentRoot != attempt.Root:
		return
	case response.ProposerV1 && dependency.Boundary < attempt.Epoch:
		m.receiveV1ProposerSet(attempt, set)
		return
	case attempt.Endpoint == dutyset.PTCEndpoint && dependency.Boundary == attempt.Epoch:
		m.receiveForkPTCSet(attempt, set)
		return
	}
	claim := m.newClaim(attempt, dependency.Boundary, set.DependentRoot)
	// Before the upstream has a block of the epoch, proposers without lookahead can be a prediction.
	if dependency.Boundary < attempt.Epoch || m.views.GetHead(upstream).Slot >= m.spec.FirstSlot(attempt.Epoch) {
		// A known root that the upstream's head contradicts can be incorrect, and a reorg could return to it.
		if m.recordRootMismatch(attempt, dependency.Boundary, set.DependentRoot) && m.isRootKnown(set.DependentRoot) {
			m.receiveRoot(claim)
			return
		}
		m.receiveRoot(claim)
	}
	if !m.reportsPreviousRoot(attempt, set) || set.DependentRoot == attempt.Root {
		m.receiveClaimedSet(claim, set, m.spec.FirstSlot(dependency.Boundary))
	}
}

// receiveClaimedSet adds set once claim is confirmed, if its root precedes endSlot. Where that is before the boundary
// of claim, the root's header must show it.
func (m *Machine) receiveClaimedSet(claim *rootClaim, set *dutyset.Set, endSlot duty.Slot) {
	attempt := claim.attempt
	isReady := func() bool {
		_, isKnown := m.blocks.FindHeader(claim.root)
		needsHeader := !isKnown && endSlot < m.spec.FirstSlot(claim.boundary)
		isPending := needsHeader && m.requestHeader(attempt.Upstream, claim.root)
		return m.decideClaim(claim) && !isPending
	}
	apply := func() {
		header, _ := m.blocks.FindHeader(claim.root)
		if claim.verdict == blocktree.Confirmed && header.Slot < max(endSlot, 1) {
			m.addSet(attempt, set)
		}
	}
	if isReady() {
		apply()
		return
	}
	m.applyOrBufferInput(bufferedInput{
		upstream: attempt.Upstream, attempt: attempt, check: claim.check, isReady: isReady, apply: apply,
	})
}

// addSet adds a set whose DependentRoot is the root that it depends on. For v1 proposers, the schedule tests that.
func (m *Machine) addSet(attempt *dispatch.Attempt, set *dutyset.Set) {
	switch {
	case m.rejectEmptyCommittee(attempt, set):
	case isEmptyPayloadCommittee(attempt, set) && m.schedule.FindSet(attempt.Endpoint, attempt.Epoch) == nil:
		m.schedule.AddSet(attempt.Endpoint, attempt.Epoch, set, false) // It has had its own confirmation.
	default:
		m.schedule.AddRowVote(&attempt.Request, set, attempt.IsProposerV1(), m.now.Elapsed)
	}
}

// recordMissingRows tells the vote on rows not to wait for an upstream that has answered without the expected ones.
func (m *Machine) recordMissingRows(attempt *dispatch.Attempt, response *exchange.Response, advice exchange.Advice) {
	if attempt.Kind != exchange.FetchDuties || advice == exchange.Continue {
		return
	}
	hasExpectedRoot := !attempt.Root.IsZero() && !response.ProposerV1
	if response.Err != nil || (hasExpectedRoot && response.Set.DependentRoot != attempt.Root) {
		m.schedule.RecordMissingRows(&attempt.Request)
	}
}

// listRowSources returns the upstreams that can be expected to answer request, which is for a set that names its root,
// and the result of listEmptyCommitteeSources.
func (m *Machine) listRowSources(request *exchange.Request) (upstreams, emptySources quorum.UpstreamSet) {
	v := m.findVote(m.getRequestBoundary(request))
	for upstream := 0; v != nil && upstream < len(m.upstreams); upstream++ {
		isRateLimited := m.now.Elapsed < m.upstreams[upstream].rateLimitedUntil
		isAnswering := !m.dispatcher.IsUnresponsive(upstream) && !isRateLimited
		if isAnswering && (m.mayBeSource(upstream, v) || m.mayImportRoot(upstream, v, request.Epoch)) {
			upstreams |= 1 << upstream
		}
	}
	return upstreams, m.listEmptyCommitteeSources(request)
}

// mayImportRoot reports whether the upstream can be healthy, and import the root of v later than the others. In a deep
// reorg it votes only on the earlier boundary until then. The duties of epoch do not wait for one that lacks two blocks
// before the boundary, unless that epoch is still ahead.
func (m *Machine) mayImportRoot(upstream int, v *rootVote, epoch duty.Epoch) bool {
	report := &v.election.Reports[upstream]
	hasVote := (v.choice.Voters | m.votes[0].choice.Voters).Contains(upstream)
	isBehind := !report.IsFinal && m.views.GetHead(upstream).Slot+1 < m.getNewestHead(v.choice.VotesFor).Slot
	if isBehind && epoch <= m.getEpoch() {
		return false
	}
	return hasVote && report.LeaseState != chainview.Unreachable
}

// canConfirmRows reports whether the upstream is asked for its vote on a set that is in use under the root of v. That
// request would add to an overload, and each further incorrect root would extend the conflict of the untested ones.
func (m *Machine) canConfirmRows(upstream int, v *rootVote) bool {
	u := &m.upstreams[upstream]
	m.tasks.deadline = m.tasks.deadline.GetNext(m.now.Elapsed, u.rateLimitedUntil)
	return v.choice.VotesFor.Contains(upstream) && m.now.Elapsed >= u.rateLimitedUntil && u.claimsUnconfirmedUntil == 0
}

// mayBeSource reports whether the upstream answers and holds the root of v, or has yet to report its first root.
func (m *Machine) mayBeSource(upstream int, v *rootVote) bool {
	isSource := m.canFetchFrom(upstream, v) && v.election.Reports[upstream].LeaseState != chainview.Unreachable
	return isSource || m.isFirstRootPending(upstream, v)
}

// mayBePredictedProposerSet reports whether set, which can be nil, holds proposers without lookahead under the previous
// boundary's root. That is what an upstream answers before the epoch starts on its clock, whichever blocks it has, and
// also later if the previous epoch is empty.
func (m *Machine) mayBePredictedProposerSet(attempt *dispatch.Attempt, set *dutyset.Set) bool {
	if set == nil || attempt.Endpoint != dutyset.ProposerEndpoint {
		return false
	}
	// While the upstreams are split, each predicts from the root of its own branch.
	isOwnRoot := set.DependentRoot == m.views.GetUpstreamRoot(attempt.Upstream, attempt.Epoch-1).Root
	return m.getRequestBoundary(&attempt.Request) == attempt.Epoch && (isOwnRoot || m.reportsPreviousRoot(attempt, set))
}

// reportsPreviousRoot reports whether set names the root in use of the boundary before its own. Unless that root is
// expected, the rows need not be of it, and a reorg that empties the epoch in between would make the name match.
func (m *Machine) reportsPreviousRoot(attempt *dispatch.Attempt, set *dutyset.Set) bool {
	previous := m.findVote(m.getRequestBoundary(&attempt.Request) - 1)
	return previous != nil && set.DependentRoot == previous.choice.Root
}

// recordRootMismatch records and reports whether an upstream's duty endpoints contradict its own head.
func (m *Machine) recordRootMismatch(attempt *dispatch.Attempt, boundary duty.Epoch, root duty.Root) bool {
	viewRoot := m.views.GetUpstreamRoot(attempt.Upstream, boundary).Root
	isMismatch := viewRoot == attempt.Root && viewRoot != root && !viewRoot.IsZero()
	if isMismatch {
		err := fmt.Errorf("%s duties of epoch %d name dependent root %s, but the node's head names %s",
			attempt.Endpoint, attempt.Epoch, root, viewRoot)
		m.upstreams[attempt.Upstream].lastFailure = failure{err, attempt.Kind, attempt.Endpoint, m.now.Elapsed}
	}
	return isMismatch
}
