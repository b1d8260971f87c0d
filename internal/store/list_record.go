package store

import (
	"errors"
	"fmt"
	"io/fs"

	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/store/codec"
	"bifrost.internal/dutyd/internal/store/format1"
)

// ReadListDigest returns the value of the last WriteListDigest. exists is false if there was none. A torn or
// unreadable record yields an empty digest.
func (s *Store) ReadListDigest() (digest dutyset.ListDigest, exists bool) {
	content, err := s.listRecord.readContent(format1.MaxListRecordSize)
	digest, _ = format1.DecodeListRecord(content)
	return digest, !errors.Is(err, fs.ErrNotExist)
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

// WriteListDigest overwrites the list record with one unsynced write.
func (s *Store) WriteListDigest(digest dutyset.ListDigest) error {
	if err := s.listRecord.overwriteContent(codec.AppendUint64s(codec.AppendUint64s(nil, uint64(len(digest))), digest...)); err != nil {
		return fmt.Errorf("write list record: %w", err)
	}
	return nil
}
