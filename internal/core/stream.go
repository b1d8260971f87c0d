package core

import (
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/exchange"
)

const (
	// firstStreamTimeout is how long the first request for an upstream's identity waits for its event stream.
	firstStreamTimeout = 300 * time.Millisecond
	maxEarlyEventCount = 16
)

type streamPhase uint8

const (
	streamClosed streamPhase = iota
	streamConnecting
	streamOpen
)

// streamState is the connection to an upstream's event stream.
type streamState struct {
	phase  streamPhase
	topics exchange.TopicNegotiation
	// firstOpenDeadline is firstStreamTimeout after the first attempt, on the monotonic clock.
	firstOpenDeadline time.Duration
	// earlyEvents holds the connection's last events from before its chain was known.
	earlyEvents []exchange.Event
	// openedOrder is when the stream last opened.
	openedOrder uint64
	// announcedSlot is the head slot in the last event.
	announcedSlot duty.Slot
	// branchSwitchEnd is branchSwitchDelay after the last chain_reorg, on the monotonic clock.
	branchSwitchEnd time.Duration
	// isAbandoned is true if the machine has closed the stream for its silence.
	isAbandoned bool
	reconnect   job
	// silentSince is when a health response showed a head that the stream has not announced. Zero means never.
	silentSince time.Duration
}

// awaitFirstStream opens the node's stream at the start, and reports whether it is still awaited. An identity that is
// read while the stream is open need not be read again for its events. See identifyRoot.
func (m *Machine) awaitFirstStream(node *upstreamNode) bool {
	stream := &node.stream
	if stream.firstOpenDeadline == 0 {
		stream.firstOpenDeadline = m.now.Monotonic + firstStreamTimeout
		m.maintainStream(node)
	}
	return stream.phase == streamConnecting && !m.waitUntil(stream.firstOpenDeadline)
}

// applyEarlyEvents applies the events of each upstream whose chain has become known. Its duty endpoints can still serve
// the branch that those events have replaced.
func (m *Machine) applyEarlyEvents() {
	for _, node := range m.upstreams {
		if m.spec != nil && !node.needsSpec {
			for _, event := range node.stream.earlyEvents {
				m.applyStreamEvent(event)
			}
			node.stream.earlyEvents = nil
		}
	}
}

// maintainStream reconnects a closed stream, and closes one that has stopped announcing new heads.
func (m *Machine) maintainStream(node *upstreamNode) {
	stream := &node.stream
	switch {
	case stream.phase == streamClosed && m.waitUntil(stream.reconnect.retryAt):
		stream.phase, stream.silentSince, stream.isAbandoned = streamConnecting, 0, false
		m.effects.OpenStreams = append(m.effects.OpenStreams, stream.topics.GetSubscription(node.index))
	case stream.phase != streamClosed && stream.silentSince != 0 && m.waitUntil(stream.silentSince+3*m.spec.SlotDuration):
		stream.silentSince, stream.isAbandoned = 0, true
		stream.topics.ObserveSilence()
		m.effects.CloseStreams = append(m.effects.CloseStreams, node.index)
	}
}

func (m *Machine) applyStreamEvent(event exchange.Event) {
	node := m.upstreams[event.Upstream]
	node.stream.topics.ObserveEvent(&event)
	switch {
	case event.Kind == exchange.StreamOpened:
		isReconnect := node.stream.openedOrder != 0
		node.stream.phase, node.stream.openedOrder = streamOpen, m.advanceOrder()
		if isReconnect {
			m.recheckSpec(node, node.stream.openedOrder)
		}
		m.recheckRoots(node)
	case event.Kind == exchange.StreamClosed:
		m.applyStreamClosed(node, event)
	case node.needsSpec || m.spec == nil:
		if node.stream.earlyEvents = append(node.stream.earlyEvents, event); len(node.stream.earlyEvents) > maxEarlyEventCount {
			node.stream.earlyEvents = node.stream.earlyEvents[1:]
		}
		m.unsettleContradictedReports(node, event)
		m.recheckRoots(node)
	case !isSameChain(node.spec, m.spec):
		m.recheckRoots(node)
	case event.Kind == exchange.Head:
		node.stream.silentSince, node.stream.reconnect = 0, job{}
		copy(node.recentHeads[1:], node.recentHeads[:])
		node.recentHeads[0] = event
		m.applyHead(node, event)
	case event.Kind == exchange.ChainReorg:
		m.applyChainReorg(node, event)
	}
}

func (m *Machine) applyStreamClosed(node *upstreamNode, event exchange.Event) {
	stream := &node.stream
	wasOpen := stream.phase == streamOpen
	stream.phase, stream.earlyEvents, node.lastError = streamClosed, nil, event.Err
	m.delayRetry(&stream.reconnect)
	stream.reconnect.retryAt = max(stream.reconnect.retryAt, m.now.Monotonic+m.addJitter(min(event.RetryAfter, maxRetryAfter)))
	if !wasOpen {
		return
	}
	if isSameChain(node.spec, m.spec) && node.specOrder >= node.recheckSpecOrder {
		node.chainOrder = m.advanceOrder() // One connection leads to one node.
	}
	node.needsSpec, node.specParts = true, specParts{} // The address may now lead to a different node.
	m.recheckRoots(node)
	if m.spec != nil && !node.lease.acceptsEvents {
		m.forgetEvents(node)
	}
	if stream.isAbandoned {
		return // Probes have been renewing the leases without this stream.
	}
	if !slices.ContainsFunc(m.upstreams, func(other *upstreamNode) bool { return other.stream.phase == streamOpen && m.isVoter(other) }) && m.isEligible(node) {
		m.endLeases()
	}
}
