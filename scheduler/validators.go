package scheduler

import (
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/actor"
)

// SetValidators replaces the validator list, and returns once the scheduler uses it. After an error the old list
// stays in use. An added validator may come from another node, so it fires no
// attestation of the epoch in progress and no duty that is already due. A removal waits for one unsynced write to
// Config.RuntimeDir, so that the validator is fenced if it returns across a restart.
func (s *Scheduler) SetValidators(validators []duty.Validator) (duty.ValidatorChanges, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.hasStarted {
		return s.actor.SetInitialValidators(validators)
	}
	type result struct {
		changes duty.ValidatorChanges
		err     error
	}
	results := make(chan result, 1)
	// A task can still read the list after ErrStopped has been returned.
	reload := actor.Reload{Validators: slices.Clone(validators), Done: func(changes duty.ValidatorChanges, err error) { results <- result{changes, err} }}
	select {
	case s.inputs <- reload:
	case <-s.stopped:
	}
	select {
	case r := <-results:
		return r.changes, r.err
	case <-s.stopped: // After cancellation, the actor discards an input that it has received.
		return duty.ValidatorChanges{}, ErrStopped
	}
}
