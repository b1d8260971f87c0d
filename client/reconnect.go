package client

import (
	"context"
	"errors"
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

// reconnectTimeout ends an attempt before TCP's backoff can delay it past the end of a silent outage.
const reconnectTimeout = time.Second

func (s *Subscription) reopenStream(ctx context.Context) (*stream, error) {
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		select {
		case <-time.After(delay - rand.N(delay/2)):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		if next, err := s.resumeStream(ctx); err == nil || !isRetryable(err) {
			return next, err
		}
	}
}

// resumeStream opens a stream that continues the previous one, also if that had no event yet.
func (s *Subscription) resumeStream(ctx context.Context) (*stream, error) {
	if options := &s.options; options.Cursor.IsZero() && options.FromSlot == nil {
		firstSlot, err := s.findFirstSlot(ctx)
		if err != nil {
			return nil, err
		}
		if options.ToSlot != nil && firstSlot > *options.ToSlot {
			return nil, errRangeEnded
		}
		options.FromSlot = &firstSlot
	}
	return s.client.openStreamWithin(ctx, &s.options, reconnectTimeout)
}

// findFirstSlot returns the slot that was in progress at subscribedAt. It counts back from the daemon's present slot.
func (s *Subscription) findFirstSlot(ctx context.Context) (duty.Slot, error) {
	source, err := s.client.openStream(ctx, &duty.SubscribeOptions{Name: s.options.Name, OmitDefinitions: true})
	if err != nil {
		return 0, err
	}
	defer source.Close()
	event, err := newEventReader(source).readEvent()
	if err != nil {
		return 0, err
	}
	// The monotonic time since subscribedAt bounds the result if this host's wall clock is slow.
	gap, slotDuration := min(event.SlotStart.Sub(s.subscribedAt),
		time.Since(s.subscribedAt)), event.SlotEnd.Sub(event.SlotStart)
	if gap <= 0 || slotDuration <= 0 {
		return event.Slot, nil
	}
	return event.Slot - min(event.Slot, duty.Slot((gap+slotDuration-1)/slotDuration)), nil
}

// isRetryable is false only for what the daemon itself has sent. A page of another content type is a proxy's.
func isRetryable(err error) bool {
	isFinal := errors.Is(err, duty.ErrRejected) || errors.Is(err, ErrProtocol) || errors.Is(err, errRangeEnded)
	return !isFinal || errors.Is(err, errContentType)
}
