package actor

import (
	"context"
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core"
	"bifrost.internal/dutyd/internal/core/firing"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/pacing"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/record/stored"
)

// removalTimeout bounds a reload's wait for the commit of its removals. Until that commit, only the runtime directory
// has them. The paced write of the list adds removalTimeoutPerValidator.
const (
	removalTimeout             = time.Second
	removalTimeoutPerValidator = 2 * time.Microsecond
)

// uncommittedReload is a reload whose list is in use, and whose removals are not stored.
type uncommittedReload struct {
	changes    duty.ValidatorChanges
	generation uint64
	// deadline ends the wait for the removals.
	deadline clock.Instant
}

// ReloadOrigin says what has caused a Reload.
type ReloadOrigin uint8

// The origins of a Reload.
const (
	// OriginRequest is a list that the operator or the host has asked to apply.
	OriginRequest ReloadOrigin = iota
	// OriginPoll adds no validator that a handover has released.
	OriginPoll
	// OriginAcceptance and originRelease change the list in use for a handover, so they do not confirm it.
	OriginAcceptance
	originRelease
)

// Reload is the input that replaces the validator list. Reloads are applied one at a time, in order.
type Reload struct {
	Validators []duty.Validator
	// Added replaces Validators unless it is nil. The list in use gains its elements.
	Added  []duty.Validator
	Origin ReloadOrigin
	// SourceDigest is what Config.LoadValidators returns for this list, or zero.
	SourceDigest [32]byte
	// Handover is firing.ListChange.Handover. It must cover every added validator.
	Handover []record.Fence
	// Accepted has both names of the validators that a handover adds, of which Added has only one. Neither counts
	// as released any more.
	Accepted []duty.Validator
	// Done is called by a later Step, once the machine uses the list and a removal or the return of a released
	// validator is stored.
	// After an error the old list stays in use. It must not block, and is not called after Stop.
	Done func(duty.ValidatorChanges, error)

	// prepared is nil, or has been built from Validators.
	prepared *PreparedList
}

// PreparedList is a list whose registry has been built ahead. That is used unless a lookup has replaced its base.
type PreparedList struct {
	validators []duty.Validator
	base       *dutyset.Registry
	change     *listChange
}

// PrepareList builds the registry of validators at the priority of ctx. It is safe for concurrent use.
func (a *Actor) PrepareList(ctx context.Context, validators []duty.Validator) (_ *PreparedList, err error) {
	prepared := &PreparedList{validators: validators, base: a.GetSnapshot().Registry}
	prepared.change, err = newListChange(ctx, prepared.base, validators)
	return prepared, err
}

// buildChange takes validators instead of r.Validators, which a poll filters.
func (r *Reload) buildChange(
	ctx context.Context, base *dutyset.Registry, validators []duty.Validator,
) (*listChange, error) {
	switch {
	case r.prepared != nil && r.prepared.base == base:
		return r.prepared.change, nil
	case r.Added == nil:
		return newListChange(ctx, base, validators)
	}
	registry, err := base.AddValidators(ctx, r.Added)
	if err != nil {
		return nil, err
	}
	return compareLists(base, registry), nil
}

// listChange is a registry that a task has built. It is built again if a lookup replaces its base meanwhile.
type listChange struct {
	registry *dutyset.Registry
	changes  duty.ValidatorChanges
	// added and removed are nil if they would name no validator.
	added, removed *record.Fence
}

func newListChange(ctx context.Context, base *dutyset.Registry, validators []duty.Validator) (*listChange, error) {
	registry, err := base.ReplaceValidators(ctx, validators)
	if err != nil {
		return nil, err
	}
	return compareLists(base, registry), nil
}

func compareLists(base, registry *dutyset.Registry) *listChange {
	change := &listChange{registry: registry, changes: registry.ListChanges(base)}
	if len(change.changes.Added) > 0 {
		change.added = new(record.NewFence(change.changes.Added))
	}
	if len(change.changes.Removed) > 0 {
		change.removed = new(record.NewFence(change.changes.Removed))
	}
	return change
}

// initialRemovals holds the validators that SetInitialValidators has removed. No commit records their removal, so they
// are fenced if a later call may have added one again.
type initialRemovals struct {
	validators       []duty.Validator
	hasLaterAddition bool
}

// SetInitialValidators replaces Config.Validators and Config.LoadValidators. It must precede Open.
func (a *Actor) SetInitialValidators(validators []duty.Validator) (duty.ValidatorChanges, error) {
	change, err := newListChange(context.Background(), a.GetSnapshot().Registry, validators)
	if err != nil {
		return duty.ValidatorChanges{}, err
	}
	removals := &a.initialRemovals
	removals.hasLaterAddition = removals.hasLaterAddition || len(removals.validators) > 0 && change.added != nil
	removals.validators = append(removals.validators, change.changes.Removed...)
	a.config.Validators, a.config.LoadValidators = slices.Clone(validators), nil
	a.publishSnapshot(core.NewSnapshot(change.registry))
	a.isListLoaded.Store(true)
	return change.changes, nil
}

func (a *Actor) enqueueReload(reload Reload) {
	a.reloads = append(a.reloads, reload)
	if len(a.reloads) == 1 {
		a.buildListChange()
	}
}

// buildListChange builds the registry of the first reload in a task, and then installs it.
// It first records a removal in the runtime directory, because the validator may attest on another node as soon as the
// reload has returned, and may be added here again before its removal is committed. An addition while the store has no
// list is recorded as a removal of all, since a start then counts no validator as added.
func (a *Actor) buildListChange() {
	reload, base, sets, generation := a.reloads[0], a.GetSnapshot().Registry, a.stateWriter.state.Sets, a.stateWriter.generation+1
	released := a.released
	a.runTask(ListQueue, func() continuation {
		ctx, validators := pacing.WithGate(a.ctx, a.config.Gate), reload.Validators
		if reload.Origin == OriginPoll {
			validators = released.filterList(validators, base)
		}
		isFiltered := len(validators) < len(reload.Validators)
		if isFiltered { // Without a digest, a start reads the list instead of the stored one.
			reload.SourceDigest = [32]byte{}
		}
		change, err := reload.buildChange(ctx, base, validators)
		var removed *record.Fence
		if err == nil {
			released = released.removeInUse(change.registry, reload.Accepted)
			for _, set := range sets {
				a.config.Gate(ctx)
				set.Duties.Prepare(change.registry)
			}
			if removed = change.removed; change.added != nil && !a.hasStoredList.Load() {
				removed = &record.Fence{}
			}
			err = a.recordRemovals(generation, removed)
			a.config.Gate(ctx) // The step that installs the list builds the next batches again.
		}
		return a.deferInstall(func() error {
			switch {
			case err != nil: // This attempt or an earlier one may have recorded removals, and only a commit of this generation clears them.
				defer a.finishReload(duty.ValidatorChanges{}, err)
				return a.installList(a.stateWriter.state.List, firing.ListChange{})
			case a.GetSnapshot().Registry != base:
				a.buildListChange()
				return nil
			}
			now, wait := a.ReadClock().Elapsed, &uncommittedReload{changes: change.changes, generation: generation}
			if removed != nil || released != a.released { // A start would omit the validators that have returned.
				validatorCount := time.Duration(change.registry.GetValidatorCount())
				wait.deadline = now.Add(removalTimeout + validatorCount*removalTimeoutPerValidator)
			}
			a.uncommittedReload = wait
			a.replaceReleased(released)
			if reload.Origin == OriginRequest || reload.Origin == OriginPoll {
				a.isListUnconfirmed.Store(false)
				a.isReleasedListed.Store(isFiltered)
			}
			return a.installList(stored.List{Registry: change.registry, SourceDigest: reload.SourceDigest},
				firing.ListChange{Added: change.added, Handover: reload.Handover})
		})
	})
}

// deferInstall returns a continuation that runs install once canInstallList holds. A pause that no step has followed
// yet has left an expired timer.
func (a *Actor) deferInstall(install continuation) continuation {
	return func() error {
		if a.ReadClock().Elapsed > clock.Instant(a.stepDeadline.Load()) || !a.canInstallList() {
			a.deferredInstall = install
			return nil
		}
		return install()
	}
}

// canInstallList is false while events of the old list are unpublished: the misses of a pause, or a record that has
// been submitted with its validators and clusters. That lasts at most until the slot's deadline.
func (a *Actor) canInstallList() bool {
	status := a.machine.GetFiringStatus()
	return !status.IsClosingPausedSlots && !status.HasRecordInFlight
}

// runDeferredInstall is called after each step.
func (a *Actor) runDeferredInstall() error {
	install := a.deferredInstall
	if install == nil || !a.canInstallList() {
		return nil
	}
	a.deferredInstall = nil
	return install()
}

// finishUncommittedReload ends the wait once the removals are stored, or at the first step after removalTimeout.
func (a *Actor) finishUncommittedReload(now clock.Instant) {
	r := a.uncommittedReload
	if r != nil && (a.committedGeneration >= r.generation || now >= r.deadline) {
		a.uncommittedReload = nil
		a.finishReload(r.changes, nil)
	}
}

// installList steps the machine with the list of the next generation.
func (a *Actor) installList(list stored.List, change firing.ListChange) error {
	a.stateWriter.setList(list, a.stateWriter.generation+1)
	change.Generation, change.IsUnconfirmed = a.stateWriter.generation, a.isListUnconfirmed.Load()
	return a.stepMachine(core.ReplaceValidators{Registry: list.Registry, Change: change})
}

// finishReload reports the result of the first reload, and starts the next one.
func (a *Actor) finishReload(changes duty.ValidatorChanges, err error) {
	if err == nil {
		a.isListLoaded.Store(true)
	}
	a.reloads[0].Done(changes, err)
	a.reloads[0] = Reload{}
	a.reloads = a.reloads[1:]
	if len(a.reloads) > 0 {
		a.buildListChange()
	}
}
