package dutyset

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
)

// binding is what follows from a set and a registry together. It is computed once per pair, so that a change of the
// validator list does not change the cost of a query.
type binding struct {
	// registryToken does not keep the registry in memory, because a set can be in use for two epochs longer.
	registryToken *byte
	// uncovered holds the confirmed validators whose duties the set does not determine, in increasing index.
	uncovered         []duty.ValidatorIndex
	uncoveredClusters map[record.ClusterKey]bool
	// omitted is the part of Set.omitted that registry holds active.
	omitted []duty.ValidatorIndex
	// omittedExits is the result of findOmittedExits.
	omittedExits map[record.ClusterKey]duty.Epoch
	// slots is parallel to Set.slots.
	slots []boundSlot
	// hasKeyMismatch is computed by the first call of HasKeyMismatch.
	keyOnce        sync.Once
	hasKeyMismatch bool
}

// boundSlot is computed by the first query of its slot.
type boundSlot struct {
	viewOnce, indexOnce sync.Once
	// view has only the rows of managed validators, and their current clusters.
	view  *View
	index *record.ClusterIndex
}

// bindingCache holds the bindings of the last two registries: the one in use, and the one that is being prepared.
type bindingCache struct{ latest, previous atomic.Pointer[binding] }

// Prepare compares the set with registry, in about 2 ns per validator. Otherwise the first call that takes registry
// does so. Call it outside the actor, before the actor receives either value. It is safe for concurrent use.
func (s *Set) Prepare(registry *Registry) { s.getBinding(registry) }

func (s *Set) getBinding(registry *Registry) *binding {
	latest := s.bindings.latest.Load()
	for _, cached := range [...]*binding{latest, s.bindings.previous.Load()} {
		if cached != nil && cached.registryToken == registry.token {
			return cached
		}
	}
	created := s.newBinding(registry)
	s.bindings.previous.Store(latest)
	s.bindings.latest.Store(created)
	return created
}

func (s *Set) newBinding(registry *Registry) *binding {
	omitted := registry.selectActive(s.listAllOmitted(), s.Epoch)
	b := &binding{
		registryToken: registry.token, omitted: omitted, uncovered: slices.Clone(omitted),
		slots: make([]boundSlot, len(s.slots)),
	}
	b.omittedExits = s.findOmittedExits(registry)
	for position := range registry.findPositionsNotIn(s.members) {
		// A validator has no duty before its activation. A sync committee also serves the epoch after its own.
		if registry.lifetimes[position].activationEpoch <= s.Epoch+1 {
			b.uncovered = append(b.uncovered, registry.indices[position])
		}
	}
	if len(b.uncovered) > 0 {
		slices.Sort(b.uncovered)
		b.uncoveredClusters = map[record.ClusterKey]bool{}
	}
	position := 0
	for _, index := range b.uncovered {
		position = registry.seekIndex(position, index)
		b.uncoveredClusters[registry.clusters[position]] = true
	}
	return b
}

// listAllOmitted returns Set.omitted. An attester set in store format 1 or 2 lists there only the validators that its
// lookup held active, and a lock names the digest of that encoding, so the others are derived here.
func (s *Set) listAllOmitted() (omitted []duty.ValidatorIndex) {
	if s.endpoint != AttesterEndpoint || s.dutyCount+len(s.omitted) >= len(s.members.indices) {
		return s.omitted
	}
	for position, hasDuty := range s.markAttesters() {
		if !hasDuty {
			omitted = append(omitted, s.members.indices[position])
		}
	}
	return omitted
}

// markAttesters returns whether each position of Set.members has a row.
func (s *Set) markAttesters() []bool {
	hasDuty := make([]bool, len(s.members.indices))
	for _, view := range s.slots {
		for _, r := range view.rows {
			hasDuty[r.position] = true
		}
	}
	return hasDuty
}

// selectActive returns the elements of indices, which is sorted, that are active in epoch.
func (r *Registry) selectActive(indices []duty.ValidatorIndex, epoch duty.Epoch) (active []duty.ValidatorIndex) {
	position := 0
	for _, index := range indices {
		position = r.seekIndex(position, index)
		if position < len(r.indices) && r.indices[position] == index && r.lifetimes[position].containsEpoch(epoch) {
			active = append(active, index)
		}
	}
	return active
}

// CoversRegistry reports whether the set determines the duties of all confirmed validators of registry.
func (s *Set) CoversRegistry(registry *Registry) bool { return len(s.ListUncovered(registry)) == 0 }

// CoversCluster reports whether the set determines the duties of a cluster's confirmed validators.
func (s *Set) CoversCluster(registry *Registry, cluster record.ClusterKey) bool {
	return !s.getBinding(registry).uncoveredClusters[cluster]
}

// ListUnresolvedClusters returns, sorted, the clusters with a validator whose duties the set does not determine. With
// isLookupRecent, one that a lookup has not found has none.
func (s *Set) ListUnresolvedClusters(registry *Registry, isLookupRecent bool) []record.ClusterKey {
	uncovered := s.getBinding(registry).uncoveredClusters
	clusters := slices.Collect(maps.Keys(uncovered))
	for cluster, isLookupPending := range registry.unconfirmedClusters {
		if (isLookupPending || !isLookupRecent) && !uncovered[cluster] {
			clusters = append(clusters, cluster)
		}
	}
	slices.Sort(clusters)
	return clusters
}

// ListUncovered returns the confirmed validators of registry for which CoversValidator is false, in increasing index:
// those added since the request, and those of ListOmitted. The caller must not modify them.
func (s *Set) ListUncovered(registry *Registry) []duty.ValidatorIndex {
	return s.getBinding(registry).uncovered
}

// ListOmitted returns the validators that registry holds active, but that the upstream assigned no attestation.
// Either they have exited since their lookup, or the response was incomplete. The caller must not modify them.
func (s *Set) ListOmitted(registry *Registry) []duty.ValidatorIndex {
	return s.getBinding(registry).omitted
}

// GetView returns the duties in slot of the validators that registry manages. Equal arguments yield one pointer while
// registry is in use. Only the first call for a slot after a change of the list takes time per row.
func (s *Set) GetView(registry *Registry, slot duty.Slot) *View {
	if s.members == registry.members {
		return s.getSlot(slot)
	}
	return s.getBoundSlot(registry, slot).view
}

// GetClusterView is GetView for one cluster. The first call for a slot indexes its rows, and later ones take time in
// proportion to their result.
func (s *Set) GetClusterView(registry *Registry, slot duty.Slot, cluster record.ClusterKey) *View {
	bound := s.getBoundSlot(registry, slot)
	bound.indexOnce.Do(func() { bound.index = record.NewClusterIndex(bound.view.clusters) })
	selected := &View{set: bound.view.set, slot: bound.view.slot}
	for rowIndex := range bound.index.FindRows(cluster) {
		selected.rows, selected.clusters = append(selected.rows, bound.view.rows[rowIndex]), append(selected.clusters,
			cluster)
	}
	return selected
}

func (s *Set) getBoundSlot(registry *Registry, slot duty.Slot) *boundSlot {
	offset := s.getSlotOffset(slot)
	bound := &s.getBinding(registry).slots[offset]
	bound.viewOnce.Do(func() { bound.view = s.slots[offset].bindRows(registry) })
	return bound
}

// bindRows returns the rows of the validators that registry manages, with their clusters. It shares v.rows if all are.
func (v *View) bindRows(registry *Registry) *View {
	bound := &View{set: v.set, slot: v.slot, rows: v.rows, clusters: make([]record.ClusterKey, 0, len(v.rows))}
	isShared, position := true, 0
	for rowIndex, r := range v.rows {
		index := v.GetIndex(rowIndex)
		position = registry.seekIndex(position, index)
		if position < len(registry.indices) && registry.indices[position] == index {
			bound.clusters = append(bound.clusters, registry.clusters[position])
			if !isShared {
				bound.rows = append(bound.rows, r)
			}
		} else if isShared {
			isShared, bound.rows = false, append(make([]row, 0, len(v.rows)-1), v.rows[:rowIndex]...)
		}
	}
	return bound
}
