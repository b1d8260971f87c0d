// Package daemon runs a scheduler as a process: validator files, the HTTP API, logs, metrics and signals.
package daemon

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"bifrost.internal/dutyd/internal/clock/host"
	"bifrost.internal/dutyd/internal/core/dutytable"
	"bifrost.internal/dutyd/internal/httpapi"
	"bifrost.internal/dutyd/internal/lowpriority"
	"bifrost.internal/dutyd/internal/pacing"
	"bifrost.internal/dutyd/internal/settings"
	"bifrost.internal/dutyd/internal/store"
	"bifrost.internal/dutyd/scheduler"
)

// Options holds the settings of `dutyd run`.
type Options struct {
	// Scheduler is completed with validators, upstream headers, a logger and a registerer.
	Scheduler scheduler.Config

	// ReadSettings returns the present settings, for a reload.
	ReadSettings func() (*Options, error)

	ValidatorSource
	BeaconHeadersFile string
	AccessOptions
	ListenAddress string
	// BeaconAPIAddress is empty unless the Beacon API is served.
	BeaconAPIAddress string
	HasBeaconAPIGate bool

	LogOutput io.Writer
	LogJSON   bool
	LogLevel  slog.Level
	Version   string
}

// Run runs the daemon until ctx is cancelled or the process receives SIGTERM or SIGINT, and then returns nil.
// The process must exit after Run returns: a start-up or reload that is in progress is not awaited.
func Run(ctx context.Context, options Options) error {
	limitProcessors()
	increaseMonitorTimerSlack()
	ctx, signals := installSignalHandlers(ctx)
	logs := startLogWriter(options.LogOutput)
	defer logs.flushAndStop()
	group, groupContext := errgroup.WithContext(ctx)
	d := &daemon{options: options, logger: newLogger(logs, &options)}
	d.scheduler = &startingScheduler{ctx: groupContext, created: make(chan struct{})}
	d.reloader = newReloader(&d.options, d.logger)
	d.pacedContext = pacing.WithGate(groupContext, d.scheduler.yieldToFirings)
	d.reloader.credentials.pacedContext = d.pacedContext
	d.reloader.scheduler = d.scheduler
	d.scheduler.reloader = d.reloader
	d.reloads, d.registry = newReloadQueue(d.reloader.reloadFiles), newMetricsRegistry(options.Version, logs, d.reloader)
	d.reloader.tokenClusters = tokenClusterCheck{
		&d.reloader.credentials, d.scheduler.ListValidators, d.logger,
	}
	LockMemory(d.logger)
	if err := runUntilCancelled(ctx, d.openAPI); err != nil || ctx.Err() != nil {
		return err
	}
	group.Go(func() error { return markTransient(httpapi.Serve(groupContext, d.listener, d.api)) })
	group.Go(func() error { return d.runScheduler(groupContext, signals) })
	go d.reloader.accessPoller.pollUntilCancelled(groupContext, options.AccessPollInterval,
		d.reloader.tokenClusters.wrapPoll(d.reloader.credentials.pollFiles))
	if d.beaconListener != nil {
		group.Go(func() error { return d.serveBeaconAPI(groupContext) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	d.logger.Info("dutyd stopped", "cause", context.Cause(ctx))
	return nil
}

type daemon struct {
	options  Options
	logger   *slog.Logger
	registry *prometheus.Registry
	// pacedContext gives reloads and polls the lowest priority.
	pacedContext context.Context

	scheduler *startingScheduler
	reloader  *reloader
	reloads   *reloadQueue
	loader    *validatorLoader
	listener  net.Listener
	api       httpapi.Options
	// beaconListener is nil without Options.BeaconAPIAddress.
	beaconListener net.Listener
}

// runUntilCancelled returns nil without waiting for a step of the start-up once ctx is cancelled.
func runUntilCancelled(ctx context.Context, step func() error) error {
	result := make(chan error, 1)
	go func() { result <- step() }()
	select {
	case <-ctx.Done():
		return nil
	case err := <-result:
		return err
	}
}

func (d *daemon) openAPI() (err error) {
	d.listener, err = d.reloader.openListener()
	if err != nil {
		return err
	}
	d.api = httpapi.Options{
		Guard: &d.reloader.credentials.Guard, ReadNextPolicy: d.reloader.readNextPolicy,
		Scheduler: d.scheduler, Metrics: newMetricsHandler(d.registry), Reload: d.reloads.requestReload, Logger: d.logger,
		GetHandoverNode: d.scheduler.getHandoverNode, ReplicaID: store.LoadReplicaID(d.options.Scheduler.DataDir),
		Explain: d.scheduler.explainSlot, FindClusterID: d.scheduler.findClusterID, Budget: lowpriority.NewBudget(),
	}
	return d.openBeaconAPI()
}

func (d *daemon) createScheduler() (err error) {
	config := d.options.Scheduler
	config.Logger, config.Registerer = d.logger, d.registry
	config.BeaconHeaders, err = settings.ReadHeaders(d.options.BeaconHeadersFile, config.BeaconNodes)
	if err != nil {
		return fmt.Errorf("--beacon-headers-file: %w", err)
	}
	logKernelSourceHint(d.logger, &config, "/proc/self/status", host.ReadKernelState)
	d.loader = newValidatorLoader(&d.options.ValidatorSource, d.options.Version, &d.reloader.listPoller)
	d.loader.pacedContext = d.pacedContext
	d.reloader.loader = d.loader
	config.LoadValidators = d.loader.loadValidators
	tuneGarbageCollector()
	created, err := scheduler.New(config)
	if err == nil {
		d.loader.getStoredCount = created.GetStoredValidatorCount
		d.scheduler.setScheduler(created)
	}
	return err
}

func (d *daemon) runScheduler(ctx context.Context, signals reloadSignals) error {
	if err := runUntilCancelled(ctx, d.createScheduler); err != nil || ctx.Err() != nil {
		return err
	}
	d.logger.Info("dutyd started", "version", d.options.Version, "pid", os.Getpid(), "url",
		d.reloader.credentials.formatURL(d.listener),
		"data_dir", d.options.Scheduler.DataDir)
	go handleSignals(ctx, signals.validators, func() { _, _ = d.reloads.requestReload(ctx) }) // The result is logged.
	go handleSignals(ctx, signals.faults, d.reloader.reloadFaults)
	go d.reportStart()
	go collectBeforeDueTimes(ctx, d.scheduler.GetStatus, collectIfNear)
	go d.pollValidators(ctx)
	current := d.scheduler.current.Load()
	err := runUnlessStartIsCancelled(ctx, current)
	if errors.Is(err, dutytable.ErrNoWindow) {
		return err // The settings are invalid, although only the chain's spec has shown it.
	}
	select {
	case <-current.Started():
	default:
		// No upstream has been asked yet, so a wrong chain is a conflict between --network and --data-dir.
		isInvalidInput := errors.Is(err, errInvalidList) || errors.Is(err, scheduler.ErrWrongChain)
		if isInvalidInput || (err != nil && d.options.checkDirectories() != nil) {
			return err
		}
	}
	return markTransient(err)
}

func (d *daemon) pollValidators(ctx context.Context) {
	if current, err := d.scheduler.waitForStart(); err == nil {
		poll := func() error { return d.loader.pollList(d.pacedContext, current) }
		d.reloader.listPoller.pollUntilCancelled(ctx, d.options.getPollInterval(), poll)
	}
}

// reportStart does not wait for an upstream, whose outage must not fail the service's start.
func (d *daemon) reportStart() {
	if _, err := d.scheduler.waitForStart(); err != nil {
		return
	}
	if err := notifyReady(); err != nil {
		d.logger.Error("notify the service manager", "error", err)
	}
	if err := store.SaveReplicaID(d.options.Scheduler.DataDir, d.api.ReplicaID); err != nil {
		d.logger.Warn("the replica ID will change at the next start", "error", err)
	}
	d.reloader.tokenClusters.reportUnlistedClusters()
}
