package daemon

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"bifrost.internal/dutyd/internal/settings"
)

// poller rereads one input at an interval.
type poller struct {
	subject string
	logger  *slog.Logger
	// hasFailed is true from a failed poll until a successful one.
	hasFailed   atomic.Bool
	lastMessage string
	// getDelay can be nil. It replaces the interval before each poll.
	getDelay func(interval time.Duration) time.Duration
}

// pollUntilCancelled returns at once if interval is zero.
func (p *poller) pollUntilCancelled(ctx context.Context, interval time.Duration, poll func() error) {
	for interval > 0 {
		delay := interval
		if p.getDelay != nil {
			delay = p.getDelay(interval)
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(delay):
		}
		if err := poll(); ctx.Err() == nil {
			p.reportOutcome(err)
		}
	}
}

// reportOutcome logs an error only if it differs from the previous one. It must not be called concurrently.
func (p *poller) reportOutcome(err error) {
	message := ""
	if err != nil {
		message = settings.RedactURLs(err.Error())
	}
	p.hasFailed.Store(err != nil)
	switch message {
	case p.lastMessage:
	case "":
		p.logger.Info("poll succeeded", "subject", p.subject)
	default:
		p.logger.Error("poll failed, the previous values stay in use", "subject", p.subject, "error", message)
	}
	p.lastMessage = message
}
