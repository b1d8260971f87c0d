package dutyset

import (
	"bytes"
	"cmp"
	"fmt"
	"iter"
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
)

// Limits of a validator list.
const (
	MaxValidatorCount  = 2_000_000
	MaxClusterIDLength = 256
)

// LookupRow is one validator in the response to a lookup.
type LookupRow struct {
	Index                      duty.ValidatorIndex
	PublicKey                  duty.PublicKey
	ActivationEpoch, ExitEpoch duty.Epoch

	cluster record.ClusterKey
}

// NewRegistry returns a registry in which no validator is confirmed.
func NewRegistry(validators []duty.Validator) (*Registry, error) {
	return (&Registry{members: &members{}}).ReplaceValidators(validators)
}

// ReplaceValidators returns a registry of validators that keeps what r has confirmed about them.
// A repeated validator counts once, unless its clusters differ, which is an error.
func (r *Registry) ReplaceValidators(validators []duty.Validator) (*Registry, error) {
	if len(validators) > MaxValidatorCount {
		return nil, fmt.Errorf("%d validators exceed the limit of %d", len(validators), MaxValidatorCount)
	}
	next := &Registry{clusterNames: map[record.ClusterKey]string{}}
	next.unconfirmed = make([]listEntry, 0, max(len(validators)-len(r.indices), 0))
	kept := make([]LookupRow, 0, min(len(validators), len(r.indices)))
	for _, validator := range validators {
		if len(validator.Cluster) > MaxClusterIDLength {
			return nil, fmt.Errorf("validator %s: cluster ID of %d bytes exceeds the limit of %d", validator, len(validator.Cluster), MaxClusterIDLength)
		}
		cluster, name := record.NewClusterKey(validator.Cluster), newValidatorName(validator)
		next.clusterNames[cluster] = validator.Cluster
		if position, found := r.findPosition(name); found {
			row := r.getRow(position)
			row.cluster = cluster
			kept = append(kept, row)
		} else {
			next.unconfirmed = append(next.unconfirmed, listEntry{name, cluster})
			next.lookupPending = next.lookupPending || r.lookupPending || !r.IsUnconfirmed(validator)
		}
	}

	var conflict error
	isDuplicate := func(a, b listEntry) bool {
		if a.validatorName == b.validatorName && a.cluster != b.cluster {
			conflict = fmt.Errorf("validator %s is listed in clusters %q and %q", next.describeEntry(a), next.clusterNames[b.cluster], next.clusterNames[a.cluster])
		}
		return a.validatorName == b.validatorName
	}
	slices.SortFunc(next.unconfirmed, func(a, b listEntry) int { return compareNames(a.validatorName, b.validatorName) })
	next.unconfirmed = slices.CompactFunc(next.unconfirmed, isDuplicate)
	slices.SortFunc(kept, compareRows)
	kept = slices.CompactFunc(kept, func(a, b LookupRow) bool { return isDuplicate(a.getEntry(), b.getEntry()) })
	if conflict != nil {
		return nil, conflict
	}
	next.setConfirmed(kept, r.members)
	return next, nil
}

// GetLookupIDs returns the validators that a lookup must ask for: the unconfirmed ones, those without an activation
// epoch, and those in recheck.
func (r *Registry) GetLookupIDs(recheck []duty.ValidatorIndex) iter.Seq[duty.Validator] {
	return func(yield func(duty.Validator) bool) {
		for _, entry := range r.unconfirmed {
			if !yield(r.describeEntry(entry)) {
				return
			}
		}
		for position, lifetime := range r.lifetimes {
			_, isRechecked := slices.BinarySearch(recheck, r.indices[position])
			if (isRechecked || lifetime.activationEpoch == duty.FarFutureEpoch) && !yield(r.describeEntry(r.getRow(position).getEntry())) {
				return
			}
		}
	}
}

// ApplyLookup returns a registry that includes the complete response to a lookup. It takes ownership of rows, and
// ignores those of validators that are not managed.
func (r *Registry) ApplyLookup(rows []LookupRow) *Registry {
	next := &Registry{members: r.members, lifetimes: slices.Clone(r.lifetimes), clusterNames: r.clusterNames}
	isConfirmed := make([]bool, len(r.unconfirmed))
	confirmed := rows[:0]
	for _, row := range rows {
		isManaged := false
		for _, name := range [...]validatorName{{publicKey: row.PublicKey}, {index: row.Index}} {
			if position, found := r.findUnconfirmed(name); found && !isConfirmed[position] && !row.PublicKey.IsZero() {
				isConfirmed[position], isManaged = true, true
				row.cluster = cmp.Or(row.cluster, r.unconfirmed[position].cluster)
			}
		}
		if position, found := slices.BinarySearch(r.indices, row.Index); found {
			next.lifetimes[position] = lifetime{row.ActivationEpoch, row.ExitEpoch}
		} else if isManaged {
			confirmed = append(confirmed, row)
		}
	}
	for position, entry := range r.unconfirmed {
		if !isConfirmed[position] {
			next.unconfirmed = append(next.unconfirmed, entry)
		}
	}
	if len(confirmed) == 0 {
		next.countUnscheduled()
		return next
	}
	for position := range r.indices {
		confirmed = append(confirmed, next.getRow(position))
	}
	slices.SortFunc(confirmed, compareRows)
	next.setConfirmed(slices.CompactFunc(confirmed, func(a, b LookupRow) bool { return a.Index == b.Index }), r.members)
	return next
}

// ListChanges compares r with the registry whose ReplaceValidators returned it.
func (r *Registry) ListChanges(previous *Registry) duty.ValidatorChanges {
	return duty.ValidatorChanges{Added: r.subtract(previous), Removed: previous.subtract(r), Pending: slices.Collect(r.GetLookupIDs(nil))}
}

// subtract returns the validators that r manages and other does not.
func (r *Registry) subtract(other *Registry) []duty.Validator {
	var difference []duty.Validator
	for position, index := range r.indices {
		if _, found := slices.BinarySearch(other.indices, index); !found {
			difference = append(difference, r.describeEntry(r.getRow(position).getEntry()))
		}
	}
	for _, entry := range r.unconfirmed {
		if _, found := other.findUnconfirmed(entry.validatorName); !found {
			difference = append(difference, r.describeEntry(entry))
		}
	}
	return difference
}

// setConfirmed builds the columns from rows in increasing index. It shares previous if that has the same content.
func (r *Registry) setConfirmed(rows []LookupRow, previous *members) {
	r.lifetimes = make([]lifetime, len(rows))
	isUnchanged := len(rows) == len(previous.indices)
	for position, row := range rows {
		r.lifetimes[position] = lifetime{row.ActivationEpoch, row.ExitEpoch}
		isUnchanged = isUnchanged && previous.indices[position] == row.Index && previous.clusters[position] == row.cluster
	}
	r.countUnscheduled()
	r.members = previous
	if !isUnchanged {
		r.members = newMembers(rows)
	}
}

func newMembers(rows []LookupRow) *members {
	count := len(rows)
	m := &members{make([]duty.ValidatorIndex, count), make([]duty.PublicKey, count), make([]record.ClusterKey, count), make([]uint32, count)}
	for position, row := range rows {
		m.indices[position], m.publicKeys[position], m.clusters[position] = row.Index, row.PublicKey, row.cluster
		m.positionsByKey[position] = uint32(position)
	}
	slices.SortFunc(m.positionsByKey, func(a, b uint32) int { return bytes.Compare(m.publicKeys[a][:], m.publicKeys[b][:]) })
	return m
}

func (r *Registry) countUnscheduled() {
	for _, lifetime := range r.lifetimes {
		if lifetime.activationEpoch == duty.FarFutureEpoch {
			r.unscheduledCount++
		}
	}
}

func (r *Registry) getRow(position int) LookupRow {
	lifetime := r.lifetimes[position]
	return LookupRow{r.indices[position], r.publicKeys[position], lifetime.activationEpoch, lifetime.exitEpoch, r.clusters[position]}
}

func (r *Registry) describeEntry(entry listEntry) duty.Validator {
	return duty.Validator{Index: entry.index, PublicKey: entry.publicKey, Cluster: r.clusterNames[entry.cluster]}
}

func (row LookupRow) getEntry() listEntry {
	return listEntry{validatorName{index: row.Index}, row.cluster}
}

func compareRows(a, b LookupRow) int { return cmp.Compare(a.Index, b.Index) }
