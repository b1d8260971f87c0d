package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"

	"bifrost.internal/dutyd/internal/dutyset"
)

const listRecordExtension = ".list"

func getListRecordSize(validatorCount int) int { return 8 + 8*validatorCount + checksumSize }

// ReadListDigest returns the value of the last WriteListDigest. exists is false if there was none. A torn or
// unreadable record yields an empty digest.
func (s *Store) ReadListDigest() (digest dutyset.ListDigest, exists bool) {
	content, err := s.listRecord.readContent(int64(getListRecordSize(dutyset.MaxValidatorCount)))
	if err != nil || len(content) < getListRecordSize(0) {
		return nil, !errors.Is(err, fs.ErrNotExist)
	}
	digest = make(dutyset.ListDigest, min(binary.LittleEndian.Uint64(content), dutyset.MaxValidatorCount))
	// The end of a longer, earlier record can follow this one.
	d := newDecoder(content[:min(len(content), getListRecordSize(len(digest)))])
	d.readUint64()
	for index := range digest {
		digest[index] = d.readUint64()
	}
	if d.failed {
		return nil, true
	}
	return digest, true
}

// RestrictListDigest is WriteListDigest, except that it empties a record that it cannot write. Truncation needs no
// free space. After a nil result, the record holds no value outside digest.
func (s *Store) RestrictListDigest(digest dutyset.ListDigest) error {
	if s.WriteListDigest(digest) == nil {
		return nil
	}
	writer, err := s.listRecord.openWriter()
	if err == nil {
		err = errors.Join(writer.Truncate(0), writer.Close())
	}
	if err != nil {
		return fmt.Errorf("remove validators from list record: %w", err)
	}
	return nil
}

// WriteListDigest overwrites the list record with one unsynced write. It is safe beside the other methods.
func (s *Store) WriteListDigest(digest dutyset.ListDigest) error {
	content := binary.LittleEndian.AppendUint64(make([]byte, 0, getListRecordSize(len(digest))), uint64(len(digest)))
	for _, value := range digest {
		content = binary.LittleEndian.AppendUint64(content, value)
	}
	if err := s.listRecord.overwriteContent(content); err != nil {
		return fmt.Errorf("write list record: %w", err)
	}
	return nil
}
