package dutyset

import (
	"cmp"
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
)

// Endpoint is a Beacon API duty endpoint. Several duty types can share one.
type Endpoint uint8

// The duty endpoints.
const (
	ProposerEndpoint Endpoint = iota
	AttesterEndpoint
	SyncEndpoint
	PTCEndpoint

	// EndpointCount is the number of endpoints.
	EndpointCount
)

// String returns the endpoint's path segment.
func (e Endpoint) String() string { return [...]string{"proposer", "attester", "sync", "ptc"}[e] }

// Set holds one endpoint's validated duties of one epoch and dependent root. It is immutable.
type Set struct {
	Epoch duty.Epoch
	// DependentRoot is the root in the upstream's response. It is zero for SyncEndpoint.
	DependentRoot duty.Root
	// IsOneResponse is true for a sync committee that is neither merged, nor of several batches, nor from the store.
	// Otherwise the rows of some validators say nothing about the others.
	IsOneResponse bool

	endpoint  Endpoint
	firstSlot duty.Slot
	// members are the validators that the request covered.
	members *members
	// omitted lists the requested validators that an attester response has no row for, and those that the request
	// excluded.
	omitted []duty.ValidatorIndex
	// unconfirmed lists the validators whose lifetime in the registry of the request an attester response has not borne
	// out. It is not stored.
	unconfirmed []duty.ValidatorIndex
	// slots has one view per slot, or a single view for SyncEndpoint.
	slots       []View
	syncIndices map[uint32][]duty.SyncCommitteeIndex
	dutyCount   int
	// proposers holds every row of a proposer response, of managed validators or not. It is not stored.
	proposers []duty.Definition

	// byValidator is derived from slots by the first call of AppendDuties.
	byValidator validatorRows
	// slotColumn is derived from slots by its first use.
	slotColumn slotColumn
	// bindings is derived from the other fields. Its zero value is valid, and it must not be copied.
	bindings bindingCache
}

// row is one duty in 12 bytes. The public key and the index are in members, and the slot is in the view.
type row struct {
	position                                                                   uint32
	committeeIndex, committeeLength, committeesAtSlot, validatorCommitteeIndex uint16
}

// View is an immutable selection of one slot's duties, in increasing validator index.
type View struct {
	set  *Set
	slot duty.Slot
	rows []row
	// clusters is parallel to rows. It is nil in the views of Set.slots, whose clusters are those of set.members.
	clusters []record.ClusterKey
}

// ReplaceDependentRoot returns a set with the same duties and another dependent root.
func (s *Set) ReplaceDependentRoot(root duty.Root) *Set {
	return &Set{
		Epoch: s.Epoch, DependentRoot: root, endpoint: s.endpoint, firstSlot: s.firstSlot, members: s.members,
		omitted: s.omitted, unconfirmed: s.unconfirmed, slots: s.slots, syncIndices: s.syncIndices, dutyCount: s.dutyCount,
		proposers: s.proposers,
	}
}

// HasSameSyncCommittee reports whether two sync sets have the same members at the same positions.
func (s *Set) HasSameSyncCommittee(other *Set) bool {
	return slices.EqualFunc(s.slots[0].rows, other.slots[0].rows, func(a, b row) bool {
		return s.members.indices[a.position] == other.members.indices[b.position] &&
			slices.Equal(s.syncIndices[a.position], other.syncIndices[b.position])
	})
}

// ListCommitteeMembers returns the validators of a sync set that have a duty, in increasing index.
func (s *Set) ListCommitteeMembers() []duty.ValidatorIndex {
	indices := make([]duty.ValidatorIndex, s.slots[0].Len())
	for rowIndex := range indices {
		indices[rowIndex] = s.slots[0].GetIndex(rowIndex)
	}
	return indices
}

// HasMembersOf reports whether the set is certainly for exactly the confirmed validators of registry, with their public
// keys.
func (s *Set) HasMembersOf(registry *Registry) bool { return s.members == registry.members }

// IsOneResponseFor reports whether one response has certainly decided on exactly the confirmed validators of registry.
func (s *Set) IsOneResponseFor(registry *Registry) bool {
	return s.IsOneResponse && s.HasMembersOf(registry) && len(s.omitted) == 0
}

// ListUnconfirmed returns, in increasing index, the validators that a lookup must check: those that are active without
// an attestation or inactive with one, and those that the attester request has excluded. The caller must not modify
// them.
func (s *Set) ListUnconfirmed() []duty.ValidatorIndex { return s.unconfirmed }

// GetDutyCount returns the number of duties in the set.
func (s *Set) GetDutyCount() int { return s.dutyCount }

// CoversValidator reports whether the set determines the duties of a confirmed validator of registry.
func (s *Set) CoversValidator(registry *Registry, index duty.ValidatorIndex) bool {
	_, isUncovered := slices.BinarySearch(s.ListUncovered(registry), index)
	return !isUncovered
}

// HasDuties reports whether the set has a duty in slot.
func (s *Set) HasDuties(slot duty.Slot) bool { return s.getSlot(slot).Len() > 0 }

// FindDuty returns a validator's duty in slot.
func (s *Set) FindDuty(slot duty.Slot, index duty.ValidatorIndex) (duty.Definition, bool) {
	view := s.getSlot(slot)
	rowIndex, found := slices.BinarySearchFunc(view.rows, index, func(r row, index duty.ValidatorIndex) int {
		return cmp.Compare(s.members.indices[r.position], index)
	})
	if !found {
		return duty.Definition{}, false
	}
	return view.At(rowIndex), true
}

func (s *Set) getSlot(slot duty.Slot) *View { return &s.slots[s.getSlotOffset(slot)] }

func (s *Set) getSlotOffset(slot duty.Slot) duty.Slot {
	if s.endpoint == SyncEndpoint {
		return 0
	}
	return slot - s.firstSlot
}

// Len returns the number of duties.
func (v *View) Len() int { return len(v.rows) }

// At returns the duty at rowIndex.
func (v *View) At(rowIndex int) duty.Definition {
	definition := duty.Definition{PublicKey: *v.set.members.publicKeys.At(int(v.rows[rowIndex].position))}
	v.fillDefinition(&definition, &v.rows[rowIndex])
	return definition
}

// fillDefinition sets every field but the public key.
func (v *View) fillDefinition(definition *duty.Definition, r *row) {
	definition.ValidatorIndex, definition.Slot = v.set.members.indices[r.position], v.slot
	definition.CommitteeIndex, definition.CommitteeLength = uint64(r.committeeIndex), uint64(r.committeeLength)
	definition.CommitteesAtSlot, definition.ValidatorCommitteeIndex = uint64(
		r.committeesAtSlot,
	), uint64(
		r.validatorCommitteeIndex,
	)
	if v.set.syncIndices != nil {
		definition.SyncCommitteeIndices = v.set.syncIndices[r.position]
	}
}

// GetIndex returns the validator index of the duty at rowIndex.
func (v *View) GetIndex(rowIndex int) duty.ValidatorIndex {
	return v.set.members.indices[v.rows[rowIndex].position]
}

// GetCluster returns the cluster of the duty at rowIndex. registry must be the one passed to GetView.
func (v *View) GetCluster(registry *Registry, rowIndex int) record.ClusterKey {
	if v.clusters != nil {
		return v.clusters[rowIndex]
	}
	return registry.clusters[v.rows[rowIndex].position]
}

// ListClusterKeys returns the cluster of each duty, for duty.DefinitionList.
func (v *View) ListClusterKeys() []duty.ClusterKey {
	if v.clusters != nil {
		return v.clusters
	}
	keys := make([]duty.ClusterKey, len(v.rows))
	for rowIndex, r := range v.rows {
		keys[rowIndex] = v.set.members.clusters[r.position]
	}
	return keys
}

// Filter returns the duties for which keep returns true.
func (v *View) Filter(keep func(rowIndex int) bool) *View {
	filtered := &View{set: v.set, slot: v.slot}
	for rowIndex, r := range v.rows {
		if !keep(rowIndex) {
			continue
		}
		filtered.rows = append(filtered.rows, r)
		if v.clusters != nil {
			filtered.clusters = append(filtered.clusters, v.clusters[rowIndex])
		}
	}
	return filtered
}

// BuildRows copies the duties into the form that events carry. It returns nil for an empty view.
// It takes about 50 ns per row, and is safe to call outside the actor.
func (v *View) BuildRows(registry *Registry) *record.Rows {
	count := v.Len()
	if count == 0 {
		return nil
	}
	rows := &record.Rows{
		Validators:  make([]duty.ValidatorIndex, count),
		Clusters:    make([]record.ClusterKey, count),
		Definitions: make([]duty.Definition, count),
	}
	// A slot's validators are far apart in the columns. The processor overlaps those cache misses only in short loops.
	members := v.set.members
	for rowIndex, r := range v.rows {
		rows.Validators[rowIndex], rows.Clusters[rowIndex] = members.indices[r.position], v.GetCluster(registry, rowIndex)
	}
	for rowIndex, r := range v.rows {
		rows.Definitions[rowIndex].PublicKey = *members.publicKeys.At(int(r.position))
	}
	for rowIndex := range v.rows {
		v.fillDefinition(&rows.Definitions[rowIndex], &v.rows[rowIndex])
	}
	return rows
}
