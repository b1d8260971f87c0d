package scheduler

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/core"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/record"
)

// fenceTimeout is how long SetValidators waits for the fence of added validators to become durable.
const fenceTimeout = 3 * time.Second

// validatorUpdate is a registry that was built outside the actor. It is refused if a lookup has replaced its base.
type validatorUpdate struct {
	base      *dutyset.Registry
	input     core.ReplaceValidators
	isApplied chan bool
}

// SetValidators replaces the validator list, and returns once the scheduler uses it. After an error the old list
// stays in use. A validator that is added while the scheduler runs may come from another node, so it fires no
// attestation of the epoch in progress and no duty that is already due. Adding one fails if that fence cannot be saved.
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
		if len(changes.Added) > 0 {
			err = s.saveFence(base, changes.Added)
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
		if !<-update.isApplied {
			return errBaseReplaced
		}
		return nil
	case <-s.stopped:
		return ErrStopped
	}
}

// saveFence fences the added validators, and waits until a restart would keep the fence.
func (s *Scheduler) saveFence(base *dutyset.Registry, added []duty.Validator) error {
	err := s.submitUpdate(base, core.ReplaceValidators{Registry: base, Added: new(record.NewFence(added))})
	ctx, cancel := context.WithTimeout(context.Background(), fenceTimeout)
	defer cancel()
	for snapshot := s.snapshot.Load(); err == nil && snapshot.HasUnsavedFence; snapshot = s.snapshot.Load() {
		_, err = s.WaitForChange(ctx, snapshot.Version)
	}
	if errors.Is(err, context.DeadlineExceeded) {
		return fmt.Errorf("the fence of %d added validators was not saved within %s (%s); repeat the reload before any restart",
			len(added), fenceTimeout, strings.Join(s.status.Load().NotReadyReasons, "; "))
	}
	return err
}
