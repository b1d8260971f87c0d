package miss

import (
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/core/dutytable"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/record/stored"
)

// VerifiedSets returns the set in use of an endpoint and epoch if the upstreams confirm its root, and otherwise nil.
type VerifiedSets func(dutyset.Endpoint, duty.Epoch) *dutyset.Set

// PastRoot is the canonical root of the last boundary that the process has no vote on. Root is zero if it is unknown.
type PastRoot struct {
	Boundary  duty.Epoch
	Root      duty.Root
	IsPending bool
}

// Resolver selects the canonical sets of the gap before a start, from the stored sets and those that the process
// verifies for its own duties.
type Resolver struct {
	spec     *duty.ChainSpec
	registry *dutyset.Registry
	// storedSets holds the sets that were in use at the stop. They are of one branch.
	storedSets      []stored.Set
	fences          []record.Fence
	lookupTimestamp stored.LookupTimestamp
	earlierGaps     []Gap
	savedKeys       []Key
	// pending holds the keys without a set. endEpoch is that of the process's first slot.
	pending  []Key
	endEpoch duty.Epoch
	pastRoot PastRoot
}

// NewResolver returns nil if the store lacks records, or the list that was in use at the stop.
func NewResolver(start *stored.Start) *Resolver {
	hasList := start.List.Registry != nil && start.UnstoredRemovals == nil
	if start.HistoryLoss != "" || !hasList {
		return nil
	}
	sets := slices.DeleteFunc(slices.Clone(start.Sets), func(set stored.Set) bool { return set.IsOrphaned })
	return &Resolver{
		registry: start.List.Registry, storedSets: sets, fences: start.Fences, lookupTimestamp: start.LookupTimestamp,
	}
}

// AddEarlierGaps adds gaps that began with the present list, and whose process may have ended before it had verified a
// root. savedKeys names the assignments that exist.
func (r *Resolver) AddEarlierGaps(gaps []Gap, savedKeys []Key) {
	r.earlierGaps, r.savedKeys = gaps, savedKeys
}

// SetGap must be called before Resolve. gap is that before the start, and can be empty. It reports whether any
// assignment is pending.
func (r *Resolver) SetGap(spec *duty.ChainSpec, gap Gap) (hasPending bool) {
	r.spec = spec
	r.endEpoch = spec.EpochOf(gap.EndSlot)
	epochs := []duty.Epoch{r.endEpoch}
	for _, set := range r.storedSets {
		epochs = append(epochs, set.Epoch)
	}
	for _, epoch := range slices.Compact(slices.Sorted(slices.Values(epochs))) {
		for endpoint := range dutyset.EndpointCount {
			for _, earlier := range r.earlierGaps {
				key := newKey(spec, earlier, endpoint, epoch)
				if key.FirstSlot < key.EndSlot && earlier.EndSlot <= gap.FirstSlot && !slices.Contains(r.savedKeys, key) {
					r.pending = append(r.pending, key)
				}
			}
			if key := newKey(spec, gap, endpoint, epoch); key.FirstSlot < key.EndSlot {
				r.pending = append(r.pending, key)
			}
		}
	}
	return len(r.pending) > 0
}

// newKey returns the slots of gap whose duties are in the set of endpoint and epoch. They can be none.
func newKey(spec *duty.ChainSpec, gap Gap, endpoint dutyset.Endpoint, epoch duty.Epoch) Key {
	if !dutytable.GetDependency(spec, endpoint, epoch).Exists {
		return Key{}
	}
	getFirstSlot := func(epoch duty.Epoch) duty.Slot {
		slot := spec.FirstSlot(epoch)
		if slot > 0 && dutytable.GetSetEpoch(spec, endpoint, slot-1) == epoch {
			return slot - 1
		}
		return slot
	}
	key := Key{endpoint, max(getFirstSlot(epoch), gap.FirstSlot), min(getFirstSlot(epoch+1), gap.EndSlot), gap.EndSlot}
	// The epoch's last slot reports the attestations that a reorg has moved into any of its slots.
	if endpoint == dutyset.AttesterEndpoint && key.FirstSlot < key.EndSlot && IsLastSlotOfEpoch(spec, key.EndSlot-1) {
		key.FirstSlot = spec.FirstSlot(epoch)
	}
	return key
}

// Resolve returns the sources whose set has become known to be canonical. isDone is true once no other can follow.
func (r *Resolver) Resolve(getVerifiedSet VerifiedSets, pastRoot PastRoot) (sources []Source, isDone bool) {
	isDone, r.pastRoot = true, pastRoot
	r.pending = slices.DeleteFunc(r.pending, func(key Key) bool {
		epoch := dutytable.GetSetEpoch(r.spec, key.Endpoint, key.FirstSlot)
		source := Source{Key: key, Registry: r.registry, Fences: r.fences, IsLookupRecent: r.isLookupRecent(epoch)}
		source.Set = r.findCanonicalSet(key.Endpoint, epoch, getVerifiedSet)
		hasNoDuties := len(r.registry.GetIndices()) == 0 && source.IsLookupRecent && !r.registry.IsLookupPending()
		if source.Set != nil || hasNoDuties {
			sources = append(sources, source)
			return true
		}
		// The root of the first epoch's attestations decides about the stored sets of earlier epochs.
		if epoch >= r.endEpoch || pastRoot.IsPending || getVerifiedSet(dutyset.AttesterEndpoint, r.endEpoch) == nil {
			isDone = false
		}
		return false
	})
	return sources, isDone
}

// isLookupRecent is true up to the epoch after the stop, because no deposit is activated sooner.
func (r *Resolver) isLookupRecent(epoch duty.Epoch) bool {
	isStored := slices.ContainsFunc(r.storedSets, func(set stored.Set) bool { return set.Epoch >= epoch })
	return isStored || r.lookupTimestamp.IsKnown && epoch <= r.lookupTimestamp.Epoch+1
}

// findCanonicalSet prefers the stored set, because one that this process has fetched lacks the removed validators.
func (r *Resolver) findCanonicalSet(
	endpoint dutyset.Endpoint, epoch duty.Epoch, getVerifiedSet VerifiedSets,
) *dutyset.Set {
	verified := getVerifiedSet(endpoint, epoch)
	for _, set := range r.storedSets {
		if set.Endpoint != endpoint || set.Epoch != epoch {
			continue
		}
		if verified == nil && r.isCanonical(set, getVerifiedSet) {
			return set.Duties
		}
		if verified != nil && verified.DependentRoot == set.Root && !verified.CoversRegistry(r.registry) {
			return set.Duties
		}
	}
	return verified
}

// isCanonical is true for a sync committee that a vote has confirmed, and if a stored root at or after the boundary of
// set is verified, or is the past root.
func (r *Resolver) isCanonical(set stored.Set, getVerifiedSet VerifiedSets) bool {
	dependency := dutytable.GetDependency(r.spec, set.Endpoint, set.Epoch)
	if dependency.IsRootless {
		return set.IsFinal
	}
	return slices.ContainsFunc(r.storedSets, func(later stored.Set) bool {
		other := dutytable.GetDependency(r.spec, later.Endpoint, later.Epoch)
		if other.IsRootless || other.Boundary < dependency.Boundary {
			return false
		}
		if other.Boundary == r.pastRoot.Boundary && !r.pastRoot.Root.IsZero() {
			return later.Root == r.pastRoot.Root
		}
		verified := getVerifiedSet(later.Endpoint, later.Epoch)
		return verified != nil && verified.DependentRoot == later.Root
	})
}
