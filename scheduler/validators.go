package scheduler

import (
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/core"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/record"
)

// validatorUpdate is a registry that was built outside the actor. It is refused if a lookup has replaced its base.
type validatorUpdate struct {
	base      *dutyset.Registry
	input     core.ReplaceValidators
	isApplied chan bool
}

// SetValidators replaces the validator list, and returns once the scheduler uses it. After an error the old list
// stays in use. A validator that is added while the scheduler runs may come from another node, so it fires no
// attestation of the epoch in progress and no duty that is already due.
func (s *Scheduler) SetValidators(validators []duty.Validator) (duty.ValidatorChanges, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for {
		base := s.snapshot.Load().Registry
		registry, err := base.ReplaceValidators(validators)
		if err != nil {
			return duty.ValidatorChanges{}, err
		}
		changes := registry.ListChanges(base)
		if !s.hasStarted {
			s.publishSnapshot(core.NewSnapshot(registry))
			return changes, nil
		}
		update := validatorUpdate{base, core.ReplaceValidators{Registry: registry}, make(chan bool, 1)}
		if len(changes.Added) > 0 {
			update.input.Added = new(record.NewFence(changes.Added))
		}
		select {
		case s.validatorUpdates <- update:
			if <-update.isApplied {
				return changes, nil
			}
		case <-s.stopped:
			return duty.ValidatorChanges{}, ErrStopped
		}
	}
}
