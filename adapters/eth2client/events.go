package eth2client

import (
	"context"
	"slices"

	eth2 "github.com/attestantio/go-eth2-client"
	"github.com/attestantio/go-eth2-client/api"
	apiv1 "github.com/attestantio/go-eth2-client/api/v1"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/upstream"
)

// FollowEvents calls onOpen at the first event, the only sign that the node has accepted the subscription.
// The scheduler takes all events since onOpen for one chain's, so a head that can be another chain's calls it again.
func (c client) FollowEvents(ctx context.Context, topics []upstream.Topic, onOpen func(), onEvent func(upstream.Event)) error {
	provider, isSupported := c.provider.(eth2.EventsProvider)
	if !isSupported {
		return upstream.ErrUnsupported
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	// The service calls its handler on its own goroutine, also after ctx is done.
	events := make(chan *apiv1.Event)
	options := &api.EventsOpts{Handler: func(event *apiv1.Event) {
		select {
		case events <- event:
		case <-ctx.Done():
		}
	}}
	for _, topic := range topics {
		options.Topics = append(options.Topics, string(topic))
	}
	stopWatching := c.watchHealthCheck(ctx, options, cancel)
	err := provider.Events(ctx, options)
	if stopWatching(); err != nil {
		return convertError(err)
	}
	isOpen := false
	// knownRoots holds the roots of the last head event, and the blocks of the reorgs that continue it.
	var knownRoots []duty.Root
	for {
		select {
		case received := <-events:
			event := convertEvent(received)
			if event.Topic != upstream.ChainReorgTopic {
				roots := slices.DeleteFunc([]duty.Root{event.Block, event.PreviousRoot, event.CurrentRoot}, duty.Root.IsZero)
				if len(knownRoots) > 1 && len(roots) > 1 && !slices.ContainsFunc(roots, func(root duty.Root) bool { return slices.Contains(knownRoots, root) }) {
					isOpen = false
				}
				knownRoots = roots
			} else if slices.Contains(knownRoots, event.OldHead) {
				knownRoots = append(knownRoots, event.Block)
			}
			if !isOpen {
				isOpen = true
				onOpen()
			}
			onEvent(event)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// convertEvent returns an event without a block for other data. The scheduler then closes the stream.
func convertEvent(event *apiv1.Event) upstream.Event {
	converted := upstream.Event{Topic: upstream.Topic(event.Topic)}
	switch data := event.Data.(type) {
	case *apiv1.HeadEvent:
		converted.Slot, converted.Block = duty.Slot(data.Slot), duty.Root(data.Block)
		converted.PreviousRoot, converted.CurrentRoot = duty.Root(data.PreviousDutyDependentRoot), duty.Root(data.CurrentDutyDependentRoot)
	case *apiv1.HeadEventV2:
		converted.Slot, converted.Block, converted.IsOptimistic = duty.Slot(data.Slot), duty.Root(data.Block), data.ExecutionOptimistic
		converted.PreviousRoot, converted.CurrentRoot = duty.Root(data.CurrentEpochDependentRoot), duty.Root(data.NextEpochDependentRoot)
	case *apiv1.ChainReorgEvent:
		converted.Slot, converted.Block = duty.Slot(data.Slot), duty.Root(data.NewHeadBlock)
		converted.OldHead, converted.Depth = duty.Root(data.OldHeadBlock), data.Depth
	}
	return converted
}
