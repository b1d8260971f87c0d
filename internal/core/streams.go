package core

import (
	"cmp"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core/chainview"
	"bifrost.internal/dutyd/internal/core/dispatch"
	"bifrost.internal/dutyd/internal/core/identity"
	"bifrost.internal/dutyd/internal/exchange"
)

// silentSlotCount is how long a stream stays open without an event after a probe has shown a block that it has omitted.
const silentSlotCount = 3

// maxHeadLeadSlots caps a head's slot. The start of a later one can overflow a time.Duration.
const maxHeadLeadSlots = 1 << 20

// maxBufferedInputCount bounds the inputs that wait for one upstream's proof of the chain. A further event closes the
// stream.
const maxBufferedInputCount = 256

type streamState uint8

const (
	streamClosed streamState = iota
	streamConnecting
	streamOpen
	// streamClosing lasts from the CloseStreams effect until the StreamClosed input.
	streamClosing
)

// stream is the connection to an upstream's events. It only saves probes, so nothing waits for it.
type stream struct {
	state   streamState
	topics  exchange.TopicNegotiation
	backoff dispatch.Backoff
	// startedAt is when the connection was requested, and openedAt when the last one opened.
	startedAt, openedAt clock.Instant
	// expectedSlot is the first slot whose block the connection must announce, or zero until a head is known.
	expectedSlot duty.Slot
	// silentSince is when a probe showed such a block, or zero if an event has come since.
	silentSince clock.Instant
	// err is why the last connection closed. It is nil if an event has come since.
	err error
}

// maintainStreams reconnects closed streams, and closes those that are silent or lead to another chain.
func (m *Machine) maintainStreams() {
	for index := range m.upstreams {
		switch s := &m.upstreams[index].stream; {
		case m.identity.GetState(index) == identity.Foreign:
			m.closeStream(index)
		case m.now.Elapsed < m.getStreamChangeTime(s):
		case s.state == streamClosed:
			s.markConnecting(m.now.Elapsed)
			m.effects.OpenStreams = append(m.effects.OpenStreams, s.topics.GetSubscription(index))
		default:
			s.topics.ObserveSilence()
			m.closeStream(index)
		}
	}
}

// getStreamChangeTime returns when the stream is to be opened or closed.
func (m *Machine) getStreamChangeTime(s *stream) clock.Instant {
	switch {
	case s.state == streamClosed:
		return s.backoff.GetRetryTime()
	case s.state == streamClosing || s.silentSince == 0:
		return clock.Never
	default:
		return s.silentSince.Add(silentSlotCount * m.spec.SlotDuration)
	}
}

func (m *Machine) getStreamDeadline() clock.Instant {
	next := clock.Never
	for index := range m.upstreams {
		next = next.GetNext(m.now.Elapsed, m.getStreamChangeTime(&m.upstreams[index].stream))
	}
	return next
}

func (m *Machine) closeStream(index int) {
	if s := &m.upstreams[index].stream; s.state == streamConnecting || s.state == streamOpen {
		s.state, m.effects.CloseStreams = streamClosing, append(m.effects.CloseStreams, index)
	}
}

func (s *stream) markConnecting(now clock.Instant) {
	s.state, s.startedAt = streamConnecting, now
	s.expectedSlot, s.silentSince = 0, 0
}

// observeBlock records that the stream has announced a block of slot, and so works.
func (s *stream) observeBlock(slot duty.Slot) {
	s.backoff, s.err = dispatch.Backoff{}, nil
	s.expectedSlot, s.silentSince = slot+1, 0
}

// compareHeader records a block that a probe, sent at sentAt, shows and the stream has not announced.
func (s *stream) compareHeader(slot duty.Slot, sentAt, now clock.Instant) {
	if s.expectedSlot != 0 && slot >= s.expectedSlot {
		s.silentSince = cmp.Or(s.silentSince, now)
	} else if s.expectedSlot == 0 && sentAt >= s.startedAt {
		s.expectedSlot = slot + 1
	}
}

func (m *Machine) applyStreamEvent(event *exchange.Event) {
	s := &m.upstreams[event.Upstream].stream
	if s.state != streamClosing { // Otherwise the next variant can already be selected.
		s.topics.ObserveEvent(event)
	}
	switch {
	case event.Kind == exchange.StreamClosed:
		if s.state == streamOpen {
			m.requestProbe(event)
		}
		// Probes replace the stream meanwhile, so a proxy that always refuses it gets few attempts.
		maxDelay := chainview.AnswerTimeout
		if m.views != nil {
			maxDelay = m.views.GetLeaseDuration()
		}
		s.backoff.AddFailure(m.now.Elapsed, m.random, event.RetryAfter, maxDelay)
		s.state, s.err = streamClosed, event.Err
	case event.Kind == exchange.StreamOpened && s.state == streamClosing:
	case event.Kind == exchange.StreamOpened:
		if s.openedAt != 0 {
			m.requestProbe(event)
			m.identity.RequestSpec(event.Upstream, m.now.Elapsed)
		} else if m.views != nil {
			m.views.RequestHead(event.Upstream) // The first probe can have preceded a reorg that the stream does not replay.
		}
		s.state, s.openedAt = streamOpen, m.now.Elapsed
	case m.identity.GetState(event.Upstream) == identity.Foreign:
	case m.countBufferedInputs(event.Upstream) >= maxBufferedInputCount:
		m.closeStream(event.Upstream)
		if m.views != nil {
			m.views.ApplyBufferedEvent(event)
		}
	default:
		s.observeBlock(event.Slot)
		m.receiveEvent(event, s.openedAt)
	}
}

func (m *Machine) countBufferedInputs(upstream int) (count int) {
	for index := range m.bufferedInputs {
		if m.bufferedInputs[index].upstream == upstream {
			count++
		}
	}
	return count
}

func (m *Machine) requestProbe(event *exchange.Event) {
	if m.views != nil {
		m.views.RecordStreamChange(event.Upstream, event.Kind == exchange.StreamClosed)
	}
}

// applyHeadEvent applies a head or chain_reorg event of this chain that arrived at receivedAt.
func (m *Machine) applyHeadEvent(event *exchange.Event, receivedAt clock.Instant) {
	if m.reportHeadToClock(clock.HeadReport{Upstream: event.Upstream, Slot: event.Slot}) {
		m.views.ApplyEarlyEvent(event, receivedAt)
		return
	}
	if !m.acceptEventRoots(event) {
		return
	}
	if event.Kind == exchange.ChainReorg {
		m.upstreams[event.Upstream].head.branch = nil
	}
	slotEnd := m.spec.SlotStart(event.Slot + 1)
	earliestEnd := max(min(m.now.GetInstant(m.now.Latest, slotEnd), receivedAt), 1)
	switch {
	case event.Kind == exchange.Head:
		m.views.ApplyHeadEvent(event, earliestEnd, m.now.GetInstant(m.now.Earliest, slotEnd))
	case receivedAt < m.resumeAt:
		m.views.ApplyReorgEvent(event, earliestEnd, earliestEnd)
	default:
		m.views.ApplyReorgEvent(event, m.now.Elapsed, earliestEnd)
	}
}

// reportHeadToClock gives the clock a head as evidence, and reports whether its slot has not started.
func (m *Machine) reportHeadToClock(report clock.HeadReport) (isEarly bool) {
	report.Slot = min(report.Slot, m.getSlot()+maxHeadLeadSlots)
	isEarly = m.clock.AddHead(report)
	m.rereadClock()
	return isEarly
}
