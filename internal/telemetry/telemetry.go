// Package telemetry turns a scheduler's events, status and upstream requests into logs and Prometheus metrics.
// Nothing in it runs on the firing path. The number of series does not depend on the validator list.
package telemetry

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/exchange"
	"bifrost.internal/dutyd/internal/record"
)

// Telemetry holds one scheduler's metrics and log state.
// ObserveEvent and ObserveStatus must be called from one goroutine. ObserveRequest and ObserveStreamEvent are safe for
// concurrent use.
type Telemetry struct {
	logger           *slog.Logger
	metrics          *metrics
	eventLogger      eventLogger
	lostProposals    lostProposals
	statusLogger     statusLogger
	subscriberLogger *subscriberLogger
	upstreamLogger   *upstreamLogger
	// firstSlot is that of the first slot event.
	firstSlot duty.Slot
}

// New returns metrics that are not registered. Each scrape calls getStatus once.
func New(logger *slog.Logger, getStatus func() duty.NodeStatus) *Telemetry {
	return newTelemetry(logger, newStatusCollector(getStatus))
}

func newTelemetry(logger *slog.Logger, status *statusCollector) *Telemetry {
	return &Telemetry{
		firstSlot: math.MaxUint64, logger: logger, metrics: newMetrics(status),
		lostProposals: lostProposals{unresolvedSlots: map[duty.Slot]struct{}{}},
		eventLogger:   newEventLogger(logger), statusLogger: newStatusLogger(logger),
		subscriberLogger: newSubscriberLogger(logger),
		upstreamLogger:   &upstreamLogger{logger: logger, routes: map[upstreamRoute]*routeFailures{}},
	}
}

// Register registers the metrics with registerer, which may be nil. After unregister, another scheduler can use it.
func (t *Telemetry) Register(registerer prometheus.Registerer) (unregister func(), err error) {
	if registerer == nil {
		return func() {}, nil
	}
	if err := registerer.Register(t.metrics); err != nil {
		return nil, fmt.Errorf("register metrics: %w", err)
	}
	return func() { registerer.Unregister(t.metrics) }, nil
}

// ObserveEvent counts and logs a published slot or duty event.
func (t *Telemetry) ObserveEvent(event record.Record) {
	if event.Header.Kind == duty.SlotEvent {
		t.firstSlot = min(t.firstSlot, event.Header.Slot)
		t.metrics.slots.WithLabelValues().Inc()
		t.eventLogger.observeSlot(&event.Header)
		return
	}
	if event.Header.Type == duty.Proposer && event.Header.Reason == duty.ReasonUnresolved && event.Rows.Len() > 0 {
		t.observeLostProposal(&event)
		return
	}
	// A duty of a gap that is unknown may not exist, or may have fired in a lost history.
	if event.Header.Reason == duty.ReasonNoRecord {
		if event.Header.Type == duty.Proposer {
			t.ObserveUnknownSlots(1)
		}
		return
	}
	t.lostProposals.observeDuty(&event)
	if t.lostProposals.hasUnknownProposer(&event) {
		t.ObserveUnknownSlots(1)
	}
	// Added validators whose duties are still unknown probably have none in this slot. ReportLostProposals finds out,
	// also for the events that an earlier process has counted.
	if event.Rows == nil && (event.Header.Reason == duty.ReasonHistoryUnknown || event.IsRepublished) {
		return
	}
	// An earlier process can have fired a duty whose slot had begun before this one started.
	if event.Header.Reason == duty.ReasonHistoryUnknown && event.Header.Slot <= t.firstSlot {
		event.Header.Status = duty.Unconfirmed
	}
	// A miss or a late firing counts again, because the earlier process may have stopped before a scrape.
	switch {
	case event.Rows == nil && event.Header.Type == duty.Proposer && event.Header.Reason == duty.ReasonNoQuorum:
		t.eventLogger.observeDuty(&event) // The proposer is probably another staker's.
	case event.IsRepublished && event.Header.Status != duty.Fired && event.Header.Slot < t.firstSlot:
		t.metrics.observeDuty(&event)
	case !event.IsRepublished || event.Header.Status != duty.Fired:
		t.metrics.observeDuty(&event)
		t.eventLogger.observeDuty(&event)
	case event.Header.Late:
		t.metrics.late.WithLabelValues(event.Header.Type.String()).Add(float64(countDuties(&event)))
	}
}

// ObserveUnknownSlots counts slots that have ended with an unknown proposer.
func (t *Telemetry) ObserveUnknownSlots(slotCount uint64) {
	t.metrics.unknownProposers.WithLabelValues().Add(float64(slotCount))
}

// ObserveStatus logs how status differs from the previous one. Changes of a flapping condition are logged by a
// later call, so call it periodically as well as on changes.
func (t *Telemetry) ObserveStatus(status duty.NodeStatus) {
	t.statusLogger.logTransitions(&status)
	for _, dutyType := range t.statusLogger.observeRootChanges(&status) {
		t.metrics.rootChanges.WithLabelValues(dutyType.String()).Inc()
	}
}

// ObserveUnknownValidators logs a change in the number of listed validators that a lookup has not found. Call it from
// the goroutine of ObserveStatus.
func (t *Telemetry) ObserveUnknownValidators(count int) {
	value := ""
	if count > 0 {
		value = strconv.Itoa(count)
	}
	t.statusLogger.logProblem("count", value, slog.LevelWarn,
		"the chain does not know listed validators: their deposits are queued, or their names are wrong, such as key shares",
		"the chain knows all listed validators")
}

// ObserveRequest counts a completed request to the upstream named upstreamName, warns if it fails, and logs it at debug
// level.
func (t *Telemetry) ObserveRequest(
	upstreamName string, request exchange.Request, response exchange.Response, duration time.Duration,
) {
	kind, result := request.Kind.String(), classifyResponse(&response)
	t.metrics.requests.WithLabelValues(upstreamName, kind, result).Inc()
	if response.Err == nil {
		t.metrics.requestDuration.WithLabelValues(upstreamName, kind).Observe(duration.Seconds())
	}
	if result != "cancelled" {
		t.upstreamLogger.observeRequest(upstreamName, &request, &response)
	}
	if t.logger.Enabled(context.Background(), slog.LevelDebug) {
		t.logger.Debug("upstream request completed", "upstream", upstreamName, "kind", kind, "epoch", uint64(request.Epoch),
			"result", result, "duration", duration, "error", response.Err)
	}
}

// ObserveStreamEvent warns if the event stream of the upstream named upstreamName keeps closing without an event.
func (t *Telemetry) ObserveStreamEvent(upstreamName string, event exchange.Event) {
	t.upstreamLogger.observeStreamEvent(upstreamName, &event)
}

// countDuties returns the number of duties in a duty event. An event whose validators are unknown counts as one.
func countDuties(event *record.Record) int {
	if event.Rows == nil {
		return 1
	}
	return len(event.Rows.Validators)
}
