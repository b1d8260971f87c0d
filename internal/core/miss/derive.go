// Package miss derives the misses of a slot from its assigned duties and its records.
//
// Invariant: a miss is an assigned duty without a record at its deadline. If the assignment or the records are not
// known, the miss has no rows.
//
// A running node calls Derive at each deadline, and stores the result, because only it knows the reason. The slots in
// which no process did that form a Gap. Their misses are derived on each read, from the stored records and from the
// Assignment that the next process saves once its root is verified.
package miss

import (
	"cmp"
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/core/dutytable"
	"bifrost.internal/dutyd/internal/record"
)

// Duties holds assigned duties of one type and slot, with the reason that applies to those that have no record.
type Duties struct {
	Reason duty.Reason
	// Rows is nil if the duties are unknown. UnresolvedClusters is then that of record.Record.
	Rows               *record.Rows
	UnresolvedClusters []record.ClusterKey
}

// Derive returns the misses among assigned, in ID order and one per ID. header has their type, slot, root and times.
// records holds the events of that slot, and for attestations also those of the epoch's earlier slots.
func Derive(header duty.Event, assigned []Duties, records []record.Record) (misses []record.Record) {
	recorded := newRecordIndex(&header, records)
	addMiss := func(reason duty.Reason, rows *record.Rows, clusters []record.ClusterKey) {
		header.Status, header.Reason = duty.Missed, reason
		header.ID = NewID(&header, rows == nil)
		index := slices.IndexFunc(misses, func(other record.Record) bool { return other.Header.ID == header.ID })
		if index < 0 {
			misses = append(misses, record.Record{Header: header, Rows: rows, UnresolvedClusters: clusters})
		} else if rows != nil {
			misses[index].Rows = mergeRows(misses[index].Rows, rows)
		}
	}
	for _, duties := range assigned {
		if duties.Rows == nil {
			if !recorded.coversUnknown(duties.UnresolvedClusters) {
				addMiss(duties.Reason, nil, duties.UnresolvedClusters)
			}
			continue
		}
		unfired, firedElsewhere := recorded.splitUnrecorded(duties.Rows)
		if unfired != nil {
			addMiss(duties.Reason, unfired, nil)
		}
		if firedElsewhere != nil {
			addMiss(duty.ReasonAlreadyFired, firedElsewhere, nil)
		}
	}
	SortByID(misses)
	return misses
}

// SortByID sorts records in the order of the event log.
func SortByID(records []record.Record) {
	slices.SortStableFunc(records, func(a, b record.Record) int { return a.Header.ID.Compare(b.Header.ID) })
}

// recordIndex holds the records that can stand for a duty of one type and slot.
type recordIndex struct {
	dutyType duty.Type
	// inSlot and firedElsewhere are sorted. The second holds the validators that have attested in another slot.
	inSlot, firedElsewhere []duty.ValidatorIndex
	// unknown holds the slot's records without rows.
	unknown []record.Record
}

func newRecordIndex(header *duty.Event, records []record.Record) recordIndex {
	index := recordIndex{dutyType: header.Type}
	for _, r := range record.SelectType(records, header.Type) {
		switch {
		case r.Header.Slot == header.Slot && r.Rows == nil:
			index.unknown = append(index.unknown, r)
		case r.Header.Slot == header.Slot:
			index.inSlot = append(index.inSlot, r.Rows.Validators...)
		case dutytable.IsUniquePerEpoch(header.Type) && r.Header.Status != duty.Missed && r.Rows != nil:
			index.firedElsewhere = append(index.firedElsewhere, r.Rows.Validators...)
		}
	}
	slices.Sort(index.inSlot)
	slices.Sort(index.firedElsewhere)
	return index
}

// coversUnknown reports whether the records replace a miss without rows. A process that has written rows of the type
// knew the slot's duties, apart from those of unresolvedClusters. A slot has only one proposer.
func (x *recordIndex) coversUnknown(unresolvedClusters []record.ClusterKey) bool {
	isComplete := len(unresolvedClusters) == 0 || x.dutyType == duty.Proposer
	return len(x.unknown) > 0 || len(x.inSlot) > 0 && isComplete
}

// splitUnrecorded returns the rows without a record in the slot, by whether they have fired in another. Both can be
// nil.
func (x *recordIndex) splitUnrecorded(rows *record.Rows) (unfired, firedElsewhere *record.Rows) {
	if len(x.inSlot)+len(x.firedElsewhere)+len(x.unknown) == 0 {
		return rows.StripDefinitions(), nil
	}
	selectRows := func(hasFired bool) *record.Rows {
		return rows.SelectRows(func(rowIndex int) bool {
			validator := rows.Validators[rowIndex]
			isRecorded := containsSorted(x.inSlot, validator) || mayConcernCluster(x.unknown, rows.Clusters[rowIndex])
			return !isRecorded && containsSorted(x.firedElsewhere, validator) == hasFired
		}, false)
	}
	if len(x.firedElsewhere) == 0 {
		return selectRows(false), nil
	}
	return selectRows(false), selectRows(true)
}

func containsSorted(validators []duty.ValidatorIndex, validator duty.ValidatorIndex) bool {
	_, isFound := slices.BinarySearch(validators, validator)
	return isFound
}

// mayConcernCluster reports whether one of unknown, which have no rows, can stand for a duty of cluster.
func mayConcernCluster(unknown []record.Record, cluster record.ClusterKey) bool {
	return slices.ContainsFunc(unknown, func(r record.Record) bool {
		return record.MayConcernCluster(r.UnresolvedClusters, cluster)
	})
}

// mergeRows returns the rows of parts in increasing validator index, or nil if there is none. A part can be nil.
func mergeRows(parts ...*record.Rows) *record.Rows {
	type row struct {
		validator duty.ValidatorIndex
		cluster   record.ClusterKey
	}
	var rows []row
	for _, part := range parts {
		for rowIndex := range part.Len() {
			rows = append(rows, row{part.Validators[rowIndex], part.Clusters[rowIndex]})
		}
	}
	if len(rows) == 0 {
		return nil
	}
	slices.SortFunc(rows, func(a, b row) int { return cmp.Compare(a.validator, b.validator) })
	merged := &record.Rows{}
	for _, r := range rows {
		merged.Validators = append(merged.Validators, r.validator)
		merged.Clusters = append(merged.Clusters, r.cluster)
	}
	return merged
}
