package store

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/store/vfs"
)

const (
	markerExtension = ".marker"
	markerSize      = sha256.Size + 4*8 + checksumSize
)

// position identifies the end of a commit. Only one process ever writes the segment with a given random ID, so two
// stores that contain the same position have the same history up to it.
type position struct {
	storeID       uint64
	segmentNumber uint64
	segmentID     uint64
	offset        int64
}

// marker is the last durable position of a data directory, as this host saw it.
type marker struct {
	position
	isFromThisBoot bool
}

// markerFiles holds the rollback markers of one data directory. The last is keyed by its resolved path. If the
// configured path has a symbolic link, one that is keyed by that path precedes it, and detects a changed target.
type markerFiles []*markerFile

func newMarkerFiles(baseFile runtimeFile, configuredDirectory string) (files markerFiles) {
	for _, file := range slices.Compact([]runtimeFile{baseFile.replaceKey(configuredDirectory), baseFile}) {
		files = append(files, &markerFile{runtimeFile: file.appendExtension(markerExtension)})
	}
	return files
}

// visitFiles calls visit for each file, also after an error.
func (files markerFiles) visitFiles(visit func(*markerFile) error) (err error) {
	for _, file := range files {
		if visitErr := visit(file); visitErr != nil {
			err = errors.Join(err, visitErr)
		}
	}
	return err
}

// markerFile reads and writes one rollback marker.
type markerFile struct {
	*runtimeFile
	// writer and content are nil until the first writeMarker.
	writer  vfs.Writer
	content []byte
}

// checkAbsent returns an error if the file exists, even torn.
func (f *markerFile) checkAbsent() error {
	if _, err := f.readContent(markerSize); err == nil {
		return fmt.Errorf("%w, or had one: it already has the rollback marker %s, so this is not a first start: run without init", duty.ErrStoreExists, f.path)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// readMarker returns nil if the marker is missing or torn.
func (f *markerFile) readMarker() (*marker, error) {
	block, err := f.readContent(markerSize)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("read rollback marker: %w", err)
	}
	d := newDecoder(block)
	var bootDigest [sha256.Size]byte
	d.readBytes(bootDigest[:])
	durable := position{d.readUint64(), d.readUint64(), d.readUint64(), int64(d.readUint64())}
	if d.failed {
		return nil, nil
	}
	return &marker{durable, bootDigest == f.bootDigest}, nil
}

// writeMarker overwrites the marker with one unsynced write.
func (f *markerFile) writeMarker(durable position) error {
	f.content = append(f.content[:0], f.bootDigest[:]...)
	for _, value := range []uint64{durable.storeID, durable.segmentNumber, durable.segmentID, uint64(durable.offset)} {
		f.content = binary.LittleEndian.AppendUint64(f.content, value)
	}
	f.content = appendChecksum(f.content, 0)
	return f.writeContent()
}

// refreshMarker writes the last marker of this process again, in case it was deleted from the temporary directory.
func (f *markerFile) refreshMarker() error {
	if f.content == nil {
		return nil
	}
	return errors.Join(f.closeFile(), f.writeContent())
}

func (f *markerFile) writeContent() (err error) {
	if f.writer == nil {
		f.writer, err = f.openWriter()
	}
	if err == nil {
		err = f.writer.WriteBuffers(0, f.content)
	}
	if err != nil {
		return fmt.Errorf("write rollback marker: %w", err)
	}
	return nil
}

func (f *markerFile) closeFile() (err error) {
	if f.writer != nil {
		err, f.writer = f.writer.Close(), nil
	}
	return err
}
