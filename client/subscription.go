package client

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"time"

	"bifrost.internal/dutyd/duty"
)

// Bounds of the delay between connection attempts. The maximum is short because a restarted daemon fires the rest
// of its slot at once.
const (
	minRetryDelay = 10 * time.Millisecond
	maxRetryDelay = 250 * time.Millisecond
)

// ErrSubscriptionClosed is returned by Next after Close.
var ErrSubscriptionClosed = duty.ErrSubscriptionClosed

// Subscription receives every slot once, in increasing order. It resumes after its last event when the connection
// fails or is silent for 10 s, also across restarts of the daemon.
type Subscription struct {
	client *Client
	target string
	// cursor is the last event passed to Next. Only the receiving goroutine uses it.
	cursor duty.EventID
	events chan duty.Event
	// readErrors receives the errors that wrap duty.ErrStoreRead.
	readErrors chan error
	cancel     context.CancelCauseFunc
	// err is set before done is closed.
	err  error
	done chan struct{}
}

// Subscribe opens an event stream, and returns an error if that first attempt fails. The subscription lasts until
// ctx is cancelled or Close is called.
func (c *Client) Subscribe(ctx context.Context, options duty.SubscribeOptions) (*Subscription, error) {
	target := buildEventsTarget(&options)
	first, err := c.openStream(ctx, target, options.Cursor)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	subscription := &Subscription{
		client: c, target: target, cursor: options.Cursor, cancel: cancel,
		events: make(chan duty.Event), readErrors: make(chan error), done: make(chan struct{}),
	}
	go func() {
		defer close(subscription.done)
		cancel(subscription.receiveStreams(ctx, first))
		subscription.err = context.Cause(ctx)
	}()
	return subscription, nil
}

// Next waits for the next event and checks its deadline again on this host's clock, since socket buffers hide
// delay from the daemon. Act on a duty only if its status is [duty.Fired].
//
// The error of ctx and [duty.ErrStoreRead] consume no event. Any other error is final: [io.EOF] after ToSlot,
// [ErrSubscriptionClosed], [ErrProtocol], an [*Error] that a retry cannot resolve, such as 401, or the error of
// Subscribe's context.
func (s *Subscription) Next(ctx context.Context) (duty.Event, error) {
	if err := ctx.Err(); err != nil {
		return duty.Event{}, err
	}
	select {
	case event := <-s.events:
		recheckDeadline(&event, time.Now().Add(s.client.options.MaxDrift))
		return event, nil
	case err := <-s.readErrors:
		return duty.Event{}, err
	case <-s.done:
		return duty.Event{}, s.err
	case <-ctx.Done():
		return duty.Event{}, ctx.Err()
	}
}

// Close ends the subscription and unblocks Next. It is idempotent and safe for concurrent use.
func (s *Subscription) Close() {
	s.cancel(ErrSubscriptionClosed)
	<-s.done
}

// recheckDeadline downgrades the status unless latest, the upper bound of true time, is inside the event's slot.
func recheckDeadline(event *duty.Event, latest time.Time) {
	if latest.Before(event.SlotEnd) {
		return
	}
	switch event.Status {
	case duty.Fired:
		event.Status, event.Definitions = duty.Expired, nil
	case duty.OnTime, duty.Late:
		event.Status, event.Reason = duty.Missed, duty.ReasonDeadline
	}
}

func (s *Subscription) receiveStreams(ctx context.Context, current *stream) error {
	logger := s.client.options.Logger
	for {
		err := s.forwardEvents(ctx, current)
		if errors.Is(err, errRangeEnded) {
			return io.EOF
		} else if ctx.Err() != nil || !isRetryable(err) {
			return err
		}
		logger.Warn("event stream disconnected", "cursor", s.cursor, "error", err)
		if current, err = s.reopenStream(ctx); err != nil {
			return err
		}
		logger.Info("event stream resumed", "cursor", s.cursor)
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
			s.cursor = cmp.Or(event.ID, s.cursor) // A notice has no ID.
		case readErrors <- err:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (s *Subscription) reopenStream(ctx context.Context) (*stream, error) {
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		select {
		case <-time.After(delay - rand.N(delay/2)):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		if next, err := s.client.openStream(ctx, s.target, s.cursor); err == nil || !isRetryable(err) {
			return next, err
		}
	}
}

func isRetryable(err error) bool {
	return !errors.Is(err, duty.ErrRejected) && !errors.Is(err, ErrProtocol)
}
