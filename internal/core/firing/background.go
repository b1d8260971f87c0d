package firing

import (
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core/dutytable"
	"bifrost.internal/dutyd/internal/record"
)

const (
	// maxQueuedOutcomes and maxQueuedRows bound the memory and the backlog that a failing disk costs. Beyond
	// maxQueuedRows an outcome is stored without its validators, and beyond maxQueuedOutcomes not at all.
	maxQueuedOutcomes = 4096
	maxQueuedRows     = 1 << 18
	// maxUnresolvedClusters bounds a stored record without rows at 2 KiB. A failing lookup causes one per type and slot.
	maxUnresolvedClusters = 256
	// maintenanceDelay separates a slot's last due time from a maintenance that does not follow a firing at once.
	maintenanceDelay = 60 * time.Millisecond
)

// outcomeQueue holds the outcomes that are not durable. Each is appended to an unsynced file at once, where readers and
// a restart find it, and is part of the next commit, so a power loss hides only the outcomes of the last commit.
type outcomeQueue struct {
	records  []record.Record
	rowCount int
	// appendedCount and committingCount are lengths of prefixes of records.
	appendedCount, committingCount int
	// droppedUntil is the end of the last slot that was skipped, or has an outcome that was not queued.
	droppedUntil time.Time
}

func (q *outcomeQueue) addOutcome(outcome record.Record) {
	// A fired outcome keeps its rows, or the committed ones would count as fired. It needs a disk that works.
	if q.rowCount >= maxQueuedRows && outcome.Header.Status != duty.Fired {
		outcome.Rows = nil
	}
	if len(outcome.UnresolvedClusters) > maxUnresolvedClusters {
		outcome.UnresolvedClusters = nil
	}
	if len(q.records) < maxQueuedOutcomes || outcome.Header.Status == duty.Fired {
		q.records, q.rowCount = append(q.records, outcome), q.rowCount+outcome.Rows.Len()
	} else {
		q.droppedUntil = outcome.Header.SlotEnd
	}
}

func (q *outcomeQueue) startCommit() []record.Record {
	q.committingCount = len(q.records)
	return slices.Clip(q.records)
}

func (q *outcomeQueue) finishCommit(err error) {
	if record.AreOutcomesStored(err) {
		for _, outcome := range q.records[:q.committingCount] {
			q.rowCount -= outcome.Rows.Len()
		}
		// The background queue may still read the old array.
		q.records, q.appendedCount = append([]record.Record(nil), q.records[q.committingCount:]...), max(q.appendedCount-q.committingCount, 0)
	}
	q.committingCount = 0
}

// startAppend returns nil if every outcome has been appended.
func (q *outcomeQueue) startAppend() *record.Operation {
	outcomes := slices.Clip(q.records[q.appendedCount:])
	q.appendedCount = len(q.records)
	if len(outcomes) == 0 {
		return nil
	}
	return &record.Operation{Kind: record.AppendOutcomes, Outcomes: outcomes}
}

// backgroundState tracks the store's background queue, which runs one operation at a time and never delays a commit.
type backgroundState struct {
	isBusy  bool
	retryAt clock.Instant
	// maintenanceAt is zero while no maintenance is scheduled, and maintenanceSlot is the next slot to get one.
	maintenanceAt   clock.Instant
	maintenanceSlot duty.Slot
	retention       retentionClock
}

// submitBackgroundWork starts the most urgent operation if the queue is idle.
func (f *Firer) submitBackgroundWork() {
	b := &f.background
	f.scheduleMaintenance()
	b.retention.anchorOnce(&f.now)
	switch {
	case b.isBusy:
		return
	case b.maintenanceAt != 0 && (f.now.Elapsed >= b.maintenanceAt || f.canMaintainEarly()):
		// Maintenance does not wait for retryAt, because pruning can be what frees a full disk.
		f.effects.Background, b.maintenanceAt = &record.Operation{Kind: record.MaintainStore, PruneBefore: f.getFirstRetainedSlot()}, 0
		if f.needsMaintenanceCommit() {
			f.storage.requestCommit()
		}
	case f.now.Elapsed >= b.retryAt && !f.storage.needsRebind:
		f.effects.Background = f.storage.outcomes.startAppend()
	}
	b.isBusy = f.effects.Background != nil
}

// needsMaintenanceCommit reports whether outcomes wait for a commit that the next slot's duties are unlikely to bring, or
// whether neither slot has a commit. Only a commit shows that the disk works, and readiness depends on that.
func (f *Firer) needsMaintenanceCommit() bool {
	outcomes := f.storage.outcomes.records
	if len(outcomes) > 0 && outcomes[0].Header.Slot < f.cursor.slot {
		return true
	}
	return (len(outcomes) > 0 || f.storage.lastSlot < f.cursor.slot) && !f.hasAnyDuties(f.cursor.slot+1)
}

// scheduleMaintenance schedules one maintenance per slot, at the start of the longest gap between firing instants.
func (f *Firer) scheduleMaintenance() {
	b := &f.background
	if b.maintenanceAt != 0 || f.cursor.state != cursorInSlot || f.cursor.slot < b.maintenanceSlot {
		return
	}
	jitter := time.Duration(f.config.Random.Float64() * float64(maintenanceDelay) / 2)
	b.maintenanceAt, b.maintenanceSlot = f.now.Elapsed.Add(f.getLastDueDelay()+maintenanceDelay+jitter), f.cursor.slot+1
}

// getLastDueDelay returns the time until the last due time of the cursor's slot, or zero if that has passed.
func (f *Firer) getLastDueDelay() (delay time.Duration) {
	for dutyType := range duty.TypeCount {
		if dutytable.CanFire(f.spec, dutyType, f.cursor.slot, f.config.MaxDrift) {
			delay = max(delay, min(f.getDueDelay(dutyType, f.cursor.slot), f.spec.SlotDuration))
		}
	}
	return delay
}

// canMaintainEarly is true once the slot's last firing has ended and its outcomes are appended, which saves the wake-up
// at maintenanceAt. A maintenance that causes a commit waits, because other processes on this disk may still be firing.
func (f *Firer) canMaintainEarly() bool {
	outcomes := &f.storage.outcomes
	hasEnded := len(f.pending) == 0 && outcomes.appendedCount == len(outcomes.records)
	return hasEnded && f.getLastDueDelay() == 0 && !f.needsMaintenanceCommit()
}

// CompleteBackgroundOperation applies the result of Effects.Background. After an error a commit tests the disk, and
// decides whether the node is ready.
func (f *Firer) CompleteBackgroundOperation(r BackgroundResult) {
	f.background.isBusy = false
	if r.Err != nil {
		f.background.retryAt, f.storage.outcomes.appendedCount = f.now.Elapsed.Add(idleRetryDelay), 0
		f.storage.requestCommit()
	}
}
