package duty

import "iter"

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

// Len returns the number of definitions.
func (l DefinitionList) Len() int {
	if l.source == nil {
		return 0
	}
	return l.source.Len()
}

// At returns the definition at index, which must be less than Len.
func (l DefinitionList) At(index int) Definition { return l.source.At(index) }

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
