package migration

import (
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/record/stored"
	"bifrost.internal/dutyd/internal/store/codec"
	"bifrost.internal/dutyd/internal/store/frame"
)

const minFenceSize, minSummarySize = 4, 12

// DecodeFormat1Metadata decodes a metadata block. Its events are outcomes if it is from a segment's outcome file.
func DecodeFormat1Metadata(block []byte, isOutcomeFile bool) (frame.Metadata, error) {
	d := codec.NewBlockDecoder(block)
	metadata := frame.Metadata{Contents: frame.NewUnknownContents()}
	var hasCheckpoint bool
	if d.ReadFlags(&hasCheckpoint); hasCheckpoint {
		metadata.Checkpoint = readCheckpoint(d)
	}
	metadata.Fences = readFences(d)
	metadata.Events = codec.ReadList(d, len(duty.Root{}), func(event *frame.Event) {
		readEvent(d, &event.Header)
		event.Rows = frame.RowsLocation{
			Offset: int64(d.ReadUint64()), ValidatorLength: int64(d.ReadUvarint()), DetailLength: int64(d.ReadUvarint()),
		}
		event.IsOutcome = isOutcomeFile
		if earliest := event.Header.ClockEarliest; !earliest.IsZero() {
			metadata.Earliest = earliest
		}
	})
	return metadata, d.CheckComplete()
}

func readCheckpoint(d *codec.Decoder) *frame.Checkpoint {
	c := &frame.Checkpoint{State: frame.State{StoreID: d.ReadUint64(), ListOrigin: stored.ListImported}}
	d.ReadBytes(c.Chain.GenesisValidatorsRoot[:])
	c.Chain.GenesisUnixSeconds = d.ReadVarint()
	d.ReadFlags(&c.NeedsFence)
	d.ReadUvarint() // The segment of the latest global fence, which can be an inherited one.
	c.PrunedBefore, c.Fences = duty.Slot(d.ReadUvarint()), readFences(d)
	c.EarlierSegments = codec.ReadList(d, minSummarySize, func(summary *frame.SegmentSummary) {
		*summary = frame.SegmentSummary{FileID: d.ReadUint64(), Number: d.ReadUvarint(),
			DurableLength: int64(d.ReadUvarint()),
			Slots:         frame.SlotRange{First: duty.Slot(d.ReadUvarint()), Last: duty.Slot(d.ReadUvarint())},
			Contents:      frame.NewUnknownContents()}
	})
	return c
}

func readFences(d *codec.Decoder) []record.Fence {
	return codec.ReadList(d, minFenceSize, func(fence *record.Fence) {
		d.ReadTimes(&fence.DueBefore)
		fence.LastEpoch, fence.Indices = duty.Epoch(d.ReadUvarint()), codec.ReadDeltas[duty.ValidatorIndex](d)
		fence.PublicKeys = codec.ReadList(d, len(duty.PublicKey{}), func(publicKey *duty.PublicKey) {
			d.ReadBytes(publicKey[:])
		})
	})
}

func readEvent(d *codec.Decoder, event *duty.Event) {
	event.ID = duty.EventID{
		Slot: duty.Slot(d.ReadUvarint()), Incarnation: d.ReadUvarint(), Sequence: uint32(d.ReadUvarint()),
	}
	event.Slot, event.Epoch, event.Type = event.ID.Slot, duty.Epoch(d.ReadUvarint()), duty.Type(d.ReadUvarint())
	d.RequireCondition(event.Type <= duty.PayloadAttester)
	var isSlotEvent bool
	d.ReadFlags(&isSlotEvent, &event.Late, &event.Verified, &event.Voided)
	event.Kind = duty.DutyEvent
	if isSlotEvent {
		event.Kind = duty.SlotEvent
	}
	event.Status, event.Reason = duty.Status(d.ReadString()), duty.Reason(d.ReadString())
	d.ReadTimes(&event.SlotStart, &event.SlotEnd, &event.Deadline, &event.DueAt, &event.FiredAt, &event.ClockEarliest,
		&event.ClockLatest)
	event.SyncDuration = time.Duration(d.ReadVarint())
	d.ReadBytes(event.DependentRoot[:])
}
