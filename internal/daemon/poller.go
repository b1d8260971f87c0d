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
	hasFailed atomic.Bool
}

// pollUntilCancelled returns at once if interval is zero. It logs an error only if it differs from the previous one.
func (p *poller) pollUntilCancelled(ctx context.Context, interval time.Duration, poll func() error) {
	for lastMessage := ""; interval > 0; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(interval):
		}
		message := ""
		if err := poll(); err != nil {
			message = settings.RedactURLs(err.Error())
		}
		p.hasFailed.Store(message != "")
		switch {
		case message == lastMessage, ctx.Err() != nil:
		case message == "":
			p.logger.Info("poll succeeded", "subject", p.subject)
		default:
			p.logger.Error("poll failed, the previous values stay in use", "subject", p.subject, "error", message)
		}
		lastMessage = message
	}
}
