package telemetry

import (
	"log/slog"
	"sync"
	"time"

	"bifrost.internal/dutyd/internal/exchange"
)

const (
	// failureLogInterval separates the warnings about one request kind, or the stream, of one upstream.
	failureLogInterval = time.Minute
	// repeatedFailureCount consecutive failures are logged whatever their status. Fewer are routine: a 404 selects a
	// fallback, a 400 precedes an epoch boundary, and a restarting node closes its stream.
	repeatedFailureCount = 3
)

// upstreamLogger warns about failing requests and streams. An upstream's state does not show them while its other
// requests succeed. It is safe for concurrent use.
type upstreamLogger struct {
	logger *slog.Logger
	mutex  sync.Mutex
	routes map[upstreamRoute]*routeFailures
}

type upstreamRoute struct{ upstreamName, kind string }

type routeFailures struct {
	consecutiveCount int
	loggedAt         time.Time
}

func (l *upstreamLogger) observeRequest(upstreamName string, request *exchange.Request, response *exchange.Response) {
	kind := request.Kind.String()
	if request.Kind == exchange.FetchDuties {
		kind = request.Endpoint.String()
	}
	isServerError := response.StatusCode == exchange.StatusInternalError ||
		response.StatusCode == exchange.StatusInvalidResponse
	if l.recordResult(upstreamRoute{upstreamName, kind}, response.Err, isServerError) {
		l.logger.Warn("upstream request failed", "upstream", upstreamName, "kind", kind, "error", response.Err)
	}
}

// observeStreamEvent counts a connection as a success only if it delivers an event, since a proxy can send the headers
// of a stream that it then buffers or closes.
func (l *upstreamLogger) observeStreamEvent(upstreamName string, event *exchange.Event) {
	if event.Kind != exchange.StreamOpened && l.recordResult(upstreamRoute{upstreamName, "events"}, event.Err, false) {
		l.logger.Warn("upstream event stream delivers no events, so only probes detect a reorg", "upstream", upstreamName,
			"error", event.Err)
	}
}

// recordResult reports whether err must be logged.
func (l *upstreamLogger) recordResult(route upstreamRoute, err error, isServerError bool) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	failures := l.routes[route]
	if failures == nil {
		failures = &routeFailures{}
		l.routes[route] = failures
	}
	if err == nil {
		failures.consecutiveCount = 0
		return false
	}
	failures.consecutiveCount++
	if (failures.consecutiveCount < repeatedFailureCount && !isServerError) ||
		time.Since(failures.loggedAt) < failureLogInterval {
		return false
	}
	failures.loggedAt = time.Now()
	return true
}
