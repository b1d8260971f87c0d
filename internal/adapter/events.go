package adapter

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"bifrost.internal/dutyd/internal/exchange"
	"bifrost.internal/dutyd/upstream"
)

var errStreamEnded = errors.New("event stream ended")

// topicJoiningClient is a client that can also name the topics as one comma-separated list.
type topicJoiningClient interface {
	FollowJoinedTopics(ctx context.Context, topics []upstream.Topic, onOpen func(), onEvent func(upstream.Event)) error
}

// FollowEvents follows one connection to the event stream until it fails or ctx is cancelled. It delivers StreamOpened,
// the events, and always exactly one StreamClosed. An invalid event ends the stream, because it could hide a reorg.
func FollowEvents(
	ctx context.Context, client upstream.Client, subscription exchange.Subscription, deliver func(exchange.Event),
) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	onOpen := func() { deliver(exchange.Event{Upstream: subscription.Upstream, Kind: exchange.StreamOpened}) }
	follow := client.FollowEvents
	if joining, ok := client.(topicJoiningClient); ok && subscription.JoinsTopics {
		follow = joining.FollowJoinedTopics
	}
	err := follow(ctx, ListTopics(subscription), onOpen, func(received upstream.Event) {
		if event, err := ConvertEvent(subscription.Upstream, received); err != nil {
			cancel(err)
		} else if ctx.Err() == nil {
			deliver(event)
		}
	})
	deliver(NewClosedEvent(subscription.Upstream, addContextCause(ctx, cmp.Or(err, errStreamEnded))))
}

// ListTopics returns the topics of subscription. Some servers read only the first, or drop those after an unknown one.
// The head topic is last, because only its absence shows.
func ListTopics(subscription exchange.Subscription) []upstream.Topic {
	if subscription.IsFallback {
		return []upstream.Topic{upstream.ChainReorgTopic, upstream.HeadV2Topic}
	}
	return []upstream.Topic{upstream.ChainReorgTopic, upstream.HeadTopic}
}

// ConvertEvent validates an event. It accepts a zero dependent root, which Prysm sends throughout epoch 1.
func ConvertEvent(upstreamIndex int, received upstream.Event) (exchange.Event, error) {
	event := exchange.Event{
		Upstream: upstreamIndex, Slot: received.Slot, Block: received.Block, IsOptimistic: received.IsOptimistic,
	}
	switch {
	case received.Block.IsZero():
		return exchange.Event{}, wrapInvalidResponse(fmt.Errorf("%s event of slot %d: block root is zero",
			received.Topic, received.Slot))
	case received.Topic == upstream.HeadTopic || received.Topic == upstream.HeadV2Topic:
		event.Kind, event.PreviousRoot, event.CurrentRoot = exchange.Head, received.PreviousRoot, received.CurrentRoot
	case received.Topic == upstream.ChainReorgTopic:
		event.Kind, event.OldHead, event.Depth = exchange.ChainReorg, received.OldHead, received.Depth
	default:
		return exchange.Event{}, wrapInvalidResponse(fmt.Errorf("event has the unknown topic %.40q", received.Topic))
	}
	return event, nil
}

// NewClosedEvent returns the last event of a stream that ended with err.
func NewClosedEvent(upstreamIndex int, err error) exchange.Event {
	event := exchange.Event{Upstream: upstreamIndex, Kind: exchange.StreamClosed, Err: err}
	event.StatusCode, event.RetryAfter = classifyError(err)
	return event
}
