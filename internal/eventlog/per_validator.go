package eventlog

import (
	"cmp"
	"math"
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/record"
)

// NewPerValidator returns the log of a gateway, whose processes can batch the same duties differently. It differs
// from a node's log in three ways:
//
//   - A fired or expired record is delivered as one event per validator, with the ID of NewDutyID.
//   - A requested cursor in the head slot, or in one of unknown order, selects only that slot. Its duty events repeat.
//   - The archive has every ended slot. It replaces the slots in memory when the publisher skips a slot.
func NewPerValidator(readClock func() clock.Reading) *Log {
	l := New(readClock)
	l.isPerValidator = true
	l.SetFirstCompleteSlot(0)
	l.MarkStored(duty.EventID{Slot: math.MaxUint64})
	return l
}

// NewDutyID returns the ID that every gateway process gives to one validator's duty. It adds 1 to both numbers,
// because no ID has process generation 0, and sequence 0 is the slot event.
func NewDutyID(slot duty.Slot, dutyType duty.Type, validator duty.ValidatorIndex) duty.EventID {
	return duty.EventID{Slot: slot, Incarnation: uint64(validator) + 1, Sequence: uint32(dutyType) + 1}
}

// discardIncompleteSlots must be called before header is appended. It keeps the slots in memory consecutive and
// complete.
func (s *snapshot) discardIncompleteSlots(header *duty.Event) {
	if header.Kind == duty.SlotEvent && header.ID.Slot > s.headSlot+1 {
		s.headSlot = header.ID.Slot
		s.headRecords = nil
		s.endedSlots = nil
		s.endedBytes = 0
	}
}

// rowPosition locates an event among a slot's records. rowIndex is 0 for a record that is one event, and -1 before
// a record's first event.
type rowPosition struct{ recordIndex, rowIndex int }

func isSplit(stored *record.Record) bool {
	return stored.Header.Status == duty.Fired || stored.Header.Status == duty.Expired
}

// getID returns the zero ID if records has no event at p.
func (p rowPosition) getID(records []record.Record) duty.EventID {
	if p.recordIndex >= len(records) || p.rowIndex < 0 {
		return duty.EventID{}
	}
	switch stored := &records[p.recordIndex]; {
	case !isSplit(stored):
		return stored.Header.ID
	case p.rowIndex < stored.Rows.Len():
		return NewDutyID(stored.Header.Slot, stored.Header.Type, stored.Rows.Validators[p.rowIndex])
	}
	return duty.EventID{}
}

// locateEvent returns the position of id, or that before the first event if records lacks it.
func locateEvent(records []record.Record, id duty.EventID) (located rowPosition, found bool) {
	for index := range records {
		located = rowPosition{recordIndex: index}
		if stored := &records[index]; isSplit(stored) {
			located.rowIndex, _ = slices.BinarySearch(stored.Rows.Validators, duty.ValidatorIndex(id.Incarnation-1))
		}
		if located.getID(records) == id {
			return located, true
		}
	}
	return rowPosition{rowIndex: -1}, false
}

// progress holds the events of records up to and including lastRow.
type progress struct {
	records []record.Record
	lastRow rowPosition
}

func (p *progress) hasEvent(id duty.EventID) bool {
	located, found := locateEvent(p.records, id)
	return found && cmp.Or(located.recordIndex-p.lastRow.recordIndex, located.rowIndex-p.lastRow.rowIndex) <= 0
}

// findNextRow returns the row index of the record's first event after rowIndex that the filter keeps, or -1.
func (b *batch) findNextRow(stored *record.Record, rowIndex int) int {
	switch {
	case !b.filter.matchesType(stored.Header.Type):
		return -1
	case !isSplit(stored) && (rowIndex >= 0 || !b.filter.clusters.MatchesRecord(stored)):
		return -1
	case !isSplit(stored):
		return 0
	case b.filter.clusters != nil && stored.Rows.Len() > 0:
		selected := b.rows.selectIndices(b.filter.clusters, stored.Rows)
		if next, _ := slices.BinarySearch(selected, rowIndex+1); next < len(selected) {
			return selected[next]
		}
	case rowIndex+1 < stored.Rows.Len():
		return rowIndex + 1
	}
	return -1
}

// saveSelection keeps the selected rows for the cursor's next batch. A batch can be a single event, so selecting them
// again would take time that is quadratic in the record's rows.
func (b *batch) saveSelection() {
	if b.log.isPerValidator && len(b.rows.indices) > 1 && b.rows.indexedRows != nil {
		b.savedSelection = new(b.rows.rowSelection)
		b.rows.rowSelection = rowSelection{}
	}
}

func (b *batch) restoreSelection() {
	if b.savedSelection != nil {
		b.rows.rowSelection = *b.savedSelection
		b.savedSelection = nil
	}
}

// repeatsSlot reports whether a requested cursor does not tell which of its slot's events the subscriber has. That
// holds for a miss too: another process can have reported a duty after it that has two votes here.
func (b *batch) repeatsSlot() bool {
	isOrderUnknown := len(b.events.records) > 0 && b.events.records[0].IsOrderUnknown
	isMiss := b.position.lastID.Sequence > uint32(duty.TypeCount)
	return b.position.slot == b.current.headSlot || isOrderUnknown || isMiss
}

// resumesInSlot reports whether the requested cursor is a duty event of slot. It is safe for concurrent use.
func (c *Cursor) resumesInSlot(slot duty.Slot) bool {
	return c.requested.slot == slot && c.requested.lastID.Sequence > 0
}

// HasCursorInSlot reports whether a subscriber has resumed inside slot. Only such a one needs the slot's order.
func (l *Log) HasCursorInSlot(slot duty.Slot) bool {
	return slices.ContainsFunc(l.notifier.listCursors(), func(c *Cursor) bool { return c.resumesInSlot(slot) })
}

// HasCursorBehind reports whether a subscriber whose range includes liveSlot can be waiting for the archive's slot.
func (l *Log) HasCursorBehind(slot, liveSlot duty.Slot) bool {
	return slices.ContainsFunc(l.notifier.listCursors(), func(c *Cursor) bool {
		reportedSlot := duty.Slot(c.reportedSlot.Load())
		return c.lastSlot >= liveSlot && reportedSlot <= slot && slot <= reportedSlot+1+ReadAheadSlotCount
	})
}

func newEndID(slot duty.Slot) duty.EventID {
	return duty.EventID{Slot: slot, Incarnation: 1, Sequence: math.MaxUint32}
}

// GetEndID returns the cursor that follows every event of the range, or zero in a node's log. A client that reconnects
// with the ID of its last event could get that slot again without end.
func (c *Cursor) GetEndID() duty.EventID {
	if !c.log.isPerValidator {
		return duty.EventID{}
	}
	return newEndID(c.lastSlot)
}

// generateValidatorEvent is generateDutyEvent in a per-validator log. If the slot has left memory since the last event,
// it starts again with the archive's records, and omits the events that it has delivered.
func (b *batch) generateValidatorEvent() (found bool, err error) {
	p, records := &b.position, b.events.records
	isInMemory := p.slot >= b.current.getOldestSlot()
	if p.isRequested && b.repeatsSlot() {
		p.lastID.Sequence = 0
	}
	p.isRequested = false
	if !isInMemory && p.fromMemory.hasEvent(p.lastID) {
		p.lastRow = rowPosition{rowIndex: -1}
	} else if p.lastRow.getID(records) != p.lastID {
		p.lastRow = b.locateVisibleEvent(p.lastID)
	}
	next := p.lastRow
	if isInMemory && p.passedClusters == b.filter.clusters && p.passedRecordCount > next.recordIndex {
		next = rowPosition{p.passedRecordCount, -1}
	}
	for next.recordIndex < len(records) {
		stored := &records[next.recordIndex]
		next.rowIndex = b.findNextRow(stored, next.rowIndex)
		if next.rowIndex < 0 {
			next.recordIndex++
			continue
		}
		if isInMemory {
			p.fromMemory = progress{records, next}
		} else if p.fromMemory.hasEvent(next.getID(records)) {
			continue
		}
		isSameRecord := next.recordIndex == p.lastRow.recordIndex && b.delivery.Event.ID == p.lastID
		p.lastRow = next
		if !isSplit(stored) {
			return true, b.generateRecordEvent(stored)
		}
		b.generateRowEvent(stored, next.rowIndex, isSameRecord && p.lastID.Sequence > 0)
		return true, nil
	}
	if isInMemory {
		p.passedRecordCount = len(records)
		p.passedClusters = b.filter.clusters
	}
	return false, nil
}

// locateVisibleEvent takes a firing outside the cluster filter for one that the slot lacks. Its ID can be computed, so
// the position at which a stream resumes would otherwise show whether any validator has fired.
func (b *batch) locateVisibleEvent(id duty.EventID) rowPosition {
	located, found := locateEvent(b.events.records, id)
	if found && b.filter.clusters != nil {
		stored := &b.events.records[located.recordIndex]
		if isSplit(stored) && !b.filter.clusters.HasKey(stored.Rows.Clusters[located.rowIndex]) {
			return rowPosition{rowIndex: -1}
		}
	}
	return located
}

// generateRowEvent reads the clock once for the consecutive rows of a batch, which takes microseconds.
func (b *batch) generateRowEvent(stored *record.Record, rowIndex int, followsSameRecord bool) {
	if !followsSameRecord {
		b.delivery = Delivery{Event: stored.Header}
		b.removeVoteFields()
		b.updateStatus()
	}
	b.delivery.HasSameHeader = followsSameRecord && !b.filter.hasClusterKeys
	b.delivery.OmitsHeader = b.delivery.HasSameHeader && b.isCompact
	event, rows, end := &b.delivery.Event, stored.Rows, rowIndex+1
	event.ID = NewDutyID(event.Slot, event.Type, rows.Validators[rowIndex])
	event.Validators = rows.Validators[rowIndex:end:end]
	if event.Status == duty.Fired && !b.filter.omitDefinitions {
		event.Definitions = rows.Definitions[rowIndex:end:end]
	}
	if b.filter.hasClusterKeys {
		event.ClusterKeys = rows.Clusters[rowIndex:end:end]
	}
}

// removeVoteFields gives a firing's event one content, whichever two replicas have voted first. The record keeps their
// values for the metrics and the explanations.
func (b *batch) removeVoteFields() {
	event := &b.delivery.Event
	event.DueAt = event.SlotStart.Add(b.current.spec.Offset(event.Type, event.Epoch))
	event.FiredAt = time.Time{}
	event.Late = false
	event.Verified = false
}
