package replicas

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
)

// A slot's event waits for the previous slot's misses, which after a reorg can name a quarter of all validators. So the
// reports' sorted rows are merged, and the duties that the same reports name are judged once.

// remainingRows holds the rows that lack two votes, from the next one to merge, of the reports that share rows and root.
type remainingRows struct {
	// report is the first of those at reportIndices in tally.reports.
	*report
	reportIndices []int
	validators    []duty.ValidatorIndex
	clusters      []record.ClusterKey
}

// compareNextRows orders duties by validator, root and cluster.
func compareNextRows(a, b *remainingRows) int {
	if a.validators[0] != b.validators[0] {
		return cmp.Compare(a.validators[0], b.validators[0])
	}
	return cmp.Or(bytes.Compare(a.DependentRoot[:], b.DependentRoot[:]), cmp.Compare(a.clusters[0], b.clusters[0]))
}

// listRemainingRows omits the reports that have none.
func (t *tally) listRemainingRows() (sources []*remainingRows) {
	for reportIndex, added := range t.reports {
		if added.isOutdated {
			continue
		}
		index := slices.IndexFunc(sources, func(source *remainingRows) bool {
			return source.rows == added.rows && source.DependentRoot == added.DependentRoot
		})
		if index >= 0 {
			sources[index].reportIndices = append(sources[index].reportIndices, reportIndex)
			continue
		}
		source := &remainingRows{report: added, reportIndices: []int{reportIndex}}
		source.setRowsOutside(t.agreed)
		sources = append(sources, source)
	}
	return slices.DeleteFunc(sources, (*remainingRows).isEmpty)
}

func (r *remainingRows) isEmpty() bool { return len(r.validators) == 0 }

// setRowsOutside selects the report's rows whose validators are not in excluded.
func (r *remainingRows) setRowsOutside(excluded sortedCursor) {
	if slices.Equal(r.Validators, excluded) {
		return
	}
	r.validators = make([]duty.ValidatorIndex, 0, len(r.Validators))
	r.clusters = make([]record.ClusterKey, 0, len(r.Validators))
	for rowIndex, validator := range r.Validators {
		if !excluded.advanceTo(validator) {
			r.validators = append(r.validators, validator)
			r.clusters = append(r.clusters, r.ClusterKeys[rowIndex])
		}
	}
}

// distributeRemainingDuties appends each duty that lacks two votes to the rows that selectTarget returns for its
// evidence and root, unless that is nil. It appends in the order of compareNextRows.
func (t *tally) distributeRemainingDuties(selectTarget func(*evidence, duty.Root) *record.Rows) {
	targets := map[string]*record.Rows{} // The key has the first report index of each source that names the duty.
	var key []byte
	var naming []*remainingRows
	for sources := t.listRemainingRows(); len(sources) > 0; {
		naming = appendFirstSources(naming[:0], sources)
		key = key[:0]
		for _, source := range naming {
			key = binary.AppendUvarint(key, uint64(source.reportIndices[0]))
		}
		target, isJudged := targets[string(key)]
		if !isJudged {
			target = selectTarget(t.collectEvidence(naming), naming[0].DependentRoot)
			targets[string(key)] = target
		}
		rowCount := countCommonRows(naming, sources)
		if target != nil {
			if target.Len() == 0 {
				target.Validators = slices.Grow(target.Validators, len(naming[0].validators))
				target.Clusters = slices.Grow(target.Clusters, len(naming[0].validators))
			}
			target.Validators = append(target.Validators, naming[0].validators[:rowCount]...)
			target.Clusters = append(target.Clusters, naming[0].clusters[:rowCount]...)
		}
		for _, source := range naming {
			source.validators = source.validators[rowCount:]
			source.clusters = source.clusters[rowCount:]
		}
		sources = slices.DeleteFunc(sources, (*remainingRows).isEmpty)
	}
}

// countCommonRows returns how many of the next rows are in all of naming and in no other of sources, at least 1.
func countCommonRows(naming, sources []*remainingRows) (rowCount int) {
	first, limit := naming[0], duty.ValidatorIndex(math.MaxUint64)
	for _, source := range sources {
		if !slices.Contains(naming, source) {
			limit = min(limit, source.validators[0])
		}
	}
	for rowCount = 1; rowCount < len(first.validators) && first.validators[rowCount] < limit; rowCount++ {
		for _, other := range naming[1:] {
			hasValidator := rowCount < len(other.validators) && other.validators[rowCount] == first.validators[rowCount]
			if !hasValidator || other.clusters[rowCount] != first.clusters[rowCount] {
				return rowCount
			}
		}
	}
	return rowCount
}

// collectEvidence adds the reports of sources in the order of their arrival.
func (t *tally) collectEvidence(sources []*remainingRows) *evidence {
	var collected evidence
	for reportIndex, added := range t.reports {
		isNamed := func(source *remainingRows) bool { return slices.Contains(source.reportIndices, reportIndex) }
		if slices.ContainsFunc(sources, isNamed) {
			collected.addReport(added)
		}
	}
	return &collected
}

// appendFirstSources appends the sources whose next row is the least to the empty first.
func appendFirstSources(first, sources []*remainingRows) []*remainingRows {
	first = append(first, sources[0])
	for _, source := range sources[1:] {
		switch order := compareNextRows(source, first[0]); {
		case order < 0:
			first = append(first[:0], source)
		case order == 0:
			first = append(first, source)
		}
	}
	return first
}
