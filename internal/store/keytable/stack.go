package keytable

import (
	"context"
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/pacing"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/store/codec"
)

// maxOverlayFraction limits an overlay to 1/16 of the list. A reload then writes at most that share of a base.
const maxOverlayFraction = 16

// Stack is empty, a base table, or a base followed by an overlay of later changes. The last table with an index counts.
type Stack []*Table

// ListIDs returns the IDs of the tables.
func (s Stack) ListIDs() (ids []uint64) {
	for _, table := range s {
		ids = append(ids, table.ID)
	}
	return ids
}

// PlanUpdate returns the tables to keep and the names of a table to put after them, so that the stack has all of
// names. added is empty if no table is needed.
func (s Stack) PlanUpdate(ctx context.Context, names Names) (retained Stack, added Names, err error) {
	if len(s) == 0 {
		return nil, names, nil
	}
	whole, base, isComplete := s.NewSearch(), s[:1].NewSearch(), true
	limit := len(names.Indices) / maxOverlayFraction
	for position, index := range names.Indices {
		if err := pacing.YieldAt(ctx, position); err != nil {
			return nil, Names{}, err
		}
		cluster, publicKey := names.Clusters[position], names.PublicKeys.At(position)
		isComplete = isComplete && whole.HasName(index, cluster, publicKey)
		if len(added.Indices) <= limit && !base.HasName(index, cluster, publicKey) {
			added.Indices, added.Clusters = append(added.Indices, index), append(added.Clusters, cluster)
			added.PublicKeys.Append(*publicKey)
		}
	}
	switch {
	case len(added.Indices) > limit || len(s[0].Indices) > 2*len(names.Indices):
		return nil, names, nil
	case isComplete:
		return s, Names{}, nil
	default:
		return s[:1:1], added, nil
	}
}

// ListUnnamedRows returns the indices of the rows for which HasName is false.
func (s Stack) ListUnnamedRows(rows *record.Rows) (rowIndices []uint64) {
	type candidate struct {
		table                 *Table
		position, keyChecksum uint32
	}
	search, candidates := s.NewSearch(), make([]candidate, len(rows.Validators))
	for rowIndex, validator := range rows.Validators {
		table, position := search.FindValidator(validator)
		candidates[rowIndex] = (candidate{table: table, position: uint32(position)})
		if rows.Definitions != nil {
			candidates[rowIndex].keyChecksum = codec.ComputeChecksum(rows.Definitions[rowIndex].PublicKey[:])
		}
	}
	// A slot's validators are far apart in a table, so each comparison misses the cache. The processor overlaps those
	// misses only in a short loop without calls and without the search's mispredicted branches.
	for rowIndex, c := range candidates {
		hasCluster := c.table != nil && c.table.Clusters[c.position] == rows.Clusters[rowIndex]
		if !hasCluster || (rows.Definitions != nil && c.table.keyChecksums[c.position] != c.keyChecksum) {
			rowIndices = append(rowIndices, uint64(rowIndex))
		}
	}
	return rowIndices
}

// Search finds validators in a stack. Calls must be in increasing index.
type Search struct {
	tables Stack
	// positions holds, for each table, the first position that the next call can match.
	positions []int
}

// NewSearch starts a search.
func (s Stack) NewSearch() *Search { return &Search{s, make([]int, len(s))} }

// FindValidator returns the table that names a validator and its position there, or nil. Its time is logarithmic in
// the distance from the previous result.
func (s *Search) FindValidator(index duty.ValidatorIndex) (*Table, int) {
	for level, table := range slices.Backward(s.tables) {
		remaining, end := table.Indices[s.positions[level]:], 1
		for end < len(remaining) && remaining[end-1] < index {
			end *= 2
		}
		distance, isFound := slices.BinarySearch(remaining[:min(end, len(remaining))], index)
		s.positions[level] += distance
		if isFound {
			return table, s.positions[level]
		}
	}
	return nil, 0
}

// HasName reports whether the stack gives a validator this cluster and, unless it is nil, this public key.
func (s *Search) HasName(index duty.ValidatorIndex, cluster record.ClusterKey, publicKey *duty.PublicKey) bool {
	table, position := s.FindValidator(index)
	isInCluster := table != nil && table.Clusters[position] == cluster
	return isInCluster && (publicKey == nil || table.MatchesKey(position, publicKey[:]))
}
