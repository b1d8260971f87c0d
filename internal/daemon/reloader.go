package daemon

import (
	"log/slog"

	"bifrost.internal/dutyd/duty"
)

// reloader applies changed files to a running scheduler and logs the outcome.
type reloader struct {
	scheduler *startingScheduler
	logger    *slog.Logger
}

func (r *reloader) reloadValidators() (changes duty.ValidatorChanges, err error) {
	current, err := r.scheduler.waitForScheduler()
	if err != nil {
		return changes, err
	}
	if changes, err = current.ReloadValidators(); err != nil {
		r.logger.Error("reload failed, the previous validator list stays in use", "error", err)
		return changes, err
	}
	r.logger.Info("validators reloaded", "total", current.GetStatus().Validators.Total, "added", len(changes.Added), "removed", len(changes.Removed), "pending", len(changes.Pending))
	return changes, nil
}

func (r *reloader) reloadFaults() {
	if err := r.scheduler.current.Load().ReloadFaults(); err != nil {
		r.logger.Error("reload of the fault file failed", "error", err)
	}
}
