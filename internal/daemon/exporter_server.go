package daemon

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"time"

	"github.com/klauspost/compress/gzhttp"
	"github.com/klauspost/compress/gzip"

	"bifrost.internal/dutyd/internal/access"
	"bifrost.internal/dutyd/internal/httpapi"
	"bifrost.internal/dutyd/internal/inspect"
)

const (
	exporterTimeout   = 30 * time.Second
	exporterTokenFlag = "--exporter-token-file"
)

// ExporterOptions configures RunQuorumExporter.
type ExporterOptions struct {
	ListenAddress string
	// AccessOptions must name a token unless ListenAddress is a loopback address.
	AccessOptions
	// ReadTargets returns the monitor's targets with the tokens that their files hold now.
	ReadTargets func() ([]inspect.Target, error)
	// ReadSettings returns the present settings, for SIGHUP.
	ReadSettings func() (*ExporterOptions, error)
	Logger       *slog.Logger
}

// RunQuorumExporter serves the monitor's margins at /metrics until ctx is cancelled or the process receives SIGTERM or
// SIGINT. A scrape gets the last report, so that a slow operator cannot make it time out.
func RunQuorumExporter(ctx context.Context, monitor *inspect.Monitor, options ExporterOptions) error {
	options.tokenFlag = exporterTokenFlag
	current := &credentials{logger: options.Logger}
	if err := current.loadFiles(&options.AccessOptions); err != nil {
		return err
	}
	listener, err := current.openListener(&options.AccessOptions, "--exporter-listen", options.ListenAddress)
	if err != nil {
		return err
	}
	if config := current.NewTLSConfig(); config != nil {
		listener = tls.NewListener(listener, config)
	}
	ctx, signals := installSignalHandlers(ctx)
	go handleSignals(ctx, signals.validators, func() {
		if err := options.reloadSettings(current, monitor); err != nil {
			options.Logger.Error("reload failed", "error", err)
		} else {
			options.Logger.Info("reload succeeded")
		}
	})
	accessPoller := &poller{subject: "tokens and certificates", logger: options.Logger}
	go accessPoller.pollUntilCancelled(ctx, options.AccessPollInterval, current.pollFiles)
	compress, err := gzhttp.NewWrapper(gzhttp.CompressionLevel(gzip.BestSpeed))
	if err != nil {
		return err
	}
	collector, mux := newQuorumCollector(), http.NewServeMux()
	mux.Handle("GET /metrics", compress(httpapi.ProtectHandler(&current.Guard, func(grant *access.Grant) http.Handler {
		return http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Content-Type", "text/plain; version=0.0.4; charset=utf-8")
			_ = collector.report.Load().writeMetrics(writer, grant) // An error means that the client has disconnected.
		})
	})))
	server := &http.Server{Handler: mux, ReadTimeout: exporterTimeout, WriteTimeout: exporterTimeout}
	context.AfterFunc(ctx, func() { server.Close() })
	options.Logger.Info("dutyd started", "command", "quorum", "url", current.formatURL(listener))
	go collector.updateReports(ctx, monitor, options.Logger)
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return fmt.Errorf("serve HTTP on %s: %w", listener.Addr(), err)
	}
	return nil
}

func (o *ExporterOptions) reloadSettings(current *credentials, monitor *inspect.Monitor) error {
	next, err := o.ReadSettings()
	if err != nil {
		return current.revokeAfterSettingsError(err)
	}
	next.tokenFlag = exporterTokenFlag
	return errors.Join(current.switchFilesOfSettings(&next.AccessOptions, nil), next.reloadTargets(monitor))
}

func (o *ExporterOptions) reloadTargets(monitor *inspect.Monitor) error {
	targets, err := o.ReadTargets()
	if err != nil {
		return fmt.Errorf("%w; the operators' previous tokens stay in use", err)
	}
	monitor.SetTargets(targets)
	return nil
}
