package scheduler

import (
	"errors"
	"fmt"
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/actor"
)

// ValidatorLoader returns the validator list and a digest that identifies its source, such as a file's SHA-256. The
// store keeps the list with that digest. If the digest equals storedDigest and is not zero, the stored list is used,
// so the loader need not parse the source and can return no validators. An element with neither field set names
// validator 0 in any list that a loader returns.
type ValidatorLoader func(storedDigest [32]byte) (validators []duty.Validator, digest [32]byte, err error)

// SetValidators replaces the validator list, and returns once the scheduler uses it. After an error the old list
// stays in use. An added validator may come from another node, so it fires no attestation of the epoch in progress
// and no duty of a slot that starts within 3 × MaxDrift, or earlier. A removed one fires nothing after the return. A
// removal waits until it is stored, so that the validator is fenced if it returns across a restart. On a failing disk
// it waits for about a second, and a restart before the disk recovers fences all validators. Before Run nothing is
// stored, and the start compares the last list with the stored one. A validator that changes its cluster fires nothing
// in the former one after the return, which can wait for a sync in progress, at most until its slot's deadline.
func (s *Scheduler) SetValidators(validators []duty.Validator) (duty.ValidatorChanges, error) {
	if err := checkUnsetKeys(validators); err != nil {
		return duty.ValidatorChanges{}, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.replaceValidators(
		actor.Reload{Validators: slices.Clone(validators)},
	) // A task can still read the list after ErrStopped.
}

// ReloadValidators is SetValidators with the result of Config.LoadValidators.
func (s *Scheduler) ReloadValidators() (duty.ValidatorChanges, error) {
	if s.config.LoadValidators == nil {
		return duty.ValidatorChanges{}, errors.New("LoadValidators is not set")
	}
	return s.ReloadValidatorsFrom(s.config.LoadValidators)
}

// ReloadValidatorsFrom is ReloadValidators with the result of load, which never runs beside Config.LoadValidators. It
// lets the host try another source before Config.LoadValidators reads that.
func (s *Scheduler) ReloadValidatorsFrom(load ValidatorLoader) (duty.ValidatorChanges, error) {
	s.loadMutex.Lock()
	defer s.loadMutex.Unlock()
	validators, digest, err := load([32]byte{})
	if err != nil {
		return duty.ValidatorChanges{}, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.replaceValidators(actor.Reload{Validators: validators, SourceDigest: digest})
}

// replaceValidators calls reload.Done, which can be nil, on the goroutine that steps the actor.
func (s *Scheduler) replaceValidators(reload actor.Reload) (duty.ValidatorChanges, error) {
	if !s.hasStarted {
		return s.actor.SetInitialValidators(reload.Validators)
	}
	s.renameAccepted(&reload)
	type result struct {
		changes duty.ValidatorChanges
		err     error
	}
	results := make(chan result, 1)
	observeResult := reload.Done
	reload.Done = func(changes duty.ValidatorChanges, err error) {
		if observeResult != nil {
			observeResult(changes, err)
		}
		results <- result{changes, err}
	}
	select {
	case s.inputs <- reload:
	case <-s.stopped:
	}
	select {
	case r := <-results:
		if r.err == nil {
			s.handovers.applyListChange(r.changes)
		}
		return r.changes, r.err
	case <-s.stopped: // After cancellation, the actor discards an input that it has received.
		return duty.ValidatorChanges{}, ErrStopped
	}
}

// checkUnsetKeys refuses a Validator with neither field set, which names index 0, where a public key that failed to
// load is the likelier cause: in a list that has other elements, none of them named by an index. In {Index: 0}, {Index:
// 1} the first element is the same value, and is accepted.
func checkUnsetKeys(validators []duty.Validator) error {
	isNamedByIndex := func(validator duty.Validator) bool { return validator.PublicKey.IsZero() && validator.Index != 0 }
	unsetIndex := slices.IndexFunc(validators, func(validator duty.Validator) bool { return validator.PublicKey.IsZero() })
	if unsetIndex >= 0 && len(validators) > 1 && !slices.ContainsFunc(validators, isNamedByIndex) {
		return fmt.Errorf(
			"validators: element %d has no PublicKey, and no other element has an Index; in such a list, name validator 0 by its key",
			unsetIndex,
		)
	}
	return nil
}
