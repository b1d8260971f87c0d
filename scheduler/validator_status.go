package scheduler

import (
	"iter"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clusterset"
)

// ListValidators iterates over the validator list as of the call, with each validator's state in the current epoch:
// those that the chain knows in increasing index, then the others. It does not wait for the actor.
func (s *Scheduler) ListValidators() iter.Seq[duty.ValidatorStatus] {
	return s.ListClusterValidators("")
}

// ListClusterValidators is ListValidators for the validators of one cluster, or for all if clusterID is empty.
func (s *Scheduler) ListClusterValidators(clusterID string) iter.Seq[duty.ValidatorStatus] {
	return s.ListFilteredValidators(clusterset.ListID(clusterID))
}

// ListFilteredValidators is ListValidators for the validators of several clusters, or for all if clusterIDs is empty.
func (s *Scheduler) ListFilteredValidators(clusterIDs []string) iter.Seq[duty.ValidatorStatus] {
	registry := s.actor.GetSnapshot().Registry
	status := s.getMachineStatus()
	validators := registry.ListValidators(status.Epoch, clusterset.New(clusterIDs))
	covered := s.coverage.getCoverage(registry, status.Epoch)
	if len(covered.fences)+len(covered.moved) == 0 {
		return validators
	}
	return func(yield func(duty.ValidatorStatus) bool) {
		for validator := range validators {
			validator.Fenced = validator.Index != nil && covered.isFenced(*validator.Index, validator.PublicKey)
			if !yield(validator) {
				return
			}
		}
	}
}
