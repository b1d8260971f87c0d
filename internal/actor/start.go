package actor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/core"
	"bifrost.internal/dutyd/internal/core/firing"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/record/stored"
	"bifrost.internal/dutyd/internal/store"
)

// ErrListUnavailable is wrapped by an error of Config.LoadValidators that does not end the start. The stored list is
// then used, and fires only if it is current, or once a Reload has confirmed it.
var ErrListUnavailable = errors.New("the validator list is unavailable")

type storedListSummary struct {
	validatorCount int
	// isCurrent is false if a validator of the list can have moved to another node.
	isCurrent bool
}

// Open locks the store, and builds the machine from what it holds and from the validator list. It takes long for a
// large list, so it can run on another goroutine before Start. Cancelling ctx interrupts it and all later tasks.
// After a nil result the caller must call Start or Close.
func (a *Actor) Open(ctx context.Context) (err error) {
	a.ctx = ctx
	openedUptime := time.Duration(a.config.Clock.Now().Counter)
	a.store, err = store.Open(ctx, a.config.Store)
	if err != nil {
		return fmt.Errorf("open store: %w", err)
	}
	// Cancellation does not interrupt Config.LoadValidators or the parsing of its list, and the next process needs the
	// lock.
	defer context.AfterFunc(ctx, func() { _ = a.store.Close() })()
	if err := cmp.Or(a.loadMachine(openedUptime), ctx.Err()); err != nil {
		return errors.Join(err, a.Close())
	}
	return nil
}

// Close releases the store of an actor that has been opened and not started.
func (a *Actor) Close() error { return a.store.Close() }

// Start calls Open unless the caller has, and takes the machine's first step. After a nil result the caller must
// call Stop.
func (a *Actor) Start(ctx context.Context, driver Driver) error {
	if a.machine == nil {
		if err := a.Open(ctx); err != nil {
			return err
		}
	}
	a.driver = driver
	change := a.firstChange
	change.IsUnconfirmed = a.isListUnconfirmed.Load()
	a.firstChange = firing.ListChange{}
	if err := a.stepMachine(core.ReplaceValidators{Registry: a.GetSnapshot().Registry, Change: change}); err != nil {
		a.Stop()
		return err
	}
	return nil
}

func (a *Actor) loadMachine(openedUptime time.Duration) error {
	start, err := a.store.Load(a.ctx)
	if err != nil {
		return fmt.Errorf("load store: %w", err)
	}
	start.OpenedUptime = openedUptime
	if start.ListOrigin == stored.ListLoaded {
		now := a.config.Clock.Now()
		isCurrent := firing.IsShortDowntime(&start, time.Duration(now.Counter), now.Wall) && start.UnstoredRemovals == nil
		a.storedListSummary.Store(&storedListSummary{start.List.Registry.GetValidatorCount(), isCurrent})
	}
	list, err := a.loadList(&start)
	if err != nil {
		return err
	}
	removed := start.UnstoredRemovals
	if removed != nil { // They can have been on another node since, so they count as added.
		a.firstChange = firing.ListChange{Added: record.UniteFences(a.firstChange.Added, *removed), Generation: 1}
	}
	a.stateWriter.state = start.State
	a.stateWriter.durableSets = start.Sets
	a.loadCoverage(&start)
	a.preloadedHistory = a.preloadHistory(&start)
	a.stateWriter.setList(list, a.firstChange.Generation)
	a.hasStoredList.Store(start.ListOrigin != stored.ListNeverUsed)
	a.writtenClockRecord = a.store.ReadClockRecord()
	config := a.config.Machine
	config.Registry, config.Start, config.ClockRecord = list.Registry, start, a.writtenClockRecord
	a.machine = a.newMachine(config)
	a.publishSnapshot(core.NewSnapshot(list.Registry))
	a.isListLoaded.Store(!a.isListUnconfirmed.Load() || list.Registry.GetValidatorCount() > 0)
	return nil
}

// readSource calls Config.LoadValidators, and omits the validators that a handover has released.
func (a *Actor) readSource(
	start *stored.Start,
) (validators []duty.Validator, digest [32]byte, usesStoredList bool, err error) {
	released, damage, err := a.store.LoadReleased()
	if err != nil {
		return nil, digest, false, err
	}
	a.released.fence = released
	if damage != nil {
		a.config.Logger.Warn("an outdated list can add validators that a handover has moved away", "error", damage)
	}
	listed, digest, err := a.config.LoadValidators(start.List.SourceDigest)
	if errors.Is(err, ErrListUnavailable) {
		_, isCurrent := a.GetStoredValidatorCount()
		a.isListUnconfirmed.Store(!isCurrent)
		return nil, [32]byte{}, start.ListOrigin == stored.ListLoaded, nil
	}
	usesStoredList = digest == start.List.SourceDigest && digest != [32]byte{}
	validators = a.released.filterList(listed, start.List.Registry)
	if len(validators) < len(listed) {
		digest = [32]byte{}
		a.isReleasedListed.Store(true)
	}
	return validators, digest, usesStoredList, err
}

// loadList returns the configured list with the stored lookup results, and sets a.firstChange.
func (a *Actor) loadList(start *stored.Start) (list stored.List, err error) {
	validators := a.config.Validators
	a.config.Validators = nil
	if a.config.LoadValidators != nil {
		var usesStoredList bool
		validators, list.SourceDigest, usesStoredList, err = a.readSource(start)
		if err != nil || usesStoredList {
			return start.List, err
		}
	}
	var removed *record.Fence
	if start.ListOrigin == stored.ListLoaded {
		change, err := newListChange(a.ctx, start.List.Registry, validators)
		if err != nil {
			return list, fmt.Errorf("validators: %w", err)
		}
		list.Registry, a.firstChange.Added, removed = change.registry, change.added, change.removed
	} else if list.Registry = a.GetSnapshot().Registry; a.config.LoadValidators != nil {
		list.Registry, err = dutyset.NewRegistry(validators)
		if err != nil {
			return list, fmt.Errorf("validators: %w", err)
		}
	}
	switch start.ListOrigin {
	case stored.ListUnknown:
		a.firstChange.Added = &record.Fence{}
	case stored.ListImported:
		if len(start.ImportedNames.Intersect(dutyset.NewListDigest(validators))) < len(start.ImportedNames) {
			removed = &record.Fence{} // That list record has only digests of the names.
		}
		a.firstChange.Added, err = start.ImportedNames.NewFenceOfAdded(a.ctx, list.Registry)
		if err != nil {
			return list, err
		}
	}
	// NewFenceOfAdded reads only unconfirmed validators, so this follows it. A lookup replaces rows that are refused.
	if rows := start.ImportedLookups; len(rows) > 0 {
		start.ImportedLookups = nil
		if confirmed, err := list.Registry.ApplyStoredLookups(a.ctx, rows); err == nil {
			list.Registry = confirmed
		}
	}
	if returned := a.initialRemovals; returned.hasLaterAddition {
		fence := record.NewFence(returned.validators)
		a.firstChange.Added, removed = record.UniteFences(a.firstChange.Added, fence), record.UniteFences(removed, fence)
	}
	a.initialRemovals = initialRemovals{}
	if list != start.List {
		a.firstChange.Generation = 1
	}
	return list, a.recordRemovals(a.firstChange.Generation, removed)
}

// recordRemovals makes a start fence the validators of removed, until a commit names the list of generation or a later
// one. removed can be nil.
func (a *Actor) recordRemovals(generation uint64, removed *record.Fence) error {
	if removed == nil {
		return nil
	}
	if err := a.ctx.Err(); err != nil { // The list will never be in use.
		return err
	}
	if err := a.store.RecordRemovals(generation, *removed); err != nil {
		return fmt.Errorf("record the change of the validator list: %w", err)
	}
	return nil
}
