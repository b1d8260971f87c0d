package daemon

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os/signal"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"bifrost.internal/dutyd/internal/httpapi"
	"bifrost.internal/dutyd/internal/inspect"
	"bifrost.internal/dutyd/internal/settings"
)

const exporterTimeout = 30 * time.Second

// ExporterOptions configures RunQuorumExporter.
type ExporterOptions struct {
	ListenAddress string
	// TokenFile is required unless ListenAddress is a loopback address.
	TokenFile string
	Logger    *slog.Logger
}

// RunQuorumExporter serves the monitor's margins at /metrics until ctx is cancelled or the process receives SIGTERM or
// SIGINT. A scrape gets the last report, so that a slow operator cannot make it time out.
func RunQuorumExporter(ctx context.Context, monitor *inspect.Monitor, options ExporterOptions) error {
	token, listener, err := options.openListener()
	if err != nil {
		return err
	}
	ctx, cancel := signal.NotifyContext(ctx, syscall.SIGTERM, syscall.SIGINT)
	defer cancel()
	collector, registry, mux := newQuorumCollector(), prometheus.NewRegistry(), http.NewServeMux()
	registry.MustRegister(collector)
	mux.Handle("GET /metrics", token.ProtectHandler(promhttp.HandlerFor(registry, promhttp.HandlerOpts{})))
	server := &http.Server{Handler: mux, ReadTimeout: exporterTimeout, WriteTimeout: exporterTimeout}
	context.AfterFunc(ctx, func() { server.Close() })
	options.Logger.Info("dutyd started", "command", "quorum", "url", "http://"+listener.Addr().String())
	go collector.updateReports(ctx, monitor, options.Logger)
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return fmt.Errorf("serve HTTP on %s: %w", listener.Addr(), err)
	}
	return nil
}

func (o *ExporterOptions) openListener() (*httpapi.Token, net.Listener, error) {
	value, err := settings.ReadToken(o.TokenFile)
	if err != nil {
		return nil, nil, fmt.Errorf("--exporter-token-file: %w", err)
	}
	address, err := resolveListenAddress(o.ListenAddress)
	if err != nil {
		return nil, nil, fmt.Errorf("--exporter-listen: %w", err)
	}
	if !address.IP.IsLoopback() && value == "" {
		return nil, nil, fmt.Errorf("--exporter-listen: %q is not a loopback address and needs --exporter-token-file",
			o.ListenAddress)
	}
	listener, err := net.ListenTCP("tcp", address)
	if err != nil {
		return nil, nil, fmt.Errorf("--exporter-listen: %w", markTransient(err))
	}
	token := &httpapi.Token{}
	token.Replace(value)
	return token, listener, nil
}

type quorumReport struct {
	inspect.Quorum
	isComplete bool
	startedAt  time.Time
}

// quorumCollector exports the last report.
type quorumCollector struct {
	report                                        atomic.Pointer[quorumReport]
	margin, dissenting, operatorUp, complete, age *prometheus.Desc
}

func newQuorumCollector() *quorumCollector {
	describe := func(name, help string, labels ...string) *prometheus.Desc {
		return prometheus.NewDesc("dutyd_quorum_"+name, help, labels, nil)
	}
	c := &quorumCollector{
		margin: describe("margin",
			"Operators that the cluster can still lose. Absent if it is idle or its margin is unknown.", "cluster_id"),
		dissenting: describe("dissenting_operators",
			"Operators of the cluster that are not on its most common chain and root.", "cluster_id"),
		operatorUp: describe("operator_up", "1 if the operator has sent its status.", "url"),
		complete:   describe("complete", "0 if the report can lack a cluster or its margin. The log says why."),
		age:        describe("report_age_seconds", "Time since the requests of the report began."),
	}
	c.report.Store(&quorumReport{startedAt: time.Now()})
	return c
}

func (c *quorumCollector) updateReports(ctx context.Context, monitor *inspect.Monitor, logger *slog.Logger) {
	lastMessages := map[string]string{}
	logChange := func(subject, message string) {
		if message != "" && lastMessages[subject] == "" {
			logger.Warn("read failed", "subject", subject, "error", message)
		} else if message == "" && lastMessages[subject] != "" {
			logger.Info("read succeeded", "subject", subject)
		}
		lastMessages[subject] = message
	}
	for {
		startedAt := time.Now()
		quorum, err := monitor.FetchMargins(ctx)
		if ctx.Err() != nil {
			return
		}
		c.report.Store(&quorumReport{quorum, err == nil, startedAt})
		for _, operator := range quorum.Operators {
			logChange(operator.URL, operator.Error)
		}
		if err != nil {
			logChange("report", err.Error())
		} else {
			logChange("report", "")
		}
		time.Sleep(monitor.GetInterval())
	}
}

// Describe implements prometheus.Collector.
func (c *quorumCollector) Describe(descriptors chan<- *prometheus.Desc) {
	for _, descriptor := range []*prometheus.Desc{c.margin, c.dissenting, c.operatorUp, c.complete, c.age} {
		descriptors <- descriptor
	}
}

// Collect implements prometheus.Collector. Cluster IDs are valid UTF-8, because they were decoded from JSON.
func (c *quorumCollector) Collect(samples chan<- prometheus.Metric) {
	emit := func(descriptor *prometheus.Desc, value float64, labels ...string) {
		sample, err := prometheus.NewConstMetric(descriptor, prometheus.GaugeValue, value, labels...)
		if err != nil {
			sample = prometheus.NewInvalidMetric(descriptor, err)
		}
		samples <- sample
	}
	report := c.report.Load()
	emit(c.complete, convertBoolToGauge(report.isComplete))
	emit(c.age, time.Since(report.startedAt).Seconds())
	for _, operator := range report.Operators {
		emit(c.operatorUp, convertBoolToGauge(operator.Up), operator.URL)
	}
	for _, cluster := range report.Clusters {
		if cluster.State != inspect.ClusterIdle && cluster.State != inspect.ClusterUnknown {
			emit(c.margin, float64(cluster.Margin), cluster.ID)
			emit(c.dissenting, float64(len(cluster.Dissenting)), cluster.ID)
		}
	}
}
