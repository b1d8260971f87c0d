package store

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"time"
)

const (
	clockRecordExtension = ".clock"
	clockRecordSize      = sha256.Size + 8 + checksumSize
)

// ReadBootTime returns the value of the last WriteBootTime. It returns the zero time if the clock record is missing,
// unreadable, torn or from another boot.
func (s *Store) ReadBootTime() time.Time {
	block, _ := s.clockRecord.readContent(clockRecordSize) // The checksum rejects the result of a failed read.
	d := newDecoder(block)
	var bootDigest [sha256.Size]byte
	d.readBytes(bootDigest[:])
	bootTime := time.UnixMicro(int64(d.readUint64()))
	if d.failed || bootDigest != s.clockRecord.bootDigest {
		return time.Time{}
	}
	return bootTime
}

// WriteBootTime overwrites the clock record with one unsynced write. bootTime is the time of the host's boot according
// to the confirmed clock. The zero time invalidates the record.
func (s *Store) WriteBootTime(bootTime time.Time) error {
	content := binary.LittleEndian.AppendUint64(s.clockRecord.bootDigest[:], uint64(bootTime.UnixMicro()))
	if err := s.clockRecord.overwriteContent(content); err != nil {
		return fmt.Errorf("write clock record: %w", err)
	}
	return nil
}
