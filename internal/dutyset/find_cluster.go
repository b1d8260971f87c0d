package dutyset

import "bifrost.internal/dutyd/duty"

// FindClusterID returns "" unless the validator is in a cluster, and is confirmed or named as in the list.
func (r *Registry) FindClusterID(validator duty.Validator) string {
	name := newValidatorName(validator)
	if position, isConfirmed := r.findPosition(name); isConfirmed {
		return r.clusterNames.getID(r.clusters[position])
	}
	if position, isListed := findEntry(r.unconfirmed, name); isListed {
		return r.clusterNames.getID(r.unconfirmed[position].cluster)
	}
	return ""
}

// GetClusterID returns "" unless a listed cluster has key.
func (r *Registry) GetClusterID(key duty.ClusterKey) string { return r.clusterNames.getID(key) }
