package store

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"strings"

	"bifrost.internal/dutyd/internal/store/vfs"
)

const markerSize = sha256.Size + 4*8 + checksumSize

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

// markerFile reads and writes the rollback marker of one data directory.
type markerFile struct {
	fileSystem      vfs.FileSystem
	path            string
	hasSharedParent bool
	bootDigest      [sha256.Size]byte
	// writer and content are nil until the first writeMarker.
	writer  vfs.Writer
	content []byte
}

// newMarkerFile locates the marker of dataDirectory, which is a resolved path.
func newMarkerFile(fileSystem vfs.FileSystem, dataDirectory string, options *Options) (*markerFile, error) {
	directory, hasSharedParent := options.getRuntimeDirectory()
	resolvedDirectory, err := fileSystem.ResolvePath(directory)
	if err != nil {
		return nil, fmt.Errorf("resolve runtime directory %s: %w", directory, err)
	}
	if relativePath, err := filepath.Rel(dataDirectory, resolvedDirectory); err == nil && filepath.IsLocal(relativePath) {
		return nil, fmt.Errorf("runtime directory %s is inside the data directory, where a restored backup would replace the rollback marker", directory)
	}
	if !hasSharedParent { // In a shared parent, checkDirectory must see a symbolic link in order to refuse it.
		directory = resolvedDirectory
	}
	bootID, err := fileSystem.GetBootID()
	if err != nil {
		return nil, fmt.Errorf("read boot ID: %w", err)
	}
	pathDigest := sha256.Sum256([]byte(dataDirectory))
	path := filepath.Join(directory, fmt.Sprintf("%x.marker", pathDigest[:16]))
	return &markerFile{fileSystem: fileSystem, path: path, hasSharedParent: hasSharedParent, bootDigest: sha256.Sum256([]byte(bootID))}, nil
}

// newRuntimeFile returns a file that shares the rollback marker's directory, base name and boot ID.
func (s *Store) newRuntimeFile(extension string) *markerFile {
	marker := s.marker
	path := strings.TrimSuffix(marker.path, filepath.Ext(marker.path)) + extension
	return &markerFile{fileSystem: marker.fileSystem, path: path, hasSharedParent: marker.hasSharedParent, bootDigest: marker.bootDigest}
}

// checkDirectory refuses a default directory that another user created or can write to.
func (f *markerFile) checkDirectory() error {
	if !f.hasSharedParent {
		return nil
	}
	return f.fileSystem.CheckPrivateDirectory(filepath.Dir(f.path))
}

// readMarker returns nil if the marker is missing or torn.
func (f *markerFile) readMarker() (*marker, error) {
	block, err := f.readContent(markerSize)
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, io.EOF) {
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

func (f *markerFile) readContent(size int) ([]byte, error) {
	if err := f.checkDirectory(); err != nil {
		return nil, err
	}
	reader, err := f.fileSystem.OpenReader(f.path)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	block := make([]byte, size)
	length, err := reader.ReadAt(block, 0)
	return block[:length], err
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

// overwriteContent writes content and its checksum at the start of a file that is not kept open.
func (f *markerFile) overwriteContent(content []byte) error {
	writer, err := f.openWriter()
	if err != nil {
		return err
	}
	return errors.Join(writer.WriteBuffers(0, appendChecksum(content, 0)), writer.Close())
}

func (f *markerFile) openWriter() (vfs.Writer, error) {
	if err := cmp.Or(f.fileSystem.MakeDirectory(filepath.Dir(f.path)), f.checkDirectory()); err != nil {
		return nil, err
	}
	return f.fileSystem.OpenWriter(f.path)
}

func (f *markerFile) closeFile() (err error) {
	if f.writer != nil {
		err, f.writer = f.writer.Close(), nil
	}
	return err
}
