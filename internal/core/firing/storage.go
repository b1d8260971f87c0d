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
	// writeRetryDelay separates attempts to commit due duties, and idleRetryDelay all other attempts after an error.
	writeRetryDelay = 100 * time.Millisecond
	idleRetryDelay  = 500 * time.Millisecond
	// maxQueuedOutcomes bounds the memory that a failing disk costs. Beyond it, new outcomes are not stored: a
	// record then reads as unconfirmed, and a missed duty is left out of later replays.
	maxQueuedOutcomes = 4096
	// maintenanceDelay is the least time between a slot's last due time and its maintenance.
	maintenanceDelay = 60 * time.Millisecond
)

// storageState tracks the store, which runs one operation at a time.
type storageState struct {
	inFlight    *record.Operation
	submittedAt clock.Instant
	// committing is the write that the operation in flight covers, if any.
	committing *pendingWrite
	// hasBlockedWrite is true if due duties have waited for the operation in flight.
	hasBlockedWrite bool

	isHistoryLoaded bool
	// lastIncarnation is the highest one among the loaded records.
	lastIncarnation uint64
	// recovered holds the stored records of slots that have yet to open.
	recovered []record.Record
	// isWritable is true if a commit has succeeded since the start and since lastError.
	isWritable bool
	lastError  error
	retryAt    clock.Instant

	outcomes []record.Record
	// maintenanceAt is zero while no maintenance is scheduled, and maintenanceSlot is the next slot to get one.
	maintenanceAt   clock.Instant
	maintenanceSlot duty.Slot
}

func (f *Firer) queueOutcome(outcome record.Record) {
	if len(f.storage.outcomes) < maxQueuedOutcomes {
		f.storage.outcomes = append(f.storage.outcomes, outcome)
	}
}

// submitStoreOperation starts the most urgent operation if the store is idle.
func (f *Firer) submitStoreOperation() {
	s := &f.storage
	f.scheduleMaintenance()
	if s.inFlight != nil || f.getInstant() < s.retryAt {
		return
	}
	switch {
	case !s.isHistoryLoaded:
		epoch := f.getEpoch()
		request := record.HistoryRequest{FromSlot: f.spec.FirstSlot(epoch), FromEpoch: epoch, DefinitionsFromSlot: f.cursor.slot}
		s.inFlight = &record.Operation{Kind: record.LoadHistory, History: request}
	case f.write != nil && !f.write.isDurable:
		undecided := slices.DeleteFunc(slices.Clone(f.write.records), func(r record.Record) bool { return !isUndecided(r) })
		s.inFlight, s.committing = f.newCommit(undecided), f.write
	case s.maintenanceAt != 0 && f.getInstant() >= s.maintenanceAt:
		// Maintenance precedes the test of a failed disk, because pruning can be what frees a full one.
		retainedSlotCount := duty.Slot(f.config.Retention / f.spec.SlotDuration)
		pruneBefore := min(f.cursor.slot-min(retainedSlotCount, f.cursor.slot), f.spec.FirstSlot(dutytable.GetPreviousEpoch(f.getEpoch())))
		s.inFlight, s.maintenanceAt = &record.Operation{Kind: record.MaintainStore, PruneBefore: pruneBefore}, 0
	case !s.isWritable || len(f.fences.unsaved) > 0:
		s.inFlight = f.newCommit(nil)
	case len(s.outcomes) > 0:
		s.inFlight = &record.Operation{Kind: record.AppendOutcomes, Outcomes: slices.Clip(s.outcomes)}
	}
	f.effects.Store, s.submittedAt = s.inFlight, f.getInstant()
}

func (f *Firer) newCommit(records []record.Record) *record.Operation {
	commit := record.Commit{Chain: record.NewChainID(f.spec), Fences: slices.Clip(f.fences.unsaved), Records: records}
	return &record.Operation{Kind: record.CommitRecords, Commit: commit}
}

// scheduleMaintenance schedules one maintenance per slot, at the start of the longest gap between firing instants.
func (f *Firer) scheduleMaintenance() {
	s := &f.storage
	if s.maintenanceAt == 0 && f.cursor.state == cursorInSlot && f.cursor.slot >= s.maintenanceSlot {
		var delay time.Duration
		for dutyType := range duty.TypeCount {
			if f.isEnabled(dutyType, f.getEpoch()) {
				delay = max(delay, min(f.getDueDelay(dutyType, f.cursor.slot), f.spec.SlotDuration))
			}
		}
		jitter := time.Duration(f.config.Random.Float64() * float64(maintenanceDelay) / 2)
		s.maintenanceAt, s.maintenanceSlot = f.getInstant().Add(delay+maintenanceDelay+jitter), f.cursor.slot+1
	}
}

// CompleteOperation applies the result of the operation in flight.
func (f *Firer) CompleteOperation(result record.Result) {
	s := &f.storage
	operation, write := s.inFlight, s.committing
	s.inFlight, s.committing, s.hasBlockedWrite = nil, nil, false
	switch {
	case operation.Kind == record.LoadHistory:
		f.applyHistory(result)
	case result.Err != nil:
		s.lastError, s.isWritable, s.retryAt = result.Err, false, f.getInstant().Add(idleRetryDelay)
		if f.write != nil {
			s.retryAt = f.getInstant().Add(writeRetryDelay)
		}
	case operation.Kind == record.CommitRecords:
		s.lastError, s.isWritable = nil, true
		f.fences.unsaved = slices.Delete(f.fences.unsaved, 0, len(operation.Commit.Fences))
		if write != nil {
			write.isDurable = true
		}
	case operation.Kind == record.AppendOutcomes:
		s.outcomes = append([]record.Record(nil), s.outcomes[len(operation.Outcomes):]...)
	}
}

// submitFinalOutcomes hands over the outcomes that are still queued at cancellation.
func (f *Firer) submitFinalOutcomes() {
	if len(f.storage.outcomes) > 0 {
		f.effects.Store = &record.Operation{Kind: record.AppendOutcomes, Outcomes: f.storage.outcomes}
	}
}
