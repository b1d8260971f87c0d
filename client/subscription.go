package client

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
)

// ErrSubscriptionClosed is returned by Next after Close.
var ErrSubscriptionClosed = duty.ErrSubscriptionClosed

// Subscription receives every slot once, in increasing order. It resumes when the connection fails or is silent for
// 10 s, also across restarts of the daemon and a proxy's error pages.
type Subscription struct {
	client *Client
	// options.Cursor is the last event passed to Next. Only the receiving goroutine uses options.
	options      duty.SubscribeOptions
	subscribedAt time.Time
	// pendingEvents have been received, but not yet returned by Next.
	pendingEvents []duty.Event
	// events carries the events of one read together, because a gateway sends thousands at one instant.
	events chan []duty.Event
	// buffers alternate between the receiving goroutine, which fills the first, and pendingEvents.
	buffers [2][]duty.Event
	// readErrors receives the errors that wrap duty.ErrStoreRead.
	readErrors chan error
	ctx        context.Context
	cancel     context.CancelCauseFunc
	// err is set before done is closed.
	err  error
	done chan struct{}
}

// Subscribe opens an event stream, and returns an error if that first attempt fails. The subscription lasts until
// ctx is cancelled or Close is called.
func (c *Client) Subscribe(ctx context.Context, options duty.SubscribeOptions) (*Subscription, error) {
	subscribedAt := time.Now()
	first, err := c.openStream(ctx, &options)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	subscription := &Subscription{
		client: c, options: cloneOptions(options), subscribedAt: subscribedAt, ctx: ctx, cancel: cancel,
		events: make(chan []duty.Event), readErrors: make(chan error), done: make(chan struct{}),
	}
	go func() {
		defer close(subscription.done)
		err := subscription.receiveStreams(ctx, first)
		if errors.Is(err, errRangeEnded) {
			err = io.EOF
		}
		subscription.err = cmp.Or(context.Cause(ctx), err)
	}()
	return subscription, nil
}

// cloneOptions lets the caller of Subscribe reuse the slots and slices of options.
func cloneOptions(options duty.SubscribeOptions) duty.SubscribeOptions {
	options.Types, options.Notices = slices.Clone(options.Types), slices.Clone(options.Notices)
	options.Clusters = slices.Clone(options.Clusters)
	for _, slot := range []**duty.Slot{&options.FromSlot, &options.ToSlot} {
		if *slot != nil {
			*slot = new(**slot)
		}
	}
	return options
}

// Next waits for the next event and checks its status again on this host's clock, since socket buffers hide delay
// from the daemon. It skips an upcoming notice whose slot has started. Act on a duty only if its status is
// [duty.Fired]. The Deadline of an open slot is converted so that it is safe on this host's clock.
//
// The error of ctx and [duty.ErrStoreRead] consume no event. Any other error is final: [io.EOF] after ToSlot,
// [ErrSubscriptionClosed], [ErrProtocol], an [*Error] that wraps [duty.ErrRejected], such as 401, or the error of
// Subscribe's context.
func (s *Subscription) Next(ctx context.Context) (duty.Event, error) {
	if err := ctx.Err(); err != nil {
		return duty.Event{}, err
	}
	if s.ctx.Err() != nil {
		s.pendingEvents = nil
	}
	for len(s.pendingEvents) == 0 || s.client.isStaleNotice(&s.pendingEvents[0]) {
		if len(s.pendingEvents) > 0 {
			s.pendingEvents = s.pendingEvents[1:]
			continue
		}
		select {
		case s.pendingEvents = <-s.events:
		case err := <-s.readErrors:
			return duty.Event{}, err
		case <-s.done:
			s.cancel(s.err)
			return duty.Event{}, s.err
		case <-ctx.Done():
			return duty.Event{}, ctx.Err()
		}
	}
	event := &s.pendingEvents[0]
	if err := s.recheckStatus(ctx, event); err != nil {
		return duty.Event{}, err
	}
	s.pendingEvents = s.pendingEvents[1:]
	return *event, nil
}

// recheckStatus lets Close interrupt a request for the daemon's clock. That context costs more than decoding an event.
func (s *Subscription) recheckStatus(ctx context.Context, event *duty.Event) error {
	now := time.Now()
	if !s.client.needsDaemonClock(event, now) {
		return s.client.recheckStatus(ctx, event, now)
	}
	checkCtx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(s.ctx, func() { cancel(context.Cause(s.ctx)) })()
	if err := s.client.recheckStatus(checkCtx, event, now); err != nil {
		return cmp.Or(ctx.Err(), context.Cause(checkCtx))
	}
	return nil
}

// Close ends the subscription and unblocks Next. It is idempotent and safe for concurrent use.
func (s *Subscription) Close() {
	s.cancel(ErrSubscriptionClosed)
	<-s.done
}

func (s *Subscription) receiveStreams(ctx context.Context, current *stream) error {
	logger := s.client.options.Logger
	for {
		err := s.forwardEvents(ctx, current)
		if ctx.Err() != nil || !isRetryable(err) {
			return err
		}
		logger.Warn("event stream disconnected", "cursor", s.options.Cursor, "error", err)
		if current, err = s.reopenStream(ctx); err != nil {
			return err
		}
		logger.Info("event stream resumed", "cursor", s.options.Cursor)
	}
}

func (s *Subscription) forwardEvents(ctx context.Context, source *stream) error {
	defer source.Close()
	defer context.AfterFunc(ctx, func() { source.cancel(ctx.Err()) })()
	reader := newEventReader(source)
	// The reader retains only the rows of upcoming notices, and rows with cluster keys.
	reader.copiesRows = s.options.ClusterKeys || slices.Contains(s.options.Notices, duty.UpcomingNotice)
	for {
		events, err := reader.readEvents(s.buffers[0][:0])
		for index := range events {
			s.options.Cursor = cmp.Or(events[index].ID, s.options.Cursor) // A notice has no ID.
		}
		if len(events) > 0 {
			select {
			case s.events <- events:
			case <-ctx.Done():
				return ctx.Err()
			}
			s.buffers = [2][]duty.Event{s.buffers[1], events}
		}
		if errors.Is(err, duty.ErrStoreRead) {
			select {
			case s.readErrors <- err:
			case <-ctx.Done():
				return ctx.Err()
			}
		} else if err != nil {
			return err
		}
	}
}
