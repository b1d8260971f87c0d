package scheduler

import "bifrost.internal/dutyd/duty"

// PollValidators is ReloadValidators for a list that nobody has asked to apply, so that the host can check it more
// strictly. load never runs beside Config.LoadValidators, and digest is as in [ValidatorLoader]. It keeps the
// validators that a handover has added, until the list has named them.
func (s *Scheduler) PollValidators(
	load func() (validators []duty.Validator, digest [32]byte, err error),
) (duty.ValidatorChanges, error) {
	s.loadMutex.Lock()
	defer s.loadMutex.Unlock()
	validators, digest, err := load()
	if err != nil {
		return duty.ValidatorChanges{}, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.replaceKeepingAccepted(validators, digest)
}

// HasHistoryLoss reports whether Run has found that the store can be older than an earlier process, as after a reboot or
// a restore. It is valid once Run calls Config.LoadValidators. A loader whose source fails must then not select the
// stored list, which can name validators that have moved to another node.
func (s *Scheduler) HasHistoryLoss() bool { return s.actor.HasHistoryLoss() }
