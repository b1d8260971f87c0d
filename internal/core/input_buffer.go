package core

import (
	"slices"

	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core/chainview"
	"bifrost.internal/dutyd/internal/core/dispatch"
	"bifrost.internal/dutyd/internal/core/identity"
	"bifrost.internal/dutyd/internal/exchange"
)

// bufferedInput is an event or a response that references no known block. An upstream's address can be routed to a node
// of another chain at any time, so the input is applied only after a proof of the chain: a later genesis response of
// that upstream that matches this chain.
type bufferedInput struct {
	upstream int
	// since is the earliest time of that proof: when the connection opened, or when the response arrived.
	since      clock.Instant
	receivedAt clock.Instant
	// isProven is true once the proof has arrived.
	isProven bool
	// attempt is the request that the input answers, or nil.
	attempt *dispatch.Attempt
	// check is the branch check that the input waits for, or nil.
	check *branchCheck
	// omissions is the test that the omissions of a lookup wait for, or nil. It owns check.
	omissions *omissionCheck
	// isRootless is true for a lookup or a sync committee. It is dropped if its upstream loses the vote.
	isRootless bool
	// isEvent is true for an event of the stream.
	isEvent bool
	// isReady, unless nil, must also hold before apply.
	isReady func() bool
	apply   func()
}

// applyOrBufferInput applies input now if it can, and otherwise buffers it. It returns false if the input is still
// buffered.
func (m *Machine) applyOrBufferInput(input bufferedInput) bool {
	input.receivedAt = m.now.Elapsed
	m.bufferedInputs = append(m.bufferedInputs, input)
	m.flushBufferedInputs()
	return !slices.ContainsFunc(m.bufferedInputs, func(h bufferedInput) bool {
		return h.receivedAt == m.now.Elapsed && h.check == input.check
	})
}

// flushBufferedInputs applies, in order, the buffered inputs that are ready, and drops those of another chain or that
// have timed out. It reports whether it has applied any.
func (m *Machine) flushBufferedInputs() (hasApplied bool) {
	m.updateSwitchProofs()
	var remaining []bufferedInput
	for _, h := range m.bufferedInputs {
		if !h.isProven && m.identity.HasShownChain(h.upstream, h.since) {
			h.isProven = true
			if m.views != nil && h.receivedAt < m.now.Elapsed {
				m.views.RecordProof(h.upstream)
			}
		}
		switch {
		case h.isReady != nil && h.attempt != nil && h.attempt.SentAt < m.upstreams[h.upstream].chainUnverifiedUntil:
		case h.isRootless && (m.hasLostVote(h.upstream) || h.attempt.GetStartTime() < m.upstreams[h.upstream].otherChainAt ||
			m.discardResponse(h.attempt)):
		case m.identity.HasShownChain(h.upstream, h.since) && (h.isReady == nil || h.isReady()):
			h.apply()
			hasApplied = true
		case m.identity.GetState(h.upstream) != identity.Foreign &&
			(m.now.Elapsed < h.receivedAt.Add(exchange.RequestTimeout) || m.waitsForSyncRepetition(&h)):
			remaining = append(remaining, h)
		}
	}
	m.bufferedInputs = remaining
	return hasApplied
}

// waitsForSyncRepetition reports whether h is a sync committee of an epoch that has not ended, and its second response
// is outstanding. A request in many batches can take longer than exchange.RequestTimeout.
func (m *Machine) waitsForSyncRepetition(h *bufferedInput) bool {
	isDutyCheck := h.check != nil && h.check.queries[0].request.Kind == exchange.FetchDuties
	isOutstanding := isDutyCheck && !h.check.hasPassed() && !h.check.hasFailed
	return isOutstanding && h.attempt.Epoch >= m.getEpoch()
}

// receiveEvent accepts an event of the connection that opened at openedAt. All events of a connection come from one
// node, so one proof after openedAt covers them.
func (m *Machine) receiveEvent(event *exchange.Event, openedAt clock.Instant) {
	upstream, receivedAt := event.Upstream, m.now.Elapsed
	if !m.applyOrBufferInput(bufferedInput{
		upstream: upstream, since: openedAt, isEvent: true, apply: func() { m.applyHeadEvent(event, receivedAt) },
	}) && m.views != nil {
		m.views.ApplyBufferedEvent(event)
	}
}

// dropBufferedEvents must be called when the upstream's stream closes. A later proof of the chain can come from another
// node than these events did.
func (m *Machine) dropBufferedEvents(upstream int) {
	m.bufferedInputs = slices.DeleteFunc(m.bufferedInputs, func(h bufferedInput) bool {
		return h.upstream == upstream && h.isEvent
	})
}

// getGenesisRecheckTime returns the time from which a genesis request would release the upstream's oldest buffered
// input, or zero. The proof that follows a change of the stream is requested at once, so that the next probe and event
// need not wait.
func (m *Machine) getGenesisRecheckTime(upstream int) clock.Instant {
	for index := range m.bufferedInputs {
		if h := &m.bufferedInputs[index]; h.upstream == upstream && h.since > m.identity.GetShownTime(upstream) {
			return h.since
		}
	}
	u := &m.upstreams[upstream]
	// The proof of the first root usually covers the first connection too.
	isDue := u.switchedAt != 0 || m.getVotesFor().Contains(upstream)
	if isDue && !u.isDisconnected && max(u.switchedAt, u.stream.openedAt) > m.identity.GetShownTime(upstream) {
		// The result stays constant while a stream keeps closing, so that no close cancels the request.
		return max(u.switchedAt, 1)
	}
	return 0
}

// excludeBufferedSources removes the sources of a task that a buffered response is about to satisfy. It returns when
// that changes without an input.
func (m *Machine) excludeBufferedSources(task *dispatch.Task) clock.Instant {
	next := clock.Never
	for index := range m.bufferedInputs {
		h := &m.bufferedInputs[index]
		if h.attempt != nil && h.attempt.Satisfies(task) {
			exclusiveUntil := h.receivedAt.Add(chainview.AnswerTimeout)
			task.Sources = slices.DeleteFunc(task.Sources, func(upstream int) bool {
				return upstream == h.upstream || m.now.Elapsed < exclusiveUntil
			})
			next = next.GetNext(m.now.Elapsed, exclusiveUntil)
		}
	}
	return next
}
