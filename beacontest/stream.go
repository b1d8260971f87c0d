package beacontest

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/upstream"
)

// bufferedEventCount is the size of the proxy's buffer in FaultStreamBuffered.
const bufferedEventCount = 8

// stream is one subscription to a node's events. It derives them from the node's timeline, so streams share no queue
// and a slow reader delays only itself.
type stream struct {
	*client
	topics   []upstream.Topic
	timeline *timeline
	view     *view
	// events holds those that are not sent yet.
	events []upstream.Event
	// futureHeadStart is the Start of the last FaultFutureHead that has changed an event.
	futureHeadStart time.Duration
}

func (c *client) FollowEvents(
	ctx context.Context, topics []upstream.Topic, onOpen func(), onEvent func(upstream.Event),
) error {
	s := &stream{client: c, topics: topics, futureHeadStart: -1}
	if err := s.connect(ctx); err != nil {
		return err
	}
	onOpen()
	for previous := s.view; !s.view.closesStream(previous); {
		if s.view.head.Root != previous.head.Root && !s.view.hasFault(FaultStreamStalled) && !s.view.hasFault(FaultHang) {
			s.announceHead(previous.head)
		}
		sentCount := len(s.events)
		if s.view.hasFault(FaultStreamBuffered) {
			if sentCount--; len(s.events) < bufferedEventCount {
				sentCount = 0
			}
		}
		for _, event := range s.events[:sentCount] {
			onEvent(event)
		}
		s.events, previous = slices.Delete(s.events, 0, sentCount), s.view
		if err := s.waitForNextView(ctx); err != nil {
			return err
		}
	}
	return ErrConnectionClosed
}

func (s *stream) waitForNextView(ctx context.Context) error {
	at, err := s.waitForChange(ctx, s.timeline, s.view.until)
	s.view, s.timeline = s.node.getView(EndpointEvents, streamBackend, at)
	return cmp.Or(err, ctx.Err())
}

// connect returns nil once the node has accepted the subscription.
func (s *stream) connect(ctx context.Context) (err error) {
	at := s.clock.Now()
	s.view, s.timeline = s.node.getView(EndpointEvents, streamBackend, at)
	if ctx.Err() != nil {
		return ctx.Err()
	}
	for err = s.node.acceptSubscription(s.view, at); err == nil; err = s.waitForNextView(ctx) {
		isUnanswered := s.view.isHung() ||
			s.view.hasFault(FaultStreamUnanswered) && slices.Contains(s.topics, upstream.HeadV2Topic)
		if err := s.view.getFailure(EndpointEvents, &s.node.config); err != nil || !isUnanswered {
			return cmp.Or(err, s.validateTopics())
		}
	}
	return err
}

func (s *stream) validateTopics() error {
	if len(s.topics) == 0 {
		return newStatusError(http.StatusBadRequest, "query parameter topics is missing")
	}
	knownTopics := []upstream.Topic{upstream.HeadTopic, upstream.ChainReorgTopic}
	if !s.node.config.V1Only {
		knownTopics = append(knownTopics, upstream.HeadV2Topic, upstream.PayloadTopic)
	}
	for _, topic := range s.topics {
		if !slices.Contains(knownTopics, topic) {
			return newStatusError(http.StatusBadRequest, "unknown topic %.40q", topic)
		}
	}
	return nil
}

// closesStream reports whether a stream that was open in the previous view closes in v.
func (v *view) closesStream(previous *view) bool {
	hasRestarted := slices.ContainsFunc(v.faults, func(fault *scheduledFault) bool {
		return fault.Kind == FaultRestarted && !slices.ContainsFunc(previous.faults, func(earlier *scheduledFault) bool {
			return earlier.Kind == FaultRestarted && earlier.Start == fault.Start
		})
	})
	hasChangedIdentity := v.hasFault(FaultOtherChain) != previous.hasFault(FaultOtherChain) ||
		v.hasFault(FaultWrongSpec) != previous.hasFault(FaultWrongSpec)
	isDropped := v.hasFault(FaultCutOff) || v.hasFault(FaultStreamDropped)
	return hasRestarted || hasChangedIdentity || isDropped
}

func (s *stream) announceHead(oldHead Block) {
	chain, head, isOptimistic := s.view.chain, s.view.head, s.view.hasEffect(setsOptimistic)
	reorg := upstream.Event{
		Slot: head.Slot, Block: head.Root, IsOptimistic: isOptimistic,
		OldHead: oldHead.Root, Depth: uint64(oldHead.Slot - chain.GetCommonAncestor(oldHead, head).Slot),
	}
	isUnderstated := s.view.hasFault(FaultUnderstatedReorg)
	if reorg.Depth > 0 && isUnderstated {
		reorg.Depth = 1
		for block := head; block.Slot > oldHead.Slot; block = chain.GetParent(block) {
			reorg.Depth++
		}
	}
	if reorg.Depth > 0 && !s.node.config.SendsHeadFirst {
		s.addEvent(upstream.ChainReorgTopic, reorg)
	}
	if reorg.Depth == 0 || !isUnderstated && !s.view.hasFault(FaultReorgWithoutHead) {
		if fault := s.view.findFault(FaultFutureHead); fault != nil && fault.Start != s.futureHeadStart {
			s.futureHeadStart, head = fault.Start, chain.getLastBlock(head.branch, head.Slot+duty.Slot(fault.Depth))
		}
		epoch := chain.GetEpoch(head.Slot)
		event := upstream.Event{
			Slot: head.Slot, Block: head.Root, IsOptimistic: isOptimistic,
			PreviousRoot: chain.GetBoundaryRoot(head, max(epoch, 1)-1), CurrentRoot: chain.GetBoundaryRoot(head, epoch),
		}
		if s.view.hasFault(FaultExchangedEventRoots) {
			event.PreviousRoot, event.CurrentRoot = event.CurrentRoot, event.PreviousRoot
		}
		s.addEvent(upstream.HeadTopic, event)
		s.addEvent(upstream.HeadV2Topic, event)
		if epoch >= chain.config.GloasEpoch {
			s.addEvent(upstream.PayloadTopic, upstream.Event{Slot: head.Slot, Block: head.Root})
		}
	}
	if reorg.Depth > 0 && s.node.config.SendsHeadFirst {
		s.addEvent(upstream.ChainReorgTopic, reorg)
	}
}

// addEvent appends event under topic, unless the topic is not subscribed or the event is lost.
func (s *stream) addEvent(topic upstream.Topic, event upstream.Event) {
	fault := s.view.findFault(FaultStreamLossy)
	if slices.Contains(s.topics, topic) && (fault == nil || s.node.drawFraction() >= fault.Probability) {
		event.Topic = topic
		s.events = append(s.events, event)
	}
}
