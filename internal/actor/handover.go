package actor

import (
	"context"
	"errors"
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/core/firing"
	"bifrost.internal/dutyd/internal/dutyset"
)

// Release is the input that removes validators for a handover, right after a slot's last duty. No Reload and no other
// Release may be in progress.
type Release struct {
	// Context ends the wait for that instant.
	Context context.Context
	// Moved holds the confirmed validators that Remaining lacks.
	Moved *dutyset.Registry
	// Names has an element for each index and each public key of the validators that Remaining lacks.
	Names     []duty.Validator
	Remaining *PreparedList
	// Done is called by a later Step, and must not block. After an error the old list stays in use, unless that is
	// ErrUnknownHistory.
	Done func(Released, error)
}

// Released is the result of a Release.
type Released struct {
	firing.Handover
	// Stored is closed once a commit has stored the removal.
	Stored <-chan struct{}
}

// ErrUnknownHistory means that a Release has removed its validators, but has no result.
var ErrUnknownHistory = errors.New(
	"the validators are removed, but this node's clock was undecided until the request ended",
)

// releaseState tracks one Release, and the removals that are not stored.
type releaseState struct {
	// current is nil unless a Release is in progress.
	current  *pendingRelease
	unstored []unstoredRemoval
	// isPreparing is true while the task of prepareRelease is queued, which can outlast its Release.
	isPreparing bool
}

type pendingRelease struct {
	Release
	isPrepared bool
	// minSlot is the lowest FirstSlot. A request that arrives in an idle period waits for the next one, which leaves
	// the new node the whole of that period. It is zero until the first step.
	minSlot duty.Slot
	// generation is the generation of the list without the validators. It is zero until their removal is requested.
	generation  uint64
	result      *firing.Handover
	hasReloaded bool
	reloadError error
}

type unstoredRemoval struct {
	generation uint64
	stored     chan struct{}
}

// advanceRelease is called after each step.
func (a *Actor) advanceRelease() {
	s := &a.releases
	s.unstored = slices.DeleteFunc(s.unstored, func(removal unstoredRemoval) bool {
		if a.committedGeneration >= removal.generation {
			close(removal.stored)
		}
		return a.committedGeneration >= removal.generation
	})
	r := s.current
	switch {
	case r == nil:
	case r.generation == 0:
		a.removeIfIdle(r)
	case a.stateWriter.generation >= r.generation:
		a.finishRelease(r)
	}
}

func (a *Actor) removeIfIdle(r *pendingRelease) {
	if r.Context.Err() != nil {
		a.releases.current = nil
		r.Done(Released{}, context.Cause(r.Context))
		return
	}
	if !r.isPrepared {
		if !a.releases.isPreparing {
			a.releases.isPreparing = true
			a.prepareRelease(r)
		}
		return
	}
	handover, _ := a.machine.DescribeHandover(r.Moved, false)
	if r.minSlot == 0 {
		r.minSlot = 1
		if handover.IsIdle {
			r.minSlot = handover.FirstSlot + 1
		}
	}
	if handover.IsIdle && handover.FirstSlot >= r.minSlot && a.stateWriter.lastError == nil {
		r.generation = a.stateWriter.generation + 1
		finishReload := func(_ duty.ValidatorChanges, err error) {
			r.hasReloaded, r.reloadError = true, err
			a.finishRelease(r)
		}
		a.enqueueReload(Reload{
			Validators: r.Remaining.validators, prepared: r.Remaining, Origin: originRelease, Done: finishReload,
		})
	}
}

// finishRelease describes the validators in the first step after their removal in which that is possible. A later
// description is as safe, but can begin in a later slot.
func (a *Actor) finishRelease(r *pendingRelease) {
	if r.result == nil {
		if handover, ok := a.machine.DescribeHandover(r.Moved, true); ok {
			r.result = &handover
		}
	}
	switch {
	case !r.hasReloaded:
		return
	case r.reloadError != nil:
		r.Done(Released{}, r.reloadError)
	case r.result != nil:
		stored := make(chan struct{})
		a.releases.unstored = append(a.releases.unstored, unstoredRemoval{r.generation, stored})
		r.Done(Released{*r.result, stored}, nil)
	case r.Context.Err() != nil:
		r.Done(Released{}, ErrUnknownHistory)
	default:
		return
	}
	a.releases.current = nil
	a.advanceRelease()
}
