package daemon

import (
	"log/slog"
	"sync"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/validatorfile"
)

// reloader applies changed files to a running scheduler and logs the outcome.
type reloader struct {
	path      string
	scheduler *startingScheduler
	logger    *slog.Logger
	// mutex keeps an earlier read of the list from replacing a later one.
	mutex sync.Mutex
}

func (r *reloader) reloadValidators() (changes duty.ValidatorChanges, err error) {
	current, err := r.scheduler.waitForScheduler()
	if err != nil {
		return changes, err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	validators, err := validatorfile.Load(r.path, r.logger)
	if err == nil {
		changes, err = current.SetValidators(validators)
	}
	if err != nil {
		r.logger.Error("reload failed, the previous validator list stays in use", "error", err)
		return changes, err
	}
	r.logger.Info("validators reloaded", "total", len(validators), "added", len(changes.Added), "removed", len(changes.Removed), "pending", len(changes.Pending))
	return changes, nil
}

func (r *reloader) reloadFaults() {
	if err := r.scheduler.current.Load().ReloadFaults(); err != nil {
		r.logger.Error("reload of the fault file failed", "error", err)
	}
}
