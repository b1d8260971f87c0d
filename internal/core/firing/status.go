package firing

import (
	"fmt"
	"time"

	"bifrost.internal/dutyd/duty"
)

// stalledOperationThreshold is the duration from which a store operation is reported as stalled.
const stalledOperationThreshold = time.Second

// GetStatus describes the store, and lists why it keeps duties from firing.
func (f *Firer) GetStatus() (status duty.StoreStatus, notReadyReasons []string) {
	if s := &f.storage; s.lastError != nil {
		status.Error = s.lastError.Error()
	} else if s.inFlight != nil && f.getInstant().Sub(s.submittedAt) >= stalledOperationThreshold {
		status.Error = fmt.Sprintf("a write or sync has been stalled for more than %s", stalledOperationThreshold)
	}
	for index := range f.fences.active {
		if end := f.getFenceEnd(&f.fences.active[index]); end.After(status.FencedUntil) && end.After(f.now.Estimate) {
			status.FencedUntil = end
		}
	}
	if status.Error != "" {
		notReadyReasons = append(notReadyReasons, "store_error: "+status.Error)
	} else if f.cursor.state != cursorUnset && !f.storage.isWritable {
		notReadyReasons = append(notReadyReasons, "starting: the store's first sync has not finished")
	}
	if until := status.FencedUntil; !until.IsZero() {
		cause := "validators were added, or an earlier process lost its history"
		if f.config.HistoryLoss != "" && f.fences.active[0].IsGlobal() {
			cause = f.config.HistoryLoss
		}
		notReadyReasons = append(notReadyReasons, fmt.Sprintf("history_unknown: %s; all firing resumes at %s", cause, until.UTC().Format(time.RFC3339Nano)))
	}
	return status, notReadyReasons
}

// HasUnsavedFence reports whether a restart would lose a fence.
func (f *Firer) HasUnsavedFence() bool { return len(f.fences.requested)+len(f.fences.unsaved) > 0 }
