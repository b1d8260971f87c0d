// Package capacity says which duties a node or a gateway will fire, from its status. A replica's state, "dutyd quorum"
// and "dutyd maintenance" all ask it. What a status does not show counts as not firing.
//
// The answer is per duty type. It excludes the validators that duty.ValidatorStatus.Fenced marks.
package capacity

import (
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/core/dutytable"
)

// ListTypes returns the types of which every duty will fire from now until the end of lastEpoch.
func ListTypes(status *duty.NodeStatus, lastEpoch duty.Epoch) (types []duty.Type) {
	if lastEpoch > status.Epoch && !hasNextEpoch(status) {
		return nil
	}
	for dutyType := range duty.TypeCount {
		isReady := status.Ready || slices.Contains(status.ReadyTypes, dutyType)
		if isReady && !slices.Contains(status.DisabledTypes, dutyType) {
			types = append(types, dutyType)
		}
	}
	return types
}

// CanFireEnabledTypes reports whether ListTypes has every type that is not disabled.
func CanFireEnabledTypes(status *duty.NodeStatus, lastEpoch duty.Epoch) bool {
	return len(ListTypes(status, lastEpoch))+len(status.DisabledTypes) == int(duty.TypeCount)
}

// CanServeDuties is true for a frozen upstream too, because a halted chain freezes those of every node.
func CanServeDuties(upstream duty.UpstreamStatus) bool {
	return upstream.State == duty.UpstreamVoting || upstream.State == duty.UpstreamFrozen
}

// hasNextEpoch reports whether an upstream confirms the next epoch's attestations and proposals, as far as the chain has
// decided them. That is also the only evidence that later duties will be fetched.
func hasNextEpoch(status *duty.NodeStatus) bool {
	if len(status.Replicas) > 0 {
		isLacking := func(r duty.ReplicaStatus) bool { return r.State != duty.ReplicaVoting || r.LacksNextEpoch }
		return len(slices.DeleteFunc(slices.Clone(status.Replicas), isLacking)) > len(status.Replicas)/2
	}
	if status.Chain == nil {
		return false
	}
	for _, dutyType := range []duty.Type{duty.Attester, duty.Proposer} {
		dependency := dutytable.GetDependency(status.Chain, dutytable.GetEndpoint(dutyType), status.Epoch+1)
		isResolved := slices.ContainsFunc(status.Epochs, func(set duty.EpochStatus) bool {
			return set.Epoch == status.Epoch+1 && set.Type == dutyType && set.Resolved
		})
		if !isResolved && dependency.Boundary <= status.Epoch {
			return false
		}
	}
	return true
}
