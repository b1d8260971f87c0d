package firing

import (
	"cmp"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core/dutytable"
	"bifrost.internal/dutyd/internal/record"
)

// bufferedEventDelay is how long the cursor waits after a pause for the events that are in the sockets' buffers.
const bufferedEventDelay = 20 * time.Millisecond

type cursorState uint8

const (
	// cursorUnset lasts until the chain is known and a clock is in use.
	cursorUnset cursorState = iota
	// cursorBeforeSlot lasts until the slot has certainly started.
	cursorBeforeSlot
	// cursorInSlot lasts from the slot's event until its deadline.
	cursorInSlot
)

// slotCursor is the slot whose deadline comes next. It advances by one and never moves back.
type slotCursor struct {
	state       cursorState
	slot        duty.Slot
	incarnation uint64
	// sequence is the last sequence number used in the slot.
	sequence uint32
	// resumeAt is bufferedEventDelay after a pause. It is zero once the cursor has caught up.
	resumeAt clock.Instant
	// closedAt is the time of the step that closed the previous slot, until the next step.
	closedAt clock.Instant
}

// GetSlot returns the cursor's slot. ok is false until the cursor has started.
func (f *Firer) GetSlot() (slot duty.Slot, ok bool) {
	return f.cursor.slot, f.cursor.state != cursorUnset
}

// NotePause tells the cursor that the process has not run for a while.
func (f *Firer) NotePause() {
	f.cursor.resumeAt = cmp.Or(f.cursor.resumeAt, f.getInstant().Add(bufferedEventDelay))
}

// StartCursor selects the first slot once a clock is in use, and dates the requested fences. No earlier process can
// have published an event of a later slot, so the event log stays sorted across restarts.
func (f *Firer) StartCursor() {
	if f.spec = f.schedule.GetSpec(); f.spec == nil || !f.now.Confirmed {
		return
	}
	if f.cursor.state == cursorUnset {
		f.cursor = slotCursor{state: cursorBeforeSlot, slot: f.spec.SlotAt(f.now.Latest)}
	}
	f.activateFences()
}

func (f *Firer) getEpoch() duty.Epoch { return f.spec.EpochOf(f.cursor.slot) }

// getStartDelay returns the time until slot has certainly started.
func (f *Firer) getStartDelay(slot duty.Slot) time.Duration {
	return f.spec.SlotStart(slot).Sub(f.now.Earliest)
}

// getDeadlineDelay returns the time until the cursor's slot may have ended.
func (f *Firer) getDeadlineDelay() time.Duration {
	return f.spec.SlotStart(f.cursor.slot + 1).Sub(f.now.Latest)
}

func (f *Firer) canAdvance() bool { return f.now.Confirmed && f.storage.isHistoryLoaded }

// advanceCursor opens the slot, fires what is due and closes the slot at its deadline.
func (f *Firer) advanceCursor() (isCurrent bool) {
	if f.cursor.closedAt = 0; !f.canAdvance() {
		return true
	}
	if f.getInstant() < f.cursor.resumeAt {
		return false
	}
	if f.cursor.state == cursorBeforeSlot && f.getStartDelay(f.cursor.slot) <= 0 && f.getIncarnationDelay() <= 0 {
		f.openSlot()
	}
	switch {
	case f.cursor.state == cursorBeforeSlot:
	case f.getDeadlineDelay() > 0:
		f.publishWrite()
		f.startWrite()
	case !f.now.Ambiguous || f.getStartDelay(f.cursor.slot+1) <= 0:
		// An ambiguous interval can narrow again, which reopens the window.
		f.closeSlot()
		return false
	}
	f.cursor.resumeAt = 0
	f.prepareBatches()
	return true
}

// addCursorDeadlines adds each time at which a condition of advanceCursor changes.
func (f *Firer) addCursorDeadlines(next *deadline) {
	slot := f.cursor.slot
	switch {
	case f.cursor.closedAt != 0:
		next.at = f.cursor.closedAt
		return
	case !f.canAdvance():
		return
	case f.cursor.state == cursorBeforeSlot:
		next.addDelay(f.getStartDelay(slot))
		next.addDelay(f.getIncarnationDelay())
		next.addDelay(f.getPrepareDelay(slot))
	default:
		next.addDelay(f.getDeadlineDelay())
		next.addDelay(f.getStartDelay(slot + 1))
		for dutyType := range duty.TypeCount {
			if f.hasDuties(dutyType, slot) || f.write != nil {
				next.addDelay(f.getDueDelay(dutyType, slot))
			}
		}
	}
	next.addInstant(f.cursor.resumeAt)
	next.addDelay(f.getPrepareDelay(slot + 1))
}

func (f *Firer) openSlot() {
	f.assignIncarnation()
	f.cursor.state = cursorInSlot
	f.effects.Publish = append(f.effects.Publish, record.Record{Header: f.newHeader(duty.SlotEvent)})
	f.resumeRecoveredRecords()
}

// closeSlot reports each duty of the slot that has no event yet as missed, and moves the cursor.
func (f *Firer) closeSlot() {
	reason := duty.ReasonDeadline
	if f.storage.lastError != nil {
		reason = duty.ReasonStoreError
	}
	f.abandonWrite(reason)
	if s := &f.storage; s.inFlight != nil && s.hasBlockedWrite && f.getInstant().Sub(s.submittedAt) > duty.LateThreshold {
		reason = duty.ReasonStoreError
	}
	slot := f.cursor.slot
	for dutyType := range duty.TypeCount {
		// The vote on a disputed root takes a round trip, which the slots of a pause do not wait for.
		duties := f.schedule.GetDuties(dutyType, slot)
		isInDoubt := f.cursor.resumeAt != 0 && duties.IsDisputed
		if f.hasDuties(dutyType, slot) && !isInDoubt {
			if rows := f.takeBatch(dutyType, false); rows != nil {
				f.publishMissed(dutyType, reason, rows)
			}
		}
		if f.isEnabled(dutyType, f.getEpoch()) && (isInDoubt || !duties.IsComplete) {
			f.publishMissed(dutyType, duty.ReasonUnresolved, nil)
		}
	}
	f.batches[slot%2], f.effects.Prepare = slotBatches{}, nil
	f.cursor.slot, f.cursor.state, f.cursor.sequence, f.cursor.closedAt = slot+1, cursorBeforeSlot, 0, f.getInstant()
	f.identities.pruneEntries(f.spec, f.cursor.slot)
}

// isEnabled reports whether the type exists in epoch and has a window.
func (f *Firer) isEnabled(dutyType duty.Type, epoch duty.Epoch) bool {
	return dutytable.GetDependency(f.spec, dutytable.GetEndpoint(dutyType), epoch).Exists && dutytable.HasWindow(f.spec, dutyType, epoch, f.config.MaxDrift)
}

// newHeader returns the header of the slot's event with the cursor's current sequence number.
func (f *Firer) newHeader(kind duty.EventKind) duty.Event {
	slot := f.cursor.slot
	slotEnd := f.spec.SlotStart(slot + 1)
	return duty.Event{
		ID:   duty.EventID{Slot: slot, Incarnation: f.cursor.incarnation, Sequence: f.cursor.sequence},
		Kind: kind, Slot: slot, Epoch: f.getEpoch(),
		SlotStart: f.spec.SlotStart(slot), SlotEnd: slotEnd, Deadline: f.now.GetDeadline(slotEnd),
	}
}
