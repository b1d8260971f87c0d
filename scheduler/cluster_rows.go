package scheduler

import (
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/record"
)

// rowsPerClusterQuery is the number of rows that can be filtered in the time of one cluster's query.
const rowsPerClusterQuery = 3

// filterRows answers for clusterIDs from whole, the answer for all validators. isAnswer is false if that cannot decide,
// or if a query for each cluster is faster. Those take 13 ms for 10,000 clusters. See journal/access.md.
func filterRows(
	whole duty.SetResult, registry *dutyset.Registry, clusterIDs []string,
) (_ duty.SetResult, isAnswer bool) {
	isFaster := whole.Definitions.Len() < rowsPerClusterQuery*len(clusterIDs)
	if whole.Status == duty.Unresolved || !isFaster || !slices.IsSorted(clusterIDs) {
		return whole, false
	}
	if !slices.ContainsFunc(clusterIDs, func(id string) bool {
		return id != "" && registry.HasCluster(record.NewClusterKey(id))
	}) {
		return whole, false
	}
	var selected []duty.Definition
	for definition := range whole.Definitions.Values() {
		id := registry.FindClusterID(duty.Validator{Index: definition.ValidatorIndex})
		if _, isSelected := slices.BinarySearch(clusterIDs, id); isSelected && id != "" {
			selected = append(selected, definition)
		}
	}
	whole.Definitions = duty.WrapDefinitions(selected)
	if len(selected) == 0 {
		whole.Status = duty.NotAssigned
	}
	return whole, true
}
