// Package daemon runs a scheduler as a process: validator files, the HTTP API, logs, metrics and signals.
package daemon

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"

	"golang.org/x/sync/errgroup"

	"bifrost.internal/dutyd/internal/httpapi"
	"bifrost.internal/dutyd/internal/settings"
	"bifrost.internal/dutyd/internal/validatorfile"
	"bifrost.internal/dutyd/scheduler"
)

// Options holds the settings of `dutyd run`.
type Options struct {
	// Scheduler is completed with validators, upstream headers, a logger and a registerer.
	Scheduler scheduler.Config

	ValidatorsPath    string
	BeaconHeadersFile string
	AuthTokenFile     string
	ListenAddress     string

	LogOutput io.Writer
	LogJSON   bool
	LogLevel  slog.Level
	Version   string
}

// Run runs the daemon until ctx is cancelled or the process receives SIGTERM or SIGINT, and then returns nil.
// The process must exit after Run returns: a start-up or reload that is in progress is not awaited.
func Run(ctx context.Context, options Options) error {
	increaseMonitorTimerSlack()
	ctx, signals := installSignalHandlers(ctx)
	logs := startLogWriter(options.LogOutput)
	defer logs.flushAndStop()
	d := &daemon{options: options, logger: newLogger(logs, &options), logs: logs}

	// Start-up can take a second with a large list. Abandoning it is a crash, from which the store recovers.
	started := make(chan error, 1)
	go func() { started <- d.createComponents() }()
	select {
	case <-ctx.Done():
		return nil
	case err := <-started:
		if err != nil {
			return err
		}
	}
	return d.runComponents(ctx, signals)
}

type daemon struct {
	options Options
	logger  *slog.Logger
	logs    *logWriter

	listener  net.Listener
	scheduler *scheduler.Scheduler
	reloader  *reloader
	api       httpapi.Options
}

func (d *daemon) createComponents() error {
	token, err := settings.ReadToken(d.options.AuthTokenFile)
	if err != nil {
		return fmt.Errorf("--auth-token-file: %w", err)
	}
	registry := newMetricsRegistry(d.options.Version, d.logs)
	config := d.options.Scheduler
	config.Logger, config.Registerer = d.logger, registry
	if d.scheduler, err = d.newScheduler(config); err != nil {
		return err
	}
	// The port opens last, because a query that connects earlier would wait for the validator list.
	if d.listener, err = openListener(d.options.ListenAddress, token != ""); err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	d.reloader = &reloader{path: d.options.ValidatorsPath, scheduler: d.scheduler, logger: d.logger}
	d.api = httpapi.Options{
		Scheduler: d.scheduler, AuthToken: token, Metrics: newMetricsHandler(registry), Reload: d.reloader.reloadValidators, Logger: d.logger,
	}
	return nil
}

func (d *daemon) newScheduler(config scheduler.Config) (*scheduler.Scheduler, error) {
	var err error
	if config.BeaconHeaders, err = settings.ReadHeaders(d.options.BeaconHeadersFile, config.BeaconNodes); err != nil {
		return nil, fmt.Errorf("--beacon-headers-file: %w", err)
	}
	if config.Validators, err = validatorfile.Load(d.options.ValidatorsPath, d.logger); err != nil {
		return nil, fmt.Errorf("--validators: %w", err)
	}
	d.logger.Info("validators loaded", "path", d.options.ValidatorsPath, "total", len(config.Validators))
	tuneGarbageCollector()
	return scheduler.New(config)
}

func openListener(hostPort string, hasToken bool) (net.Listener, error) {
	address, err := net.ResolveTCPAddr("tcp", hostPort)
	if err != nil {
		return nil, err
	}
	if !address.IP.IsLoopback() && !hasToken {
		return nil, fmt.Errorf("%q is not a loopback address and needs --auth-token-file", hostPort)
	}
	return net.ListenTCP("tcp", address)
}

func (d *daemon) runComponents(ctx context.Context, signals reloadSignals) error {
	d.logger.Info("dutyd started", "version", d.options.Version, "pid", os.Getpid(), "url", "http://"+d.listener.Addr().String(),
		"data_dir", d.options.Scheduler.DataDir)
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error { return d.scheduler.Run(groupContext) })
	group.Go(func() error { return httpapi.Serve(groupContext, d.listener, d.api) })
	go handleSignals(groupContext, signals.validators, func() { _, _ = d.reloader.reloadValidators() }) // The result is logged.
	go handleSignals(groupContext, signals.faults, d.reloader.reloadFaults)
	if err := group.Wait(); err != nil {
		return err
	}
	d.logger.Info("dutyd stopped", "cause", context.Cause(ctx))
	return nil
}
