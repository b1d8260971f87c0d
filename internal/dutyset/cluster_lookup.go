package dutyset

import "bifrost.internal/dutyd/duty"

// FindClusters calls visit for each index of batch, which has at most BatchLength. cluster is valid only for a
// confirmed validator.
func (r *Registry) FindClusters(
	batch []duty.ValidatorIndex, visit func(index duty.ValidatorIndex, cluster duty.ClusterKey, isConfirmed bool),
) {
	var clusters [BatchLength]duty.ClusterKey
	var areConfirmed [BatchLength]bool
	if len(r.indices) > 0 {
		var positions [BatchLength]int
		r.searchBatch(batch, &positions)
		for number, index := range batch { // This pass only overlaps the cache misses.
			clusters[number] = r.clusters[positions[number]]
			areConfirmed[number] = r.indices[positions[number]] == index
		}
	}
	for number, index := range batch {
		visit(index, clusters[number], areConfirmed[number])
	}
}
