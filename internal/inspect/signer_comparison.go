package inspect

import "bifrost.internal/dutyd/duty"

// FindUnservedCluster returns a cluster of validators for which a signer receives a duty type at from, but none at to.
func FindUnservedCluster(
	from, to *duty.NodeStatus, validators []duty.ValidatorStatus,
) (clusterID string, isFound bool) {
	fromCoverage, _ := newSignerCoverage(from)
	toCoverage, _ := newSignerCoverage(to)
	for _, validator := range validators {
		if fromCoverage.getTypes(validator.Cluster)&^toCoverage.getTypes(validator.Cluster) != 0 {
			return validator.Cluster, true
		}
	}
	return "", false
}
