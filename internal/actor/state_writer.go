package actor

import (
	"slices"
	"sync/atomic"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core/dutytable"
	"bifrost.internal/dutyd/internal/core/firing"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/record/stored"
)

const stateRetryDelay = 500 * time.Millisecond

// stateWriter saves what the next start needs besides records. One write is in flight, and only the newest state
// follows it.
type stateWriter struct {
	state stored.State
	// generation is the generation of state.List.
	generation          uint64
	directoryGeneration uint64
	isDirty, isWriting  bool
	retryAt             clock.Instant
	lastError           error
	// durableSets holds the sets that the next start would load.
	durableSets []stored.Set
	// hasUnsavedOrphan is true if state has taken a root out of use since the last write was requested.
	hasUnsavedOrphan atomic.Bool

	// The tasks of StateQueue own these. savedList is the last list that was passed to the store.
	savedList       stored.List
	savedGeneration uint64
	errorLog        errorLog
}

func (w *stateWriter) setList(list stored.List, generation uint64) {
	w.state.List, w.generation, w.isDirty = list, generation, true
}

// setRegistry applies a lookup's results.
func (w *stateWriter) setRegistry(registry *dutyset.Registry) {
	if registry != w.state.List.Registry {
		w.state.List.Registry, w.isDirty = registry, true
	}
}

func (w *stateWriter) setState(state stored.State) {
	if slices.ContainsFunc(w.state.Sets, func(set stored.Set) bool {
		return !set.IsOrphaned && stored.IsRootOrphaned(state.Sets, set.Endpoint, set.Epoch, set.Root)
	}) {
		w.hasUnsavedOrphan.Store(true)
	}
	state.List = w.state.List
	w.state, w.isDirty = state, true
}

// HasUnsavedOrphan reports whether the record of a reorg waits for the state write in flight. It is safe for concurrent
// use.
func (a *Actor) HasUnsavedOrphan() bool { return a.stateWriter.hasUnsavedOrphan.Load() }

// saveOrphanedSets replaces the state write that a stop prevents. A start in an outage would fire the orphan's duties.
func (a *Actor) saveOrphanedSets() {
	if !a.HasUnsavedOrphan() {
		return
	}
	sets := a.stateWriter.state.Sets
	a.runTask(StateQueue, func() continuation {
		a.logError(&a.stateWriter.errorLog, "a reorg is not saved", a.store.SaveOrphanedSets(sets))
		return nil
	})
}

// setDirectoryGeneration saves the state again in a data directory that has changed.
func (w *stateWriter) setDirectoryGeneration(generation uint64) {
	if generation != w.directoryGeneration {
		w.directoryGeneration, w.isDirty = generation, true
	}
}

// isStored reports whether a durable set has the root of status, and no flag that prevents its use by the next start.
func (w *stateWriter) isStored(status *duty.EpochStatus) bool {
	return slices.ContainsFunc(w.durableSets, func(set stored.Set) bool {
		hasSameKey := set.Endpoint == dutytable.GetEndpoint(status.Type) && set.Epoch == status.Epoch
		isTrusted := !set.IsOrphaned && !set.IsOfDowntime
		return hasSameKey && isTrusted && set.Root == status.DependentRoot
	})
}

func (a *Actor) saveState(now clock.Instant) {
	w := &a.stateWriter
	if !w.isDirty || w.isWriting || now < w.retryAt {
		return
	}
	w.isDirty, w.isWriting = false, true
	w.hasUnsavedOrphan.Store(false)
	state, generation, registry := w.state, w.generation, w.state.List.Registry
	state.MaxDrift = a.config.Machine.MaxDrift
	state.ClosedRange = a.updateClosedRange()
	a.runTask(StateQueue, func() continuation {
		// A list with pending validators is looked up in every epoch, and is large. It is written only if that found
		// something.
		previous := w.savedList.Registry
		if previous != nil && generation == w.savedGeneration && state.List.Registry.HasSameLookups(previous) {
			state.List = w.savedList
		}
		w.savedList, w.savedGeneration = state.List, generation
		result := a.store.SaveState(state)
		a.logError(&w.errorLog, "duty sets and validator list are not saved; a restart would fetch them again", result.Err)
		return func() error {
			w.isWriting, w.lastError = false, result.Err
			if result.Err != nil {
				w.isDirty, w.retryAt = true, a.reading.Load().Elapsed.Add(stateRetryDelay)
			} else {
				w.durableSets = state.Sets
			}
			if result.ListID == 0 { // A stored set covers only the validators that the stored list has confirmed.
				return nil
			}
			return a.stepMachine(firing.StateSaved{
				ListID: result.ListID, Generation: generation, Registry: registry, Sets: result.Sets,
			})
		}
	})
}
