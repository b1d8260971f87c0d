package scheduler

import (
	"context"

	"bifrost.internal/dutyd/duty"
)

// QueryDuty returns a validator's duty in slot: assigned, not assigned, or unresolved. The current and the next
// epoch can be answered, and the previous one if this process resolved it. It never blocks, allocates or causes a
// fetch.
func (s *Scheduler) QueryDuty(dutyType duty.Type, slot duty.Slot, index duty.ValidatorIndex) duty.Result {
	return s.queryDuty(dutyType, slot, duty.Validator{Index: index})
}

func (s *Scheduler) queryDuty(dutyType duty.Type, slot duty.Slot, validator duty.Validator) duty.Result {
	if dutyType >= duty.TypeCount {
		return duty.Result{Status: duty.Unresolved, Reason: duty.ReasonInvalidType}
	}
	return s.actor.QueryDuty(dutyType, slot, validator)
}

// QueryDutyByPublicKey is QueryDuty for a validator that is named by its public key.
func (s *Scheduler) QueryDutyByPublicKey(dutyType duty.Type, slot duty.Slot, publicKey duty.PublicKey) duty.Result {
	if publicKey.IsZero() { // In a duty.Validator, the zero key would name index 0.
		return duty.Result{Status: duty.NotAssigned, Reason: duty.ReasonUnknownValidator}
	}
	return s.queryDuty(dutyType, slot, duty.Validator{PublicKey: publicKey})
}

// QueryDuties returns a view of all managed validators' duties in slot. It is unresolved while any of them is.
func (s *Scheduler) QueryDuties(dutyType duty.Type, slot duty.Slot) duty.SetResult {
	return s.QueryClusterDuties(dutyType, slot, "")
}

// QueryClusterDuties is QueryDuties for the validators of one cluster. An empty clusterID selects all validators.
func (s *Scheduler) QueryClusterDuties(dutyType duty.Type, slot duty.Slot, clusterID string) duty.SetResult {
	if dutyType >= duty.TypeCount {
		return duty.SetResult{Status: duty.Unresolved, Reason: duty.ReasonInvalidType}
	}
	return s.actor.QueryDuties(dutyType, slot, clusterID)
}

// WaitForChange waits until duties have resolved or been invalidated since snapshotVersion, and returns the current
// version. Pass 0 or GetStatus().SnapshotVersion at first, and query after each return. The error is that of ctx,
// or ErrStopped.
func (s *Scheduler) WaitForChange(ctx context.Context, snapshotVersion uint64) (uint64, error) {
	for {
		snapshot := s.actor.GetSnapshot()
		if snapshot.Version != snapshotVersion {
			return snapshot.Version, nil
		}
		select {
		case <-snapshot.Superseded:
		case <-s.stopped:
			return snapshotVersion, ErrStopped
		case <-ctx.Done():
			return snapshotVersion, ctx.Err()
		}
	}
}

// GetChainSpec returns the chain's parameters, with Config.DutyOffsets applied. ok is false until an upstream has
// provided them; WaitForChange returns when one has.
func (s *Scheduler) GetChainSpec() (spec duty.ChainSpec, ok bool) {
	if known := s.actor.GetSnapshot().Spec; known != nil {
		return *known, true
	}
	return duty.ChainSpec{}, false
}

// GetReportedChainSpec is GetChainSpec with the chain's own offsets instead of Config.DutyOffsets.
func (s *Scheduler) GetReportedChainSpec() (spec duty.ChainSpec, ok bool) {
	if known := s.actor.GetSnapshot().ReportedSpec; known != nil {
		return *known, true
	}
	return duty.ChainSpec{}, false
}
