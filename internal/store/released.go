package store

import (
	"errors"
	"fmt"
	"io"
	"strings"

	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/store/codec"
	"bifrost.internal/dutyd/internal/store/frame"
)

// releasedExtension ends the name of a file with the validators that handovers have released. Each change writes a new
// file before it deletes the others, so a crash leaves the earlier names.
const releasedExtension = ".released"

// LoadReleased returns the names of the last SaveReleased, or nil if it had none. After a crash inside that call, the
// result also has the names of the previous one. It skips a torn file.
func (s *Store) LoadReleased() (released *record.Fence, err error) {
	var names []string
	err = s.runWriter(func() (err error) { // A cancelled start closes the store meanwhile.
		names, err = s.directory.listReleasedFiles()
		return err
	})
	for _, name := range names {
		err = errors.Join(err, s.directory.readFile(name, func(reader *fileReader) error {
			decoder := codec.NewBlockDecoder(reader.readBytes(0, reader.size))
			if fence := frame.ReadFence(decoder); decoder.GetError() == nil && !fence.IsGlobal() {
				released = record.UniteFences(released, fence)
			}
			return nil
		}))
	}
	if err != nil {
		return nil, fmt.Errorf("load the released validators: %w", err)
	}
	return released, nil
}

// SaveReleased durably replaces the released validators. released can be nil. Calls must not overlap.
func (s *Store) SaveReleased(released *record.Fence) error {
	return s.runWriter(func() error {
		obsoleteNames, err := s.directory.listReleasedFiles()
		if err == nil && released != nil {
			err = s.directory.writeFile(s.directory.newReleasedName(), func(writer io.Writer) error {
				_, err := writer.Write(codec.AppendChecksum(frame.EncodeFence(released), 0))
				return err
			})
		}
		if err != nil {
			return err
		}
		if err := s.directory.syncEntries(); err != nil {
			return err
		}
		for _, name := range obsoleteNames {
			s.directory.setOwned(name, true)
			err = errors.Join(err, s.directory.removeFile(name))
		}
		return err
	})
}

// CheckListSpace writes and deletes a file of the size of registry's list. If a crash leaves it, LoadReleased skips it
// and SaveReleased deletes it.
func (s *Store) CheckListSpace(registry *dutyset.Registry) error {
	return s.runWriter(func() error {
		name := s.directory.newReleasedName()
		err := s.directory.writeFile(name, func(writer io.Writer) error {
			stream := &codec.Stream{Writer: writer}
			dutyset.WriteRegistry(stream, registry)
			return stream.Err
		})
		return errors.Join(err, s.directory.removeFile(name))
	})
}

func (d *dataDirectory) newReleasedName() string {
	return fmt.Sprintf("%016x%s", d.fileSystem.GenerateID(), releasedExtension)
}

// listReleasedFiles returns none without the lock, because the directory could then not be created or read.
func (d *dataDirectory) listReleasedFiles() (names []string, err error) {
	if d.locked == nil {
		return nil, nil
	}
	files, err := d.listFiles()
	for _, file := range files {
		if strings.HasSuffix(file.Name, releasedExtension) {
			names = append(names, file.Name)
		}
	}
	return names, ignoreMissing(err)
}
