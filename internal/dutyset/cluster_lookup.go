package dutyset

import "bifrost.internal/dutyd/duty"

// AppendClusterIDs appends the cluster ID of each confirmed validator in batch, which has at most BatchLength indices.
// It omits the clusters in seen, and adds the others to it, because finding an ID costs several cache misses.
func (r *Registry) AppendClusterIDs(
	ids []string, batch []duty.ValidatorIndex, seen map[duty.ClusterKey]struct{},
) []string {
	if len(r.indices) == 0 {
		return ids
	}
	var positions [BatchLength]int
	r.searchBatch(batch, &positions)
	var clusters [BatchLength]duty.ClusterKey
	for number := range batch { // This pass only overlaps the cache misses.
		clusters[number] = r.clusters[positions[number]]
	}
	for number, index := range batch {
		if _, isSeen := seen[clusters[number]]; !isSeen && r.indices[positions[number]] == index {
			seen[clusters[number]] = struct{}{}
			ids = append(ids, r.clusterNames.getID(clusters[number]))
		}
	}
	return ids
}
