package beacontest

import (
	"net/http"
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/upstream"
)

// bufferedEventCount is the size of the proxy's buffer in FaultStreamBuffered.
const bufferedEventCount = 8

// Stream is one subscription to a node's events, for a caller that supplies the time. It derives its events from the
// node's timeline, so streams share no queue and a slow reader delays only itself. Client.FollowEvents wraps it.
type Stream struct {
	node     *Node
	topics   []upstream.Topic
	timeline *timeline
	// view is nil before the first Advance.
	view   *view
	isOpen bool
	// events[:sentCount] is the result of the last Advance, and a proxy holds the rest.
	events    []upstream.Event
	sentCount int
	// futureHeadStart is the Start of the last FaultFutureHead that has changed an event.
	futureHeadStart time.Duration
}

// NewStream returns a subscription to topics, which connects in its first Advance.
func (n *Node) NewStream(topics []upstream.Topic) *Stream {
	return &Stream{node: n, topics: topics, futureHeadStart: -1}
}

// IsOpen reports whether the node has accepted the subscription, even if it has closed it since.
func (s *Stream) IsOpen() bool { return s.isOpen }

// GetNextTime returns the time of the next call of Advance.
func (s *Stream) GetNextTime() time.Duration { return s.view.until }

// Advance returns the events of time at, which are valid until the next call. An error means that the node has
// refused or closed the subscription, and ends its use.
func (s *Stream) Advance(at time.Duration) ([]upstream.Event, error) {
	previous := s.view
	s.view, s.timeline = s.node.getView(EndpointEvents, streamBackend, at)
	if !s.isOpen {
		if err := s.connect(previous == nil, at); err != nil || !s.isOpen {
			return nil, err
		}
		previous = s.view
	}
	hasRestarted := slices.ContainsFunc(s.view.faults, func(fault *scheduledFault) bool {
		return fault.Kind == FaultRestarted && !slices.ContainsFunc(previous.faults, func(earlier *scheduledFault) bool {
			return earlier.Kind == FaultRestarted && earlier.Start == fault.Start
		})
	})
	if hasRestarted || s.view.hasFault(FaultCutOff) || s.view.hasFault(FaultStreamDropped) || s.view.hasEffect(changesIdentity) != previous.hasEffect(changesIdentity) {
		return nil, ErrConnectionClosed
	}
	s.events = slices.Delete(s.events, 0, s.sentCount)
	if s.view.head.Root != previous.head.Root && !s.view.hasFault(FaultStreamStalled) && !s.view.hasFault(FaultHang) {
		s.announceHead(previous.head)
	}
	switch {
	case !s.view.hasFault(FaultStreamBuffered):
		s.sentCount = len(s.events)
	case len(s.events) >= bufferedEventCount:
		s.sentCount = len(s.events) - 1
	default:
		s.sentCount = 0
	}
	return s.events[:s.sentCount], nil
}

// connect sets isOpen unless the subscription waits or fails.
func (s *Stream) connect(isFirstAttempt bool, at time.Duration) error {
	if isFirstAttempt {
		if err := s.node.admitSubscription(s.view, at); err != nil {
			return err
		}
	}
	if err := s.view.getFailure(EndpointEvents, &s.node.config); err != nil {
		return err
	}
	if s.view.isHung() || s.view.hasFault(FaultStreamUnanswered) && slices.Contains(s.topics, upstream.HeadV2Topic) {
		return nil
	}
	if len(s.topics) == 0 {
		return newStatusError(http.StatusBadRequest, "query parameter topics is missing")
	}
	for _, topic := range s.topics {
		if topic != upstream.HeadTopic && topic != upstream.ChainReorgTopic && (topic != upstream.HeadV2Topic || s.node.config.V1Only) {
			return newStatusError(http.StatusBadRequest, "unknown topic %.40q", topic)
		}
	}
	s.isOpen = true
	return nil
}

func (s *Stream) announceHead(oldHead Block) {
	chain, head, isOptimistic := s.view.chain, s.view.head, s.view.hasEffect(setsOptimistic)
	reorg := upstream.Event{
		Slot: head.Slot, Block: head.Root, IsOptimistic: isOptimistic,
		OldHead: oldHead.Root, Depth: uint64(oldHead.Slot - chain.GetCommonAncestor(oldHead, head).Slot),
	}
	if reorg.Depth > 0 && !s.node.config.SendsHeadFirst {
		s.addEvent(upstream.ChainReorgTopic, reorg)
	}
	if reorg.Depth == 0 || !s.view.hasFault(FaultReorgWithoutHead) {
		if fault := s.view.findFault(FaultFutureHead); fault != nil && fault.Start != s.futureHeadStart {
			s.futureHeadStart, head = fault.Start, chain.getLastBlock(head.branch, head.Slot+duty.Slot(fault.Depth))
		}
		epoch := chain.GetEpoch(head.Slot)
		event := upstream.Event{
			Slot: head.Slot, Block: head.Root, IsOptimistic: isOptimistic,
			PreviousRoot: chain.GetBoundaryRoot(head, max(epoch, 1)-1), CurrentRoot: chain.GetBoundaryRoot(head, epoch),
		}
		s.addEvent(upstream.HeadTopic, event)
		s.addEvent(upstream.HeadV2Topic, event)
	}
	if reorg.Depth > 0 && s.node.config.SendsHeadFirst {
		s.addEvent(upstream.ChainReorgTopic, reorg)
	}
}

// addEvent appends event under topic, unless the topic is not subscribed or the event is lost.
func (s *Stream) addEvent(topic upstream.Topic, event upstream.Event) {
	if fault := s.view.findFault(FaultStreamLossy); slices.Contains(s.topics, topic) && (fault == nil || s.node.drawFraction() >= fault.Probability) {
		event.Topic = topic
		s.events = append(s.events, event)
	}
}
