package beacon

import (
	"errors"
	"fmt"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/dutyset"
)

// dutyReader decodes the responses to all batches of one duty request.
type dutyReader struct {
	responseMembers, rowMembers []string
	addDuty                     func(*duty.Definition) error
	// definition is reused for every row.
	definition    duty.Definition
	dependentRoot duty.Root
}

func newDutyReader(endpoint dutyset.Endpoint, addDuty func(*duty.Definition) error) *dutyReader {
	reader := &dutyReader{addDuty: addDuty, responseMembers: []string{"data", "dependent_root"}, rowMembers: []string{"pubkey", "validator_index", "slot"}}
	switch endpoint {
	case dutyset.AttesterEndpoint:
		reader.rowMembers = append(reader.rowMembers, "committee_index", "committee_length", "committees_at_slot", "validator_committee_index")
	case dutyset.SyncEndpoint:
		reader.responseMembers, reader.rowMembers = []string{"data"}, []string{"pubkey", "validator_index", "validator_sync_committee_indices"}
	}
	return reader
}

func (r *dutyReader) readResponse(d *decoder) error {
	return d.readObject(r.responseMembers, func(name string) error {
		if name == "dependent_root" {
			return r.readDependentRoot(d)
		}
		return d.readArray(func() error {
			if err := d.readObject(r.rowMembers, func(name string) error { return r.readRowMember(d, name) }); err != nil {
				return err
			}
			return r.addDuty(&r.definition)
		})
	})
}

func (r *dutyReader) readDependentRoot(d *decoder) error {
	previousRoot := r.dependentRoot
	if err := d.readText(&r.dependentRoot); err != nil {
		return err
	}
	if r.dependentRoot.IsZero() {
		return errors.New("root is zero")
	}
	if !previousRoot.IsZero() && previousRoot != r.dependentRoot {
		return fmt.Errorf("changed from %s to %s between batches", previousRoot, r.dependentRoot)
	}
	return nil
}

func (r *dutyReader) readRowMember(d *decoder, name string) error {
	definition := &r.definition
	switch name {
	case "pubkey":
		return d.readText(&definition.PublicKey)
	case "validator_index":
		return d.readText(&definition.ValidatorIndex)
	case "slot":
		return d.readText(&definition.Slot)
	case "committee_index":
		return d.readText((*decimal)(&definition.CommitteeIndex))
	case "committee_length":
		return d.readText((*decimal)(&definition.CommitteeLength))
	case "committees_at_slot":
		return d.readText((*decimal)(&definition.CommitteesAtSlot))
	case "validator_committee_index":
		return d.readText((*decimal)(&definition.ValidatorCommitteeIndex))
	default:
		return readSyncCommitteeIndices(d, &definition.SyncCommitteeIndices)
	}
}

func readSyncCommitteeIndices(d *decoder, indices *[]duty.SyncCommitteeIndex) error {
	*indices = (*indices)[:0]
	return d.readArray(func() error {
		*indices = append(*indices, 0)
		return d.readText(&(*indices)[len(*indices)-1])
	})
}
