package actor

import (
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core"
	"bifrost.internal/dutyd/internal/record"
)

// Snapshot is the immutable state that answers queries.
type Snapshot struct {
	*core.Snapshot
	// Superseded is closed once a snapshot with another Version has replaced this one.
	Superseded chan struct{}
}

// GetSnapshot returns the snapshot of the last step.
func (a *Actor) GetSnapshot() *Snapshot { return a.snapshot.Load() }

func (a *Actor) publishSnapshot(snapshot *core.Snapshot) {
	previous := a.snapshot.Load()
	if previous != nil && previous.Version == snapshot.Version {
		a.snapshot.Store(&Snapshot{snapshot, previous.Superseded})
		return
	}
	a.snapshot.Store(&Snapshot{snapshot, make(chan struct{})})
	if previous != nil {
		close(previous.Superseded)
	}
}

// GetStoredValidatorCount returns the size of the list that Open has found. isCurrent is false if one of its validators
// can have moved to another node. It is safe for concurrent use.
func (a *Actor) GetStoredValidatorCount() (count int, isCurrent bool) {
	if summary := a.storedListSummary.Load(); summary != nil {
		return summary.validatorCount, summary.isCurrent
	}
	return 0, false
}

// IsListUnconfirmed reports whether nothing fires until a Reload. It is safe for concurrent use.
func (a *Actor) IsListUnconfirmed() bool { return a.isListUnconfirmed.Load() }

// IsListLoaded reports whether the snapshot has the validator list. It is safe for concurrent use.
func (a *Actor) IsListLoaded() bool { return a.isListLoaded.Load() }

// IsClusterUnlisted is false while the list is still being loaded. It is safe for concurrent use.
func (a *Actor) IsClusterUnlisted(clusterID string) bool {
	return a.isListLoaded.Load() && !a.GetSnapshot().Registry.HasCluster(record.NewClusterKey(clusterID))
}

// BeginQuery returns the snapshot, and the time at which to check its leases. That is clock.Never while a step is
// overdue: after a pause, a query can run before the actor has read the events that arrived meanwhile.
func (a *Actor) BeginQuery() (snapshot *Snapshot, elapsed clock.Instant) {
	last, deadline := a.reading.Load(), clock.Instant(
		a.stepDeadline.Load(),
	) // They must be loaded first, so that they are no newer than the snapshot.
	snapshot, now := a.GetSnapshot(), a.ReadClock()
	step := now.Elapsed.Sub(last.Elapsed) - now.Counter.Sub(last.Counter)
	if clock.IsSmallStep(step, a.config.Machine.MaxDrift) {
		deadline = deadline.Add(step)
	}
	if now.Elapsed > deadline {
		return snapshot, clock.Never
	}
	return snapshot, now.Elapsed
}

// QueryDuty answers from the snapshot, at the present time. It is safe for concurrent use.
func (a *Actor) QueryDuty(dutyType duty.Type, slot duty.Slot, validator duty.Validator) duty.Result {
	if !a.isListLoaded.Load() {
		return duty.Result{Status: duty.Unresolved, Reason: duty.ReasonStarting}
	}
	snapshot, elapsed := a.BeginQuery()
	return snapshot.QueryDuty(elapsed, dutyType, slot, validator)
}

// QueryDuties is QueryDuty for the validators of one cluster, or for all if clusterID is empty.
func (a *Actor) QueryDuties(dutyType duty.Type, slot duty.Slot, clusterID string) duty.SetResult {
	if !a.isListLoaded.Load() {
		return duty.SetResult{Status: duty.Unresolved, Reason: duty.ReasonStarting}
	}
	snapshot, elapsed := a.BeginQuery()
	return snapshot.QueryDuties(elapsed, dutyType, slot, clusterID)
}
