package scheduler

import (
	"cmp"

	"bifrost.internal/dutyd/duty"
)

// PollValidators is ReloadValidators for a list that nobody has asked to apply, so that the host can check it more
// strictly. load never runs beside Config.LoadValidators, and digest is as in [ValidatorLoader]. It keeps the
// validators that a handover has added, until the list has named them, and adds none that a handover has released.
// If the list names validators that a running handover has yet to bring, it applies the rest, and returns an error so
// that the host polls again.
func (s *Scheduler) PollValidators(
	load func() (validators []duty.Validator, digest [32]byte, err error),
) (duty.ValidatorChanges, error) {
	s.loadMutex.Lock()
	defer s.loadMutex.Unlock()
	validators, digest, err := load()
	if err != nil {
		return duty.ValidatorChanges{}, err
	}
	s.finishRelease(validators)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	validators, deferralErr := s.omitExpected(validators)
	if deferralErr != nil {
		digest = [32]byte{}
	}
	changes, err := s.replaceKeepingAccepted(validators, digest)
	return changes, cmp.Or(err, deferralErr)
}

// GetStoredValidatorCount returns the size of the stored list, and is valid once Run calls Config.LoadValidators.
// isCurrent is false without one, or if it can name validators that have moved since: after a downtime of a second or
// more, a history loss, or a removal that was not stored. A loader whose source fails must then not select the stored
// list by its digest. It can return [ErrListUnavailable].
func (s *Scheduler) GetStoredValidatorCount() (count int, isCurrent bool) {
	return s.actor.GetStoredValidatorCount()
}
