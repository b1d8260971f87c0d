package dutyset

import "bifrost.internal/dutyd/duty"

// AppendClusterIDs appends the cluster ID of each confirmed validator in batch, which has at most BatchLength indices.
// It omits an ID that equals the previous one.
func (r *Registry) AppendClusterIDs(ids []string, batch []duty.ValidatorIndex) []string {
	if len(r.indices) == 0 {
		return ids
	}
	var positions [BatchLength]int
	r.searchBatch(batch, &positions)
	previous := -1
	for number, index := range batch {
		position := positions[number]
		if r.indices[position] == index && (previous < 0 || r.clusters[position] != r.clusters[previous]) {
			ids = append(ids, r.clusterNames.getID(r.clusters[position]))
			previous = position
		}
	}
	return ids
}
