package core

import (
	"slices"

	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core/chainview"
	"bifrost.internal/dutyd/internal/core/dispatch"
	"bifrost.internal/dutyd/internal/core/identity"
	"bifrost.internal/dutyd/internal/exchange"
)

// heldInput is an event or a response that names no known block. An address can start to lead to another chain's node
// at any time, so the input is applied only once its upstream has shown this chain again.
type heldInput struct {
	upstream int
	// since is the earliest time of that proof: when the connection opened, or when the response arrived.
	since      clock.Instant
	receivedAt clock.Instant
	// isProven is true once the proof has arrived.
	isProven bool
	// attempt is the request that the input answers, or nil.
	attempt *dispatch.Attempt
	// check is the branch check that the input awaits, or nil.
	check *branchCheck
	// omissions is the test that the omissions of a lookup await, or nil. It owns check.
	omissions *omissionCheck
	// isRootless is true for a lookup or a sync committee. It is dropped if its upstream loses the vote.
	isRootless bool
	// isEvent is true for an event of the stream.
	isEvent bool
	// isReady, unless nil, must also hold before apply.
	isReady func() bool
	apply   func()
}

// admitInput applies input now if it can, and otherwise holds it. It returns false if the input is still held.
func (m *Machine) admitInput(input heldInput) bool {
	input.receivedAt = m.now.Elapsed
	m.heldInputs = append(m.heldInputs, input)
	m.releaseHeldInputs()
	return !slices.ContainsFunc(m.heldInputs, func(h heldInput) bool {
		return h.receivedAt == m.now.Elapsed && h.check == input.check
	})
}

// releaseHeldInputs applies, in order, the held inputs that are ready, and drops those of another chain or that have
// timed out. It reports whether it has applied any.
func (m *Machine) releaseHeldInputs() (hasApplied bool) {
	m.updateSwitchProofs()
	var remaining []heldInput
	for _, h := range m.heldInputs {
		if !h.isProven && m.identity.HasShownChain(h.upstream, h.since) {
			if h.isProven = true; m.views != nil && h.receivedAt < m.now.Elapsed {
				m.views.NoteProof(h.upstream)
			}
		}
		switch {
		case h.isReady != nil && h.attempt != nil && h.attempt.SentAt < m.upstreams[h.upstream].chainUnverifiedUntil:
		case h.isRootless && (m.hasLostVote(h.upstream) || h.attempt.GetStartTime() < m.upstreams[h.upstream].otherChainAt ||
			m.voidResponse(h.attempt)):
		case m.identity.HasShownChain(h.upstream, h.since) && (h.isReady == nil || h.isReady()):
			h.apply()
			hasApplied = true
		case m.identity.GetState(h.upstream) != identity.Foreign &&
			(m.now.Elapsed < h.receivedAt.Add(exchange.RequestTimeout) || m.awaitsSyncRepetition(&h)):
			remaining = append(remaining, h)
		}
	}
	m.heldInputs = remaining
	return hasApplied
}

// awaitsSyncRepetition reports whether h is a sync committee of an epoch that has not ended, and its second response is
// outstanding. A request in many batches can outlast exchange.RequestTimeout.
func (m *Machine) awaitsSyncRepetition(h *heldInput) bool {
	return h.check != nil && h.check.questions[0].request.Kind == exchange.FetchDuties && !h.check.hasPassed() &&
		!h.check.hasFailed && h.attempt.Epoch >= m.getEpoch()
}

// admitEvent admits an event of the connection that opened at openedAt. All events of a connection come from one node,
// so one proof after openedAt covers them.
func (m *Machine) admitEvent(event *exchange.Event, openedAt clock.Instant) {
	upstream, receivedAt := event.Upstream, m.now.Elapsed
	if !m.admitInput(heldInput{
		upstream: upstream, since: openedAt, isEvent: true, apply: func() { m.applyHeadEvent(event, receivedAt) },
	}) && m.views != nil {
		m.views.ApplyHeldEvent(event)
	}
}

// dropHeldEvents follows the end of their connection. A later proof can come from another node than they did.
func (m *Machine) dropHeldEvents(upstream int) {
	m.heldInputs = slices.DeleteFunc(m.heldInputs, func(h heldInput) bool { return h.upstream == upstream && h.isEvent })
}

// getGenesisRecheckTime returns the time from which a genesis request would release the upstream's oldest held input,
// or zero. The proof that follows a change of the stream is requested at once, so that the next probe and event need
// not wait.
func (m *Machine) getGenesisRecheckTime(upstream int) clock.Instant {
	for index := range m.heldInputs {
		if h := &m.heldInputs[index]; h.upstream == upstream && h.since > m.identity.GetShownTime(upstream) {
			return h.since
		}
	}
	u := &m.upstreams[upstream]
	// The proof of the first root usually covers the first connection too.
	isDue := u.switchedAt != 0 || m.getSupporters().Contains(upstream)
	if isDue && !u.isDisconnected && max(u.switchedAt, u.stream.openedAt) > m.identity.GetShownTime(upstream) {
		// The result stays constant while a stream keeps closing, so that no close cancels the request.
		return max(u.switchedAt, 1)
	}
	return 0
}

// excludeHeldSources removes the sources of a need that a held response is about to satisfy. It returns when that
// changes without an input.
func (m *Machine) excludeHeldSources(need *dispatch.Need) clock.Instant {
	next := clock.Never
	for index := range m.heldInputs {
		h := &m.heldInputs[index]
		if h.attempt != nil && h.attempt.Satisfies(need) {
			exclusiveUntil := h.receivedAt.Add(chainview.AnswerTimeout)
			need.Sources = slices.DeleteFunc(need.Sources, func(upstream int) bool {
				return upstream == h.upstream || m.now.Elapsed < exclusiveUntil
			})
			next = next.GetNext(m.now.Elapsed, exclusiveUntil)
		}
	}
	return next
}
