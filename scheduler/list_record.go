package scheduler

import (
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/store"
)

// listRecordInterval is the period at which the list record is rewritten, in case it was deleted as an old temporary file.
const listRecordInterval = time.Hour

// listAddedValidators returns the validators that the previous process did not list.
func (s *Scheduler) listAddedValidators(openStore *store.Store) []duty.Validator {
	previous, exists := openStore.ReadListDigest()
	if !exists || slices.Equal(previous, *s.listDigest.Load()) {
		return nil
	}
	return previous.ListAdded(s.snapshot.Load().Registry)
}

// maintainListRecord records each validator list once the fence of its additions is durable. Until then, a restart
// finds them missing from the record and fences them again.
func (a *actor) maintainListRecord() {
	var recorded *dutyset.ListDigest
	var recordedAt time.Time
	for version, err := a.WaitForChange(a.ctx, 0); err == nil; version, err = a.WaitForChange(a.ctx, version) {
		digest := a.listDigest.Load() // Loaded first, so that the snapshot is at least as recent.
		if a.snapshot.Load().HasUnsavedFence || (digest == recorded && time.Since(recordedAt) < listRecordInterval) {
			continue
		}
		if err := a.store.WriteListDigest(*digest); err != nil {
			a.config.Logger.Warn("list record is outdated; the next start may misjudge which validators are new", "error", err)
			continue
		}
		recorded, recordedAt = digest, time.Now()
	}
}
