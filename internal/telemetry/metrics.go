package telemetry

import (
	"context"
	"errors"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/exchange"
	"bifrost.internal/dutyd/internal/record"
)

// metrics is a single collector, so that registration succeeds or fails as a whole.
type metrics struct {
	collectors []prometheus.Collector

	slots, fired, late, unverified, missed, unconfirmed, lostProposals, unknownProposers, rootChanges, requests *prometheus.CounterVec
	firingLag, syncDuration, requestDuration                                                                    *prometheus.HistogramVec
}

func newMetrics(status *statusCollector) *metrics {
	latencyBuckets := []float64{0.00025, 0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 1, 4}
	requestBuckets := []float64{0.01, 0.05, 0.1, 0.25, 0.5, 1, 3, 6, 12, 30}

	m := &metrics{collectors: []prometheus.Collector{status}}
	m.slots = m.addCounter("dutyd_slots_total", "Published slot events.")
	m.fired = m.addCounter("dutyd_duties_fired_total", "Duties that fired.", "type")
	m.late = m.addCounter("dutyd_duties_late_total",
		"Fired duties that resolved after their due time or fired over 100 ms after it.", "type")
	m.unverified = m.addCounter("dutyd_duties_unverified_total",
		"Fired duties whose dependent root the upstreams did not confirm.", "type")
	m.missed = m.addCounter("dutyd_duties_missed_total",
		"Duties that did not fire. A slot whose duties never resolved counts as one.", "type", "reason")
	m.unconfirmed = m.addCounter("dutyd_duties_unconfirmed_total",
		"Duties that were saved ahead, and whose outcome is not stored.", "type")
	m.lostProposals = m.addCounter("dutyd_proposals_lost_unresolved_total",
		"Listed validators' proposals in slots that were missed as unresolved, counted once their epoch resolves.")
	m.unknownProposers = m.addCounter("dutyd_proposer_unknown_slots_total",
		"Slots that ended with an unknown proposer, in an outage or in a gap.")
	m.rootChanges = m.addCounter("dutyd_dependent_root_changes_total", "Resolved duty sets that a reorg replaced.", "type")
	m.requests = m.addCounter("dutyd_upstream_requests_total", "Completed upstream requests, retries and hedges included.",
		"upstream", "kind", "result")
	m.firingLag = m.addHistogram("dutyd_firing_lag_seconds",
		"Time from the due time until the record was durable, per fired event.", latencyBuckets, "type")
	m.syncDuration = m.addHistogram("dutyd_store_sync_duration_seconds",
		"Time to write and sync a record, per duty event.", latencyBuckets)
	m.requestDuration = m.addHistogram("dutyd_upstream_request_duration_seconds",
		"Duration of successful upstream requests.", requestBuckets, "upstream", "kind")
	m.initializeSeries()
	return m
}

// initializeSeries creates the series at zero, because increase() cannot see the first sample of a new series.
func (m *metrics) initializeSeries() {
	m.slots.WithLabelValues()
	m.lostProposals.WithLabelValues()
	m.unknownProposers.WithLabelValues()
	missedReasons := []duty.Reason{
		duty.ReasonDeadline, duty.ReasonUnresolved, duty.ReasonAlreadyFired, duty.ReasonStoreError,
		duty.ReasonHistoryUnknown, duty.ReasonReorg, duty.ReasonCancelled, duty.ReasonEpochLocked, duty.ReasonDowntime,
		duty.ReasonUnknownValidator,
	}
	for dutyType := range duty.TypeCount {
		for _, counter := range []*prometheus.CounterVec{m.fired, m.late, m.unverified, m.unconfirmed, m.rootChanges} {
			counter.WithLabelValues(dutyType.String())
		}
		for _, reason := range missedReasons {
			m.missed.WithLabelValues(dutyType.String(), string(reason))
		}
		m.firingLag.WithLabelValues(dutyType.String())
	}
	m.syncDuration.WithLabelValues()
}

func (m *metrics) addCounter(name, help string, labels ...string) *prometheus.CounterVec {
	counter := prometheus.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, labels)
	m.collectors = append(m.collectors, counter)
	return counter
}

func (m *metrics) addHistogram(name, help string, buckets []float64, labels ...string) *prometheus.HistogramVec {
	histogram := prometheus.NewHistogramVec(prometheus.HistogramOpts{Name: name, Help: help, Buckets: buckets}, labels)
	m.collectors = append(m.collectors, histogram)
	return histogram
}

// Describe implements prometheus.Collector.
func (m *metrics) Describe(descriptors chan<- *prometheus.Desc) {
	for _, collector := range m.collectors {
		collector.Describe(descriptors)
	}
}

// Collect implements prometheus.Collector.
func (m *metrics) Collect(samples chan<- prometheus.Metric) {
	for _, collector := range m.collectors {
		collector.Collect(samples)
	}
}

func (m *metrics) observeDuty(event *record.Record) {
	header, count := &event.Header, float64(countDuties(event))
	dutyType := header.Type.String()
	if event.SyncDuration > 0 {
		m.syncDuration.WithLabelValues().Observe(event.SyncDuration.Seconds())
	}
	switch header.Status {
	case duty.Missed:
		m.missed.WithLabelValues(dutyType, string(header.Reason)).Add(count)
	case duty.Unconfirmed:
		m.unconfirmed.WithLabelValues(dutyType).Add(count)
	case duty.Fired:
		m.fired.WithLabelValues(dutyType).Add(count)
		m.firingLag.WithLabelValues(dutyType).Observe(max(event.Lag, 0).Seconds())
		if event.IsLate() {
			m.late.WithLabelValues(dutyType).Add(count)
		}
		if !header.Verified {
			m.unverified.WithLabelValues(dutyType).Add(count)
		}
	}
}

// classifyResponse returns the value of the result label.
func classifyResponse(response *exchange.Response) string {
	switch {
	case response.Err == nil:
		return "success"
	case errors.Is(response.Err, context.Canceled):
		return "cancelled"
	case response.StatusCode == 0:
		return "no_response"
	case response.StatusCode == http.StatusOK:
		return "invalid_body"
	case response.StatusCode == http.StatusTooManyRequests:
		return "rate_limited"
	case response.StatusCode >= http.StatusInternalServerError:
		return "server_error"
	default:
		return "rejected"
	}
}
