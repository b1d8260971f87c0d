package firing

import (
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core/miss"
	"bifrost.internal/dutyd/internal/record"
)

const (
	// maxQueuedOutcomes and maxQueuedRows bound the memory and the backlog while the disk fails or stalls.
	// Beyond maxQueuedRows an outcome is stored without its validators, and beyond maxQueuedOutcomes not at all. On a
	// working disk, the known duty sets and maxCatchUpSlots bound the outcomes of a pause.
	maxQueuedOutcomes = 4096
	maxQueuedRows     = 1 << 18
	// maxQueuedClusters does the same for Record.UnresolvedClusters, at 16 MiB.
	maxQueuedClusters = 1 << 21
	// maintenanceDelay separates a slot's last due time from a maintenance that does not follow a firing at once.
	maintenanceDelay = 60 * time.Millisecond
)

// outcomeQueue holds the outcomes that are not durable. The next commit carries them.
type outcomeQueue struct {
	records                []record.Record
	rowCount, clusterCount int
	// committingCount is the length of the prefix of records that the commit in flight has.
	committingCount int
	// droppedUntil is the end of the last slot that was skipped, or has an outcome that was not queued. droppedSince is
	// the start of the first such slot after submittedUntil, which is the droppedUntil of an earlier commit.
	droppedSince, droppedUntil, submittedUntil time.Time
	// isBounded is true if the disk failed or stalled when the last slot closed.
	isBounded bool
}

func (q *outcomeQueue) addOutcome(outcome record.Record) {
	// A fired outcome retains its rows, because all rows of the committed record would otherwise count as fired. Such
	// an outcome follows a successful commit, so these rows do not accumulate while the disk fails.
	isRequired := !q.isBounded || outcome.Header.Status == duty.Fired
	if header := &outcome.Header; q.rowCount >= maxQueuedRows && !isRequired && outcome.Rows != nil {
		outcome.Rows = nil
		if miss.IsDerivedID(header.ID) && !header.Voided { // The live event's ID stands for its validators too.
			header.ID = miss.NewID(header, true)
		}
	}
	if q.clusterCount >= maxQueuedClusters {
		outcome.UnresolvedClusters = nil
	}
	if len(q.records) < maxQueuedOutcomes || isRequired {
		q.records, q.rowCount = append(q.records, outcome), q.rowCount+outcome.Rows.Len()
		q.clusterCount += len(outcome.UnresolvedClusters)
	} else {
		q.dropSlots(outcome.Header.SlotStart, outcome.Header.SlotEnd)
	}
}

func (q *outcomeQueue) dropSlots(start, end time.Time) {
	if q.droppedUntil.Equal(q.submittedUntil) {
		q.droppedSince = start
	}
	q.droppedUntil = end
}

func (q *outcomeQueue) startCommit() []record.Record {
	q.committingCount = len(q.records)
	q.submittedUntil = q.droppedUntil
	return slices.Clip(q.records)
}

func (q *outcomeQueue) finishCommit(err error) {
	if record.AreOutcomesStored(err) {
		for _, outcome := range q.records[:q.committingCount] {
			q.rowCount -= outcome.Rows.Len()
			q.clusterCount -= len(outcome.UnresolvedClusters)
		}
		q.records = append([]record.Record(nil), q.records[q.committingCount:]...) // The commit keeps the old array.
	}
	q.committingCount = 0
}

// hasDiskFault reports whether the last operation has failed, or the present one has lasted a slot since the last pause.
func (f *Firer) hasDiskFault() bool {
	s := &f.storage
	isStalled := s.inFlight != nil && f.now.Elapsed.Sub(max(s.submittedAt, s.pauseEndedAt)) > f.spec.SlotDuration
	return s.lastError != nil || isStalled
}

// backgroundState tracks the store's background queue, which runs one operation at a time and never delays a commit.
type backgroundState struct {
	isBusy bool
	// maintenanceAt is zero while no maintenance is scheduled, and maintenanceSlot is the next slot to get one.
	maintenanceAt   clock.Instant
	maintenanceSlot duty.Slot
	retention       retentionClock
}

// submitBackgroundWork starts a maintenance that is due. It requests the idle commit also while the last one hangs.
func (f *Firer) submitBackgroundWork() {
	b := &f.background
	f.scheduleMaintenance()
	b.retention.anchorOnce(&f.now)
	if b.maintenanceAt == 0 || f.now.Elapsed < b.maintenanceAt && !f.canMaintainEarly() {
		return
	}
	b.maintenanceAt = 0
	if f.needsIdleCommit() {
		f.commits.requestCommit()
	}
	if !b.isBusy {
		slot := f.getFirstRetainedSlot()
		f.effects.Background = &record.Operation{
			Kind: record.MaintainStore, PruneBefore: slot, RetainedSince: f.spec.SlotStart(slot),
		}
		b.isBusy = true
	}
}

// needsIdleCommit reports whether neither the cursor's slot nor the next has a commit. Only a commit shows that the
// disk works, and readiness depends on that.
func (f *Firer) needsIdleCommit() bool {
	return f.storage.lastSlot < f.cursor.slot && !f.hasAnyDuties(f.cursor.slot+1)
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

// canMaintainEarly is true once the slot's last firing has ended, which saves the wake-up at maintenanceAt. A
// maintenance that causes a commit waits, because other processes on this disk may still be firing.
func (f *Firer) canMaintainEarly() bool {
	return len(f.pending) == 0 && f.getLastDueDelay() == 0 && !f.needsIdleCommit()
}

// CompleteBackgroundOperation applies the result of Effects.Background. After an error a commit tests the disk, and
// decides whether the node is ready.
func (f *Firer) CompleteBackgroundOperation(r BackgroundResult) {
	f.background.isBusy = false
	if r.Err != nil {
		f.commits.requestCommit()
	}
}
