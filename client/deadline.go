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
	deadline, isOpen := c.findDeadline(ctx, event)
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
	return event.Kind == duty.UpcomingNotice && c.getElapsedTime(event) >= 0
}

// findDeadline reports whether true time is certainly inside the event's slot. Deadline is exact on the daemon's
// host, and SlotEnd minus MaxDrift is safe on another. The client cannot tell where it runs, so if they disagree, it
// reads the daemon's clock. deadline is the event's, or its time on this host's clock if it has passed only there.
func (c *Client) findDeadline(ctx context.Context, event *duty.Event) (deadline time.Time, isOpen bool) {
	now := time.Now()
	localMargin, daemonMargin := event.SlotEnd.Sub(now.Add(c.options.MaxDrift)), event.Deadline.Sub(now)
	if (localMargin > 0) == (daemonMargin > 0) {
		return event.Deadline, localMargin > 0
	}
	ctx, cancel := context.WithTimeout(ctx, min(max(localMargin, daemonMargin), event.SlotEnd.Sub(event.SlotStart)))
	defer cancel()
	reading, err := c.readClock(ctx)
	deadline = reading.sentAt.Add(event.SlotEnd.Sub(reading.Latest))
	if isOpen = err == nil && reading.Confirmed && time.Now().Before(deadline); !isOpen || daemonMargin > 0 {
		return event.Deadline, isOpen
	}
	return deadline, true
}

// clockReading is the daemon's clock at some instant between sentAt and receivedAt.
type clockReading struct {
	duty.ClockStatus
	sentAt, receivedAt time.Time
}

// readClock shares one request among the calls that overlap it, because each response lists every subscriber.
func (c *Client) readClock(ctx context.Context) (clockReading, error) {
	calledAt := time.Now()
	select {
	case c.clockSemaphore <- struct{}{}:
		defer func() { <-c.clockSemaphore }()
	case <-ctx.Done():
		return clockReading{}, ctx.Err()
	}
	if !c.clock.receivedAt.After(calledAt) {
		sentAt := time.Now()
		status, err := c.GetStatus(ctx)
		if err != nil {
			return clockReading{}, err
		}
		c.clock = clockReading{status.Clock, sentAt, time.Now()}
	}
	return c.clock, nil
}
