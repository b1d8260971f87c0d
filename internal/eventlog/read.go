package eventlog

import (
	"cmp"
	"errors"
	"io"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
)

// Causes for which a read waits.
var (
	errNoEvent          = errors.New("no event is available")
	errClockUnconfirmed = errors.New("the clock is not confirmed")
)

func isTemporary(err error) bool {
	return errors.Is(err, errNoEvent) || errors.Is(err, errClockUnconfirmed)
}

// readEvent stores the next event in c.delivery and advances past it.
func (c *Cursor) readEvent(current *snapshot) error {
	if err := c.checkOpen(); err != nil {
		return err
	}
	findErr := c.findEvent(current)
	// The log can stop during an archive read.
	if err := cmp.Or(c.checkOpen(), findErr); err != nil {
		return err
	}
	c.position.lastID = c.delivery.Event.ID
	c.reportedSlot.Store(uint64(c.position.slot))
	return nil
}

func (c *Cursor) findEvent(current *snapshot) error {
	if current == nil {
		return errNoEvent
	}
	if c.position.awaitsFirstSlot {
		c.position = position{slot: current.firstSlot}
	}
	for ; c.position.slot <= c.lastSlot; c.position = (position{slot: c.position.slot + 1}) {
		if c.position.slot > current.headSlot {
			return errNoEvent
		}
		records := c.loadRecords(current)
		if c.position.lastID.IsZero() {
			c.generateSlotEvent(current)
			return nil
		}
		if err := c.findDutyEvent(current, records); !errors.Is(err, errNoEvent) || c.position.slot == current.headSlot {
			return err
		}
	}
	return io.EOF
}

// loadRecords returns the duty events of the cursor's slot. A failed archive read becomes the slot event's reason.
func (c *Cursor) loadRecords(current *snapshot) []record.Record {
	slot := c.position.slot
	if slot >= current.getOldestSlot() {
		return current.getRecords(slot)
	}
	if !c.position.isArchived {
		records, err := c.log.archive.readSlot(slot)
		c.position.isArchived, c.position.archivedRecords = true, records
		switch {
		case err != nil || current.droppedStart <= slot && slot < current.droppedEnd:
			c.position.archivedReason = duty.ReasonStoreError
		case len(records) == 0 && slot < current.firstSlot:
			c.position.archivedReason = duty.ReasonNoRecord
		}
	}
	return c.position.archivedRecords
}

func (c *Cursor) generateSlotEvent(current *snapshot) {
	slot, spec, reading := c.position.slot, c.log.spec, c.log.readClock()
	c.delivery = Delivery{Event: duty.Event{
		ID:        duty.EventID{Slot: slot, Incarnation: current.incarnation},
		Kind:      duty.SlotEvent,
		Slot:      slot,
		Epoch:     spec.EpochOf(slot),
		Status:    duty.Missed,
		Reason:    cmp.Or(c.position.archivedReason, duty.ReasonDeadline),
		SlotStart: spec.SlotStart(slot),
		SlotEnd:   spec.SlotStart(slot + 1),
	}}
	setDeliveryStatus(&c.delivery.Event, &reading, slot == current.headSlot)
}

func (c *Cursor) findDutyEvent(current *snapshot, records []record.Record) error {
	for index := range records {
		header, rows := &records[index].Header, records[index].Rows
		if !c.position.precedesEvent(header.ID, current.incarnation) || !c.filter.matchesType(header.Type) {
			continue
		}
		c.delivery = Delivery{Event: *header}
		event, reading := &c.delivery.Event, c.log.readClock()
		setDeliveryStatus(event, &reading, c.position.slot == current.headSlot)
		switch {
		case !c.filter.selectRows(event, rows, c.selection):
			c.position.lastID = header.ID
			continue
		case event.Status == duty.Fired && !reading.Confirmed:
			return errClockUnconfirmed
		case c.filter.cluster == allClusters && len(event.Definitions) > 0:
			c.delivery.sharedRows = rows
		}
		return nil
	}
	return errNoEvent
}
