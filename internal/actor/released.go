package actor

import (
	"fmt"
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/record"
)

// maxReleasedTaskCount bounds the writes of released validators that wait for a stalled disk.
const maxReleasedTaskCount = 4

// releasedNames holds both names of the validators that handovers have released. A poll or a start does not add them,
// because their source can be an outdated copy. A validator that is in use is not released, whatever these names say:
// they are stored before its removal, and deleted after its return.
type releasedNames struct {
	// fence is nil if there are none. It is immutable.
	fence *record.Fence
}

// isInUse is false if registry is nil.
func isInUse(registry *dutyset.Registry, validator duty.Validator) bool {
	return registry != nil && registry.HasName(validator)
}

// filterList returns validators without the released ones that base, which can be nil, lacks.
func (n releasedNames) filterList(validators []duty.Validator, base *dutyset.Registry) []duty.Validator {
	if n.fence == nil {
		return validators
	}
	indices, publicKeys := record.Fence{Indices: n.fence.Indices}, record.Fence{PublicKeys: n.fence.PublicKeys}
	return slices.DeleteFunc(slices.Clone(validators), func(validator duty.Validator) bool {
		names := &publicKeys
		if validator.PublicKey.IsZero() {
			names = &indices
		}
		return !names.IsGlobal() && names.CoversValidator(validator.Index, validator.PublicKey) && !isInUse(base, validator)
	})
}

// removeInUse returns n without the names that registry or accepted has. That is n itself if they have none.
func (n releasedNames) removeInUse(registry *dutyset.Registry, accepted []duty.Validator) releasedNames {
	if n.fence == nil {
		return n
	}
	isAccepted := make(map[duty.Validator]bool, len(accepted))
	for _, name := range accepted {
		isAccepted[name] = true
	}
	hasReturned := func(name duty.Validator) bool { return isAccepted[name] || isInUse(registry, name) }
	remaining := record.Fence{
		Indices: slices.DeleteFunc(slices.Clone(n.fence.Indices), func(index duty.ValidatorIndex) bool {
			return hasReturned(duty.Validator{Index: index})
		}),
		PublicKeys: slices.DeleteFunc(slices.Clone(n.fence.PublicKeys), func(publicKey duty.PublicKey) bool {
			return hasReturned(duty.Validator{PublicKey: publicKey})
		}),
	}
	switch {
	case remaining.IsGlobal():
		return releasedNames{}
	case len(remaining.Indices) == len(n.fence.Indices) && len(remaining.PublicKeys) == len(n.fence.PublicKeys):
		return n
	}
	return releasedNames{&remaining}
}

// replaceReleased stores names, which are a subset of a.released. If the write is lost, a start that has the next list
// still finds the omitted ones in use.
func (a *Actor) replaceReleased(names releasedNames) {
	if names == a.released {
		return
	}
	a.released = names
	a.tryRunTask(StateQueue, maxReleasedTaskCount, func() {
		a.logError(&a.releasedErrorLog, "returned validators are still stored as released", a.store.SaveReleased(names.fence))
	})
}

// prepareRelease stores the names of r, and checks that the disk has space for the next list. r removes nothing until
// both have succeeded.
func (a *Actor) prepareRelease(r *pendingRelease) {
	previous, registry := a.released, a.GetSnapshot().Registry
	a.runTask(StateQueue, func() continuation {
		names := releasedNames{record.UniteFences(previous.fence, record.NewFence(r.Names))}
		err := a.store.SaveReleased(names.fence)
		if err == nil {
			err = a.store.CheckListSpace(registry)
		}
		return func() error {
			a.releases.isPreparing = false
			switch {
			case a.releases.current != r:
			case err != nil:
				a.releases.current = nil
				r.Done(Released{}, fmt.Errorf("its disk cannot store the removal: %w", err))
			default:
				a.released, r.isPrepared = names, true
			}
			return nil
		}
	})
}
