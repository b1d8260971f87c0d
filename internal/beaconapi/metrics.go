package beaconapi

import (
	"errors"

	"github.com/prometheus/client_golang/prometheus"
)

// outcome says what became of a client's request.
type outcome string

const (
	outcomeSnapshot  outcome = "snapshot"
	outcomeForwarded outcome = "forwarded"
	outcomeStream    outcome = "stream"
	outcomeRefused   outcome = "refused"
	outcomeInvalid   outcome = "invalid"
	outcomeFailed    outcome = "failed"
	outcomeCancelled outcome = "cancelled"
)

type metrics struct{ requests, attempts *prometheus.CounterVec }

func newMetrics() metrics {
	m := metrics{
		requests: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "dutyd_beacon_api_requests_total",
			Help: "Requests to the Beacon API: snapshot, forwarded, stream, refused (by the gate), invalid, failed " +
				"or cancelled.",
		}, []string{"outcome"}),
		attempts: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "dutyd_beacon_api_upstream_requests_total",
			Help: "Forwarded requests: answered, declined (status 404, 408, 429 or 5xx), failed or cancelled.",
		}, []string{"upstream", "result"}),
	}
	for _, o := range []outcome{outcomeRefused, outcomeFailed} { // An alert needs the value before the first increase.
		m.requests.WithLabelValues(string(o))
	}
	return m
}

func (m metrics) registerCollectors(registerer prometheus.Registerer) error {
	if registerer == nil {
		return nil
	}
	return errors.Join(registerer.Register(m.requests), registerer.Register(m.attempts))
}

func (m metrics) countRequest(o outcome) { m.requests.WithLabelValues(string(o)).Inc() }

func (m metrics) countAttempt(upstreamName string, a *attempt, isCancelled bool) {
	result := "failed"
	switch {
	case a.isFinal():
		result = "answered"
	case a.err == nil:
		result = "declined"
	case isCancelled:
		result = "cancelled"
	}
	m.attempts.WithLabelValues(upstreamName, result).Inc()
}
