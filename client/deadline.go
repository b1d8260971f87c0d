package client

import (
	"context"
	"time"

	"bifrost.internal/dutyd/duty"
)

// recheckStatus downgrades the status of an event that a socket buffer or a slow consumer has delayed.
// It leaves the event unchanged if it returns the error of ctx.
func (c *Client) recheckStatus(ctx context.Context, event *duty.Event) error {
	if event.Status != duty.Fired && event.Status != duty.OnTime && event.Status != duty.Late {
		return nil
	}
	isOpen := c.isBeforeDeadline(ctx, event)
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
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
	return event.Kind == duty.UpcomingNotice && c.getElapsedTime(event) >= 0
}

// isBeforeDeadline reports whether true time is certainly inside the event's slot. Deadline is exact on the daemon's
// host, and SlotEnd minus MaxDrift is safe on another. The client cannot tell where it runs, so if they disagree, it
// reads the daemon's clock.
func (c *Client) isBeforeDeadline(ctx context.Context, event *duty.Event) bool {
	sentAt := time.Now()
	localMargin, daemonMargin := event.SlotEnd.Sub(sentAt.Add(c.options.MaxDrift)), event.Deadline.Sub(sentAt)
	if (localMargin > 0) == (daemonMargin > 0) {
		return localMargin > 0
	}
	ctx, cancel := context.WithTimeout(ctx, min(max(localMargin, daemonMargin), event.SlotEnd.Sub(event.SlotStart)))
	defer cancel()
	status, err := c.GetStatus(ctx)
	return err == nil && status.Clock.Confirmed && status.Clock.Latest.Add(time.Since(sentAt)).Before(event.SlotEnd)
}
