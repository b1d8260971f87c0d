package eventlog

import (
	"context"
	"fmt"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/deliveries"
	"bifrost.internal/dutyd/internal/record"
)

// SlotReport is what the log knows of one slot.
type SlotReport struct {
	Spec    *duty.ChainSpec
	Records []record.Record
	// Incomplete is duty.ReasonNoRecord or duty.ReasonStoreError if Records can lack duties.
	Incomplete   duty.Reason
	IsInProgress bool
	Deliveries   *deliveries.Slot
}

// GetDeliveries returns the history to which the log's cursors write.
func (l *Log) GetDeliveries() *deliveries.History { return &l.deliveries }

// ConfirmDeliveries declares that the subscriber has all events of the batches so far. Next calls it itself.
func (c *Cursor) ConfirmDeliveries() { c.tracker.ConfirmWrite(c.log.readClock) }

// ReadSlot reports on a slot that has begun. It reads the archive as a replay does. Its error wraps
// duty.ErrUnavailable or duty.ErrRejected, or is that of ctx.
func (l *Log) ReadSlot(ctx context.Context, slot duty.Slot) (report SlotReport, err error) {
	current := l.snapshot.Load()
	switch {
	case current == nil:
		return report, fmt.Errorf("%w: the chain is not known yet", duty.ErrUnavailable)
	case slot > current.headSlot:
		return report, fmt.Errorf("%w: slot %d has not begun, expected at most %d", duty.ErrRejected, slot, current.headSlot)
	}
	cursor, err := l.Subscribe(duty.SubscribeOptions{
		Name: duty.ObserverPrefix + "explain", FromSlot: &slot, ToSlot: &slot,
	})
	if err != nil {
		return report, err
	}
	defer cursor.Close()
	report = SlotReport{Spec: current.spec, IsInProgress: slot == current.headSlot}
	process := deliveries.Process{
		FirstSlot: current.firstSlot, Incarnation: current.processGeneration, HasUnorderedIDs: l.isPerValidator,
	}
	// The first delivery is the slot event, which has loaded all records.
	err = cursor.NextBatch(ctx, func(delivery *Delivery) bool {
		report.Records = delivery.slotRecords
		isOrderUnknown := delivery.IsReplayed && len(report.Records) > 0 && report.Records[0].IsOrderUnknown
		if l.isPerValidator && !isOrderUnknown {
			process.Order = rowOrder(report.Records)
		}
		if reason := delivery.Event.Reason; reason != duty.ReasonDeadline {
			report.Incomplete = reason
		}
		return false
	})
	report.Deliveries = l.deliveries.ReadSlot(slot, process)
	return report, err
}

// rowOrder implements deliveries.Order for the records of a per-validator log's slot.
type rowOrder []record.Record

func (o rowOrder) FindEventRank(id duty.EventID) (rank int64, found bool) {
	located, found := locateEvent(o, id)
	return int64(located.recordIndex)<<32 + int64(located.rowIndex), found
}

func (o rowOrder) FindRowRank(fired *record.Record, rowIndex int) (rank int64, found bool) {
	return o.FindEventRank(NewDutyID(fired.Header.Slot, fired.Header.Type, fired.Rows.Validators[rowIndex]))
}
