package firing

import (
	"errors"
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core/dutytable"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/record/stored"
)

const (
	// writeRetryDelay separates attempts to commit reserved duties, and idleRetryDelay all other attempts after an
	// error.
	writeRetryDelay = 100 * time.Millisecond
	idleRetryDelay  = 500 * time.Millisecond
)

// listState tracks which generation of the validator list the store has. The state writer makes a list durable, and a
// commit names it.
type listState struct {
	// generation counts the changes of the list, and savedGeneration is that of the list that id names.
	generation, savedGeneration uint64
	id                          record.ListID
	commit                      commitNumber
	// savedRegistry is that of the list that id names, or nil.
	savedRegistry *dutyset.Registry
}

// isCurrent reports whether the next commit leaves the store with the list in use.
func (l *listState) isCurrent() bool { return l.savedGeneration == l.generation }

// storageState tracks the store's commit queue, which runs one operation at a time.
type storageState struct {
	inFlight    *record.Operation
	submittedAt clock.Instant
	// lastDuration is that of the last commit without a pause, and lastSlot the cursor's slot at the last commit's
	// start.
	lastDuration time.Duration
	lastSlot     duty.Slot
	// pauseEndedAt is when the last pause ended, or zero.
	pauseEndedAt clock.Instant
	// hasBlockedWrite is true if due duties have waited for the operation in flight.
	hasBlockedWrite bool
	// hasMissedDeadline is true from a slot whose duties a slow sync has cost until the end of one with fast syncs.
	hasMissedDeadline bool
	// needsRebind is true from ReplaceChain until a commit has bound the store to the new chain.
	needsRebind bool
	lastError   error
	retryAt     clock.Instant
	outcomes    outcomeQueue
}

// waitsForSlowSync reports whether duties of the cursor's slot wait for a sync that is slow, or that has followed a
// slow one.
func (f *Firer) waitsForSlowSync() bool {
	s := &f.storage
	if s.inFlight == nil || s.submittedAt < s.pauseEndedAt || !f.hasSlowSyncs() {
		return false
	}
	isUnsaved := func(p pendingRecord) bool { return p.Header.Slot == f.cursor.slot && !f.isDurable(p.commit) }
	// With a lead, the blocked write can be of the next slot.
	return slices.ContainsFunc(f.pending, isUnsaved) || s.hasBlockedWrite && f.hasUnreservedDuties()
}

// hasSlowSyncs reports whether the last commit or the one in flight can cost a duty. That waits for at most two
// commits, so with faster ones it is lost only if it became known late.
func (f *Firer) hasSlowSyncs() bool {
	s := &f.storage
	duration := s.lastDuration
	if s.inFlight != nil {
		duration = max(duration, f.now.Elapsed.Sub(max(s.submittedAt, s.pauseEndedAt)))
	}
	return 2*duration >= f.getNarrowestWindow()
}

// updateMissedDeadline runs at a slot's deadline. A slot without duties does not show that the disk has recovered, so a
// commit tests it.
func (f *Firer) updateMissedDeadline() {
	s := &f.storage
	isStillSlow := s.hasMissedDeadline && f.hasSlowSyncs()
	s.hasMissedDeadline = isStillSlow || f.waitsForSlowSync()
	if isStillSlow && s.inFlight == nil {
		f.commits.requestCommit()
	}
}

// getNarrowestWindow returns the shortest time from a due time in the cursor's slot to its deadline.
func (f *Firer) getNarrowestWindow() time.Duration {
	slot, window := f.cursor.slot, f.spec.SlotDuration
	for dutyType := range duty.TypeCount {
		if dutytable.CanFire(f.spec, dutyType, slot, f.config.MaxDrift) {
			window = min(window, f.getDeadlineDelay(slot)-f.getDueDelay(dutyType, slot))
		}
	}
	return window
}

// hasUnreservedDuties reports whether the cursor's slot has duties that can fire and have no record.
func (f *Firer) hasUnreservedDuties() bool {
	for dutyType := range duty.TypeCount {
		slot := f.cursor.slot
		if f.hasDuties(dutyType, slot) && !f.schedule.GetDuties(dutyType, slot).HasEvidenceConflict &&
			f.ensureBatch(dutyType, slot).parts[notExcluded] != nil {
			return true
		}
	}
	return false
}

// submitCommit starts the next operation of the commit queue, if that is idle.
func (f *Firer) submitCommit() {
	s := &f.storage
	switch {
	case s.inFlight != nil || f.now.Elapsed < s.retryAt:
		return
	case f.cursor.state != cursorUnset && !f.history.isLoaded:
		request := record.HistoryRequest{FromSlot: f.spec.FirstSlot(f.getEpoch()), DefinitionsFromSlot: f.cursor.slot}
		s.inFlight = &record.Operation{Kind: record.LoadHistory, History: request}
	case f.needsCommit() && !f.fencer.hasFenceWithoutTimes():
		s.inFlight = f.newCommit()
	}
	f.effects.Store, s.submittedAt = s.inFlight, f.now.Elapsed
}

func (f *Firer) needsCommit() bool {
	if f.cursor.state == cursorUnset {
		// A first start records its list at once, so that the next start fences additions even if no upstream answers.
		return f.config.Start.ListOrigin == stored.ListNeverUsed && !f.isDurable(f.list.commit)
	}
	hasUnsavedRecord := slices.ContainsFunc(f.pending, func(p pendingRecord) bool { return !f.isDurable(p.commit) })
	// Until its abort is durable, a saved record reads as fired after a crash.
	hasUnsavedAbort := slices.ContainsFunc(f.storage.outcomes.records, func(r record.Record) bool {
		return r.Header.Voided
	})
	hasUnsavedOutcome := hasUnsavedRecord || hasUnsavedAbort
	return hasUnsavedOutcome || (f.hasUnsavedState() && !f.isCommitImminent())
}

// hasUnsavedState reports whether anything but a record waits for a commit.
func (f *Firer) hasUnsavedState() bool {
	return !f.isDurable(f.commits.requested) || f.fencer.hasUnsavedLock()
}

// limitCommitEstimate bounds the time that is set aside for a commit. Due times are a third of a slot apart, so half of
// each gap stays free.
func (f *Firer) limitCommitEstimate(estimate time.Duration) time.Duration {
	return min(estimate, f.spec.SlotDuration/6)
}

// isCommitImminent reports whether a commit without records would probably still be in flight when duties need the
// disk. Their commit then carries its content.
func (f *Firer) isCommitImminent() bool {
	horizon := f.limitCommitEstimate(2 * f.storage.lastDuration)
	for _, slot := range f.listSlots() {
		for dutyType := range duty.TypeCount {
			if delay := f.getCommitDelay(dutyType, slot); delay > 0 && delay < horizon && f.hasDuties(dutyType, slot) {
				return true
			}
		}
	}
	return false
}

// newCommit returns a commit of everything that is not durable. Each fence must have its times.
func (f *Firer) newCommit() *record.Operation {
	s := &f.storage
	f.commits.started++
	s.lastSlot = f.cursor.slot
	commit := record.Commit{
		MarkerGeneration: f.list.savedGeneration, Outcomes: s.outcomes.startCommit(), CompleteSince: s.outcomes.droppedUntil,
	}
	if f.cursor.state != cursorUnset {
		commit.Chain, commit.Rebinds, commit.Uptime = record.NewChainID(f.spec), s.needsRebind, f.fencer.getMarkerUptime()
		if f.now.Confirmed {
			commit.Earliest = f.now.Accepted.Earliest
		}
	}
	if !f.isDurable(f.list.commit) {
		commit.List = f.list.id
	}
	f.fencer.appendUnsaved(&commit)
	for index := range f.pending {
		if p := &f.pending[index]; !f.isDurable(p.commit) && !p.IsDurable {
			commit.Records, commit.Fences = append(commit.Records, p.Record), f.appendUnsavedKeyFence(commit.Fences, &p.Record)
		}
	}
	return &record.Operation{Kind: record.CommitRecords, Commit: commit}
}

// appendUnsavedKeyFence appends a fence of the keys that attest in r under an index that the saved list does not give
// them. The next process knows attestations only by index, and its lookup can return another one.
func (f *Firer) appendUnsavedKeyFence(fences []record.Fence, r *record.Record) []record.Fence {
	saved := f.list.savedRegistry
	if !dutytable.IsUniquePerEpoch(r.Header.Type) || saved == nil || saved.HasSameMembers(f.schedule.GetRegistry()) {
		return fences
	}
	validators := saved.ListUnmatchedKeys(r.Rows.Definitions)
	if len(validators) == 0 {
		return fences
	}
	fence := record.NewFence(validators)
	fence.DueBefore, fence.LastEpoch, fence.FirstSlot = r.Header.SlotStart, r.Header.Epoch, r.Header.Slot
	return append(fences, fence)
}

// CompleteOperation applies the result of Effects.Store. After an error a commit tests the disk.
func (f *Firer) CompleteOperation(result record.Result) {
	s := &f.storage
	operation := s.inFlight
	s.inFlight, s.hasBlockedWrite, s.lastError = nil, false, result.Err
	if operation.Kind == record.LoadHistory {
		s.lastError = f.applyHistory(result)
	} else {
		f.completeCommit(&operation.Commit, result.Err)
	}
	if s.lastError != nil {
		f.commits.requestCommit()
		s.retryAt = f.now.Elapsed.Add(idleRetryDelay)
		if len(f.pending) > 0 {
			s.retryAt = f.now.Elapsed.Add(writeRetryDelay)
		}
	}
}

func (f *Firer) completeCommit(commit *record.Commit, err error) {
	s := &f.storage
	if s.submittedAt >= s.pauseEndedAt {
		s.lastDuration = f.now.Elapsed.Sub(s.submittedAt)
	}
	s.outcomes.finishCommit(err)
	if errors.Is(err, record.ErrOtherWriter) {
		f.fencer.requestFence(record.Fence{}, f.now.Counter, record.ErrOtherWriter.Error())
	}
	if err != nil {
		return
	}
	for index := range f.pending {
		f.updateSyncDuration(&f.pending[index])
	}
	f.commits.durable = f.commits.started
	if commit.Chain != (record.ChainID{}) {
		f.commits.hasCommitted = true
		s.needsRebind = s.needsRebind && !commit.Rebinds
		f.fencer.recordMarkerWrite(s.submittedAt)
	}
}

// updateSyncDuration sets how long p has waited for its sync, unless that has ended.
func (f *Firer) updateSyncDuration(p *pendingRecord) {
	if !f.isDurable(p.commit) && !p.isRecovered {
		p.SyncDuration = f.now.Elapsed.Sub(p.reservedAt)
	}
}
