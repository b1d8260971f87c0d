package telemetry

import (
	"log/slog"
	"sync/atomic"

	"golang.org/x/time/rate"
)

// subscriberLogger is rate-limited, because thousands of subscribers can reconnect at once.
type subscriberLogger struct {
	logger          *slog.Logger
	limiter         *rate.Limiter
	suppressedCount atomic.Int64
}

func newSubscriberLogger(logger *slog.Logger) *subscriberLogger {
	return &subscriberLogger{logger: logger, limiter: rate.NewLimiter(rate.Every(transitionInterval), transitionBurst)}
}

// ObserveUnknownCluster logs a subscription to a cluster that is not in the validator list. It is safe for concurrent
// use.
func (t *Telemetry) ObserveUnknownCluster(subscriber, clusterID string) {
	l := t.subscriberLogger
	if !l.limiter.Allow() {
		l.suppressedCount.Add(1)
		return
	}
	l.logger.Warn("subscribed cluster is not in the validator list", "subscriber", subscriber, "cluster", clusterID,
		"suppressed_count", l.suppressedCount.Swap(0))
}
