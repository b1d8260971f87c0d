package core

import (
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core/dutytable"
	"bifrost.internal/dutyd/internal/core/schedule"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/record"
)

// QueryDuty answers for one validator. elapsed is the current time on the Elapsed clock. It does not allocate.
func (s *Snapshot) QueryDuty(
	elapsed clock.Instant, dutyType duty.Type, slot duty.Slot, validator duty.Validator,
) duty.Result {
	index, isConfirmed := s.Registry.FindIndex(validator)
	if !isConfirmed && s.isUnmanaged(validator) {
		return duty.Result{Status: duty.NotAssigned, Reason: duty.ReasonUnknownValidator}
	}
	entry := s.findEntry(elapsed, dutyType, slot)
	switch {
	case entry.reason != "":
		return duty.Result{Status: duty.Unresolved, Reason: entry.reason}
	case entry.set == nil:
		return duty.Result{Status: duty.NotAssigned}
	case isConfirmed && entry.set.MayLackExitedValidator(s.Spec, s.Registry, index),
		!isConfirmed && !s.isKnownMissing(validator), isConfirmed && !entry.set.CoversValidator(s.Registry, index):
		return duty.Result{Status: duty.Unresolved, Reason: duty.ReasonFetching}
	}
	result := duty.Result{Status: duty.NotAssigned, DependentRoot: entry.set.DependentRoot}
	if definition, isAssigned := entry.set.FindDuty(slot, index); isConfirmed && isAssigned {
		result.Status, result.Definition = duty.Assigned, definition
	}
	return result
}

// QueryDuties answers for all validators, or for one cluster's if clusterID is not empty.
func (s *Snapshot) QueryDuties(
	elapsed clock.Instant, dutyType duty.Type, slot duty.Slot, clusterID string,
) duty.SetResult {
	entry := s.findEntry(elapsed, dutyType, slot)
	switch {
	case entry.reason != "":
		return duty.SetResult{Status: duty.Unresolved, Reason: entry.reason}
	case entry.set == nil:
		return duty.SetResult{Status: duty.NotAssigned}
	}
	cluster := record.NewClusterKey(clusterID)
	if clusterID != "" && !s.Registry.HasCluster(cluster) {
		return duty.SetResult{Status: duty.NotAssigned, Reason: duty.ReasonUnknownValidator}
	}
	view := s.findView(entry.set, slot, cluster)
	if view == nil {
		return duty.SetResult{Status: duty.Unresolved, Reason: duty.ReasonFetching}
	}
	if view.Len() == 0 {
		return duty.SetResult{Status: duty.NotAssigned, DependentRoot: entry.set.DependentRoot}
	}
	return duty.SetResult{
		Status: duty.Assigned, DependentRoot: entry.set.DependentRoot, Definitions: duty.NewDefinitionList(view),
	}
}

// findView returns the duties in slot of a cluster, or of all validators for key 0. It is nil while any is unknown.
func (s *Snapshot) findView(set *dutyset.Set, slot duty.Slot, cluster record.ClusterKey) *dutyset.View {
	if set.MayLackExitedMember(s.Spec, s.Registry, cluster) {
		return nil
	}
	if cluster == 0 {
		if !s.isLookupCurrent() || !set.CoversRegistry(s.Registry) {
			return nil
		}
		return set.GetView(s.Registry, slot)
	}
	hasUnconfirmed, isLookupPending := s.Registry.GetClusterLookupState(cluster)
	hasUnknownValidator := isLookupPending || (hasUnconfirmed && !s.isLookupRecent)
	if hasUnknownValidator || !set.CoversCluster(s.Registry, cluster) {
		return nil
	}
	return set.GetClusterView(s.Registry, slot, cluster)
}

func (s *Snapshot) isLookupCurrent() bool {
	return schedule.IsLookupCurrent(s.Registry, s.isLookupRecent)
}

// isUnmanaged reports whether a validator that is not confirmed is certainly not listed, by its index or by its key.
func (s *Snapshot) isUnmanaged(validator duty.Validator) bool {
	return !s.Registry.IsUnconfirmed(validator) && (s.isLookupCurrent() || !s.Registry.MayBeUnconfirmed(validator))
}

// isKnownMissing reports whether a recent lookup has not found a validator that is not confirmed.
func (s *Snapshot) isKnownMissing(validator duty.Validator) bool {
	return s.isLookupRecent && s.Registry.IsUnconfirmed(validator) && !s.Registry.IsValidatorLookupPending(validator)
}

// findEntry returns the verified set of a type and slot, or the reason why there is none. It returns neither if
// there certainly are no such duties.
func (s *Snapshot) findEntry(elapsed clock.Instant, dutyType duty.Type, slot duty.Slot) snapshotEntry {
	if dutyType >= duty.TypeCount {
		return snapshotEntry{}
	}
	if !s.isStarted {
		return snapshotEntry{reason: duty.ReasonStarting}
	}
	endpoint := dutytable.GetEndpoint(dutyType)
	epoch, firstEpoch := dutytable.GetSetEpoch(s.Spec, endpoint, slot), dutytable.GetPreviousEpoch(s.epoch)
	switch d := dutytable.GetDependency(s.Spec, endpoint, epoch); {
	case epoch < firstEpoch:
		return snapshotEntry{reason: duty.ReasonPruned}
	case d.Boundary > s.epoch:
		return snapshotEntry{reason: duty.ReasonBeyondLookahead}
	case hasForkConflict(s.Spec, endpoint, epoch, s.possibleGloasEpoch):
		return snapshotEntry{reason: duty.ReasonUnverified}
	case s.isLookupCurrent() && len(s.Registry.GetIndices()) == 0:
		return snapshotEntry{}
	case !d.Exists && elapsed >= s.forkLeaseEnd: // An upgrade of the upstreams can have scheduled the fork meanwhile.
		return snapshotEntry{reason: duty.ReasonUnverified}
	case !d.Exists:
		return snapshotEntry{}
	}
	switch entry := s.entries[epoch-firstEpoch][endpoint]; {
	case entry == snapshotEntry{}:
		return snapshotEntry{reason: duty.ReasonPruned}
	case entry.set != nil && elapsed >= s.leaseEnds[epoch-firstEpoch][endpoint]:
		return snapshotEntry{reason: duty.ReasonUnverified}
	default:
		return entry
	}
}
