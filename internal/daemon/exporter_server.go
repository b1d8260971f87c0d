package daemon

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	dto "github.com/prometheus/client_model/go"

	"bifrost.internal/dutyd/internal/access"
	"bifrost.internal/dutyd/internal/httpapi"
	"bifrost.internal/dutyd/internal/inspect"
)

const exporterTimeout = 30 * time.Second

// ExporterOptions configures RunQuorumExporter.
type ExporterOptions struct {
	ListenAddress string
	// AccessOptions must name a token unless ListenAddress is a loopback address.
	AccessOptions
	// ReadTargets returns the monitor's targets with the tokens that their files hold now. SIGHUP calls it.
	ReadTargets func() ([]inspect.Target, error)
	Logger      *slog.Logger
}

// RunQuorumExporter serves the monitor's margins at /metrics until ctx is cancelled or the process receives SIGTERM or
// SIGINT. A scrape gets the last report, so that a slow operator cannot make it time out.
func RunQuorumExporter(ctx context.Context, monitor *inspect.Monitor, options ExporterOptions) error {
	options.tokenFlag = "--exporter-token-file"
	held := &credentials{logger: options.Logger}
	if err := held.loadFiles(&options.AccessOptions); err != nil {
		return err
	}
	listener, err := held.openListener(&options.AccessOptions, "--exporter-listen", options.ListenAddress)
	if err != nil {
		return err
	}
	if config := held.NewTLSConfig(); config != nil {
		listener = tls.NewListener(listener, config)
	}
	ctx, signals := installSignalHandlers(ctx)
	go handleSignals(ctx, signals.validators, func() {
		if err := errors.Join(held.reloadFiles(), options.reloadTargets(monitor)); err != nil {
			options.Logger.Error("reload failed", "error", err)
		} else {
			options.Logger.Info("reload succeeded")
		}
	})
	accessPoller := &poller{subject: "tokens and certificates", logger: options.Logger}
	go accessPoller.pollUntilCancelled(ctx, options.AccessPollInterval, held.reloadFiles)
	collector, registry, mux := newQuorumCollector(), prometheus.NewRegistry(), http.NewServeMux()
	registry.MustRegister(collector)
	mux.Handle("GET /metrics", httpapi.ProtectHandler(&held.Guard, func(grant *access.Grant) http.Handler {
		return promhttp.HandlerFor(scopedGatherer{registry, grant}, promhttp.HandlerOpts{})
	}))
	server := &http.Server{Handler: mux, ReadTimeout: exporterTimeout, WriteTimeout: exporterTimeout}
	context.AfterFunc(ctx, func() { server.Close() })
	options.Logger.Info("dutyd started", "command", "quorum", "url", held.formatURL(listener))
	go collector.updateReports(ctx, monitor, options.Logger)
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return fmt.Errorf("serve HTTP on %s: %w", listener.Addr(), err)
	}
	return nil
}

func (o *ExporterOptions) reloadTargets(monitor *inspect.Monitor) error {
	targets, err := o.ReadTargets()
	if err != nil {
		return fmt.Errorf("%w; the operators' previous tokens stay in use", err)
	}
	monitor.SetTargets(targets)
	return nil
}

// scopedGatherer gives a token with clusters only their series, and the two that say whether those are current.
type scopedGatherer struct {
	all   prometheus.Gatherer
	grant *access.Grant
}

func (g scopedGatherer) Gather() ([]*dto.MetricFamily, error) {
	families, err := g.all.Gather()
	if !g.grant.IsScoped() {
		return families, err
	}
	isGranted := func(label *dto.LabelPair) bool {
		return label.GetName() == "cluster_id" && g.grant.HasCluster(label.GetValue())
	}
	return slices.DeleteFunc(families, func(family *dto.MetricFamily) bool {
		if name := family.GetName(); name != "dutyd_quorum_complete" && name != "dutyd_quorum_report_age_seconds" {
			family.Metric = slices.DeleteFunc(family.Metric, func(series *dto.Metric) bool {
				return !slices.ContainsFunc(series.GetLabel(), isGranted)
			})
		}
		return len(family.Metric) == 0
	}), err
}
