package actor

import (
	"slices"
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

// listRecord maintains the file that exempts validators from the next start's fence. A validator enters the file
// once its fence is durable, and leaves the file before it leaves the list.
type listRecord struct {
	// The tasks of ListQueue own these. listed is the validator list, and exempt is a superset of the file's content.
	listed, exempt dutyset.ListDigest
	hasFailed      bool

	// hasRemovals is true while exempt can hold validators that were removed before this process started.
	hasRemovals, isWriting bool
	// dueAt is the time of the next write, on the monotonic clock.
	dueAt time.Duration
}

// loadListRecord returns the fence of the validators that the file lacks, or nil. The only error is that of a.ctx.
func (a *Actor) loadListRecord() (*record.Fence, error) {
	r := &a.listRecord
	r.exempt = r.listed
	if previous, exists := a.store.ReadListDigest(); exists && !slices.Equal(previous, r.listed) {
		r.exempt, r.hasRemovals = previous, true
		return previous.NewFenceOfAdded(a.ctx, a.GetSnapshot().Registry)
	}
	return nil, nil
}

// setList replaces the list, unless its removals cannot be recorded. The caller has requested the fence of its additions.
func (r *listRecord) setList(openStore *store.Store, digest dutyset.ListDigest) error {
	if retained := r.exempt.Intersect(digest); len(retained) < len(r.exempt) {
		if err := openStore.RestrictListDigest(retained); err != nil {
			return err
		}
		r.exempt = retained
	}
	r.listed = digest
	return nil
}

// maintainListRecord records the removals of the start, and the whole list if no fence is unsaved.
func (a *Actor) maintainListRecord() {
	r, now := &a.listRecord, a.reading.Load().Monotonic
	isComplete := !a.GetSnapshot().HasUnsavedFence
	if r.isWriting || now < r.dueAt || !isComplete && !r.hasRemovals {
		return
	}
	r.isWriting = true
	a.runTask(ListQueue, func() continuation {
		err := r.setList(a.store, r.listed)
		isComplete := !a.GetSnapshot().HasUnsavedFence // A reload's task can have replaced r.listed.
		if err == nil && isComplete {
			r.exempt = r.listed
			err = a.store.WriteListDigest(r.listed)
		}
		if err != nil && !r.hasFailed {
			a.config.Logger.Warn("list record is outdated; the next start may misjudge which validators are new", "error", err)
		}
		r.hasFailed = err != nil
		return func() error {
			r.isWriting, r.hasRemovals = false, r.hasRemovals && err != nil
			if err != nil {
				r.dueAt = now + listRecordRetryDelay
			} else if isComplete {
				r.dueAt = now + listRecordInterval
			}
			return nil
		}
	})
}
