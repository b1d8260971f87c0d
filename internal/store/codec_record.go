package store

import (
	"encoding/binary"
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
)

// appendTimes appends a mask of the times that are set, then each one as nanoseconds since the previous one.
func appendTimes(buffer []byte, times ...time.Time) []byte {
	maskIndex := len(buffer)
	buffer = append(buffer, 0)
	var previous int64
	for index, instant := range times {
		if !instant.IsZero() {
			buffer[maskIndex] |= 1 << index
			buffer = binary.AppendVarint(buffer, instant.UnixNano()-previous)
			previous = instant.UnixNano()
		}
	}
	return buffer
}

func (d *decoder) readTimes(times ...*time.Time) {
	var mask [1]byte
	d.readBytes(mask[:])
	var nanoseconds int64
	for index, instant := range times {
		if mask[0]&(1<<index) != 0 {
			nanoseconds += d.readVarint()
			*instant = time.Unix(0, nanoseconds).UTC()
		}
	}
}

func appendEvent(buffer []byte, event *duty.Event) []byte {
	buffer = appendUvarints(buffer, uint64(event.ID.Slot), event.ID.Incarnation, uint64(event.ID.Sequence),
		uint64(event.Epoch), uint64(event.Type), packFlags(event.Kind == duty.SlotEvent, event.Late, event.Verified, event.Voided))
	buffer = appendString(appendString(buffer, string(event.Status)), string(event.Reason))
	buffer = appendTimes(buffer, event.SlotStart, event.SlotEnd, event.Deadline, event.DueAt, event.FiredAt, event.ClockEarliest, event.ClockLatest)
	return append(binary.AppendVarint(buffer, int64(event.SyncDuration)), event.DependentRoot[:]...)
}

func (d *decoder) readEvent(event *duty.Event) {
	event.ID = duty.EventID{Slot: duty.Slot(d.readUvarint()), Incarnation: d.readUvarint(), Sequence: uint32(d.readUvarint())}
	event.Slot, event.Epoch, event.Type = event.ID.Slot, duty.Epoch(d.readUvarint()), duty.Type(d.readUvarint())
	d.requireCondition(event.Type < duty.TypeCount)
	var isSlotEvent bool
	d.readFlags(&isSlotEvent, &event.Late, &event.Verified, &event.Voided)
	event.Kind = duty.DutyEvent
	if isSlotEvent {
		event.Kind = duty.SlotEvent
	}
	event.Status, event.Reason = duty.Status(d.readString()), duty.Reason(d.readString())
	d.readTimes(&event.SlotStart, &event.SlotEnd, &event.Deadline, &event.DueAt, &event.FiredAt, &event.ClockEarliest, &event.ClockLatest)
	event.SyncDuration = time.Duration(d.readVarint())
	d.readBytes(event.DependentRoot[:])
}

// appendIndices appends a count, then each index as the difference from the previous one.
func appendIndices(buffer []byte, indices []duty.ValidatorIndex) []byte {
	buffer = appendUvarints(buffer, uint64(len(indices)))
	var previous duty.ValidatorIndex
	for _, index := range indices {
		buffer, previous = binary.AppendUvarint(buffer, uint64(index-previous)), index
	}
	return buffer
}

func (d *decoder) readIndices() []duty.ValidatorIndex {
	var previous duty.ValidatorIndex
	return readList(d, 1, func(index *duty.ValidatorIndex) {
		previous += duty.ValidatorIndex(d.readUvarint())
		*index = previous
	})
}

func appendFences(buffer []byte, fences []record.Fence) []byte {
	buffer = appendUvarints(buffer, uint64(len(fences)))
	for _, fence := range fences {
		buffer = appendUvarints(appendTimes(buffer, fence.DueBefore), uint64(fence.LastEpoch))
		buffer = appendUvarints(appendIndices(buffer, fence.Indices), uint64(len(fence.PublicKeys)))
		// Repeated growth would delay a shutdown by over 70 ms with 400,000 public keys.
		buffer = slices.Grow(buffer, len(fence.PublicKeys)*len(duty.PublicKey{}))
		for _, publicKey := range fence.PublicKeys {
			buffer = append(buffer, publicKey[:]...)
		}
	}
	return buffer
}

func (d *decoder) readFences() []record.Fence {
	const minFenceSize = 4
	return readList(d, minFenceSize, func(fence *record.Fence) {
		d.readTimes(&fence.DueBefore)
		fence.LastEpoch, fence.Indices = duty.Epoch(d.readUvarint()), d.readIndices()
		fence.PublicKeys = readList(d, len(duty.PublicKey{}), func(publicKey *duty.PublicKey) { d.readBytes(publicKey[:]) })
	})
}

func appendChain(buffer []byte, chain record.ChainID) []byte {
	return binary.AppendVarint(append(buffer, chain.GenesisValidatorsRoot[:]...), chain.GenesisUnixSeconds)
}

func (d *decoder) readChain() (chain record.ChainID) {
	d.readBytes(chain.GenesisValidatorsRoot[:])
	chain.GenesisUnixSeconds = d.readVarint()
	return chain
}
