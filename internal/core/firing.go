package core

import (
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
)

// pendingWrite holds the records that are on their way to the disk. While it exists the slot gets no other event,
// so events are published in the order of their IDs.
type pendingWrite struct {
	records []record.Record
	// startedAt is on the monotonic clock.
	startedAt time.Duration
	isDurable bool
	// isRecovered is true if an earlier process created the records. It may have published them.
	isRecovered bool
}

// isUndecided reports whether a record has no outcome yet.
func isUndecided(r record.Record) bool {
	return r.Header.Status == duty.Unconfirmed && r.Header.Reason == ""
}

// startWrite reserves the identities of all duties that are due, for submitStoreOperation to commit in this step.
func (m *Machine) startWrite() {
	var fireable [duty.TypeCount]*record.Rows
	for dutyType := range duty.TypeCount {
		if !m.hasDuties(dutyType, m.cursor.slot) || !m.waitFor(m.getDueDelay(dutyType, m.cursor.slot)) ||
			m.getBatch(dutyType, m.cursor.slot).isEmpty() || m.awaitsVote(dutyType) {
			continue
		}
		if m.write != nil || m.storage.inFlight != nil {
			m.storage.hasBlockedWrite = true
			return
		}
		fireable[dutyType] = m.takeBatch(dutyType, true)
	}
	var records []record.Record
	for dutyType, rows := range fireable {
		if rows != nil {
			records = append(records, record.Record{Header: m.newDutyHeader(duty.Type(dutyType), duty.Unconfirmed), Rows: rows})
		}
	}
	if records != nil {
		m.write, m.storage.retryAt = &pendingWrite{records: records, startedAt: m.now.Monotonic}, 0
	}
}

// awaitsVote holds due duties back while the first vote on their root is open, or its chain is unknown.
// The fastest upstream may be on a minority fork, and a record under its root would spend the identities.
func (m *Machine) awaitsVote(dutyType duty.Type) bool {
	t := m.findDutyTrack(dutyType, m.cursor.slot)
	b := m.findBoundary(t.boundary)
	return !t.isRootless && (b.awaitsFirstReports || b.identifiedRoot != b.root)
}

// takeBatch enters the batch of the cursor's slot in the ledger, reports its excluded duties as missed, and returns
// the others. They are spent if willWrite is true.
func (m *Machine) takeBatch(dutyType duty.Type, willWrite bool) *record.Rows {
	b := m.getBatch(dutyType, m.cursor.slot)
	for _, rows := range [...]*record.Rows{b.fireable, b.fenced, b.spent} {
		if rows != nil {
			m.ledger.addEntry(dutyType, ledgerEntry{m.cursor.slot, rows.Validators, willWrite && rows == b.fireable, b.key.setID})
		}
	}
	if b.fenced != nil {
		m.publishMissed(dutyType, duty.ReasonHistoryUnknown, b.fenced)
	}
	if b.spent != nil {
		m.publishMissed(dutyType, duty.ReasonAlreadyFired, b.spent)
	}
	fireable := b.fireable
	*b = batch{key: b.key}
	b.key.ledgerVersion = m.ledger.versions[dutyType]
	return fireable
}

// publishWrite decides and publishes the durable records. The caller has checked that the deadline has not passed.
func (m *Machine) publishWrite() {
	write := m.write
	if write == nil || !write.isDurable || (write.isRecovered && !m.canDecideRecovered(write)) {
		return
	}
	m.finishWrite(func(r *record.Record) duty.Reason {
		header := &r.Header
		t := m.findDutyTrack(header.Type, header.Slot)
		if t == nil {
			return duty.ReasonReorg // The fork schedule has changed.
		}
		b := m.findBoundary(t.boundary)
		if !t.isRootless && !b.canFire(header.DependentRoot) {
			return duty.ReasonReorg
		}
		if write.isRecovered && !m.canRefire(r) {
			return duty.ReasonHistoryUnknown
		}
		header.Status, header.FiredAt, header.Verified = duty.Fired, m.now.Wall, m.isVerified(b)
		header.Late = header.Late || m.getDueDelay(header.Type, header.Slot) < -duty.LateThreshold
		return ""
	})
}

// abandonWrite voids the pending records, if any. Their identities stay spent, since they may become durable.
func (m *Machine) abandonWrite(reason duty.Reason) {
	if m.write != nil {
		m.finishWrite(func(*record.Record) duty.Reason { return reason })
	}
}

// finishWrite publishes the pending records. decide either marks a record fired, or returns why it is void.
func (m *Machine) finishWrite(decide func(*record.Record) duty.Reason) {
	write := m.write
	m.write = nil
	for index := range write.records {
		r := &write.records[index]
		if isUndecided(*r) {
			header := &r.Header
			header.Reason = decide(r)
			if header.Reason != "" && !write.isRecovered {
				header.Status, header.Voided = duty.Missed, true
			}
			header.SyncDuration = m.now.Monotonic - write.startedAt
			header.ClockEarliest, header.ClockLatest, header.Deadline = m.now.Earliest, m.now.Latest, m.now.GetDeadline(header.SlotEnd)
			outcome := record.Record{Header: *header}
			if !write.isDurable && !write.isRecovered {
				outcome.Rows = r.Rows.StripDefinitions()
			}
			m.queueOutcome(outcome)
		}
		m.effects.Publish = append(m.effects.Publish, *r)
	}
}

func (m *Machine) publishMissed(dutyType duty.Type, reason duty.Reason, rows *record.Rows) {
	missed := record.Record{Header: m.newDutyHeader(dutyType, duty.Missed), Rows: rows.StripDefinitions()}
	missed.Header.Reason, missed.Header.Late = reason, false
	m.effects.Publish = append(m.effects.Publish, missed)
	m.queueOutcome(missed)
}

func (m *Machine) newDutyHeader(dutyType duty.Type, status duty.Status) duty.Event {
	m.cursor.sequence++
	header, dueDelay := m.newHeader(duty.DutyEvent), m.getDueDelay(dutyType, m.cursor.slot)
	header.Type, header.Status, header.DueAt = dutyType, status, m.now.Wall.Add(dueDelay)
	header.ClockEarliest, header.ClockLatest = m.now.Earliest, m.now.Latest
	if t := m.findDutyTrack(dutyType, m.cursor.slot); t.isUsable() {
		header.DependentRoot, header.Late = t.set.DependentRoot, t.usableSince > m.now.Monotonic+dueDelay
	}
	return header
}
