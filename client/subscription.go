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
	// pendingEvent has been received, but not yet returned by Next.
	pendingEvent *duty.Event
	events       chan duty.Event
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
		events: make(chan duty.Event), readErrors: make(chan error), done: make(chan struct{}),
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
	for _, slot := range []**duty.Slot{&options.FromSlot, &options.ToSlot} {
		if *slot != nil {
			*slot = new(**slot)
		}
	}
	return options
}

// Next waits for the next event and checks its status again on this host's clock, since socket buffers hide delay
// from the daemon. It skips an upcoming notice whose slot has started. Act on a duty only if its status is [duty.Fired].
// The Deadline of an open slot is converted so that it is safe on this host's clock.
//
// The error of ctx and [duty.ErrStoreRead] consume no event. Any other error is final: [io.EOF] after ToSlot,
// [ErrSubscriptionClosed], [ErrProtocol], an [*Error] that wraps [duty.ErrRejected], such as 401, or the error of
// Subscribe's context.
func (s *Subscription) Next(ctx context.Context) (duty.Event, error) {
	if err := ctx.Err(); err != nil {
		return duty.Event{}, err
	}
	if s.ctx.Err() != nil {
		s.pendingEvent = nil
	}
	for s.pendingEvent == nil {
		select {
		case event := <-s.events:
			if !s.client.isStaleNotice(&event) {
				s.pendingEvent = &event
			}
		case err := <-s.readErrors:
			return duty.Event{}, err
		case <-s.done:
			s.cancel(s.err)
			return duty.Event{}, s.err
		case <-ctx.Done():
			return duty.Event{}, ctx.Err()
		}
	}
	checkCtx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(s.ctx, func() { cancel(context.Cause(s.ctx)) })()
	if err := s.client.recheckStatus(checkCtx, s.pendingEvent); err != nil {
		return duty.Event{}, cmp.Or(ctx.Err(), context.Cause(checkCtx))
	}
	event := *s.pendingEvent
	s.pendingEvent = nil
	return event, nil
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
	for {
		event, err := reader.readEvent()
		events, readErrors := s.events, s.readErrors
		switch {
		case err == nil:
			readErrors = nil
		case errors.Is(err, duty.ErrStoreRead):
			events = nil
		default:
			return err
		}
		select {
		case events <- event:
			s.options.Cursor = cmp.Or(event.ID, s.options.Cursor) // A notice has no ID.
		case readErrors <- err:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
