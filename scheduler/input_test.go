package scheduler_test

import (
	"context"
	"log/slog"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/scheduler"
	"bifrost.internal/dutyd/test/require"
)

func TestUnsetKeyInAListOfKeysIsRefused(t *testing.T) {
	runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
		f.startScheduler()
		f.config.Validators = []duty.Validator{{PublicKey: duty.PublicKey{1}}, {Cluster: "a"}}
		_, newErr := scheduler.New(f.config)
		_, setErr := f.scheduler.SetValidators(f.config.Validators)
		for _, err := range []error{newErr, setErr} {
			if err == nil || !strings.Contains(err.Error(), "element 1") {
				t.Errorf("error %v, expected one that names element 1", err)
			}
		}
	})
}

func TestValidatorZeroIsAcceptedOnlyAloneOrBesideOtherIndices(t *testing.T) {
	for _, test := range []struct {
		validators []duty.Validator
		isAccepted bool
	}{
		{[]duty.Validator{{Index: 0, Cluster: "a"}}, true},
		{[]duty.Validator{{Index: 0}, {Index: 1}}, true},
		{[]duty.Validator{{Index: 0}, {Index: 1}, {PublicKey: duty.PublicKey{1}}}, true},
		{[]duty.Validator{{Cluster: "a"}, {Cluster: "a"}}, false},
	} {
		_, err := scheduler.New(scheduler.Config{BeaconNodes: []string{"http://127.0.0.1:1"}, Validators: test.validators})
		if (err == nil) != test.isAccepted {
			t.Errorf("validators %v: error %v, expected accepted = %t", test.validators, err, test.isAccepted)
		}
	}
}

func TestQueryOfAnInvalidTypeIsNotAnswered(t *testing.T) {
	runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
		f.startScheduler()
		f.sleepUntil(startSlot+1, 0)
		set, single := f.scheduler.QueryDuties(duty.TypeCount, startSlot), f.scheduler.QueryDuty(duty.TypeCount, startSlot, 1)
		if set.Status != duty.Unresolved || single.Status != duty.Unresolved || set.Reason != "invalid_type" ||
			single.Reason != "invalid_type" {
			t.Errorf("results %+v and %+v, expected unresolved for an invalid type", set, single)
		}
	})
}

// blockingHandler blocks until unblocked is closed.
type blockingHandler struct {
	slog.Handler
	unblocked chan struct{}
}

func (blockingHandler) Enabled(context.Context, slog.Level) bool { return true }

func (h blockingHandler) Handle(context.Context, slog.Record) error {
	<-h.unblocked
	return nil
}

// countingTransport counts the requests that have ended, apart from event streams.
type countingTransport struct {
	http.RoundTripper
	endedCount, cancelledCount atomic.Int64
}

func (c *countingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := c.RoundTripper.RoundTrip(request)
	if !strings.HasSuffix(request.URL.Path, "/events") {
		if c.endedCount.Add(1); request.Context().Err() != nil {
			c.cancelledCount.Add(1)
		}
	}
	return response, err
}

func sumCounter(t *testing.T, registry *prometheus.Registry, name string) (sum int64) {
	families, err := registry.Gather()
	require.NoError(t, err)
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			if family.GetName() == name {
				sum += int64(metric.GetCounter().GetValue())
			}
		}
	}
	return sum
}

func TestCountersStayExactWhileTheLogHandlerBlocksAndHedgesCancelRequests(t *testing.T) {
	runWithFixture(t, 2, func(config *beacontest.Config) {
		config.LatencyP99 = 3 * time.Second
	}, func(t *testing.T, f *fixture) {
		handler := blockingHandler{slog.DiscardHandler, make(chan struct{})}
		registry, transport := prometheus.NewRegistry(), &countingTransport{RoundTripper: f.config.HTTPClient.Transport}
		f.config.Logger, f.config.Registerer, f.config.HTTPClient = slog.New(
			handler,
		), registry, &http.Client{
			Transport: transport,
		}
		f.startScheduler()
		f.sleepUntil(startSlot+300, 0)
		var firedCount int64
		for _, event := range f.listDeliveries() {
			if event.Status == duty.Fired {
				firedCount += int64(len(event.Validators))
			}
		}
		if counted := sumCounter(t, registry, "dutyd_duties_fired_total"); counted != firedCount || firedCount == 0 {
			t.Errorf("%d of %d fired duties are counted", counted, firedCount)
		}
		counted := sumCounter(t, registry, "dutyd_upstream_requests_total")
		if counted != transport.endedCount.Load() || transport.cancelledCount.Load() == 0 {
			t.Errorf("%d of %d requests are counted, and %d were cancelled",
				counted, transport.endedCount.Load(), transport.cancelledCount.Load())
		}
		close(handler.unblocked)
	})
}
