package store

import (
	"crypto/sha256"
	"fmt"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/store/codec"
)

const (
	clockRecordExtension = ".clock"
	// clockRecordSize has 10 fields, of which the 6th and the 9th are unused. A record can have only the first 4.
	clockRecordSize      = sha256.Size + 10*8 + codec.ChecksumSize
	shortClockRecordSize = sha256.Size + 4*8 + codec.ChecksumSize
	// clockExtensionSize is that of a second block, because release 0.4.0 reads and overwrites only the first. It starts
	// with the checksum of the record that it extends.
	clockExtensionSize = 5*8 + codec.ChecksumSize

	// These are flags of the 5th field. Only release 0.3.0 sets rejectedClockFlag.
	rejectedClockFlag = 1
	usedClockFlag     = 2
)

// ReadClockRecord returns the value of the last WriteClockRecord. It returns the zero value if the file is missing,
// unreadable, torn or from another boot, and for the shorter record of release 0.1.0, which is on a slewed clock.
func (s *Store) ReadClockRecord() clock.Record {
	// The checksum rejects the result of a failed read.
	content, _ := s.clockRecord.readContent(clockRecordSize + clockExtensionSize)
	block := content[:min(len(content), clockRecordSize)]
	d := codec.NewBlockDecoder(block)
	var bootDigest [sha256.Size]byte
	d.ReadBytes(bootDigest[:])
	r := clock.Record{
		ID: clock.ID(d.ReadUint64()), Offset: time.Duration(d.ReadUint64()), ValidAt: clock.Counter(d.ReadUint64()),
	}
	if d.ReadUint64() == 1 {
		r.State = clock.Accepted
	}
	if len(block) != shortClockRecordSize {
		flags, _ := d.ReadUint64(), d.ReadUint64()
		r.Former.LatestOffset = time.Duration(d.ReadUint64())
		r.Former.UsedUntil = clock.Counter(d.ReadUint64())
		d.ReadUint64()
		r.DateOffset = time.Duration(d.ReadUint64())
		if flags&usedClockFlag != 0 {
			r.State = max(r.State, clock.Used)
		}
		if flags&rejectedClockFlag != 0 && r.State != clock.Accepted {
			r.DateOffset = 1 // The Date is not stored. One of 1970 stops the clock until new ones outvote it.
		}
	}
	if d.GetError() != nil || bootDigest != s.clockRecord.bootDigest {
		return clock.Record{}
	}
	d = codec.NewBlockDecoder(content[len(block):])
	if d.ReadUint64() == uint64(codec.ComputeChecksum(block[:len(block)-codec.ChecksumSize])) {
		r.SlotTime = record.SlotTime{
			GenesisUnixSeconds: int64(d.ReadUint64()), Slot: duty.Slot(d.ReadUint64()), StartUnixNanos: int64(d.ReadUint64()),
		}
		r.EarlyHeadOffset = time.Duration(d.ReadUint64())
	}
	return r
}

// WriteClockRecord overwrites the clock record with one unsynced write.
func (s *Store) WriteClockRecord(r clock.Record) error {
	content := codec.AppendUint64s(s.clockRecord.bootDigest[:], uint64(r.ID), uint64(r.Offset), uint64(r.ValidAt),
		codec.PackFlags(r.State == clock.Accepted), codec.PackFlags(false, r.State != clock.Unused), 0,
		uint64(r.Former.LatestOffset), uint64(r.Former.UsedUntil), 0, uint64(r.DateOffset))
	extension := codec.AppendUint64s(nil, uint64(codec.ComputeChecksum(content)),
		uint64(r.SlotTime.GenesisUnixSeconds), uint64(r.SlotTime.Slot), uint64(r.SlotTime.StartUnixNanos),
		uint64(r.EarlyHeadOffset))
	if err := s.clockRecord.overwriteContent(content, extension); err != nil {
		return fmt.Errorf("write clock record: %w", err)
	}
	return nil
}
