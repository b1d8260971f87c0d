package telemetry

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/exchange"
	"bifrost.internal/dutyd/internal/record"
)

type fixture struct {
	*Telemetry
	t        *testing.T
	logs     strings.Builder
	registry *prometheus.Registry
	status   duty.NodeStatus
}

func runWithFixture(t *testing.T, test func(*fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t, registry: prometheus.NewPedanticRegistry(), status: duty.NodeStatus{Ready: true}}
		f.Telemetry = New(slog.New(slog.NewTextHandler(&f.logs, nil)), func() duty.NodeStatus { return f.status })
		if _, err := f.Register(f.registry); err != nil {
			t.Fatal(err)
		}
		test(f)
	})
}

// assertLogs checks that the new log lines contain one of expected each, in order.
func (f *fixture) assertLogs(expected ...string) {
	f.t.Helper()
	if lines := slices.Collect(strings.Lines(f.logs.String())); !slices.EqualFunc(lines, expected, strings.Contains) {
		f.t.Errorf("logs:\n%sexpected lines with %q", f.logs.String(), expected)
	}
	f.logs.Reset()
}

func (f *fixture) assertSamples(expected ...string) {
	f.t.Helper()
	response := httptest.NewRecorder()
	promhttp.HandlerFor(f.registry, promhttp.HandlerOpts{}).ServeHTTP(response,
		httptest.NewRequest(http.MethodGet, "/", nil))
	for _, sample := range expected {
		if !strings.Contains(response.Body.String(), "\n"+sample+"\n") {
			f.t.Fatalf("no sample %s in:\n%s", sample, response.Body)
		}
	}
}

func (f *fixture) observeStatusFor(duration time.Duration) {
	for range duration / time.Second {
		f.ObserveStatus(f.status)
		time.Sleep(time.Second)
	}
}

func (f *fixture) observeSlot(slot duty.Slot) {
	f.ObserveEvent(record.Record{Header: duty.Event{Kind: duty.SlotEvent, Slot: slot, Epoch: duty.Epoch(slot / 32)}})
}

// observeDuty reports a duty that fired after 2 ms, or that was missed if reason is set.
func (f *fixture) observeDuty(dutyType duty.Type, reason duty.Reason, validators ...duty.ValidatorIndex) {
	event := record.Record{
		Header: duty.Event{Kind: duty.DutyEvent, Type: dutyType, Status: duty.Missed, Reason: reason, DueAt: time.Now()},
	}
	if reason == "" {
		event.Header.Status, event.Lag, event.SyncDuration = duty.Fired, 2*time.Millisecond, time.Millisecond
	}
	if len(validators) > 0 {
		event.Rows = &record.Rows{Validators: validators}
	}
	f.ObserveEvent(event)
}

func TestEventsGiveProposalLinesSummaryAndCounters(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.assertSamples(`dutyd_duties_missed_total{reason="deadline",type="proposer"} 0`,
			`dutyd_duties_late_total{type="proposer"} 0`)
		f.observeSlot(31)
		f.observeDuty(duty.Proposer, "", 7)
		f.observeDuty(duty.Proposer, duty.ReasonDeadline, 8)
		f.observeDuty(duty.Attester, "", 1, 2, 3)
		f.observeDuty(duty.Aggregator, duty.ReasonStoreError, 1, 2, 3)
		f.observeSlot(32)
		f.assertLogs(
			`INFO msg="proposal fired" slot=0 validator=7`,
			`ERROR msg="proposal missed" slot=0 validator=8`,
			`WARN msg="epoch summary" epoch=0 epoch_count=1 slot_count=1 fired.attester=3 fired.proposer=1 missed.deadline=1 missed.store_error=3 `+
				`late=0 unverified=4 unconfirmed=0 max_lag=2ms max_sync_duration=1ms`,
		)
		f.assertSamples(`dutyd_slots_total 2`, `dutyd_duties_fired_total{type="attester"} 3`,
			`dutyd_duties_unverified_total{type="attester"} 3`,
			`dutyd_duties_missed_total{reason="store_error",type="aggregator"} 3`,
			`dutyd_firing_lag_seconds_sum{type="proposer"} 0.002`,
			`dutyd_store_sync_duration_seconds_count 2`)
	})
}

func TestCatchingUpMergesSummaries(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		for slot := range duty.Slot(100 * 32) {
			f.observeSlot(slot)
			f.observeDuty(duty.Proposer, duty.ReasonUnresolved)
		}
		time.Sleep(12 * time.Second)
		f.observeSlot(100 * 32)
		f.assertLogs("epoch=0 epoch_count=1 slot_count=32 missed.unresolved=32 ",
			"epoch=99 epoch_count=99 slot_count=3168 missed.unresolved=3168 ")
	})
}

func TestOutageLogsOnlyItsStartAndEnd(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		for epoch := range 10 {
			f.status = duty.NodeStatus{
				NotReadyReasons: []string{fmt.Sprint("unresolved: epoch ", epoch)},
				Upstreams: []duty.UpstreamStatus{
					{Name: "a", State: duty.UpstreamUnreachable, LastError: fmt.Sprint("error", epoch)},
				},
			}
			f.observeStatusFor(384 * time.Second)
		}
		f.ObserveStatus(duty.NodeStatus{
			Ready: true, Upstreams: []duty.UpstreamStatus{{Name: "a", State: duty.UpstreamVoting}},
		})
		f.assertLogs("upstream=a state=unreachable last_error=error0", `msg="not ready" reasons="unresolved: epoch 0"`,
			"state=voting", "msg=ready")
	})
}

func TestNormalStartLogsOnlyReady(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		for step := range 10 {
			f.ObserveStatus(duty.NodeStatus{NotReadyReasons: []string{fmt.Sprint(step)}})
			time.Sleep(100 * time.Millisecond)
		}
		f.ObserveStatus(f.status)
		f.assertLogs("msg=ready")
	})
}

func TestFlappingIsRateLimitedAndFinalStateIsLogged(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		for range 1000 {
			f.ObserveStatus(duty.NodeStatus{Ready: true, Store: duty.StoreStatus{Error: "full"}})
			f.ObserveStatus(f.status)
		}
		if count := strings.Count(f.logs.String(), `msg="store`); count != 2*transitionBurst {
			f.t.Errorf("%d lines, expected %d", count, 2*transitionBurst)
		}
		f.logs.Reset()
		f.status.Store.Error = "full"
		f.observeStatusFor(2 * transitionInterval)
		f.assertLogs("error=full suppressed_changes=1992")
	})
}

func TestStartAndEndOfEachProblemAreLogged(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.status.Store.FencedUntil, f.status.Clock.Problem, f.status.DisabledTypes = time.Now().
			Add(time.Minute),
			"stepped", []duty.Type{
				duty.PayloadAttester,
			}
		f.status.Epochs = []duty.EpochStatus{{Type: duty.Attester, Resolved: true, DependentRoot: duty.Root{1}}}
		f.observeStatusFor(time.Minute)
		f.assertLogs("firing_resumes_at=2000-01-01T00:01:00Z", "problem=stepped",
			`offset and max-drift leave no window" types=[payload_attester]`, "msg=ready")

		f.ObserveStatus(duty.NodeStatus{
			Ready: true, Epochs: []duty.EpochStatus{{Type: duty.Attester, Reason: duty.ReasonReorg}},
		})
		f.ObserveStatus(duty.NodeStatus{
			Ready: true, Epochs: []duty.EpochStatus{{Type: duty.Attester, Resolved: true, DependentRoot: duty.Root{2}}},
		})
		f.assertLogs("fence ended", "clock problem ended", "all duty types enabled",
			`msg="reorg changed duties" type=attester epoch=0 previous_root=0x01`)
		f.assertSamples(`dutyd_dependent_root_changes_total{type="attester"} 1`)
	})
}

func TestGaugesFollowStatus(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.assertSamples("dutyd_ready 1")
		f.status = duty.NodeStatus{
			Slot: 56, Epoch: 1, Chain: &duty.ChainSpec{SlotsPerEpoch: 32},
			Clock: duty.ClockStatus{
				UncertaintySeconds: 0.5,
				Sources:            []duty.TimeSourceStatus{{Name: "kernel", State: duty.TimeSourceRejected, OffsetSeconds: 3}},
			},
			Epochs:      []duty.EpochStatus{{Epoch: 1, Resolved: true}, {Epoch: 2, Reason: duty.ReasonFetching}},
			Upstreams:   []duty.UpstreamStatus{{Name: "a", State: duty.UpstreamFrozen}},
			Subscribers: []duty.SubscriberStatus{{LagSlots: 150}, {LagSlots: 1}},
		}
		f.assertSamples("dutyd_ready 0", "dutyd_epoch_progress_ratio 0.75", "dutyd_clock_uncertainty_seconds 0.5",
			"dutyd_subscriber_max_lag_slots 150",
			`dutyd_epoch_resolved{epoch="current",type="proposer"} 1`, `dutyd_epoch_resolved{epoch="next",type="proposer"} 0`,
			`dutyd_upstream_state{state="frozen",upstream="a"} 1`, `dutyd_upstream_state{state="voting",upstream="a"} 0`,
			`dutyd_time_source_state{source="kernel",state="rejected"} 1`, `dutyd_time_source_offset_seconds{source="kernel"} 3`)
	})
}

func TestRequestsAreCountedByResult(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		failure := errors.New("failure")
		for result, response := range map[string]exchange.Response{
			"success": {}, "cancelled": {Err: context.Canceled}, "no_response": {Err: failure},
			"invalid_body": {Err: failure, StatusCode: 200},
			"rejected":     {Err: failure, StatusCode: 400}, "rate_limited": {Err: failure, StatusCode: 429},
			"server_error": {Err: failure, StatusCode: 503},
		} {
			f.ObserveRequest("a", exchange.Request{Kind: exchange.FetchDuties}, response, time.Second)
			f.assertSamples(`dutyd_upstream_requests_total{kind="duties",result="` + result + `",upstream="a"} 1`)
		}
		f.assertSamples(`dutyd_upstream_request_duration_seconds_sum{kind="duties",upstream="a"} 1`)
		f.assertLogs(`level=WARN msg="upstream request failed" upstream=a kind=proposer error=`)
	})
}

func TestOnlyRepeatedRejectionsAndClosedStreamsAreLogged(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		failure := errors.New("failure")
		observeFailures := func(count int) {
			for range count {
				f.ObserveRequest("a", exchange.Request{Kind: exchange.FetchHead}, exchange.Response{Err: failure, StatusCode: 404},
					time.Second)
				f.ObserveStreamEvent("a", exchange.Event{Kind: exchange.StreamOpened})
				f.ObserveStreamEvent("a", exchange.Event{Kind: exchange.StreamClosed, Err: failure})
			}
		}
		for range 5 {
			f.ObserveRequest("a", exchange.Request{Kind: exchange.FetchHead}, exchange.Response{}, time.Second)
			f.ObserveStreamEvent("a", exchange.Event{Kind: exchange.Head})
			observeFailures(2)
		}
		f.assertLogs()
		observeFailures(100)
		f.assertLogs("upstream request failed", "upstream event stream delivers no events")
	})
}

func TestUnknownClusterWarningsAreRateLimited(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		for range 100 {
			f.ObserveUnknownCluster("signer", "Alpha")
		}
		f.assertLogs(slices.Repeat([]string{"subscriber=signer cluster=Alpha suppressed_count=0"}, transitionBurst)...)
		time.Sleep(transitionInterval)
		f.ObserveUnknownCluster("signer", "Beta")
		f.assertLogs("cluster=Beta suppressed_count=96")
	})
}

func TestMonitorsAreNoSubscribers(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.status.Subscribers = []duty.SubscriberStatus{
			{Name: "signer"},
			{Name: duty.GatewaySubscriber},
			{Name: "dutyd watch"},
		}
		f.assertSamples("dutyd_subscribers 2")
	})
}
