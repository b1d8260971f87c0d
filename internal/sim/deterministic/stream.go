package deterministic

import (
	"time"

	"bifrost.internal/dutyd/internal/exchange"
	"bifrost.internal/dutyd/internal/sim/beaconnode"
)

const maxEventDelay = 50 * time.Millisecond

// stream is one connection to an upstream's event stream. It delivers in FIFO order.
type stream struct {
	client           *process
	upstreamIndex    int
	view             beaconnode.View
	isOpen, isClosed bool
	// isContiguous is true if the stream has announced its head, so that a chain_reorg's depth is meaningful.
	isContiguous bool
	queue        []sentEvent
}

type sentEvent struct {
	exchange.Event
	sentAt       time.Time
	isContiguous bool
	// followsGap is true if the stream may have missed the upstream's previous head.
	followsGap bool
}

func (p *process) openStream(index int) {
	s, server := &stream{client: p, upstreamIndex: index}, p.upstreams[index]
	p.network.streams[index] = s
	p.scheduleAfter(p.random.drawDuration(0, maxEventDelay), func() {
		if !s.isClosed {
			server.streams = append(server.streams, s)
			s.advanceView(server.node.GetView(beaconnode.EndpointEvents, p.now))
		}
	})
}

func (s *stream) advanceView(next beaconnode.View) {
	previous := s.view
	s.view = next
	if !s.isOpen {
		s.acceptConnection()
		previous = next
	}
	switch {
	case !s.isOpen:
	case next.HasFault(beaconnode.FaultCutOff, beaconnode.FaultStreamDropped), next.HasFault(beaconnode.FaultOtherChain) != previous.HasFault(beaconnode.FaultOtherChain):
		s.closeStream(0)
	case next.Head.Root == previous.Head.Root:
	case next.HasFault(beaconnode.FaultStreamStalled, beaconnode.FaultHang):
		s.isContiguous = false
	default:
		s.announceHead(uint64(previous.Head.Slot - next.Chain.GetCommonAncestor(previous.Head, next.Head).Slot))
	}
}

func (s *stream) acceptConnection() {
	if failure, found := findConnectionFailure(&s.view); found {
		s.closeStream(failure.RetryAfter)
	} else if !s.view.HasFault(beaconnode.FaultHang) {
		s.isOpen = true
		s.sendEvent(exchange.Event{Kind: exchange.StreamOpened})
	}
}

func (s *stream) closeStream(retryAfter time.Duration) {
	if !s.isClosed {
		s.isClosed = true
		s.sendEvent(exchange.Event{Kind: exchange.StreamClosed, Err: errInjected, RetryAfter: retryAfter})
	}
}

func (s *stream) announceHead(reorgDepth uint64) {
	c, head := s.view.Chain, s.view.Head
	epoch := c.GetEpoch(head.Slot)
	headEvent := exchange.Event{
		Kind: exchange.Head, Slot: head.Slot, Block: head.Root,
		PreviousRoot: c.GetBoundaryRoot(head, max(epoch, 1)-1), CurrentRoot: c.GetBoundaryRoot(head, epoch),
	}
	reorgEvent := exchange.Event{Kind: exchange.ChainReorg, Slot: head.Slot, Block: head.Root, Depth: reorgDepth}
	switch {
	case reorgDepth == 0:
		s.sendUnlessLost(headEvent)
	case s.view.HasFault(beaconnode.FaultReorgWithoutHead):
		s.sendUnlessLost(reorgEvent)
	case s.client.scenario.Upstreams[s.upstreamIndex].SendsHeadFirst:
		s.sendUnlessLost(headEvent, reorgEvent)
	default:
		s.sendUnlessLost(reorgEvent, headEvent)
	}
}

func (s *stream) sendUnlessLost(events ...exchange.Event) {
	for _, event := range events {
		if fault := s.view.FindFault(beaconnode.FaultStreamLossy); fault == nil || !s.client.random.drawBool(fault.Probability) {
			s.sendEvent(event)
		} else {
			s.isContiguous = false
		}
	}
}

func (s *stream) sendEvent(event exchange.Event) {
	event.Upstream = s.upstreamIndex
	followsGap := !s.isContiguous
	s.isContiguous = s.isContiguous || event.Kind == exchange.Head
	s.queue = append(s.queue, sentEvent{event, s.client.now, s.isContiguous, followsGap})
	s.client.scheduleTask(s.client.random.drawDuration(0, maxEventDelay), s.deliverEvent)
}

func (s *stream) deliverEvent() {
	event := s.queue[0]
	s.queue = s.queue[1:]
	s.client.recordEvent(event)
	s.client.stepMachine(event.Event)
	if event.Kind == exchange.ChainReorg {
		s.client.checkQueries()
	}
}
