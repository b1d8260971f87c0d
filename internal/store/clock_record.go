package store

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"time"

	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/store/codec"
)

const (
	clockRecordExtension = ".clock"
	clockRecordSize      = sha256.Size + 4*8 + codec.ChecksumSize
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
	if d.GetError() != nil || bootDigest != s.clockRecord.bootDigest {
		return clock.Record{}
	}
	return clockRecord
}

// WriteClockRecord overwrites the clock record with one unsynced write.
func (s *Store) WriteClockRecord(clockRecord clock.Record) error {
	var acceptedFlag uint64
	if clockRecord.IsAccepted {
		acceptedFlag = 1
	}
	content := s.clockRecord.bootDigest[:]
	for _, field := range [...]uint64{uint64(clockRecord.ID), uint64(clockRecord.Offset), uint64(clockRecord.ValidAt), acceptedFlag} {
		content = binary.LittleEndian.AppendUint64(content, field)
	}
	if err := s.clockRecord.overwriteContent(content); err != nil {
		return fmt.Errorf("write clock record: %w", err)
	}
	return nil
}
