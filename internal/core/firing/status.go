package firing

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
)

// stalledOperationThreshold is the duration from which a store operation is reported as stalled.
const stalledOperationThreshold = time.Second

// GetStatus describes the store, and lists why it keeps duties from firing. The fence of added validators is no such
// reason: the others fire.
func (f *Firer) GetStatus() (status duty.StoreStatus, notReadyReasons []string) {
	if s := &f.storage; s.lastError != nil {
		status.Error = s.lastError.Error()
	} else if s.inFlight != nil && f.now.Elapsed.Sub(s.submittedAt) >= stalledOperationThreshold {
		status.Error = fmt.Sprintf("a write or sync has been stalled for more than %s", stalledOperationThreshold)
	}
	if status.Error != "" {
		notReadyReasons = append(notReadyReasons, "store_error: "+status.Error)
	}
	if f.cursor.state == cursorUnset {
		status.RebootCost = "the node has not started"
		return status, notReadyReasons
	}
	if status.Error == "" && !f.storage.hasCommitted {
		notReadyReasons = append(notReadyReasons, "starting: the store's first sync has not finished")
	}
	var cause string
	resumesAt := f.now.Estimate
	for index := range f.fences {
		fence := &f.fences[index]
		end := f.getFenceEnd(fence)
		if end.After(status.FencedUntil) && end.After(f.now.Estimate) {
			status.FencedUntil = end
		}
		if fence.IsGlobal() && end.After(resumesAt) {
			cause, resumesAt = cmp.Or(f.config.Start.HistoryLoss, fence.cause), end
		}
	}
	if cause != "" {
		notReadyReasons = append(notReadyReasons, fmt.Sprintf("history_unknown: %s; all firing resumes at %s", cause, formatTime(resumesAt)))
	}
	epochEnd := f.spec.SlotStart(f.spec.FirstSlot(f.getEpoch() + 1))
	if slices.ContainsFunc(f.locks, func(l lock) bool { return l.Epoch == f.getEpoch() && !l.isUsable(f.spec) }) {
		notReadyReasons = append(notReadyReasons, fmt.Sprintf("epoch_locked: the lock of epoch %d names a damaged duty set or another attester offset; attestations resume at %s",
			f.getEpoch(), formatTime(epochEnd)))
	}
	if status.RebootCost = f.getRebootCost(); status.RebootCost == "" && !f.config.TrustsStore {
		status.RebootSafeUntil = f.now.GetDeadline(epochEnd)
	}
	return status, notReadyReasons
}

func formatTime(instant time.Time) string { return instant.UTC().Format(time.RFC3339Nano) }

// getRebootCost says why a reboot would cost the rest of the epoch's attestations, or returns "".
func (f *Firer) getRebootCost() string {
	epoch := f.getEpoch()
	switch isConfirmed := func(l lock) bool { return l.Epoch == epoch && l.IsConfirmed && l.durability == saved }; {
	case f.config.TrustsStore, slices.ContainsFunc(f.locks, isConfirmed), len(f.schedule.GetRegistry().GetIndices()) == 0:
		return ""
	case !f.hasLock(epoch) && !f.schedule.IsPreviousEpochJustified(epoch):
		return fmt.Sprintf("epoch %d is not locked, because no beacon node has shown the previous epoch as justified", epoch)
	}
	return fmt.Sprintf("epoch %d is not locked yet", epoch)
}
