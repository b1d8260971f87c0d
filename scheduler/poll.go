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
