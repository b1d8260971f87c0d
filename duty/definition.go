package duty

import (
	"iter"
	"slices"
)

// SyncCommitteeIndex is an index into a sync committee.
type SyncCommitteeIndex uint64

// UnmarshalText decodes a decimal sync committee index.
func (i *SyncCommitteeIndex) UnmarshalText(text []byte) error {
	return decodeDecimal(i, "sync committee index", text)
}

// Definition is one validator's duty. Its JSON is the Beacon API's duty object of that type.
type Definition struct {
	PublicKey      PublicKey      `json:"pubkey"`
	ValidatorIndex ValidatorIndex `json:"validator_index"`
	// Slot is zero in sync committee duties, which hold for every slot of a period.
	Slot Slot `json:"slot"`

	// The committee fields are set in attester and aggregator duties.
	CommitteeIndex          uint64 `json:"committee_index,string"`
	CommitteeLength         uint64 `json:"committee_length,string"`
	CommitteesAtSlot        uint64 `json:"committees_at_slot,string"`
	ValidatorCommitteeIndex uint64 `json:"validator_committee_index,string"`

	// SyncCommitteeIndices is set in sync committee duties. It is shared: do not modify it.
	SyncCommitteeIndices []SyncCommitteeIndex `json:"validator_sync_committee_indices"`
}

// Equal reports whether all fields are equal.
func (d *Definition) Equal(other *Definition) bool {
	isSameDuty := d.ValidatorIndex == other.ValidatorIndex && d.Slot == other.Slot && d.PublicKey == other.PublicKey
	isSameCommittee := d.CommitteeIndex == other.CommitteeIndex && d.CommitteeLength == other.CommitteeLength &&
		d.CommitteesAtSlot == other.CommitteesAtSlot
	isSamePosition := d.ValidatorCommitteeIndex == other.ValidatorCommitteeIndex &&
		slices.Equal(d.SyncCommitteeIndices, other.SyncCommitteeIndices)
	return isSameDuty && isSameCommittee && isSamePosition
}

// DefinitionSource is the immutable storage behind a DefinitionList.
type DefinitionSource interface {
	Len() int
	At(index int) Definition
}

// DefinitionList is an immutable view of definitions in increasing validator index. It copies nothing until an
// element is read. The zero value is empty.
type DefinitionList struct{ source DefinitionSource }

// NewDefinitionList returns a view of source.
func NewDefinitionList(source DefinitionSource) DefinitionList { return DefinitionList{source} }

// WrapDefinitions returns a view of definitions, which must be sorted and must not change afterwards.
func WrapDefinitions(definitions []Definition) DefinitionList {
	if len(definitions) == 0 {
		return DefinitionList{}
	}
	return DefinitionList{&definitionSlice{definitions}}
}

// definitionSlice is used by pointer, so that a DefinitionList is comparable.
type definitionSlice struct{ definitions []Definition }

func (s *definitionSlice) Len() int                { return len(s.definitions) }
func (s *definitionSlice) At(index int) Definition { return s.definitions[index] }

// Len returns the number of definitions.
func (l DefinitionList) Len() int {
	if l.source == nil {
		return 0
	}
	return l.source.Len()
}

// At returns the definition at index, which must be less than Len.
func (l DefinitionList) At(index int) Definition { return l.source.At(index) }

// ListClusterKeys returns the value of Event.ClusterKeys for the list, or nil unless it comes from a scheduler.
func (l DefinitionList) ListClusterKeys() []ClusterKey {
	if source, hasClusters := l.source.(interface{ ListClusterKeys() []ClusterKey }); hasClusters {
		return source.ListClusterKeys()
	}
	return nil
}

// Values iterates over the definitions. Use slices.Collect to copy them.
func (l DefinitionList) Values() iter.Seq[Definition] {
	return func(yield func(Definition) bool) {
		for index := range l.Len() {
			if !yield(l.source.At(index)) {
				return
			}
		}
	}
}
