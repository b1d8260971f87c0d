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
	clockRecordSize      = sha256.Size + 3*8 + codec.ChecksumSize
)

// ReadClockRecord returns the value of the last WriteClockRecord. It returns the zero value if the file is missing,
// unreadable, torn or from another boot.
func (s *Store) ReadClockRecord() (clockRecord clock.Record) {
	block, _ := s.clockRecord.readContent(clockRecordSize) // The checksum rejects the result of a failed read.
	d := codec.NewBlockDecoder(block)
	var bootDigest [sha256.Size]byte
	d.ReadBytes(bootDigest[:])
	clockRecord.BootTime = time.UnixMicro(int64(d.ReadUint64()))
	if !d.IsAtEnd() { // A record without these fields is unconfirmed and as old as the boot.
		clockRecord.ValidAt, clockRecord.IsConfirmed = time.Duration(d.ReadUint64()), d.ReadUint64() == 1
	}
	if d.GetError() != nil || bootDigest != s.clockRecord.bootDigest {
		return clock.Record{}
	}
	return clockRecord
}

// WriteClockRecord overwrites the clock record with one unsynced write. The zero value invalidates it.
func (s *Store) WriteClockRecord(clockRecord clock.Record) error {
	var confirmedFlag uint64
	if clockRecord.IsConfirmed {
		confirmedFlag = 1
	}
	content := s.clockRecord.bootDigest[:]
	for _, field := range [...]uint64{uint64(clockRecord.BootTime.UnixMicro()), uint64(clockRecord.ValidAt), confirmedFlag} {
		content = binary.LittleEndian.AppendUint64(content, field)
	}
	if err := s.clockRecord.overwriteContent(content); err != nil {
		return fmt.Errorf("write clock record: %w", err)
	}
	return nil
}
