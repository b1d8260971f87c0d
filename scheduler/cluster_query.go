package scheduler

import (
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clusterset"
	"bifrost.internal/dutyd/internal/record"
)

// QueryFilteredDuties is QueryDuties for the validators of several clusters, or for all if clusterIDs is empty.
// It is unresolved while any of those clusters is.
func (s *Scheduler) QueryFilteredDuties(dutyType duty.Type, slot duty.Slot, clusterIDs []string) duty.SetResult {
	query := func(clusterID string) duty.SetResult { return s.QueryClusterDuties(dutyType, slot, clusterID) }
	if len(clusterIDs) > 1 && dutyType < duty.TypeCount && s.actor.IsListLoaded() {
		snapshot, elapsed := s.actor.BeginQuery() // With several snapshots, a validator that changes its cluster is lost.
		query = func(clusterID string) duty.SetResult { return snapshot.QueryDuties(elapsed, dutyType, slot, clusterID) }
		if result, isAnswer := filterRows(query(""), snapshot.Registry, clusterIDs); isAnswer {
			return result
		}
	}
	return clusterset.QueryDuties(clusterIDs, query)
}

// QueryFilteredDuty is QueryDuty or QueryDutyByPublicKey as if only the validators of clusterIDs were listed, or all
// if that is empty. So its answer for a validator of another cluster is the same as for one that is not listed.
func (s *Scheduler) QueryFilteredDuty(
	dutyType duty.Type, slot duty.Slot, validator duty.Validator, clusterIDs []string,
) duty.Result {
	if len(clusterIDs) == 0 || dutyType >= duty.TypeCount {
		return s.queryDuty(dutyType, slot, validator)
	}
	if !s.actor.IsListLoaded() {
		return duty.Result{Status: duty.Unresolved, Reason: duty.ReasonStarting}
	}
	snapshot, elapsed := s.actor.BeginQuery()
	if id := snapshot.Registry.FindClusterID(validator); id != "" && clusterset.ContainsID(clusterIDs, id) {
		return snapshot.QueryDuty(elapsed, dutyType, slot, validator)
	}
	// Until its lookup, a validator of clusterIDs is known under only one of its names.
	mayHideValidator := func(id string) bool {
		hasUnconfirmed, isLookupPending := snapshot.Registry.GetClusterLookupState(record.NewClusterKey(id))
		return isLookupPending ||
			(hasUnconfirmed && snapshot.QueryDuties(elapsed, dutyType, slot, id).Status == duty.Unresolved)
	}
	if snapshot.Registry.NeedsRefresh() && slices.ContainsFunc(clusterIDs, mayHideValidator) {
		return duty.Result{Status: duty.Unresolved, Reason: duty.ReasonFetching}
	}
	return duty.Result{Status: duty.NotAssigned, Reason: duty.ReasonUnknownValidator}
}

// FindClusterID returns the validator's cluster, or "" if it has none or is not known under that name.
func (s *Scheduler) FindClusterID(validator duty.Validator) string {
	if !s.actor.IsListLoaded() {
		return ""
	}
	return s.actor.GetSnapshot().Registry.FindClusterID(validator)
}
