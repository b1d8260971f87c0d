package scheduler

import (
	"context"
	"slices"
	"sync"
	"time"

	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/store"
)

const (
	// listRecordInterval is the period at which the list record is rewritten, in case it was deleted as an old temporary file.
	listRecordInterval   = time.Hour
	listRecordRetryDelay = time.Second
)

// listRecorder maintains the list record, which exempts validators from the next start's fence. A validator enters
// the record once its fence is durable, and leaves the record before it leaves the list.
type listRecorder struct {
	mutex sync.Mutex
	// store is nil until loadListRecord.
	store *store.Store
	// listed is the validator list, and exempt is a superset of the record's content.
	listed, exempt dutyset.ListDigest
	// hasRemovals is true while exempt can hold validators that were removed before this process started.
	hasRemovals bool
	// writtenAt is when listed was written to the record, or zero.
	writtenAt time.Time
}

// loadListRecord returns the fence of the validators that the record lacks, or nil. The only error is that of ctx.
func (s *Scheduler) loadListRecord(ctx context.Context, openStore *store.Store) (*record.Fence, error) {
	r := &s.listRecorder
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.store, r.exempt = openStore, r.listed
	if previous, exists := openStore.ReadListDigest(); exists && !slices.Equal(previous, r.listed) {
		r.exempt, r.hasRemovals = previous, true
		return previous.NewFenceOfAdded(ctx, s.snapshot.Load().Registry)
	}
	return nil, nil
}

// setList replaces the list, unless its removals cannot be recorded. The caller has requested the fence of its additions.
func (r *listRecorder) setList(digest dutyset.ListDigest) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	err := r.recordRemovals(digest)
	if err == nil {
		r.listed = digest
	}
	r.writtenAt = time.Time{}
	return err
}

// recordRemovals removes from the record each validator that digest lacks. The caller holds the mutex.
func (r *listRecorder) recordRemovals(digest dutyset.ListDigest) error {
	if retained := r.exempt.Intersect(digest); len(retained) < len(r.exempt) {
		if err := r.store.RestrictListDigest(retained); err != nil {
			return err
		}
		r.exempt = retained
	}
	r.hasRemovals = false
	return nil
}

// updateListRecord records the removals of the start, and the whole list if no fence is unsaved.
func (s *Scheduler) updateListRecord() error {
	r := &s.listRecorder
	r.mutex.Lock() // Locked first, so that the snapshot is at least as recent as the list.
	defer r.mutex.Unlock()
	if r.hasRemovals {
		if err := r.recordRemovals(r.listed); err != nil {
			return err
		}
	}
	if s.snapshot.Load().HasUnsavedFence || time.Since(r.writtenAt) < listRecordInterval {
		return nil
	}
	r.exempt = r.listed
	err := r.store.WriteListDigest(r.listed)
	if err == nil {
		r.writtenAt = time.Now()
	}
	return err
}

// maintainListRecord updates the record at once and after each new snapshot. It starts after the machine's first
// input, so that every snapshot reflects the fence of the start.
func (a *actor) maintainListRecord() {
	var err error
	for version := a.snapshot.Load().Version; err == nil; version, err = a.WaitForChange(a.ctx, version) {
		if err := a.updateListRecord(); err != nil {
			a.config.Logger.Warn("list record is outdated; the next start may misjudge which validators are new", "error", err)
			a.retryListRecord()
		}
	}
}

// retryListRecord returns once an update has succeeded or the scheduler is cancelled.
func (a *actor) retryListRecord() {
	for {
		select {
		case <-a.ctx.Done():
			return
		case <-time.After(listRecordRetryDelay):
			if a.updateListRecord() == nil {
				return
			}
		}
	}
}
