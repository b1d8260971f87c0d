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
	// attempt is the request that the input answers, or nil.
	attempt *dispatch.Attempt
	// isReady is set for data that names no root, and that no vote can therefore correct. It adds a condition.
	isReady func() bool
	apply   func()
}

// admitInput applies input now if it can, and otherwise holds it. It returns false if the input is still held.
func (m *Machine) admitInput(input heldInput) bool {
	input.receivedAt = m.now.Elapsed
	m.held = append(m.held, input)
	m.releaseHeldInputs()
	return !slices.ContainsFunc(m.held, func(h heldInput) bool { return h.receivedAt == m.now.Elapsed })
}

// releaseHeldInputs applies, in order, the held inputs that are ready, and drops those of another chain or that have
// timed out. It reports whether it has applied any.
func (m *Machine) releaseHeldInputs() (hasApplied bool) {
	m.held = slices.DeleteFunc(m.held, func(h heldInput) bool {
		if h.isReady != nil && h.attempt.SentAt < m.upstreams[h.upstream].unobservedUntil {
			return true
		}
		if m.identity.HasShownChain(h.upstream, h.since) && (h.isReady == nil || h.isReady()) {
			h.apply()
			hasApplied = true
			return true
		}
		return m.identity.GetState(h.upstream) == identity.Foreign || m.now.Elapsed >= h.receivedAt.Add(exchange.RequestTimeout)
	})
	return hasApplied
}

// admitEvent admits an event of the connection that opened at openedAt. One connection leads to one node, so a known
// block in any of its events proves the chain of all.
func (m *Machine) admitEvent(event *exchange.Event, openedAt clock.Instant) {
	upstream, receivedAt := event.Upstream, m.now.Elapsed
	if !m.identity.HasShownChain(upstream, openedAt) && (m.isRootKnown(event.PreviousRoot) || m.isRootKnown(event.CurrentRoot) || m.isRootKnown(event.OldHead)) {
		m.identity.MarkShown(upstream, openedAt)
	}
	if !m.admitInput(heldInput{upstream: upstream, since: openedAt, apply: func() { m.applyHeadEvent(event, receivedAt) }}) && m.views != nil {
		m.views.EndLeases(upstream, receivedAt)
	}
}

// findProofNeed returns the time from which a genesis request would release the upstream's oldest held input, or zero.
func (m *Machine) findProofNeed(upstream int) clock.Instant {
	for index := range m.held {
		if h := &m.held[index]; h.upstream == upstream && h.since > m.identity.GetShownTime(upstream) {
			return h.since
		}
	}
	return 0
}

// excludeHeldSources removes the sources of a need that a held response is about to satisfy. It returns when that
// changes without an input.
func (m *Machine) excludeHeldSources(need *dispatch.Need) clock.Instant {
	next := clock.Never
	for index := range m.held {
		h := &m.held[index]
		if a := h.attempt; a != nil && a.Kind == need.Request.Kind && a.Endpoint == need.Request.Endpoint && a.Epoch == need.Request.Epoch && a.Scope == need.Scope {
			exclusiveUntil := h.receivedAt.Add(chainview.AnswerTimeout)
			need.Sources = slices.DeleteFunc(need.Sources, func(upstream int) bool { return upstream == h.upstream || m.now.Elapsed < exclusiveUntil })
			next = next.GetNext(m.now.Elapsed, exclusiveUntil)
		}
	}
	return next
}
