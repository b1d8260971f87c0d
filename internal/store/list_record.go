package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"

	"bifrost.internal/dutyd/internal/dutyset"
)

const listRecordExtension = ".list"

// ReadListDigest returns the value of the last WriteListDigest. exists is false if there was none. A torn or
// unreadable record yields an empty digest.
func (s *Store) ReadListDigest() (digest dutyset.ListDigest, exists bool) {
	file := s.newRuntimeFile(listRecordExtension)
	header, err := file.readContent(8)
	if err != nil {
		return nil, !errors.Is(err, fs.ErrNotExist)
	}
	digest = make(dutyset.ListDigest, min(binary.LittleEndian.Uint64(header), dutyset.MaxValidatorCount))
	block, _ := file.readContent(8 + 8*len(digest) + checksumSize) // The checksum rejects the result of a failed read.
	d := newDecoder(block)
	d.readUint64()
	for index := range digest {
		digest[index] = d.readUint64()
	}
	if d.failed {
		return nil, true
	}
	return digest, true
}

// WriteListDigest overwrites the list record with one unsynced write. It is safe beside the other methods.
func (s *Store) WriteListDigest(digest dutyset.ListDigest) error {
	content := binary.LittleEndian.AppendUint64(make([]byte, 0, 8+8*len(digest)+checksumSize), uint64(len(digest)))
	for _, value := range digest {
		content = binary.LittleEndian.AppendUint64(content, value)
	}
	if err := s.newRuntimeFile(listRecordExtension).overwriteContent(content); err != nil {
		return fmt.Errorf("write list record: %w", err)
	}
	return nil
}
