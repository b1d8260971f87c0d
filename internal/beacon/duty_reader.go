package beacon

import (
	"encoding"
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
	// layout has the scalar members in the order of the first row.
	layout    compactRow
	hasLayout bool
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
	d.isRowAligned = true
	return d.readObject(r.responseMembers, func(name string) error {
		if name == "dependent_root" {
			return r.readDependentRoot(d)
		}
		return d.readArray(func() error { return r.readRows(d) })
	})
}

// readRows reads one row, and then the buffered rows that have the layout of the first one.
func (r *dutyReader) readRows(d *decoder) error {
	err := d.readObject(r.rowMembers, func(name string) error {
		target := r.getTarget(name)
		if target == nil {
			return readSyncCommitteeIndices(d, &r.definition.SyncCommitteeIndices)
		}
		if !r.hasLayout {
			r.layout.addMember(name, target)
		}
		return d.readText(target)
	})
	if err != nil {
		return err
	}
	r.hasLayout = true
	addRow := func() error { return r.addDuty(&r.definition) }
	if err := addRow(); err != nil || len(r.layout) < len(r.rowMembers) {
		return err
	}
	return d.readCompactRows(r.layout, addRow)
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

// getTarget returns the field for a row's member, or nil if that is not a scalar.
func (r *dutyReader) getTarget(name string) encoding.TextUnmarshaler {
	definition := &r.definition
	switch name {
	case "pubkey":
		return &definition.PublicKey
	case "validator_index":
		return &definition.ValidatorIndex
	case "slot":
		return &definition.Slot
	case "committee_index":
		return (*decimal)(&definition.CommitteeIndex)
	case "committee_length":
		return (*decimal)(&definition.CommitteeLength)
	case "committees_at_slot":
		return (*decimal)(&definition.CommitteesAtSlot)
	case "validator_committee_index":
		return (*decimal)(&definition.ValidatorCommitteeIndex)
	default:
		return nil
	}
}

func readSyncCommitteeIndices(d *decoder, indices *[]duty.SyncCommitteeIndex) error {
	*indices = (*indices)[:0]
	return d.readArray(func() error {
		*indices = append(*indices, 0)
		return d.readText(&(*indices)[len(*indices)-1])
	})
}
