package firing

import (
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/record"
)

const (
	// writeRetryDelay separates attempts to commit reserved duties, and idleRetryDelay all other attempts after an error.
	writeRetryDelay = 100 * time.Millisecond
	idleRetryDelay  = 500 * time.Millisecond
)

// durability is the state of a record, fence, lock or list. Each commit carries everything that is unsaved.
type durability uint8

const (
	unsaved durability = iota
	// saving is in the commit that is in flight.
	saving
	saved
)

// startSaving reports whether the commit that is being built must carry the value.
func (d *durability) startSaving() bool {
	if *d != unsaved {
		return false
	}
	*d = saving
	return true
}

// finishSaving reports whether the commit that has ended with err made the value durable.
func (d *durability) finishSaving(err error) bool {
	if *d != saving {
		return false
	}
	if *d = saved; err != nil {
		*d = unsaved
	}
	return err == nil
}

// listState follows the validator list into the store. The state writer makes a list durable, and a commit names it.
type listState struct {
	// generation counts the changes of the list, and savedGeneration is that of the list that id names.
	generation, savedGeneration uint64
	id                          record.ListID
	durability                  durability
}

// isCurrent reports whether the next commit leaves the store with the list in use.
func (l *listState) isCurrent() bool { return l.savedGeneration == l.generation }

// storageState tracks the store's commit lane, which runs one operation at a time.
type storageState struct {
	inFlight    *record.Operation
	submittedAt clock.Instant
	// lastDuration is that of the last commit.
	lastDuration time.Duration
	// hasBlockedWrite is true if due duties have waited for the operation in flight.
	hasBlockedWrite bool
	// emptyCommit is unsaved while a commit is needed for its own sake: at the start, after an error, and for idle outcomes.
	emptyCommit durability
	// hasCommitted is true once a commit has stored the start's fences and advanced the marker.
	hasCommitted bool
	// rebinds is true from ReplaceChain until a commit has bound the store to the new chain.
	rebinds   bool
	lastError error
	retryAt   clock.Instant
	outcomes  outcomeQueue
}

// submitCommit starts the next operation of the commit lane, if that is idle.
func (f *Firer) submitCommit() {
	s := &f.storage
	switch {
	case s.inFlight != nil || f.now.Elapsed < s.retryAt:
		return
	case f.cursor.state != cursorUnset && !f.history.isLoaded:
		epoch := f.getEpoch()
		request := record.HistoryRequest{FromSlot: f.spec.FirstSlot(epoch), DefinitionsFromSlot: f.cursor.slot}
		s.inFlight = &record.Operation{Kind: record.LoadHistory, History: request}
	case f.hasUndatedFence():
		return
	case f.cursor.state == cursorUnset:
		// A first start records its list at once, so that the next start fences additions even if no upstream answers.
		if !f.config.IsFirstStart || f.list.durability != unsaved {
			return
		}
		s.inFlight = f.newCommit()
	case slices.ContainsFunc(f.pending, func(p pendingRecord) bool { return p.durability == unsaved }),
		(s.emptyCommit == unsaved || f.hasUnsavedState()) && !f.isCommitImminent():
		s.inFlight = f.newCommit()
	}
	f.effects.Store, s.submittedAt = s.inFlight, f.now.Elapsed
}

// hasUnsavedState reports whether a fence, a lock or the list waits for a commit.
func (f *Firer) hasUnsavedState() bool {
	return f.list.durability == unsaved || slices.ContainsFunc(f.fences, func(fence fence) bool { return fence.durability == unsaved }) ||
		slices.ContainsFunc(f.locks, func(l lock) bool { return l.durability == unsaved && f.canWriteLock(l.Epoch) })
}

// isCommitImminent reports whether a commit without records would probably still be in flight when duties need the
// disk. Their commit then carries its content.
func (f *Firer) isCommitImminent() bool {
	horizon := min(2*f.storage.lastDuration, f.spec.SlotDuration/6)
	for _, slot := range f.listSlots() {
		for dutyType := range duty.TypeCount {
			if delay := f.getCommitDelay(dutyType, slot); delay > 0 && delay < horizon && f.hasDuties(dutyType, slot) {
				return true
			}
		}
	}
	return false
}

// newCommit returns a commit of everything that is unsaved. No fence may be undated.
func (f *Firer) newCommit() *record.Operation {
	s := &f.storage
	commit := record.Commit{MarkerGeneration: f.list.savedGeneration, Outcomes: s.outcomes.startCommit()}
	if f.cursor.state != cursorUnset {
		s.emptyCommit.startSaving()
		commit.Chain, commit.Rebinds, commit.Uptime = record.NewChainID(f.spec), s.rebinds, time.Duration(f.now.Counter)
		if f.now.Confirmed {
			commit.Earliest = f.now.Accepted.Earliest
		}
		for index := range f.locks {
			if l := &f.locks[index]; f.canWriteLock(l.Epoch) && l.durability.startSaving() {
				commit.Locks = append(commit.Locks, l.Lock)
			}
		}
	}
	if f.list.durability.startSaving() {
		commit.List = f.list.id
	}
	for index := range f.fences {
		if fence := &f.fences[index]; fence.durability.startSaving() {
			commit.Fences = append(commit.Fences, fence.Fence)
		}
	}
	for index := range f.pending {
		if p := &f.pending[index]; p.durability.startSaving() {
			commit.Records = append(commit.Records, p.Record)
		}
	}
	return &record.Operation{Kind: record.CommitRecords, Commit: commit}
}

// CompleteOperation applies the result of Effects.Store.
func (f *Firer) CompleteOperation(result record.Result) {
	s, err := &f.storage, result.Err
	operation := s.inFlight
	s.inFlight, s.hasBlockedWrite = nil, false
	if operation.Kind == record.LoadHistory {
		err = f.applyHistory(result)
	} else {
		f.completeCommit(&operation.Commit, err)
	}
	if s.lastError = err; err != nil {
		s.emptyCommit, s.retryAt = unsaved, f.now.Elapsed.Add(idleRetryDelay)
		if len(f.pending) > 0 {
			s.retryAt = f.now.Elapsed.Add(writeRetryDelay)
		}
	}
}

func (f *Firer) completeCommit(commit *record.Commit, err error) {
	s := &f.storage
	s.lastDuration = f.now.Elapsed.Sub(s.submittedAt)
	s.outcomes.finishCommit(err)
	if s.emptyCommit.finishSaving(err); err == nil && commit.Chain != (record.ChainID{}) {
		s.hasCommitted, s.rebinds = true, s.rebinds && !commit.Rebinds
		f.background.markedAt = s.submittedAt // A slow commit overwrites the time of a later refresh.
	}
	f.list.durability.finishSaving(err)
	for index := range f.fences {
		f.fences[index].durability.finishSaving(err)
	}
	for index := range f.locks {
		f.locks[index].durability.finishSaving(err)
	}
	for index := range f.pending {
		if p := &f.pending[index]; p.durability.finishSaving(err) {
			p.Header.SyncDuration = f.now.Elapsed.Sub(p.reservedAt)
		}
	}
}
