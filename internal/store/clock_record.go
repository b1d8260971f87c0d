package store

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"time"
)

// newClockFile returns the file of the clock record, which shares the rollback marker's directory and boot ID.
func (s *Store) newClockFile() *markerFile {
	marker := s.marker
	path := strings.TrimSuffix(marker.path, filepath.Ext(marker.path)) + ".clock"
	return &markerFile{fileSystem: marker.fileSystem, path: path, hasSharedParent: marker.hasSharedParent, bootDigest: marker.bootDigest}
}

// ReadBootTime returns the value of the last WriteBootTime. It returns the zero time if the clock record is missing,
// unreadable, torn or from another boot.
func (s *Store) ReadBootTime() time.Time {
	file := s.newClockFile()
	block, _ := file.readContent() // The checksum rejects the result of a failed read.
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
	file := s.newClockFile()
	writer, err := file.openWriter()
	if err == nil {
		content := binary.LittleEndian.AppendUint64(file.bootDigest[:], uint64(bootTime.UnixMicro()))
		err = errors.Join(writer.WriteBuffers(0, appendChecksum(content, 0)), writer.Close())
	}
	if err != nil {
		return fmt.Errorf("write clock record: %w", err)
	}
	return nil
}
