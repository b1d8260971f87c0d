package core

import (
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core/chainview"
	"bifrost.internal/dutyd/internal/core/dispatch"
	"bifrost.internal/dutyd/internal/core/quorum"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/exchange"
)

// A lookup and a sync committee are rootless: their responses have no dependent root. They are attributed to their
// upstream's branch, so they are used only if it wins the vote on the root of the current epoch's attestations.
func (m *Machine) receiveLookup(attempt *dispatch.Attempt, registry *dutyset.Registry) {
	isOutdated := m.isLookupOutdated(&attempt.Request)
	if (isOutdated && !m.schedule.AcceptsOutdatedLookup()) ||
		slices.ContainsFunc(m.bufferedInputs, func(h bufferedInput) bool {
			return h.omissions != nil && h.upstream == attempt.Upstream && h.attempt.Registry == attempt.Registry
		}) {
		return // The response to a hedge needs no check of its own.
	}
	upstream, timeoutAt, request := attempt.Upstream, m.now.Elapsed.Add(chainview.AnswerTimeout), attempt.Request
	canApply := func() bool {
		// A probe can fail because no validator is confirmed yet, so a vote without any root is waited for only while
		// an answer is expected. The retries of that probe cause the step after timeoutAt.
		hasPendingUpstream := m.getPendingUpstreams() != 0 && m.now.Elapsed < timeoutAt
		isVoteWithoutRoot := len(m.votes) > 0 && m.getVotesFor() == 0 && !hasPendingUpstream
		needsNoVote := len(m.upstreams) == 1 || isVoteWithoutRoot
		return m.views.HasHead(upstream) && (needsNoVote || m.getVotesFor().Contains(upstream))
	}
	input := bufferedInput{upstream: upstream, since: m.now.Elapsed, attempt: attempt, isRootless: true, isReady: canApply}
	// The list can also change while the input is buffered.
	mergeIfOutdated := func() {
		if m.isLookupOutdated(&request) && m.schedule.MergeOutdatedLookup(registry, m.now.Elapsed) {
			m.schedule.RecordLookupSource(upstream)
		}
	}
	if isOutdated {
		input.apply = mergeIfOutdated
		m.applyOrBufferInput(input)
		return
	}
	check := m.newOmissionCheck(attempt, registry)
	if !m.advanceOmissionCheck(check) && !m.schedule.IsRenewal(attempt.Registry) {
		input.apply = func() {
			mergeIfOutdated()
			if m.schedule.ApplyLookupRows(&request, registry); m.schedule.GetRegistry() == registry {
				m.schedule.RecordLookupSource(upstream)
				request.Registry = registry
			}
		}
		m.applyOrBufferInput(input)
	}
	input.omissions = check
	input.check = &check.branchCheck
	input.isReady = func() bool { return m.advanceOmissionCheck(check) && canApply() }
	input.apply = func() {
		mergeIfOutdated()
		m.applyLookup(attempt, &request, check)
	}
	m.applyOrBufferInput(input)
}

func (m *Machine) isLookupOutdated(request *exchange.Request) bool {
	return request.Registry != m.schedule.GetRegistry() && !m.schedule.IsRenewal(request.Registry)
}

func (m *Machine) isOverAnEpochBehind(slot, reference duty.Slot) bool {
	return m.spec.EpochOf(slot)+1 < m.spec.EpochOf(reference)
}

// applyLookup applies the result of request. Any head that its upstream has shown since can have answered it.
func (m *Machine) applyLookup(attempt *dispatch.Attempt, request *exchange.Request, check *omissionCheck) {
	registry := check.registry
	headSlots := append([]duty.Slot{m.views.GetHead(attempt.Upstream).Slot}, check.headSlots...)
	epoch, sourceEpoch := m.spec.EpochOf(m.getSlot()), m.spec.EpochOf(slices.Min(headSlots))
	u := &m.upstreams[attempt.Upstream]
	if u.unconfirmedLookupCount > 0 || m.isOverAnEpochBehind(slices.Min(headSlots), slices.Max(headSlots)) {
		u.unconfirmedLookupCount = (u.unconfirmedLookupCount + 1) % minOmissionCount
	}
	switch {
	case m.schedule.IsRenewal(attempt.Registry):
		// The firer knows a validator's attestations by its index, so under another index its key could attest twice.
		m.firer.FenceReassignedKeys(registry.ListReassignedKeys(m.schedule.GetRegistry()))
		m.schedule.ApplyRenewal(registry, attempt.Upstream, epoch, sourceEpoch)
	case attempt.HasOvertaken, u.unconfirmedLookupCount > 0, check.isRefuted:
		m.schedule.ApplyOvertakingLookup(request, registry, epoch, sourceEpoch, m.now.Elapsed)
	default:
		m.schedule.ApplyLookup(request, registry, epoch, sourceEpoch)
	}
	if m.schedule.GetRegistry() == registry {
		m.schedule.RecordLookupSource(attempt.Upstream)
	}
}

// receiveSyncSet accepts a sync committee once its upstream has shown the chain and wins the vote. That proof does not
// cover one request that a proxy has sent to another chain, so the upstream must also repeat a committee that is not in
// use yet.
func (m *Machine) receiveSyncSet(attempt *dispatch.Attempt, set *dutyset.Set) {
	upstream, since := attempt.Upstream, m.now.Elapsed
	existing := m.schedule.FindSet(attempt.Endpoint, attempt.Epoch)
	if m.coversAllValidators(existing) && existing != nil && existing.HasSameSyncCommittee(set) {
		since = 0 // It only confirms the committee in use.
	}
	check := &branchCheck{since: m.now.Elapsed, dueAt: attempt.GetDueTime()}
	input := bufferedInput{upstream: upstream, since: since, attempt: attempt, isRootless: true}
	if m.schedule.NeedsSyncRepetition(attempt.Epoch, set) {
		isExpected := func(response *exchange.Response) bool { return set.AgreesOnSyncCommittee(response.Set) }
		check.queries[0] = checkQuery{request: attempt.Request, isExpected: isExpected, unanswered: 1}
		input.check = check
	}
	input.isReady = func() bool {
		if check.hasFailed {
			return true
		}
		return check.hasPassed() && m.getVotesFor().Contains(upstream) && m.votes[0].choice.IsDecided
	}
	input.apply = func() {
		if !check.hasFailed {
			m.schedule.AddSyncVote(attempt.Epoch, set, upstream, m.now.Elapsed)
		}
	}
	m.applyOrBufferInput(input)
}

// canChangeSyncCommittee reports whether event is a reorg that is deep enough to change a sync committee. A committee
// is fixed one period before its first epoch, and is fetched one epoch ahead.
func (m *Machine) canChangeSyncCommittee(event *exchange.Event) bool {
	if event.Kind != exchange.ChainReorg || m.spec == nil {
		return false
	}
	ancestorEpoch := m.spec.EpochOf(event.Slot - min(duty.Slot(event.Depth), event.Slot))
	return uint64(ancestorEpoch)+m.spec.EpochsPerSyncCommitteePeriod <= uint64(m.spec.EpochOf(m.getSlot()))
}

// recordClosedStream discards the rootless requests that are sent to upstream until it has shown the chain again. The
// address can be routed to another chain for less time than a proof takes. Only a close that follows the last one by
// exchange.RequestTimeout counts, so that a stream that keeps closing does not discard every slow response.
func (m *Machine) recordClosedStream(upstream int) {
	u := &m.upstreams[upstream]
	if u.streamClosedAt == 0 || m.now.Elapsed >= u.streamClosedAt.Add(exchange.RequestTimeout) {
		u.switchedAt, u.switchProvenAt = m.now.Elapsed, clock.Never
	}
	u.streamClosedAt = m.now.Elapsed
}

// precedesSwitchProof reports whether the first batch of attempt was requested before its upstream showed the chain
// after a closed stream.
func (m *Machine) precedesSwitchProof(attempt *dispatch.Attempt) bool {
	provenAt := m.upstreams[attempt.Upstream].switchProvenAt
	return provenAt != clock.Never && attempt.GetStartTime() < provenAt
}

// discardResponse reports whether the response to attempt is dropped because precedesSwitchProof holds, and records
// that. The repetition of a discarded request is not dropped: a lookup in many batches can take longer than every
// connection of the stream.
func (m *Machine) discardResponse(attempt *dispatch.Attempt) bool {
	u := &m.upstreams[attempt.Upstream]
	last := &u.discardedResponses[attempt.Kind]
	isRepetition := last.discardedAt != 0 && last.switchProvenAt <= attempt.GetStartTime() &&
		attempt.GetStartTime() < last.discardedAt.Add(exchange.RequestTimeout)
	if isRepetition || !m.precedesSwitchProof(attempt) {
		return false
	}
	last.switchProvenAt, last.discardedAt = u.switchProvenAt, m.now.Elapsed
	return true
}

// updateSwitchProofs records the first proof of each upstream that follows its closed stream.
func (m *Machine) updateSwitchProofs() {
	for upstream := range m.upstreams {
		if u := &m.upstreams[upstream]; u.switchProvenAt == clock.Never && m.identity.HasShownChain(upstream, u.switchedAt) {
			u.switchProvenAt = m.now.Elapsed
		}
	}
}

// applyVoteToRootlessData applies the last vote to the lookup and the sync committees.
func (m *Machine) applyVoteToRootlessData() {
	for upstream := 0; len(m.votes) > 0 && m.votes[0].replacedAt == m.now.Elapsed &&
		upstream < len(m.upstreams); upstream++ {
		if s := &m.upstreams[upstream].stream; s.state != streamOpen || s.silentSince != 0 {
			m.schedule.RepeatSyncVotes(upstream, m.now.Elapsed) // No event tells the depth of this reorg.
		}
	}
	m.schedule.RefetchFromOutvoted(m.now.Elapsed, m.getVotesFor(), m.getOutvotedUpstreams())
	m.syncVoteDeadline = m.schedule.ElectSyncCommittees(m.now.Elapsed, m.getVotesFor(), m.getPendingUpstreams())
}

// hasLostVote reports whether the vote is decided without the upstream's vote, and its view has no default vote.
func (m *Machine) hasLostVote(upstream int) bool {
	if len(m.votes) == 0 {
		return false
	}
	choice, state := &m.votes[0].choice, m.votes[0].election.Reports[upstream].LeaseState
	hasDefaultVote := state != chainview.Leased && state != chainview.Unreachable
	return choice.IsDecided && !choice.VotesFor.Contains(upstream) && !hasDefaultVote
}

// getOutvotedUpstreams returns the upstreams that have lost the vote with another final root, and so are not only
// behind.
func (m *Machine) getOutvotedUpstreams() (upstreams quorum.UpstreamSet) {
	for upstream := 0; len(m.votes) > 0 && upstream < len(m.upstreams); upstream++ {
		report := &m.votes[0].election.Reports[upstream]
		hasOtherFinalRoot := report.IsFinal && report.Root != m.votes[0].choice.Root
		if m.hasLostVote(upstream) && report.LeaseState == chainview.Leased && hasOtherFinalRoot {
			upstreams |= 1 << upstream
		}
	}
	return upstreams
}

// getPendingUpstreams returns the upstreams whose first root of the current epoch's attestations is expected.
func (m *Machine) getPendingUpstreams() (upstreams quorum.UpstreamSet) {
	for upstream := 0; len(m.votes) > 0 && upstream < len(m.upstreams); upstream++ {
		if m.isFirstRootPending(upstream, &m.votes[0]) {
			upstreams |= 1 << upstream
		}
	}
	return upstreams
}
