package scheduler

import (
	"iter"
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clusterset"
	"bifrost.internal/dutyd/internal/core/firing"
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
	validators := s.actor.GetSnapshot().Registry.ListValidators(s.getMachineStatus().Epoch, clusterset.New(clusterIDs))
	fences := s.fences.Load()
	if fences == nil {
		return validators
	}
	return func(yield func(duty.ValidatorStatus) bool) {
		for validator := range validators {
			validator.Fenced = validator.Index != nil && slices.ContainsFunc(*fences, func(fence firing.FenceStatus) bool {
				return fence.CoversValidator(*validator.Index, validator.PublicKey)
			})
			if !yield(validator) {
				return
			}
		}
	}
}
