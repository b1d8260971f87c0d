package core

import (
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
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

// storageState tracks the store, which runs one operation at a time. Its times are on the monotonic clock.
type storageState struct {
	inFlight    *record.Operation
	submittedAt time.Duration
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
	retryAt    time.Duration

	outcomes []record.Record
	// maintenanceAt is zero while no maintenance is scheduled, and maintenanceSlot is the next slot to get one.
	maintenanceAt   time.Duration
	maintenanceSlot duty.Slot
}

func (m *Machine) queueOutcome(outcome record.Record) {
	if len(m.storage.outcomes) < maxQueuedOutcomes {
		m.storage.outcomes = append(m.storage.outcomes, outcome)
	}
}

// submitStoreOperation starts the most urgent operation if the store is idle.
func (m *Machine) submitStoreOperation() {
	s := &m.storage
	if s.inFlight != nil || !m.waitUntil(s.retryAt) {
		return
	}
	switch {
	case !s.isHistoryLoaded:
		epoch := m.getEpoch()
		request := record.HistoryRequest{FromSlot: m.spec.FirstSlot(epoch), FromEpoch: epoch, DefinitionsFromSlot: m.cursor.slot}
		s.inFlight = &record.Operation{Kind: record.LoadHistory, History: request}
	case m.write != nil && !m.write.isDurable:
		undecided := slices.DeleteFunc(slices.Clone(m.write.records), func(r record.Record) bool { return !isUndecided(r) })
		s.inFlight, s.committing = m.newCommit(undecided), m.write
	case m.isMaintenanceDue():
		// Maintenance precedes the test of a failed disk, because pruning can be what frees a full one.
		retainedSlotCount := duty.Slot(m.config.Retention / m.spec.SlotDuration)
		pruneBefore := min(m.cursor.slot-min(retainedSlotCount, m.cursor.slot), m.spec.FirstSlot(getPreviousEpoch(m.getEpoch())))
		s.inFlight, s.maintenanceAt = &record.Operation{Kind: record.MaintainStore, PruneBefore: pruneBefore}, 0
	case !s.isWritable || len(m.fences.unsaved) > 0:
		s.inFlight = m.newCommit(nil)
	case len(s.outcomes) > 0:
		s.inFlight = &record.Operation{Kind: record.AppendOutcomes, Outcomes: slices.Clip(s.outcomes)}
	}
	m.effects.Store, s.submittedAt = s.inFlight, m.now.Monotonic
}

func (m *Machine) newCommit(records []record.Record) *record.Operation {
	commit := record.Commit{Chain: record.NewChainID(m.spec), Fences: slices.Clip(m.fences.unsaved), Records: records}
	return &record.Operation{Kind: record.CommitRecords, Commit: commit}
}

// isMaintenanceDue returns true once a slot, at the start of the longest gap between firing instants.
func (m *Machine) isMaintenanceDue() bool {
	s := &m.storage
	if s.maintenanceAt == 0 && m.cursor.isOpen && m.cursor.slot >= s.maintenanceSlot {
		var delay time.Duration
		for dutyType := range duty.TypeCount {
			if m.findDutyTrack(dutyType, m.cursor.slot) != nil && m.hasWindow(m.spec, dutyType, m.getEpoch()) {
				delay = max(delay, min(m.getDueDelay(dutyType, m.cursor.slot), m.spec.SlotDuration))
			}
		}
		s.maintenanceAt, s.maintenanceSlot = m.now.Monotonic+delay+m.addJitter(maintenanceDelay), m.cursor.slot+1
	}
	return s.maintenanceAt != 0 && m.waitUntil(s.maintenanceAt)
}

func (m *Machine) completeStoreOperation(result record.Result) {
	s := &m.storage
	operation, write := s.inFlight, s.committing
	s.inFlight, s.committing, s.hasBlockedWrite = nil, nil, false
	switch {
	case operation.Kind == record.LoadHistory:
		m.applyHistory(result)
	case result.Err != nil:
		s.lastError, s.isWritable, s.retryAt = result.Err, false, m.now.Monotonic+idleRetryDelay
		if m.write != nil {
			s.retryAt = m.now.Monotonic + writeRetryDelay
		}
	case operation.Kind == record.CommitRecords:
		s.lastError, s.isWritable = nil, true
		m.fences.unsaved = slices.Delete(m.fences.unsaved, 0, len(operation.Commit.Fences))
		if write != nil {
			write.isDurable = true
		}
	case operation.Kind == record.AppendOutcomes:
		s.outcomes = append([]record.Record(nil), s.outcomes[len(operation.Outcomes):]...)
	}
}

// submitFinalOutcomes hands over the outcomes that are still queued at cancellation.
func (m *Machine) submitFinalOutcomes() {
	if len(m.storage.outcomes) > 0 {
		m.effects.Store = &record.Operation{Kind: record.AppendOutcomes, Outcomes: m.storage.outcomes}
	}
}
