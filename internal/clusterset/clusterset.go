// Package clusterset selects the rows and the duties of several clusters.
package clusterset

import (
	"cmp"
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
)

// Set is an immutable set of clusters. A nil *Set stands for all validators, also those without a cluster.
type Set struct {
	ids  []string
	keys []record.ClusterKey
}

// New returns nil if clusterIDs has no element. An empty ID selects no validator.
func New(clusterIDs []string) *Set {
	if len(clusterIDs) == 0 {
		return nil
	}
	set := &Set{ids: slices.Compact(slices.Sorted(slices.Values(clusterIDs)))}
	for _, id := range set.ids {
		if id != "" {
			set.keys = append(set.keys, record.NewClusterKey(id))
		}
	}
	slices.Sort(set.keys)
	return set
}

// ListID converts a single filter, in which "" selects all validators, to a list of IDs.
func ListID(clusterID string) []string {
	if clusterID == "" {
		return nil
	}
	return []string{clusterID}
}

// GetIDs returns the sorted IDs, which must not be modified.
func (s *Set) GetIDs() []string {
	if s == nil {
		return nil
	}
	return s.ids
}

// GetKeys returns the sorted keys, which must not be modified. A nil set has the single key 0.
func (s *Set) GetKeys() []record.ClusterKey {
	if s == nil {
		return []record.ClusterKey{0}
	}
	return s.keys
}

// HasKey reports whether the set selects the validators of a cluster.
func (s *Set) HasKey(key record.ClusterKey) bool {
	if s == nil {
		return true
	}
	_, found := slices.BinarySearch(s.keys, key)
	return found
}

// MatchesRecord keeps a record whose validators are unknown, unless the duties of the set's clusters were known.
func (s *Set) MatchesRecord(stored *record.Record) bool {
	switch {
	case s == nil:
		return true
	case stored.Rows.Len() == 0:
		return len(stored.UnresolvedClusters) == 0 || slices.ContainsFunc(stored.UnresolvedClusters, s.HasKey)
	}
	return slices.ContainsFunc(s.keys, stored.Rows.GetClusterIndex().HasCluster)
}

// AppendRowIndices appends the indices of the selected rows, in increasing order. The set must not be nil.
func (s *Set) AppendRowIndices(rowIndices []int, rows *record.Rows) []int {
	start, index := len(rowIndices), rows.GetClusterIndex()
	for _, key := range s.keys {
		for rowIndex := range index.FindRows(key) {
			rowIndices = append(rowIndices, rowIndex)
		}
	}
	if len(s.keys) > 1 {
		slices.Sort(rowIndices[start:])
	}
	return rowIndices
}

// QueryDuties merges the answers of query for each of clusterIDs, or returns that for "" if there is none. The result
// is unresolved while any cluster is. A cluster that is not listed contributes nothing.
func QueryDuties(clusterIDs []string, query func(clusterID string) duty.SetResult) duty.SetResult {
	if len(clusterIDs) == 0 {
		return query("")
	}
	merged := duty.SetResult{Status: duty.NotAssigned, Reason: duty.ReasonUnknownValidator}
	var rows mergedRows
	for _, id := range clusterIDs {
		if id == "" {
			continue
		}
		switch result := query(id); {
		case len(clusterIDs) == 1, result.Status == duty.Unresolved:
			return result
		case result.Reason == duty.ReasonUnknownValidator:
		case merged.Reason == "" && merged.DependentRoot != result.DependentRoot:
			return duty.SetResult{Status: duty.Unresolved, Reason: duty.ReasonReorg} // The set changed between two queries.
		default:
			merged = duty.SetResult{Status: duty.NotAssigned, DependentRoot: result.DependentRoot}
			rows.appendDefinitions(result.Definitions, id)
		}
	}
	if len(rows) > 0 {
		slices.SortFunc(rows, compareRows)
		rows = slices.CompactFunc(rows, func(a, b *mergedRow) bool { return compareRows(a, b) == 0 })
		merged.Status = duty.Assigned
		merged.Definitions = duty.NewDefinitionList(&rows)
	}
	return merged
}

type mergedRow struct {
	duty.Definition
	clusterID string
}

func compareRows(a, b *mergedRow) int { return cmp.Compare(a.ValidatorIndex, b.ValidatorIndex) }

// mergedRows is a duty.DefinitionSource. It is used by pointer, so that a duty.DefinitionList is comparable.
type mergedRows []*mergedRow

func (r *mergedRows) appendDefinitions(definitions duty.DefinitionList, clusterID string) {
	for definition := range definitions.Values() {
		*r = append(*r, &mergedRow{definition, clusterID})
	}
}

func (r *mergedRows) Len() int                     { return len(*r) }
func (r *mergedRows) At(index int) duty.Definition { return (*r)[index].Definition }

// ListClusterKeys serves duty.DefinitionList.ListClusterKeys.
func (r *mergedRows) ListClusterKeys() []duty.ClusterKey {
	keys := make([]duty.ClusterKey, len(*r))
	for index, row := range *r {
		keys[index] = record.NewClusterKey(row.clusterID)
	}
	return keys
}

// ContainsID finds id in logarithmic time if clusterIDs is sorted, as those of a token are.
func ContainsID(clusterIDs []string, id string) bool {
	_, isFound := slices.BinarySearch(clusterIDs, id)
	return isFound || slices.Contains(clusterIDs, id)
}
