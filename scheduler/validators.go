package scheduler

import (
	"errors"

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
// stays in use. An added validator may come from another node, so it fires no
// attestation of the epoch in progress and no duty that is already due. A removal waits for one unsynced write to
// Config.RuntimeDir, so that the validator is fenced if it returns across a restart.
func (s *Scheduler) SetValidators(validators []duty.Validator) (duty.ValidatorChanges, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for {
		base := s.snapshot.Load().Registry
		registry, err := base.ReplaceValidators(validators)
		if err != nil {
			return duty.ValidatorChanges{}, err
		}
		changes, digest := registry.ListChanges(base), dutyset.NewListDigest(validators)
		if !s.hasStarted {
			s.listRecorder.listed = digest
			s.publishSnapshot(core.NewSnapshot(registry))
			return changes, nil
		}
		// The fence precedes the digest, so that the list is not recorded without it. This also waits for loadListRecord.
		err = s.submitUpdate(base, newFenceInput(base, changes.Added))
		if err == nil {
			err = s.listRecorder.setList(digest)
		}
		if err == nil {
			err = s.submitUpdate(base, core.ReplaceValidators{Registry: registry})
		}
		if err == nil {
			return changes, nil
		} else if !errors.Is(err, errBaseReplaced) {
			return duty.ValidatorChanges{}, err
		}
	}
}

var errBaseReplaced = errors.New("a lookup has replaced the base registry")

func (s *Scheduler) submitUpdate(base *dutyset.Registry, input core.ReplaceValidators) error {
	update := validatorUpdate{base, input, make(chan bool, 1)}
	select {
	case s.validatorUpdates <- update:
	case <-s.stopped:
	}
	select {
	case isApplied := <-update.isApplied:
		if !isApplied {
			return errBaseReplaced
		}
		return nil
	case <-s.stopped: // After cancellation, the actor discards an input that it has received.
		return ErrStopped
	}
}

// newFenceInput returns an input that keeps registry and fences the added validators, if any.
func newFenceInput(registry *dutyset.Registry, added []duty.Validator) core.ReplaceValidators {
	input := core.ReplaceValidators{Registry: registry}
	if len(added) > 0 {
		input.Added = new(record.NewFence(added))
	}
	return input
}
