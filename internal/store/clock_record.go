package store

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"time"
)

const clockRecordExtension = ".clock"

// ReadBootTime returns the value of the last WriteBootTime. It returns the zero time if the clock record is missing,
// unreadable, torn or from another boot.
func (s *Store) ReadBootTime() time.Time {
	file := s.newRuntimeFile(clockRecordExtension)
	block, _ := file.readContent(markerSize) // The checksum rejects the result of a failed read.
	d := newDecoder(block)
	var bootDigest [sha256.Size]byte
	d.readBytes(bootDigest[:])
	bootTime := time.UnixMicro(int64(d.readUint64()))
	if d.failed || bootDigest != file.bootDigest {
		return time.Time{}
	}
	return bootTime
}

// WriteBootTime overwrites the clock record with one unsynced write. bootTime is the time of the host's boot according
// to the confirmed clock. The zero time invalidates the record.
func (s *Store) WriteBootTime(bootTime time.Time) error {
	file := s.newRuntimeFile(clockRecordExtension)
	if err := file.overwriteContent(binary.LittleEndian.AppendUint64(file.bootDigest[:], uint64(bootTime.UnixMicro()))); err != nil {
		return fmt.Errorf("write clock record: %w", err)
	}
	return nil
}
