package actor

import (
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/core"
	"bifrost.internal/dutyd/internal/core/firing"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/record"
)

// Reload is the input that replaces the validator list. Reloads are applied one at a time, in order.
type Reload struct {
	Validators []duty.Validator
	// Done is called by a later Step, once the machine uses the list. After an error the old list stays in use.
	// It must not block, and is not called after Stop.
	Done func(duty.ValidatorChanges, error)
}

// listChange is a registry that a task has built. It is built again if a lookup replaces base before it is installed.
type listChange struct {
	base, registry *dutyset.Registry
	changes        duty.ValidatorChanges
	digest         dutyset.ListDigest
	// added is nil if the change adds no validator.
	added *record.Fence
}

func newListChange(base *dutyset.Registry, validators []duty.Validator) (*listChange, error) {
	registry, err := base.ReplaceValidators(validators)
	if err != nil {
		return nil, err
	}
	change := &listChange{base: base, registry: registry, changes: registry.ListChanges(base), digest: dutyset.NewListDigest(validators)}
	if len(change.changes.Added) > 0 {
		change.added = new(record.NewFence(change.changes.Added))
	}
	return change, nil
}

// SetInitialValidators replaces Config.Validators. It must precede Start.
func (a *Actor) SetInitialValidators(validators []duty.Validator) (duty.ValidatorChanges, error) {
	change, err := newListChange(a.GetSnapshot().Registry, validators)
	if err != nil {
		return duty.ValidatorChanges{}, err
	}
	a.listRecord.listed = change.digest
	a.publishSnapshot(core.NewSnapshot(change.registry))
	return change.changes, nil
}

func (a *Actor) enqueueReload(reload Reload) {
	if a.reloads = append(a.reloads, reload); len(a.reloads) == 1 {
		a.buildListChange()
	}
}

func (a *Actor) buildListChange() {
	base, validators := a.GetSnapshot().Registry, a.reloads[0].Validators
	a.runTask(ListQueue, func() continuation {
		change, err := newListChange(base, validators)
		return a.continueReload(base, err, func() error { return a.recordListChange(change) })
	})
}

// recordListChange requests the fence before it records the list, so that the list is not recorded without it.
func (a *Actor) recordListChange(change *listChange) error {
	err := a.stepMachine(core.ReplaceValidators{Registry: change.base, Change: firing.ListChange{Added: change.added}})
	a.runTask(ListQueue, func() continuation {
		err := a.listRecord.setList(a.store, change.digest)
		return a.continueReload(change.base, err, func() error {
			defer a.finishReload(change.changes, nil)
			a.listRecord.dueAt = 0
			return a.stepMachine(core.ReplaceValidators{Registry: change.registry})
		})
	})
	return err
}

// continueReload returns next, unless err ends the reload or a lookup has replaced base.
func (a *Actor) continueReload(base *dutyset.Registry, err error, next continuation) continuation {
	return func() error {
		switch {
		case err != nil:
			a.finishReload(duty.ValidatorChanges{}, err)
		case base != a.GetSnapshot().Registry:
			a.buildListChange()
		default:
			return next()
		}
		return nil
	}
}

func (a *Actor) finishReload(changes duty.ValidatorChanges, err error) {
	a.reloads[0].Done(changes, err)
	a.reloads[0] = Reload{}
	if a.reloads = a.reloads[1:]; len(a.reloads) > 0 {
		a.buildListChange()
	}
}
