package store

import (
	"crypto/sha256"
	"fmt"
	"time"

	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/store/codec"
)

const (
	clockRecordExtension = ".clock"
	// clockRecordSize has 10 fields. A released record can have only the first 4.
	clockRecordSize      = sha256.Size + 10*8 + codec.ChecksumSize
	shortClockRecordSize = sha256.Size + 4*8 + codec.ChecksumSize
)

// ReadClockRecord returns the value of the last WriteClockRecord. It returns the zero value if the file is missing,
// unreadable, torn or from another boot, and for the shorter record of release 0.1.0, which is on a slewed clock.
func (s *Store) ReadClockRecord() clock.Record {
	block, _ := s.clockRecord.readContent(clockRecordSize) // The checksum rejects the result of a failed read.
	d := codec.NewBlockDecoder(block)
	var bootDigest [sha256.Size]byte
	d.ReadBytes(bootDigest[:])
	clockRecord := clock.Record{
		ID: clock.ID(d.ReadUint64()), Offset: time.Duration(d.ReadUint64()), ValidAt: clock.Counter(d.ReadUint64()), IsAccepted: d.ReadUint64() == 1,
	}
	if len(block) != shortClockRecordSize {
		flags := d.ReadUint64()
		clockRecord.IsRejected, clockRecord.IsAdmitted, clockRecord.WallLead = flags&1 != 0, flags&2 != 0, time.Duration(d.ReadUint64())
		clockRecord.HasUndecidedLead, clockRecord.HasCurrentHead = flags&4 != 0, flags&8 != 0
		clockRecord.Former = clock.FormerClock{LatestOffset: time.Duration(d.ReadUint64()), UsedUntil: clock.Counter(d.ReadUint64())}
		clockRecord.UndecidedSince, clockRecord.LaggingOffset = clock.Counter(d.ReadUint64()), time.Duration(d.ReadUint64())
	}
	if d.GetError() != nil || bootDigest != s.clockRecord.bootDigest {
		return clock.Record{}
	}
	return clockRecord
}

// WriteClockRecord overwrites the clock record with one unsynced write.
func (s *Store) WriteClockRecord(r clock.Record) error {
	content := codec.AppendUint64s(s.clockRecord.bootDigest[:], uint64(r.ID), uint64(r.Offset), uint64(r.ValidAt), codec.PackFlags(r.IsAccepted),
		codec.PackFlags(r.IsRejected, r.IsAdmitted, r.HasUndecidedLead, r.HasCurrentHead), uint64(r.WallLead), uint64(r.Former.LatestOffset), uint64(r.Former.UsedUntil),
		uint64(r.UndecidedSince), uint64(r.LaggingOffset))
	if err := s.clockRecord.overwriteContent(content); err != nil {
		return fmt.Errorf("write clock record: %w", err)
	}
	return nil
}
