package store

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/store/codec"
	"bifrost.internal/dutyd/internal/store/frame"
)

const (
	// releasedExtension ends the name of a file with the validators that handovers have released. Each change writes a
	// new file before it deletes the others, so a crash leaves the earlier names.
	releasedExtension = ".released"
	// probeExtension ends the name of the file of CheckListSpace.
	probeExtension = ".probe"
)

// LoadReleased returns the names of the last SaveReleased, or nil if it had none. After a crash inside that call, the
// result also has the names of the previous one. damage is the error of the corrupt files, whose names it lacks.
func (s *Store) LoadReleased() (released *record.Fence, damage, err error) {
	err = s.runWriter(func() (err error) { // A cancelled start closes the store meanwhile.
		if s.directory.locked != nil { // Otherwise the directory could not be created or read.
			released, damage, err = s.directory.readReleased()
		}
		return err
	})
	if err != nil {
		return nil, nil, fmt.Errorf("load the released validators: %w", err)
	}
	return released, damage, nil
}

// readReleased skips an empty file, which is being written.
func (d *dataDirectory) readReleased() (released *record.Fence, damage, err error) {
	files, err := d.listFiles()
	for _, file := range files {
		if filepath.Ext(file.Name) != releasedExtension || file.Size == 0 {
			continue
		}
		err := d.readFile(file.Name, func(reader *fileReader) error {
			decoder := codec.NewBlockDecoder(reader.readBytes(0, reader.size))
			if fence := frame.ReadFence(decoder); decoder.RequireCondition(!fence.IsGlobal()) {
				released = record.UniteFences(released, fence)
			}
			return decoder.GetError()
		})
		if ignoreCorruption(err) != nil {
			return nil, nil, err
		}
		damage = errors.Join(damage, err)
	}
	return released, damage, ignoreMissing(err)
}

// SaveReleased durably replaces the released validators. released can be nil. Calls must not overlap.
func (s *Store) SaveReleased(released *record.Fence) error {
	return s.runWriter(func() error {
		files, err := s.directory.listFiles()
		if err == nil && released != nil {
			err = s.directory.writeFile(s.directory.newFileName(releasedExtension), func(writer io.Writer) error {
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
		for _, file := range files {
			if extension := filepath.Ext(file.Name); extension == releasedExtension || extension == probeExtension {
				s.directory.setOwned(file.Name, true)
				err = errors.Join(err, s.directory.removeFile(file.Name))
			}
		}
		return err
	})
}

// CheckListSpace writes and deletes a file of the size of registry's list. If a crash leaves it, the next
// SaveReleased deletes it.
func (s *Store) CheckListSpace(registry *dutyset.Registry) error {
	return s.runWriter(func() error {
		name := s.directory.newFileName(probeExtension)
		err := s.directory.writeFile(name, func(writer io.Writer) error {
			stream := &codec.Stream{Writer: writer}
			dutyset.WriteRegistry(stream, registry)
			return stream.Err
		})
		return errors.Join(err, s.directory.removeFile(name))
	})
}

func (d *dataDirectory) newFileName(extension string) string {
	return fmt.Sprintf("%016x%s", d.fileSystem.GenerateID(), extension)
}
