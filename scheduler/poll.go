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

// GetStoredValidatorCount returns the size of the stored list, and is valid once Run calls Config.LoadValidators.
// isCurrent is false without one, or if the store can be older than an earlier process, as after a reboot or a restore.
// A loader whose source fails must then not select the stored list, which can name validators that have moved since.
func (s *Scheduler) GetStoredValidatorCount() (count int, isCurrent bool) {
	return s.actor.GetStoredValidatorCount()
}
