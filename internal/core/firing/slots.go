package firing

import (
	"cmp"
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core/dutytable"
	"bifrost.internal/dutyd/internal/core/miss"
	"bifrost.internal/dutyd/internal/record"
)

// bufferedEventDelay is how long the cursor waits after a pause for the events that are in the sockets' buffers.
const bufferedEventDelay = 20 * time.Millisecond

// maxCatchUpSlots is the number of slots without duty sets that the cursor still closes one by one, in about 30 ms.
const maxCatchUpSlots = 1024

type cursorState uint8

const (
	// cursorUnset lasts until the chain is known and a clock is in use.
	cursorUnset cursorState = iota
	// cursorBeforeSlot lasts until the slot has certainly started.
	cursorBeforeSlot
	// cursorInSlot lasts from the slot's event until its deadline.
	cursorInSlot
)

// slotCursor is the slot whose deadline comes next. It never moves back.
type slotCursor struct {
	state             cursorState
	slot              duty.Slot
	processGeneration uint64
	// sequence is the highest sequence number in the slot that this process has published, or assigned without a lead.
	sequence uint32
	// aheadIDs holds the IDs of the records that were saved ahead for the slot and for the next one.
	aheadIDs []duty.EventID
	// beforeAddition holds each type's duties from before the slot's last addition whose fence blocks that type.
	beforeAddition [duty.TypeCount]Duties
	// resumeAt is bufferedEventDelay after a pause. It is zero once the cursor has caught up.
	resumeAt clock.Instant
	// closedAt is the time of the step that closed the previous slot, until the next step.
	closedAt clock.Instant
}

// GetSlot returns the cursor's slot. ok is false until the cursor has started.
func (f *Firer) GetSlot() (slot duty.Slot, ok bool) {
	return f.cursor.slot, f.cursor.state != cursorUnset
}

// HandlePause must be called after a pause of the process. The cursor then waits for bufferedEventDelay.
func (f *Firer) HandlePause() {
	f.storage.pauseEndedAt = f.now.Elapsed
	f.cursor.resumeAt = cmp.Or(f.cursor.resumeAt, f.now.Elapsed.Add(bufferedEventDelay))
}

// startCursor selects the first slot, applies Config.Start and releases the sets of its locks. No earlier process can
// have published an event of a later slot, so the event log stays sorted across restarts.
func (f *Firer) startCursor() {
	if f.cursor.state == cursorUnset {
		f.cursor = slotCursor{state: cursorBeforeSlot, slot: f.spec.SlotAt(f.now.Latest)}
		f.commits.requestCommit() // It tests the disk, binds the chain and advances the marker.
		f.fencer.loadLocks()
		f.fencer.loadFences()
		f.config.Start.Locks = nil
	}
}

func (f *Firer) canAdvanceCursor() bool { return f.now.Confirmed && f.history.isLoaded }

// advanceCursor opens the slot, fires what is due and closes the slot at its deadline.
func (f *Firer) advanceCursor() {
	f.cursor.closedAt = 0
	if !f.canAdvanceCursor() || f.now.Elapsed < f.cursor.resumeAt {
		return
	}
	if f.cursor.state == cursorBeforeSlot && f.getStartDelay(f.cursor.slot) <= 0 && f.getProcessGenerationDelay() <= 0 {
		f.openSlot()
	}
	isInWindow := f.getDeadlineDelay(f.cursor.slot) > 0
	// An ambiguous interval can narrow again, which reopens the window.
	hasSlotEnded := !isInWindow && (!f.now.Ambiguous || f.getStartDelay(f.cursor.slot+1) <= 0)
	if f.cursor.state == cursorInSlot && hasSlotEnded {
		f.closeSlot()
		return
	}
	f.cursor.resumeAt = 0
	f.fencer.updateLocks()
	if f.cursor.state == cursorInSlot && isInWindow {
		f.publishRecords()
	}
	if f.cursor.processGeneration != 0 && isInWindow {
		f.reserveRecords()
	}
	f.prepareBatches()
}

// getCursorDeadline returns the next time at which a condition of advanceCursor changes.
func (f *Firer) getCursorDeadline() clock.Instant {
	if f.cursor.closedAt != 0 || !f.canAdvanceCursor() {
		return cmp.Or(f.cursor.closedAt, clock.Never)
	}
	now := f.now.Elapsed
	next := clock.Never.GetNext(now, f.cursor.resumeAt, now.Add(f.getProcessGenerationDelay()),
		now.Add(f.fencer.getTakeoverDelay()),
		now.Add(f.getDeadlineDelay(f.cursor.slot)))
	if len(f.pending) > 0 {
		next = next.GetNext(now, now.Add(f.getLastCommitDelay(f.cursor.slot)), f.getBlockingDeadline(&f.pending[0]))
	}
	for _, slot := range f.listSlots() {
		next = next.GetNext(now, now.Add(f.getStartDelay(slot)), now.Add(f.getPrepareDelay(slot)))
		if f.getPrepareDelay(slot) > 0 {
			break
		}
		for dutyType := range duty.TypeCount {
			if len(f.pending) > 0 || f.hasDuties(dutyType, slot) {
				next = next.GetNext(now, now.Add(f.getCommitDelay(dutyType, slot)), now.Add(f.getFiringDelay(dutyType, slot)))
			}
		}
	}
	return next
}

func (f *Firer) openSlot() {
	f.assignProcessGeneration()
	f.cursor.state = cursorInSlot
	f.effects.Publish = append(f.effects.Publish, record.Record{Header: f.newHeader(duty.SlotEvent, f.cursor.slot)})
	f.resumeRecoveredRecords()
}

// closeSlot reports each duty of the slot that has no event yet as missed, and moves the cursor.
func (f *Firer) closeSlot() {
	reason := duty.ReasonDeadline
	if f.storage.lastError != nil {
		reason = duty.ReasonStoreError
	}
	f.updateMissedDeadline()
	f.storage.outcomes.isBounded = f.hasDiskFault()
	publishedCount := len(f.effects.Publish)
	f.abortRecordsAtDeadline(reason)
	if s := &f.storage; s.inFlight != nil && s.hasBlockedWrite && f.now.Elapsed.Sub(s.submittedAt) > duty.LateThreshold {
		reason = duty.ReasonStoreError
	}
	slot := f.cursor.slot
	f.publishMisses(reason)
	miss.SortByID(f.effects.Publish[publishedCount:])
	f.batches[slot%2], f.effects.Prepare = slotBatches{}, nil
	f.cursor.slot, f.cursor.state, f.cursor.closedAt = slot+1, cursorBeforeSlot, f.now.Elapsed
	f.cursor.sequence, f.cursor.aheadIDs = 0, slices.DeleteFunc(f.cursor.aheadIDs, func(id duty.EventID) bool {
		return id.Slot <= slot
	})
	f.history.recovered = slices.DeleteFunc(f.history.recovered, func(r record.Record) bool {
		return r.Header.Slot <= slot
	})
	clear(f.cursor.beforeAddition[:])
	f.skipUnknownEpochs()
	f.identities.pruneEntries(f.spec, f.cursor.slot)
}

// skipUnknownEpochs moves the cursor to the previous epoch of the clock, once it has passed the sets from before a long
// pause. As after a downtime, subscribers receive the skipped slots without duty events.
func (f *Firer) skipUnknownEpochs() {
	endSlot := f.spec.FirstSlot(dutytable.GetPreviousEpoch(f.spec.EpochOf(f.spec.SlotAt(f.now.Earliest))))
	if endSlot <= f.cursor.slot+maxCatchUpSlots || f.cursor.slot != f.spec.FirstSlot(f.getEpoch()) || len(f.pending) > 0 {
		return
	}
	for dutyType := range duty.TypeCount {
		if f.schedule.GetSet(dutyType, f.cursor.slot) != nil {
			return
		}
	}
	f.storage.outcomes.dropSlots(f.spec.SlotStart(f.cursor.slot), f.spec.SlotStart(endSlot))
	f.cursor.slot = endSlot
}

// retainDutiesBeforeAddition keeps the complete duties of the cursor's slot that the fence of an addition at this time
// blocks.
func (f *Firer) retainDutiesBeforeAddition() {
	if !f.spec.SlotStart(f.cursor.slot).Before(f.fencer.addFenceMargin(f.now.Accepted.Latest)) {
		return
	}
	for dutyType := range duty.TypeCount {
		if duties := f.schedule.GetDuties(dutyType, f.cursor.slot); duties.IsComplete {
			f.cursor.beforeAddition[dutyType] = duties
		}
	}
}

// hasUnknownDuties reports whether a duty of the cursor's slot that could have fired is unknown. A validator that is
// added one round trip before the deadline is still unresolved then, but its fence blocks its duties anyway.
func (f *Firer) hasUnknownDuties(dutyType duty.Type, duties Duties) bool {
	before := f.cursor.beforeAddition[dutyType]
	hasLostSet := before.Set != nil && duties.Set == nil
	return !duties.IsComplete && (!before.IsComplete || hasLostSet)
}

// newHeader returns the header of an event of slot, with sequence number 0.
func (f *Firer) newHeader(kind duty.EventKind, slot duty.Slot) duty.Event {
	header := record.NewHeader(f.spec, kind, duty.EventID{Slot: slot, Incarnation: f.cursor.processGeneration})
	header.Deadline = f.now.GetDeadline(header.SlotEnd)
	return header
}
