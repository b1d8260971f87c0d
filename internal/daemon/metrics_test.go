package daemon

import (
	"bytes"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/access"
	"bifrost.internal/dutyd/internal/exchange"
	"bifrost.internal/dutyd/internal/inspect"
	"bifrost.internal/dutyd/internal/telemetry"
	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/require"
)

// newGatewayGatherer returns the metrics that only a gateway has.
func newGatewayGatherer(t *testing.T) prometheus.GathererFunc {
	registry := prometheus.NewRegistry()
	_, err := telemetry.NewGateway(slog.New(slog.DiscardHandler), func() duty.NodeStatus {
		return duty.NodeStatus{Replicas: []duty.ReplicaStatus{{URL: "replica"}}}
	}).Register(registry)
	require.NoError(t, err)
	return func() ([]*dto.MetricFamily, error) {
		families, err := registry.Gather()
		return slices.DeleteFunc(families, func(family *dto.MetricFamily) bool {
			return !strings.HasPrefix(family.GetName(), "dutyd_gateway_")
		}), err
	}
}

func TestManualListsEveryMetric(t *testing.T) {
	registry := newMetricsRegistry("version", &logWriter{}, &reloader{})
	quorum := inspect.Quorum{Operators: []inspect.Operator{{}}, Clusters: []inspect.Cluster{{WithoutSigner: []string{""}}}}
	exporter := prometheus.GathererFunc(func() ([]*dto.MetricFamily, error) {
		var text bytes.Buffer
		require.NoError(t, (&quorumReport{Quorum: quorum}).writeMetrics(&text, &access.Grant{}))
		parser := expfmt.NewTextParser(model.UTF8Validation)
		families, err := parser.TextToMetricFamilies(&text)
		return slices.Collect(maps.Values(families)), err
	})
	observer := telemetry.New(slog.New(slog.DiscardHandler), func() duty.NodeStatus {
		return duty.NodeStatus{
			Upstreams: []duty.UpstreamStatus{{}}, Epochs: []duty.EpochStatus{
				{Type: duty.Attester, DependentRoot: duty.Root{1}}, {Type: duty.Proposer, DependentRoot: duty.Root{2}},
			},
			Clock: duty.ClockStatus{Sources: []duty.TimeSourceStatus{{State: duty.TimeSourceSelected}}},
		}
	})
	_, err := observer.Register(registry)
	require.NoError(t, err)
	observer.ObserveRequest("upstream", exchange.Request{}, exchange.Response{}, 0)
	families, err := prometheus.Gatherers{registry, exporter, newGatewayGatherer(t)}.Gather()
	require.NoError(t, err)

	var reference string
	for _, family := range families {
		if !strings.HasPrefix(family.GetName(), "dutyd_") {
			continue
		}
		var labels []string
		for _, label := range family.GetMetric()[0].GetLabel() {
			labels = append(labels, label.GetName())
		}
		entry := fmt.Sprintf("- `%s`", family.GetName())
		if len(labels) > 0 {
			entry = fmt.Sprintf("- `%s{%s}`", family.GetName(), strings.Join(labels, ","))
		}
		// The page states that a name's suffix tells a counter from a gauge.
		metricType, impliedType := strings.ToLower(family.GetType().String()), "gauge"
		if strings.HasSuffix(family.GetName(), "_total") {
			impliedType = "counter"
		}
		if metricType != impliedType {
			entry += " (" + metricType + ")"
		}
		reference += fmt.Sprintf("%s: %s\n", entry, family.GetHelp())
	}
	harness.CheckGeneratedSection(t, "../../docs/metrics.md", reference)

	// Gather omits a metric that has no series.
	descriptors := make(chan *prometheus.Desc)
	go func() {
		defer close(descriptors)
		registry.Describe(descriptors)
	}()
	for descriptor := range descriptors {
		if name := strings.Split(descriptor.String(), `"`)[1]; strings.HasPrefix(name, "dutyd_") {
			harness.AssertContains(t, strings.ReplaceAll(reference, "{", "`"), "`"+name+"`")
		}
	}
}
