package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync/atomic"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/access"
	"bifrost.internal/dutyd/internal/settings"
	"bifrost.internal/dutyd/scheduler"
)

// reloader applies changed files to a running scheduler and logs the outcome.
type reloader struct {
	options       *Options
	scheduler     *startingScheduler
	logger        *slog.Logger
	credentials   credentials
	tokenClusters tokenClusterCheck
	// loader is set before the scheduler is.
	loader *validatorLoader
	// hasFailed is true from a failed reload until a successful one.
	hasFailed                atomic.Bool
	accessPoller, listPoller poller
	// reloaded holds the last valid settings that a reload has read, or nil.
	reloaded atomic.Pointer[Options]
}

func newReloader(options *Options, logger *slog.Logger) *reloader {
	return &reloader{
		options: options, logger: logger, credentials: credentials{logger: logger},
		accessPoller: poller{subject: "tokens and certificates", logger: logger},
		listPoller:   poller{subject: "validator list", logger: logger},
	}
}

// openListener installs the first tokens and certificate, and listens on --listen.
func (r *reloader) openListener() (net.Listener, error) {
	if err := cmp.Or(r.credentials.loadFiles(&r.options.AccessOptions), r.options.checkListeners()); err != nil {
		return nil, err
	}
	return r.credentials.openListener(&r.options.AccessOptions, "--listen", r.options.ListenAddress)
}

// reloadFiles also logs its error, because a SIGHUP has no caller to return it to and several requests can share it.
func (r *reloader) reloadFiles() (changes duty.ValidatorChanges, err error) {
	current, err := r.scheduler.waitForStart()
	if err != nil {
		return changes, err
	}
	if err = r.reloadSettings(current); err == nil {
		defer startReload()()
		changes, err = r.loader.reloadList(current, &r.reloaded.Load().ValidatorSource)
	}
	if err != nil && r.scheduler.ctx.Err() != nil {
		return changes, scheduler.ErrStopped
	}
	r.hasFailed.Store(err != nil)
	if err != nil {
		err = errors.New(settings.RedactURLs(err.Error()))
		r.logger.Error("reload failed, the previous validator list stays in use", "error", err)
		return changes, fmt.Errorf("%w; the previous validator list stays in use", err)
	}
	r.logger.Info("validators reloaded", "total", current.GetStatus().Validators.Total, "added", len(changes.Added),
		"removed", len(changes.Removed), "pending", len(changes.Pending))
	changes.RestartRequired = reportRestartSettings(r.logger,
		r.reloaded.Load().FormatRestartSettings(), r.options.FormatRestartSettings())
	changes.UnlistedClusters = r.tokenClusters.reportUnlistedClusters()
	return changes, nil
}

func (r *reloader) reloadSettings(current *scheduler.Scheduler) error {
	next, err := r.options.ReadSettings()
	if err != nil {
		return r.credentials.revokeAfterSettingsError(err)
	}
	var chain *duty.ChainSpec
	if spec, isKnown := current.GetReportedChainSpec(); isKnown {
		chain = &spec
	}
	settingsErr := next.checkNextStart(r.options, chain)
	if err := r.credentials.switchFilesOfSettings(&next.AccessOptions, settingsErr); err != nil {
		return err
	}
	urls := next.Scheduler.BeaconNodes
	headers, err := settings.ReadHeaders(next.BeaconHeadersFile, urls)
	if err != nil {
		return fmt.Errorf("--beacon-headers-file: %w", err)
	}
	r.reloaded.Store(next)
	return current.SetBeaconNodes(urls, headers)
}

func (r *reloader) readNextPolicy() (access.Policy, error) {
	next, err := r.options.ReadSettings()
	if err != nil {
		return nil, err
	}
	return next.readValidPolicy(r.credentials.getContext()), nil
}

// addWarnings reports the failures of the last poll of the validator list, and of the last reload.
func (r *reloader) addWarnings(status *duty.NodeStatus) {
	if r.listPoller.hasFailed.Load() {
		status.Warnings = append(slices.Clip(status.Warnings), duty.Warning{
			Kind: duty.WarningPollFailed, Message: "the polled list is not fully applied; the log has the cause",
		})
	}
	if r.hasFailed.Load() {
		status.Warnings = append(slices.Clip(status.Warnings), duty.Warning{
			Kind: duty.WarningReloadFailed, Message: "a start with these files can fail too; the log has the cause",
		})
	}
}

func (r *reloader) reloadFaults() { r.logFaultReload(r.scheduler.current.Load().ReloadFaults()) }

func (r *reloader) logFaultReload(err error) {
	if err != nil {
		r.logger.Error("reload of the fault file failed", "error", err)
	}
}

// reloadQueue runs one reload at a time. All requests that arrive during a reload share the next one. They cannot
// share the one in progress, which can have read the files before their edit.
type reloadQueue struct {
	reload    func() (duty.ValidatorChanges, error)
	semaphore chan struct{}
	// next is the reload that has not started yet.
	next atomic.Pointer[reloadResult]
}

// reloadResult is guarded by reloadQueue.semaphore.
type reloadResult struct {
	changes duty.ValidatorChanges
	err     error
}

func newReloadQueue(reload func() (duty.ValidatorChanges, error)) *reloadQueue {
	queue := &reloadQueue{reload: reload, semaphore: make(chan struct{}, 1)}
	queue.next.Store(&reloadResult{})
	return queue
}

// requestReload returns the result of a reload that starts after the call. A request whose ctx ends before that
// starts none.
func (q *reloadQueue) requestReload(ctx context.Context) (duty.ValidatorChanges, error) {
	result := q.next.Load()
	select {
	case q.semaphore <- struct{}{}:
		defer func() { <-q.semaphore }()
	case <-ctx.Done():
	}
	if err := ctx.Err(); err != nil {
		return duty.ValidatorChanges{}, err
	}
	if q.next.CompareAndSwap(result, &reloadResult{}) {
		result.changes, result.err = q.reload()
	}
	return result.changes, result.err
}
