package store

import (
	"math"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
)

// Filter selects duty events and their rows. The zero value selects everything.
// An event whose validators are unknown passes Cluster and Validator only if Slot is set.
type Filter struct {
	Slot    *duty.Slot
	Type    *duty.Type
	Cluster string
	// Validator selects by PublicKey if that is set, otherwise by Index. Its Cluster is ignored.
	// A public key is an error unless some stored definition has it.
	Validator *duty.Validator
}

func (f *Filter) getSlots() slotRange {
	if f.Slot == nil {
		return slotRange{0, math.MaxUint64}
	}
	return slotRange{*f.Slot, *f.Slot}
}

func (f *Filter) matchesHeader(header *duty.Event) bool {
	return header.Kind == duty.DutyEvent && (f.Type == nil || *f.Type == header.Type)
}

func (f *Filter) matchesAllRows() bool { return f.Cluster == "" && f.Validator == nil }

// findRows returns the indexes of the rows that match Cluster and Validator.Index.
func (f *Filter) findRows(rows *record.Rows) (rowIndexes []int) {
	clusterKey := record.NewClusterKey(f.Cluster)
	for index, validator := range rows.Validators {
		if (f.Cluster == "" || rows.Clusters[index] == clusterKey) && (f.Validator == nil || f.Validator.Index == validator) {
			rowIndexes = append(rowIndexes, index)
		}
	}
	return rowIndexes
}
