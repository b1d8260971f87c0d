package client

import (
	"context"
	"time"

	"bifrost.internal/dutyd/duty"
)

// recheckStatus downgrades the status of an event that a socket buffer or a slow consumer has delayed.
// It leaves the event unchanged if it returns the error of ctx.
func (c *Client) recheckStatus(ctx context.Context, event *duty.Event, now time.Time) error {
	if event.Status != duty.Fired && event.Status != duty.OnTime && event.Status != duty.Late {
		return nil
	}
	deadline, isOpen := c.findDeadline(ctx, event, now)
	if ctx.Err() != nil {
		return ctx.Err()
	}
	event.Deadline = deadline
	switch {
	case !isOpen && event.Status == duty.Fired:
		event.Status, event.Definitions = duty.Expired, nil
	case !isOpen:
		event.Status, event.Reason = duty.Missed, duty.ReasonDeadline
	case event.Status == duty.OnTime && c.getElapsedTime(event) > duty.LateThreshold:
		event.Status = duty.Late
	}
	return nil
}

// getElapsedTime returns a lower bound of the time since the start of the event's slot.
func (c *Client) getElapsedTime(event *duty.Event) time.Duration {
	return time.Since(event.SlotStart) - c.options.MaxDrift
}

// isStaleNotice reports whether the event announces a slot that has certainly started.
func (c *Client) isStaleNotice(event *duty.Event) bool {
	isOfFutureSlot := event.Kind == duty.UpcomingNotice || event.Kind == duty.ProposerPreferencesNotice
	return isOfFutureSlot && c.getElapsedTime(event) >= 0
}

// findDeadline reports whether true time is certainly inside the event's slot, and until when that holds on this host's
// clock. Deadline is exact on the daemon's host, and SlotEnd minus MaxDrift is safe on another. The client cannot tell
// where it runs, so it takes the earlier one. It reads the daemon's clock if that can leave more time to start a duty.
func (c *Client) findDeadline(ctx context.Context, event *duty.Event, now time.Time) (deadline time.Time, isOpen bool) {
	localDeadline := event.SlotEnd.Add(-c.options.MaxDrift)
	localMargin, daemonMargin := localDeadline.Sub(now), event.Deadline.Sub(now)
	if c.needsDaemonClock(event, now) {
		deadline, isOpen = c.clock.Load().extrapolateDeadline(event, now)
		if !isOpen {
			deadline, isOpen = c.fetchDeadline(ctx, event, c.getClockTimeout(event, now))
		}
		if isOpen && (daemonMargin <= 0 || deadline.Before(event.Deadline)) {
			return deadline, true
		} else if isOpen {
			return event.Deadline, true
		}
	}
	if deadline = event.Deadline; localMargin > 0 && localMargin < daemonMargin {
		deadline = localDeadline
	}
	return deadline, localMargin > 0 && time.Now().Before(deadline)
}

// needsDaemonClock reports whether only the later of the two deadlines leaves time to start a duty at now. It also does
// if neither does, but the slot can still be open, because the daemon's clock can be 2 × MaxDrift behind this host's.
func (c *Client) needsDaemonClock(event *duty.Event, now time.Time) bool {
	localMargin, daemonMargin := event.SlotEnd.Sub(now)-c.options.MaxDrift, event.Deadline.Sub(now)
	if max(localMargin, daemonMargin) <= 0 {
		return c.getClockTimeout(event, now) > 0 && !c.clock.Load().isAfterSlot(event)
	}
	isLocalMarginShort := localMargin < duty.LateThreshold && daemonMargin > 2*duty.LateThreshold
	return (localMargin > 0) != (daemonMargin > 0) || isLocalMarginShort
}

// getClockTimeout returns the time after which a reading of the daemon's clock cannot show the event's slot to be open.
func (c *Client) getClockTimeout(event *duty.Event, now time.Time) time.Duration {
	margin := max(event.SlotEnd.Sub(now)-c.options.MaxDrift, event.Deadline.Sub(now))
	if margin > 0 {
		return margin
	}
	return event.SlotEnd.Sub(now) + c.options.MaxDrift
}

// fetchDeadline converts the end of the event's slot by a new reading of the daemon's clock.
func (c *Client) fetchDeadline(
	ctx context.Context, event *duty.Event, timeout time.Duration,
) (deadline time.Time, isOpen bool) {
	reading, err := c.readClock(ctx, min(timeout, event.SlotEnd.Sub(event.SlotStart)))
	if err != nil {
		return time.Time{}, false
	}
	deadline = reading.sentAt.Add(event.SlotEnd.Sub(reading.Latest))
	return deadline, reading.Confirmed && time.Now().Before(deadline)
}
