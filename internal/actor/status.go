package actor

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core"
	"bifrost.internal/dutyd/internal/core/firing"
)

// stalledOperationThreshold is the duration from which a store operation is reported as stalled.
const stalledOperationThreshold = time.Second

// FillClockStatus updates a result of GetStatus to the present, and returns the reading. It is safe for concurrent use.
func (a *Actor) FillClockStatus(status *duty.NodeStatus) clock.Reading {
	now := a.ReadClock()
	status.Clock.Wall, status.Clock.Estimate = now.Wall, now.Estimate
	status.Clock.Earliest, status.Clock.Latest = now.Earliest, now.Latest
	if end := a.historyLoss.Load().PredictRevocation(status.Chain, &now); end.After(status.Store.RevokedUntil) {
		status.Store.RevokedUntil = end
	}
	return now
}

// GetStatus describes the machine and the store as of the last step.
func (a *Actor) GetStatus() duty.NodeStatus {
	status, firingStatus := a.machine.GetStatus(), a.machine.GetFiringStatus()
	a.store.FillStatus(&status.Store)
	status.Store.Error, status.Store.RebootCost = describeStoreError(&firingStatus), a.describeRebootCost(&firingStatus)
	if err := a.stateWriter.lastError; err != nil { // The node stays ready, because duties still fire.
		status.Store.Error = cmp.Or(status.Store.Error, err.Error())
	}
	status.Store.HasUnsavedList = a.committedGeneration < a.stateWriter.generation
	for index := range status.Epochs {
		status.Epochs[index].IsStored = a.stateWriter.isStored(&status.Epochs[index])
	}
	status.Store.RevokedUntil = firingStatus.RevokedUntil
	if firingStatus.RevokedUntil.IsZero() { // A concurrent FillClockStatus can still have the status without it.
		a.historyLoss.Store(firingStatus.HistoryLoss)
	}
	for _, fence := range firingStatus.Fences {
		if fence.End.After(status.Store.FencedUntil) {
			status.Store.FencedUntil = fence.End
		}
	}
	if a.isListUnconfirmed.Load() {
		core.AddNotReadyReason(&status, "list_unavailable: nothing fires until the validator list has been read",
			core.ListTypes()...)
	}
	if a.isReleasedListed.Load() {
		status.Warnings = append(slices.Clip(status.Warnings), duty.Warning{
			Kind:    duty.WarningReleasedValidators,
			Message: "the validator list names validators that a handover has moved away; only a reload adds them",
		})
	}
	if spec := status.Chain; spec != nil {
		epochEnd := spec.EpochStart(firingStatus.Epoch + 1)
		status.Store.LacksRecords = a.store.HasLostRecords(spec.FirstSlot(firingStatus.Epoch))
		if status.Store.RebootCost == "" {
			reading := a.reading.Load()
			lead := reading.Accepted.DateLead
			if lead > 0 {
				lead += time.Second // The fence of a reboot can be computed from a single Date header, which is truncated to seconds.
			}
			status.Store.RebootSafeUntil = reading.GetDeadline(epochEnd.Add(-lead))
		}
		for _, reason := range listNotReadyReasons(&firingStatus) {
			core.AddNotReadyReason(&status, reason, core.ListTypes()...)
		}
		addFenceReasons(&status, &firingStatus, a.ReadClock().Estimate, epochEnd)
	}
	return status
}

func describeStoreError(status *firing.Status) string {
	switch {
	case status.StoreError != nil:
		return status.StoreError.Error()
	case status.OperationAge >= stalledOperationThreshold:
		return fmt.Sprintf("a write or sync has been stalled for more than %s", stalledOperationThreshold)
	case status.HasMissedDeadline:
		return "a slow sync has missed a deadline, and no fast one has followed"
	}
	return ""
}

// describeRebootCost says why a reboot would cost the rest of the epoch's attestations, or returns "".
func (a *Actor) describeRebootCost(status *firing.Status) string {
	switch {
	case !status.HasStarted:
		return "the node has not started"
	case len(a.GetSnapshot().Registry.GetIndices()) == 0:
		return ""
	case a.store.HasLostRecords(a.GetSnapshot().Spec.FirstSlot(status.Epoch)):
		return fmt.Sprintf("the data directory has changed and lacks records of epoch %d, so a restart costs the same",
			status.Epoch)
	case status.IsLockUnusable:
		return fmt.Sprintf("the lock of epoch %d names a duty set that is damaged or that a reorg has replaced", status.Epoch)
	case status.IsLockConfirmed:
		return ""
	case !status.IsLocked && !status.IsJustified:
		return fmt.Sprintf("epoch %d is not locked, because no beacon node has shown the previous epoch as justified",
			status.Epoch)
	}
	return fmt.Sprintf("epoch %d is not locked yet", status.Epoch)
}

// listNotReadyReasons lists why the store or the cursor prevents duties from firing.
func listNotReadyReasons(status *firing.Status) (reasons []string) {
	if message := describeStoreError(status); message != "" {
		reasons = append(reasons, "store_error: "+message)
	} else if status.HasStarted && !status.HasCommitted {
		reasons = append(reasons, "starting: the store's first sync has not finished")
	}
	if status.IsCatchingUp {
		reasons = append(reasons, "catching_up: the slots of a pause or a clock step are still being reported as missed")
	}
	return reasons
}

// addFenceReasons reports the fences and the lock. A fence of added validators blocks no type, because the others fire.
func addFenceReasons(status *duty.NodeStatus, firingStatus *firing.Status, now, epochEnd time.Time) {
	var last firing.FenceStatus
	var additionEnd time.Time
	blockedTypes := []duty.Type{duty.Attester}
	for _, fence := range firingStatus.Fences {
		if fence.IsGlobal && !fence.End.Before(last.End) {
			last = fence
		}
		if fence.IsGlobal && now.Before(fence.ProposalEnd) {
			blockedTypes = core.ListTypes()
		}
		if !fence.IsGlobal && !fence.IsOfMovedAttestations && fence.End.After(additionEnd) {
			additionEnd = fence.End
		}
	}
	if last.IsGlobal {
		core.AddNotReadyReason(status, fmt.Sprintf("history_unknown: %s; all firing resumes at %s",
			cmp.Or(last.Cause, "an earlier process lost its history"), formatTime(last.End)), blockedTypes...)
	}
	if additionEnd.After(last.End) {
		core.AddNotReadyReason(status, "history_unknown: added validators are fenced; all firing resumes at "+
			formatTime(additionEnd))
	}
	if firingStatus.BlocksMovedAttestations {
		core.AddNotReadyReason(status, "history_unknown: a reorg has moved attestations out of a downtime in which a "+
			"standby may have run; all firing resumes at "+formatTime(epochEnd), duty.Attester)
	}
	if firingStatus.IsLockUnusable {
		core.AddNotReadyReason(status, fmt.Sprintf("epoch_locked: the lock of epoch %d names a duty set that is damaged "+
			"or that a reorg has replaced; attestations resume at %s", firingStatus.Epoch, formatTime(epochEnd)), duty.Attester)
	}
}

func formatTime(instant time.Time) string { return instant.UTC().Format(time.RFC3339Nano) }
