package core

import (
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core/blocktree"
	"bifrost.internal/dutyd/internal/core/dispatch"
	"bifrost.internal/dutyd/internal/exchange"
)

// receiveParameters accepts a spec. One that differs from the upstream's last can be that of another chain's node.
func (m *Machine) receiveParameters(attempt *dispatch.Attempt, parameters *exchange.Parameters) {
	upstream := attempt.Upstream
	if !m.identity.ChangesMatchingSpec(upstream, parameters) {
		m.identity.ApplyParameters(upstream, parameters, attempt.SentAt)
		return
	}
	m.applyOrBufferInput(bufferedInput{upstream: upstream, since: m.now.Elapsed, attempt: attempt,
		isReady: func() bool { return true }, apply: func() {
			if !m.precedesSwitchProof(attempt) {
				m.identity.ApplyParameters(upstream, parameters, attempt.SentAt)
			}
		}})
}

// receiveHeader accepts a probe's first response. Its block is used as a root only if it is known, so a proof of the
// chain of any age suffices.
func (m *Machine) receiveHeader(attempt *dispatch.Attempt, header *exchange.HeadHeader) {
	upstream, sentAt, receivedAt := attempt.Upstream, attempt.SentAt, m.now.Counter
	isLinked := m.linkHeader(upstream, header)
	isEarly := m.spec != nil && header.Slot > m.getSlot()
	if !isLinked && isEarly && m.getGenesisRecheckTime(upstream) == 0 {
		// An early head ends the probe, so no root will ask for the proof. The clock must not wait for it.
		m.applyOrBufferInput(bufferedInput{upstream: upstream, since: m.now.Elapsed, apply: func() {}})
	}
	m.applyOrBufferInput(bufferedInput{upstream: upstream, attempt: attempt, apply: func() {
		if m.reportHeadToClock(clock.HeadReport{
			Upstream: upstream, Slot: header.Slot, SentAt: sentAt, Date: header.Date,
			BufferedDuration: m.now.Counter.Sub(receivedAt),
		}) {
			m.views.MarkProbeFailed(upstream)
			return
		}
		m.views.ApplyHeader(upstream, header, sentAt)
		m.upstreams[upstream].stream.compareHeader(header.Slot, sentAt, m.now.Elapsed)
	}})
}

// receiveRoot accepts the root that a duty response names, unless its upstream's headers refute it. An unknown root
// needs a later proof of the chain. A known one needs a proof since the stream closed, so that one upstream's root of
// another chain gains no second vote.
func (m *Machine) receiveRoot(c *rootClaim) {
	attempt, boundary, root := c.attempt, c.boundary, c.root
	upstream, sentAt, isProbe := attempt.Upstream, attempt.SentAt, attempt.Kind == exchange.ProbeRoot
	// From a head before both boundaries, one response replaces a root, and no final root contradicts another chain's.
	// So an unknown one is discarded like a lookup, and also by each later close of the stream.
	isUnknown := !m.isRootKnown(root)
	isDiscardable := isUnknown && m.views.HasHead(upstream) &&
		m.views.GetHead(upstream).Slot < m.spec.FirstSlot(m.getAttesterBoundary())
	isReplacement := isUnknown && m.views.GetUpstreamRoot(upstream, boundary).IsFinal
	input := bufferedInput{upstream: upstream, since: m.now.Elapsed, apply: func() {
		if c.verdict == blocktree.Refuted || (isReplacement && m.discardRoot(attempt)) {
			return
		}
		if !isDiscardable || (!m.precedesSwitchProof(attempt) && m.upstreams[upstream].streamClosedAt < sentAt) {
			m.advanceHeadToClaim(c)
			m.views.ApplyServedRoot(upstream, boundary, root, m.getFinalRoot(boundary), sentAt, isProbe)
		}
	}}
	if c.verdict == blocktree.Unknown {
		input.check = c.check
		input.isReady = func() bool { return m.decideClaim(c) }
	}
	if isProbe {
		input.attempt = attempt
	}
	if !isUnknown {
		u := &m.upstreams[upstream]
		input.since = u.switchedAt
		u.head.probed = u.head.latest
	}
	isNewRoot := isUnknown || root != m.views.GetUpstreamRoot(upstream, boundary).Root
	if !m.applyOrBufferInput(input) && isNewRoot && !c.isRefutedByLastHead {
		m.views.ApplyBufferedRoot(upstream, boundary, root, sentAt)
	}
}

// discardRoot reports whether the stream has closed since attempt was sent, so that its root and the proof can be of
// different nodes. One close per exchange.RequestTimeout counts, or else a stream that keeps closing would discard
// every response of a slow probe.
func (m *Machine) discardRoot(attempt *dispatch.Attempt) bool {
	u := &m.upstreams[attempt.Upstream]
	if attempt.SentAt < u.streamClosedAt &&
		(u.rootsDiscardedAt == 0 || u.streamClosedAt >= u.rootsDiscardedAt.Add(exchange.RequestTimeout)) {
		u.rootsDiscardedAt = u.streamClosedAt
	}
	return attempt.SentAt < u.rootsDiscardedAt
}
