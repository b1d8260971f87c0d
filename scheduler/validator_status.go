package scheduler

import (
	"iter"

	"bifrost.internal/dutyd/duty"
)

// ListValidators iterates over the validator list as of the call, with each validator's state in the current epoch:
// those that the chain knows in increasing index, then the others. It does not wait for the actor.
func (s *Scheduler) ListValidators() iter.Seq[duty.ValidatorStatus] {
	return s.ListClusterValidators("")
}

// ListClusterValidators is ListValidators for the validators of one cluster, or for all if clusterID is empty.
func (s *Scheduler) ListClusterValidators(clusterID string) iter.Seq[duty.ValidatorStatus] {
	return s.actor.GetSnapshot().Registry.ListValidators(s.getMachineStatus().Epoch, clusterID)
}
