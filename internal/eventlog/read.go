package eventlog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/store/codec"
)

// Causes for which a read is repeated.
var (
	errNoEvent          = errors.New("no event is available")
	errClockUnconfirmed = errors.New("the clock is not confirmed")
	errGroupEnded       = errors.New("the next slot belongs to another replay group")
)

var errNotStored = errors.New("the store accepted no write before they left memory")

func isTemporary(err error) bool {
	return errors.Is(err, errNoEvent) || errors.Is(err, errClockUnconfirmed)
}

// batch is the state of one read of consecutive events. It is pooled, so an idle cursor holds no event in memory.
type batch struct {
	*Cursor
	current *snapshot
	// groupEnd is the last slot that the batch may read from the archive.
	groupEnd duty.Slot
	// events is the slot that was loaded last, if isLoaded is true.
	events   slotEvents
	isLoaded bool
	// reading is valid if hasReading is true. It is taken for the first event, and again for each of the head slot.
	reading    clock.Reading
	hasReading bool
	delivery   Delivery
	rows       rowBuffer
}

// readBatch returns nil if it has called consume. The error that ended such a batch recurs in the next call.
func (c *Cursor) readBatch(
	ctx context.Context, current *snapshot, groupEnd duty.Slot, consume func(*Delivery) bool,
) error {
	if current == nil || c.position.reachedEnd == current.getEnd() {
		return cmp.Or(c.checkOpen(), errNoEvent)
	}
	if c.position.isRequested { // Subscribe can precede the first Publish.
		if err := c.checkRequestedCursor(current); err != nil {
			return err
		}
	}
	c.filter.clusters = c.clusters.Load()
	b := c.log.batches.Get().(*batch)
	defer func() {
		*b = batch{rows: b.rows}
		b.rows.rowSelection = rowSelection{indices: b.rows.indices}
		c.log.batches.Put(b)
	}()
	b.Cursor, b.current, b.groupEnd = c, current, groupEnd
	b.restoreSelection()
	if err := b.readEvent(ctx); err != nil {
		if errors.Is(err, duty.ErrStoreRead) {
			b.recordFailedRead()
		}
		return err
	}
	for hasEvent := true; hasEvent; hasEvent = b.readEvent(ctx) == nil {
		c.tracker.StageEvent(&b.delivery.Event)
		if !consume(&b.delivery) {
			b.saveSelection()
			break
		}
	}
	return nil
}

// readEvent stores the next event in b.delivery and advances past it.
func (b *batch) readEvent(ctx context.Context) error {
	if err := b.checkOpen(); err != nil {
		return err
	}
	findErr := b.findEvent(ctx)
	// The log can stop during an archive read.
	if err := cmp.Or(b.checkOpen(), findErr); err != nil {
		return err
	}
	if event := &b.delivery.Event; event.Kind == duty.BatchEndNotice {
		b.position.isBatchOpen = false
	} else {
		b.position.lastID, b.position.isBatchOpen = event.ID, b.position.isBatchOpen || event.Status == duty.Fired
	}
	b.delivery.IsReplayed = b.position.slot < b.current.getOldestSlot()
	b.reportedSlot.Store(uint64(b.position.slot))
	return nil
}

func (b *batch) findEvent(ctx context.Context) error {
	if b.position.waitsForFirstSlot {
		b.position = position{slot: b.current.firstSlot}
	}
	if b.position.startsAtHead && b.position.slot <= b.current.headSlot {
		b.position = position{slot: b.current.headSlot}
	}
	for ; b.position.slot <= b.lastSlot; b.position = (position{slot: b.position.slot + 1}) {
		if b.position.slot > b.current.headSlot {
			return errNoEvent
		}
		if err := b.loadSlot(ctx); err != nil {
			return err
		}
		if b.position.lastID.IsZero() {
			b.generateSlotEvent()
			return nil
		}
		if b.events.err != nil && !b.position.isLossReported {
			return fmt.Errorf("%w: slot %d after event %s: %w",
				duty.ErrStoreRead, b.position.slot, b.position.lastID, b.events.err)
		}
		if found, err := b.generateDutyEvent(); found {
			return err
		}
		if b.position.isBatchOpen && slices.Contains(b.filter.notices, duty.BatchEndNotice) {
			b.generateBatchEnd()
			return nil
		}
		if b.position.slot == b.current.headSlot {
			b.position.reachedEnd = b.current.getEnd()
			return errNoEvent
		}
	}
	return io.EOF
}

// loadSlot sets b.events to the cursor's slot.
func (b *batch) loadSlot(ctx context.Context) error {
	switch slot := b.position.slot; {
	case b.isLoaded && b.events.slot == slot:
	case b.current.isSkipped(slot):
		b.events = slotEvents{slot: slot}
	case slot >= b.current.getOldestSlot():
		b.events = slotEvents{slot: slot, records: b.current.getRecords(slot)}
	case slot >= b.current.blockedStart && slot < b.current.blockedEnd:
		return errNoEvent
	case b.position.rebuilt != nil:
		b.events = *b.position.rebuilt
	case slot > b.groupEnd:
		return errGroupEnded
	default:
		events, err := b.readArchive(ctx, slot)
		if err != nil {
			return err
		}
		b.events = events
		if b.events.err == nil && b.current.droppedStart <= slot && slot < b.current.droppedEnd {
			b.events.err = errNotStored
		}
		if b.resumesInUnknownSlot() {
			b.events.records = b.log.listUnknownMisses(slot)
		}
		if b.log.isPerValidator && events.hasReader != nil {
			events.hasReader.Store(true)
		}
		if b.log.isPerValidator && b.events.err == nil {
			b.position.rebuilt = new(b.events)
		}
	}
	b.isLoaded = true
	return nil
}

// resumesInUnknownSlot reports whether the requested cursor is inside the loaded slot, and the store knows none of that
// slot's duties.
func (b *batch) resumesInUnknownSlot() bool {
	// A cursor of this process has had a slot event with the reason.
	isOfOtherProcess := b.requested.isRequested && b.requested.lastID.Incarnation != b.current.processGeneration
	isResumed := isOfOtherProcess && b.requested.slot == b.events.slot && b.log.listUnknownMisses != nil
	isUnknown := b.events.isPruned || b.events.slot < b.current.firstCompleteSlot
	isEmpty := b.events.err == nil && len(b.events.records) == 0
	return isResumed && isUnknown && isEmpty
}

// recordFailedRead is called after the report of b.events.err to the subscriber. Damage is permanent, so the cursor
// goes on with the readable records. A failed read is repeated, but only until the next slot starts: a bad sector must
// not keep a signer from the live duties.
func (b *batch) recordFailedRead() {
	b.position.retryUntilSlot = cmp.Or(b.position.retryUntilSlot, b.current.headSlot+1)
	isPermanent := errors.Is(b.events.err, codec.ErrCorrupt) || errors.Is(b.events.err, errNotStored)
	b.position.isLossReported = isPermanent || b.current.headSlot >= b.position.retryUntilSlot
}

func (b *batch) generateSlotEvent() {
	slot, spec, reason := b.position.slot, b.current.spec, duty.ReasonDeadline
	switch {
	case b.events.err != nil:
		reason, b.position.isLossReported = duty.ReasonStoreError, true
	case b.events.isPruned, len(b.events.records) == 0 && slot < b.current.firstCompleteSlot:
		reason = duty.ReasonNoRecord
	}
	b.delivery = Delivery{Event: duty.Event{
		ID:        duty.EventID{Slot: slot, Incarnation: b.current.processGeneration},
		Kind:      duty.SlotEvent,
		Slot:      slot,
		Epoch:     spec.EpochOf(slot),
		Status:    duty.Missed,
		Reason:    reason,
		SlotStart: spec.SlotStart(slot),
		SlotEnd:   spec.SlotStart(slot + 1),
	}}
	b.delivery.slotRecords = b.events.records
	b.updateStatus()
}

// findRecord returns the next duty event of the slot that the filter keeps, or nil.
func (b *batch) findRecord() *record.Record {
	b.position.checkRequestedID(b.events.records, b.position.slot == b.current.headSlot)
	records := b.position.skipPassedRecords(b.events.records)
	for index := range records {
		next := &records[index]
		if b.position.precedesEvent(next.Header.ID, b.current.processGeneration) && b.filter.matchesRecord(next) {
			return next
		}
	}
	return nil
}

// generateDutyEvent reports whether the slot has another duty event that the filter keeps.
func (b *batch) generateDutyEvent() (found bool, err error) {
	if b.log.isPerValidator {
		return b.generateValidatorEvent()
	}
	next := b.findRecord()
	if next == nil {
		return false, nil
	}
	return true, b.generateRecordEvent(next)
}

func (b *batch) generateRecordEvent(next *record.Record) error {
	b.delivery = Delivery{Event: next.Header}
	event := &b.delivery.Event
	if next.IsExpired {
		event.Status = duty.Expired
	}
	b.updateStatus()
	if event.Status == duty.Fired && !b.reading.Confirmed {
		return errClockUnconfirmed
	}
	if b.filter.hasClusterKeys {
		b.addReplicaFields(next)
	}
	b.filter.selectRows(event, next.Rows, &b.rows)
	if b.filter.clusters == nil && len(event.Definitions) > 0 {
		b.delivery.sharedRows = next.Rows
	}
	b.removeAnnouncedRows(&b.delivery)
	return nil
}

func (b *batch) updateStatus() {
	isHeadSlot := b.position.slot == b.current.headSlot
	if isHeadSlot || !b.hasReading {
		b.reading, b.hasReading = b.log.readClock(), true
	}
	setDeliveryStatus(&b.delivery.Event, &b.reading, isHeadSlot)
}
