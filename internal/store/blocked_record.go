package store

import "time"

const (
	// blockedRecordExtension ends the name of a sparse file without content. Its length, in units of blockedRecordUnit, is
	// the last uptime that could not be written to the marker.
	blockedRecordExtension = ".blocked"
	blockedRecordUnit      = 100 * time.Millisecond
)

// RecordBlockedUptime records that the process ran at uptime and could not write the marker. Only the reasons of missed
// duties depend on it, and no fence does.
func (s *Store) RecordBlockedUptime(uptime time.Duration) error {
	s.hasBlockedRecord.Store(true)
	return s.blockedRecord.writeLength(int64(max(uptime, 0) / blockedRecordUnit))
}

// RemoveBlockedRecord follows a refresh of the marker. After an error, the next call tries again.
func (s *Store) RemoveBlockedRecord() {
	if s.hasBlockedRecord.Load() {
		s.hasBlockedRecord.Store(ignoreMissing(s.blockedRecord.fileSystem.RemoveFile(s.blockedRecord.path)) != nil)
	}
}

// ReadBlockedUptime returns the last argument of RecordBlockedUptime, or zero if there is no readable record. The record
// can be of an earlier boot.
func (s *Store) ReadBlockedUptime() time.Duration {
	length, exists := s.blockedRecord.readLength()
	if exists {
		s.hasBlockedRecord.Store(true)
	}
	return time.Duration(length) * blockedRecordUnit
}
