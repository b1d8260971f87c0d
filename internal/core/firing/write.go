package firing

import (
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/record"
)

// pendingWrite holds the records that are on their way to the disk. While it exists the slot gets no other event,
// so events are published in the order of their IDs.
type pendingWrite struct {
	records   []record.Record
	startedAt clock.Instant
	isDurable bool
	// isRecovered is true if an earlier process created the records. It may have published them.
	isRecovered bool
}

// isUndecided reports whether a record has no outcome yet.
func isUndecided(r record.Record) bool {
	return r.Header.Status == duty.Unconfirmed && r.Header.Reason == ""
}

// startWrite reserves the identities of all duties that are due, for submitStoreOperation to commit in this step.
func (f *Firer) startWrite() {
	var fireable [duty.TypeCount]*record.Rows
	for dutyType := range duty.TypeCount {
		if !f.hasDuties(dutyType, f.cursor.slot) || f.getDueDelay(dutyType, f.cursor.slot) > 0 ||
			f.getBatch(dutyType, f.cursor.slot).isEmpty() || f.awaitsVote(dutyType) {
			continue
		}
		if f.write != nil || f.storage.inFlight != nil {
			f.storage.hasBlockedWrite = true
			return
		}
		fireable[dutyType] = f.takeBatch(dutyType, true)
	}
	var records []record.Record
	for dutyType, rows := range fireable {
		if rows != nil {
			records = append(records, record.Record{Header: f.newDutyHeader(duty.Type(dutyType), duty.Unconfirmed), Rows: rows})
		}
	}
	if records != nil {
		f.write, f.storage.retryAt = &pendingWrite{records: records, startedAt: f.getInstant()}, 0
	}
}

// awaitsVote holds due duties back while their root is pending. The fastest upstream may be on a minority fork, and
// a record under its root would reserve the identities.
func (f *Firer) awaitsVote(dutyType duty.Type) bool {
	return f.schedule.GetDuties(dutyType, f.cursor.slot).PendingSince != 0
}

// takeBatch enters the batch of the cursor's slot in the identity index, reports its excluded duties as missed, and returns
// the others. They are reserved if willWrite is true.
func (f *Firer) takeBatch(dutyType duty.Type, willWrite bool) *record.Rows {
	b := f.getBatch(dutyType, f.cursor.slot)
	for _, rows := range [...]*record.Rows{b.fireable, b.fenced, b.reserved} {
		if rows != nil {
			f.identities.addEntry(dutyType, identityEntry{f.cursor.slot, rows.Validators, willWrite && rows == b.fireable, b.key.set})
		}
	}
	if b.fenced != nil {
		f.publishMissed(dutyType, duty.ReasonHistoryUnknown, b.fenced)
	}
	if b.reserved != nil {
		f.publishMissed(dutyType, duty.ReasonAlreadyFired, b.reserved)
	}
	fireable := b.fireable
	*b = batch{key: b.key}
	b.key.identityVersion = f.identities.versions[dutyType]
	return fireable
}

// publishWrite decides and publishes the durable records. The caller has checked that the deadline has not passed.
func (f *Firer) publishWrite() {
	write := f.write
	if write == nil || !write.isDurable || (write.isRecovered && !f.canDecideRecovered(write)) {
		return
	}
	f.finishWrite(func(r *record.Record) duty.Reason {
		header := &r.Header
		if f.schedule.GetRootState(header.Type, header.Slot, header.DependentRoot) != RootInUse {
			return duty.ReasonReorg
		}
		if write.isRecovered && !f.canRefire(r) {
			return duty.ReasonHistoryUnknown
		}
		header.Status, header.FiredAt, header.Verified = duty.Fired, f.now.Wall, f.schedule.GetDuties(header.Type, header.Slot).IsVerified
		header.Late = header.Late || f.getDueDelay(header.Type, header.Slot) < -duty.LateThreshold
		return ""
	})
}

// abandonWrite voids the pending records, if any. Their identities stay reserved, since they may become durable.
func (f *Firer) abandonWrite(reason duty.Reason) {
	if f.write != nil {
		f.finishWrite(func(*record.Record) duty.Reason { return reason })
	}
}

// finishWrite publishes the pending records. decide either marks a record fired, or returns why it is void.
func (f *Firer) finishWrite(decide func(*record.Record) duty.Reason) {
	write := f.write
	f.write = nil
	for index := range write.records {
		r := &write.records[index]
		if isUndecided(*r) {
			header := &r.Header
			header.Reason = decide(r)
			if header.Reason != "" && !write.isRecovered {
				header.Status, header.Voided = duty.Missed, true
			}
			header.SyncDuration = f.getInstant().Sub(write.startedAt)
			header.ClockEarliest, header.ClockLatest, header.Deadline = f.now.Earliest, f.now.Latest, f.now.GetDeadline(header.SlotEnd)
			outcome := record.Record{Header: *header}
			if !write.isDurable && !write.isRecovered {
				outcome.Rows = r.Rows.StripDefinitions()
			}
			f.queueOutcome(outcome)
		}
		f.effects.Publish = append(f.effects.Publish, *r)
	}
}

func (f *Firer) publishMissed(dutyType duty.Type, reason duty.Reason, rows *record.Rows) {
	missed := record.Record{Header: f.newDutyHeader(dutyType, duty.Missed), Rows: rows.StripDefinitions()}
	missed.Header.Reason, missed.Header.Late = reason, false
	f.effects.Publish = append(f.effects.Publish, missed)
	f.queueOutcome(missed)
}

func (f *Firer) newDutyHeader(dutyType duty.Type, status duty.Status) duty.Event {
	f.cursor.sequence++
	header, dueDelay := f.newHeader(duty.DutyEvent), f.getDueDelay(dutyType, f.cursor.slot)
	header.Type, header.Status, header.DueAt = dutyType, status, f.now.Wall.Add(dueDelay)
	header.ClockEarliest, header.ClockLatest = f.now.Earliest, f.now.Latest
	if duties := f.schedule.GetDuties(dutyType, f.cursor.slot); duties.Set != nil {
		header.DependentRoot, header.Late = duties.Set.DependentRoot, duties.UsableSince > f.getInstant().Add(dueDelay)
	}
	return header
}
