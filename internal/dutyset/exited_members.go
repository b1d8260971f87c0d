package dutyset

import (
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
)

// A validator serves in a sync committee for up to two periods after its exit. If the upstream has rejected it, the set
// covers it, because no request can add its duty, but a query must not call it unassigned.

// findOmittedExits returns the last exit epoch of the omitted validators, by cluster and under key 0 for all.
func (s *Set) findOmittedExits(registry *Registry) map[record.ClusterKey]duty.Epoch {
	if s.endpoint != SyncEndpoint || len(s.omitted) == 0 {
		return nil
	}
	exits := map[record.ClusterKey]duty.Epoch{}
	for _, index := range s.omitted {
		if cluster, exitEpoch := s.findExit(registry, index); exitEpoch > 0 {
			exits[0], exits[cluster] = max(exits[0], exitEpoch), max(exits[cluster], exitEpoch)
		}
	}
	return exits
}

// findExit returns zeros unless the validator is managed and has exited by the set's epoch.
func (s *Set) findExit(registry *Registry, index duty.ValidatorIndex) (record.ClusterKey, duty.Epoch) {
	position, found := slices.BinarySearch(registry.indices, index)
	if !found || registry.lifetimes[position].exitEpoch > s.Epoch {
		return 0, 0
	}
	return registry.clusters[position], registry.lifetimes[position].exitEpoch
}

// getSelectionEpoch returns the first epoch of the previous period. The committee is drawn from its active validators.
func (s *Set) getSelectionEpoch(spec *duty.ChainSpec) duty.Epoch {
	periodLength := duty.Epoch(spec.EpochsPerSyncCommitteePeriod)
	return (max(s.Epoch/periodLength, 1) - 1) * periodLength
}

// MayLackExitedMember reports whether the request has left out an exited validator that can be in the sync committee,
// of the cluster or for key 0 of any.
func (s *Set) MayLackExitedMember(spec *duty.ChainSpec, registry *Registry, cluster record.ClusterKey) bool {
	exits := s.getBinding(registry).omittedExits
	return exits != nil && exits[cluster] > s.getSelectionEpoch(spec)
}

// MayLackExitedValidator is MayLackExitedMember for one validator.
func (s *Set) MayLackExitedValidator(spec *duty.ChainSpec, registry *Registry, index duty.ValidatorIndex) bool {
	if _, isOmitted := slices.BinarySearch(s.omitted, index); s.endpoint != SyncEndpoint || !isOmitted {
		return false
	}
	_, exitEpoch := s.findExit(registry, index)
	return exitEpoch > s.getSelectionEpoch(spec)
}

// AgreesOnSyncCommittee is HasSameSyncCommittee without the validators that either request has left out.
func (s *Set) AgreesOnSyncCommittee(other *Set) bool {
	return s.selectRowsRequestedBy(other).HasSameSyncCommittee(other.selectRowsRequestedBy(s))
}

// selectRowsRequestedBy returns the sync rows of s, for comparison only, without those of the validators that other has
// left out.
func (s *Set) selectRowsRequestedBy(other *Set) *Set {
	view := &s.slots[0]
	return &Set{members: s.members, syncIndices: s.syncIndices, slots: []View{*view.Filter(func(rowIndex int) bool {
		_, isOmitted := slices.BinarySearch(other.omitted, view.GetIndex(rowIndex))
		return !isOmitted
	})}}
}
