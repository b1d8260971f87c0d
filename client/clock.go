package client

import (
	"context"
	"encoding/json"
	"net/http"
	"sync"
	"time"

	"bifrost.internal/dutyd/duty"
)

// clockAttemptCount is how many requests one call of readClock can start before its timeout, if none is answered.
const clockAttemptCount = 4

// clockReading is the daemon's clock at some instant after sentAt.
type clockReading struct {
	duty.ClockStatus
	sentAt time.Time
}

// maxRateErrorDivisor bounds the rate error of this host's clock by 1/2,000, the largest that NTP corrects.
const maxRateErrorDivisor = 2000

// extrapolateDeadline reports whether this earlier reading, which can be nil, shows the event's slot to be open at now.
// A reading whose age has used up half of the remaining time shows nothing, so that it is renewed.
func (r *clockReading) extrapolateDeadline(event *duty.Event, now time.Time) (deadline time.Time, isOpen bool) {
	if r == nil || !r.Confirmed {
		return time.Time{}, false
	}
	// The monotonic clock stops during a suspend, and the wall clock can step backward.
	age := max(now.Sub(r.sentAt), now.Round(0).Sub(r.sentAt))
	// Deadline reflects what the daemon has learned since the reading, such as a pause of both clocks.
	remaining := min(event.SlotEnd.Sub(r.Latest), event.Deadline.Sub(r.Wall)) - age
	rateError := age / maxRateErrorDivisor
	return now.Add(remaining - rateError), remaining > 2*rateError
}

// isAfterSlot reports whether this reading, which can be nil, was taken after the daemon's deadline for the event's slot.
func (r *clockReading) isAfterSlot(event *duty.Event) bool {
	return r != nil && !r.Latest.Before(event.SlotEnd)
}

// clockRequests lets the overlapping calls of readClock share requests.
type clockRequests struct {
	mutex sync.Mutex
	// next is the outcome of whichever request ends first. It is nil while none has started since the last outcome.
	next       *clockOutcome
	lastSentAt time.Time
}

type clockOutcome struct {
	done    chan struct{}
	reading *clockReading
	// err is nil with a nil reading if the call that sent the request has returned before the answer.
	err error
}

// readClock returns a new reading. It sends another request while none is answered, because one can be lost.
func (c *Client) readClock(ctx context.Context, timeout time.Duration) (*clockReading, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for ctx.Err() == nil {
		outcome, retryAt := c.joinClockRequest(ctx, timeout/clockAttemptCount)
		select {
		case <-outcome.done:
			if outcome.reading != nil || outcome.err != nil {
				return outcome.reading, outcome.err
			}
		case <-time.After(time.Until(retryAt)):
		case <-ctx.Done():
		}
	}
	return nil, ctx.Err()
}

// joinClockRequest starts a request unless one has been in progress for less than retryInterval.
func (c *Client) joinClockRequest(
	ctx context.Context, retryInterval time.Duration,
) (outcome *clockOutcome, retryAt time.Time) {
	r := &c.clockRequests
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.next == nil {
		r.next = &clockOutcome{done: make(chan struct{})}
		r.lastSentAt = time.Time{}
	}
	if time.Since(r.lastSentAt) >= retryInterval {
		r.lastSentAt = time.Now()
		go c.requestClock(ctx, r.lastSentAt)
	}
	return r.next, r.lastSentAt.Add(retryInterval)
}

// requestClock ends the calls that wait for the next outcome.
func (c *Client) requestClock(ctx context.Context, sentAt time.Time) {
	var reading *clockReading
	status, err := c.fetchMinimalStatus(ctx)
	if err == nil {
		reading = &clockReading{status.Clock, sentAt}
		c.clock.Store(reading)
	} else if ctx.Err() != nil {
		err = nil
	}
	r := &c.clockRequests
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.next != nil {
		r.next.reading, r.next.err = reading, err
		close(r.next.done)
		r.next = nil
	}
}

// fetchMinimalStatus asks only for the clock, because the whole status lists every subscriber. It does not wait for a
// connection of the queries.
func (c *Client) fetchMinimalStatus(ctx context.Context) (status duty.NodeStatus, err error) {
	request, err := c.newRequest(ctx, http.MethodGet, "/v1/status")
	if err != nil {
		return status, err
	}
	request.Header.Set("Prefer", "return=minimal")
	body, err := sendRequest(c.options.HTTPClient, request)
	if err == nil {
		err = json.Unmarshal(body, &status)
	}
	return status, err
}
