package daemon

import (
	"context"
	"iter"
	"net"
	"os"
	"sync"

	"golang.org/x/sync/errgroup"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/gateway"
	"bifrost.internal/dutyd/internal/eventlog"
	"bifrost.internal/dutyd/internal/httpapi"
	"bifrost.internal/dutyd/internal/pacing"
	"bifrost.internal/dutyd/scheduler"
)

// GatewayOptions holds the settings of `dutyd gateway`.
type GatewayOptions struct {
	// Options holds the settings of the listener and the logs.
	Options
	// Gateway is completed with tokens, a logger and a registerer.
	Gateway           gateway.Config
	ReplicaTokenFiles []string
	// CAFile holds the certificates that verify the replicas.
	CAFile string
	// ReadGatewaySettings returns the present settings, for a reload.
	ReadGatewaySettings func() (*GatewayOptions, error)
}

type gatewayDaemon struct {
	options *GatewayOptions
	// reloader serves only the listener's credentials.
	reloader *reloader
	gateway  *gateway.Gateway
	listener net.Listener
	lists    sharedLists
	// replicaMutex guards replicaFiles, and keeps a poll that has read older files from finishing last.
	replicaMutex sync.Mutex
	// replicaFiles names the replicas' tokens and CAs, as the start or the last reload has.
	replicaFiles *GatewayOptions
}

// RunGateway is Run for a gateway.
func RunGateway(ctx context.Context, options GatewayOptions) error {
	limitProcessors()
	allocateHeapBallast()
	ctx, signals := installSignalHandlers(ctx)
	logs := startLogWriter(options.LogOutput)
	defer logs.flushAndStop()
	logger := newLogger(logs, &options.Options)
	d := &gatewayDaemon{options: &options, reloader: newReloader(&options.Options, logger)}
	registry := newMetricsRegistry(options.Version, logs, d.reloader)
	LockMemory(logger)
	options.Gateway.Logger = logger
	options.Gateway.Registerer = registry
	if err := runUntilCancelled(ctx, d.openGateway); err != nil || ctx.Err() != nil {
		return err
	}
	group, groupContext := errgroup.WithContext(ctx)
	d.reloader.credentials.pacedContext = pacing.WithGate(groupContext, d.gateway.YieldToFirings)
	d.reloader.tokenClusters = d.newClusterCheck(groupContext)
	reloads := newReloadQueue(d.reloadFiles)
	api := httpapi.Options{
		Scheduler: gatewayAPI{d.gateway, groupContext, d}, Guard: &d.reloader.credentials.Guard,
		Metrics: newMetricsHandler(registry), Logger: logger, HasUnsharedSets: true, Explain: d.gateway.Explain,
		Reload: reloads.requestReload, ReadNextPolicy: d.readNextPolicy, GetUpcoming: d.gateway.GetUpcoming,
	}
	logger.Info("dutyd started", "version", options.Version, "pid", os.Getpid(),
		"url", d.reloader.credentials.formatURL(d.listener))
	group.Go(func() error { return markTransient(httpapi.Serve(groupContext, d.listener, api)) })
	group.Go(func() error { return markTransient(d.gateway.Run(groupContext)) })
	go handleSignals(groupContext, signals.validators, func() {
		_, _ = reloads.requestReload(ctx)
	}) // The result is logged.
	go d.reloader.accessPoller.pollUntilCancelled(groupContext, options.AccessPollInterval,
		d.reloader.tokenClusters.wrapPoll(d.pollCredentials))
	go d.checkClustersOnceReady(groupContext)
	go collectBeforeDueTimes(groupContext, d.gateway.GetStatus, collectIfNear)
	go handleSignals(groupContext, signals.faults, func() { d.reloader.logFaultReload(d.gateway.ReloadFaults()) })
	if err := notifyReady(); err != nil {
		logger.Error("notify the service manager", "error", err)
	}
	if err := group.Wait(); err != nil {
		return err
	}
	logger.Info("dutyd stopped", "cause", context.Cause(ctx))
	return nil
}

func (d *gatewayDaemon) openGateway() (err error) {
	d.gateway, err = gateway.New(d.options.Gateway)
	if err != nil {
		return err
	}
	if err := d.loadReplicaCredentials(d.options); err != nil {
		return err
	}
	d.listener, err = d.reloader.openListener()
	return err
}

// gatewayAPI adapts a gateway to httpapi.Scheduler.
type gatewayAPI struct {
	*gateway.Gateway
	ctx    context.Context
	daemon *gatewayDaemon
}

func (a gatewayAPI) GetStatus() duty.NodeStatus {
	status := a.Gateway.GetStatus()
	a.daemon.reloader.addWarnings(&status)
	return status
}

// QueryFilteredDuty is unresolved after an error, which means that the gateway is stopping.
func (a gatewayAPI) QueryFilteredDuty(
	dutyType duty.Type, slot duty.Slot, validator duty.Validator, clusterIDs []string,
) duty.Result {
	result, err := a.ReadFilteredDuty(a.ctx, dutyType, slot, validator, clusterIDs)
	if err != nil {
		return duty.Result{Status: duty.Unresolved, Reason: duty.ReasonNoQuorum}
	}
	return result
}

func (a gatewayAPI) QueryFilteredDuties(dutyType duty.Type, slot duty.Slot, clusterIDs []string) duty.SetResult {
	result, err := a.ReadFilteredDuties(a.ctx, dutyType, slot, clusterIDs)
	if err != nil {
		return duty.SetResult{Status: duty.Unresolved, Reason: duty.ReasonNoQuorum}
	}
	return result
}

func (a gatewayAPI) ListValidators(ctx context.Context, clusterIDs []string) (iter.Seq[duty.ValidatorStatus], error) {
	validators, err := a.ListSharedValidators(ctx, clusterIDs)
	if err != nil {
		return nil, err
	}
	return a.daemon.lists.openReader(validators)
}

func (a gatewayAPI) Subscribe(options duty.SubscribeOptions) (*scheduler.Subscription, error) {
	subscription, err := a.OpenSubscription(context.WithoutCancel(a.ctx), options)
	if err != nil {
		return nil, err
	}
	return (*scheduler.Subscription)(subscription.(*eventlog.Cursor)), nil
}
