package store

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"bifrost.internal/dutyd/internal/store/codec"
	"bifrost.internal/dutyd/internal/store/vfs"
)

// runtimeFile is an unsynced file in the runtime directory that belongs to one data directory.
type runtimeFile struct {
	fileSystem      vfs.FileSystem
	path            string
	hasSharedParent bool
	// bootDigest identifies this boot of the host.
	bootDigest [sha256.Size]byte
}

// locateRuntimeFile returns the runtime file of dataDirectory, which is a resolved path. It has no extension yet.
func locateRuntimeFile(fileSystem vfs.FileSystem, dataDirectory string, options *Options) (runtimeFile, error) {
	directory, hasSharedParent := options.getRuntimeDirectory()
	resolvedDirectory, err := fileSystem.ResolvePath(directory)
	if err != nil {
		return runtimeFile{}, fmt.Errorf("resolve runtime directory %s: %w", directory, err)
	}
	if relativePath, err := filepath.Rel(dataDirectory, resolvedDirectory); err == nil && filepath.IsLocal(relativePath) {
		return runtimeFile{}, fmt.Errorf("runtime directory %s %w", directory, errInsideDataDirectory)
	}
	if !hasSharedParent { // In a shared parent, checkDirectory must see a symbolic link in order to refuse it.
		directory = resolvedDirectory
	}
	bootID, err := fileSystem.GetBootID()
	if err != nil {
		return runtimeFile{}, fmt.Errorf("read boot ID: %w", err)
	}
	return runtimeFile{
		fileSystem, filepath.Join(directory, hashPath(dataDirectory)), hasSharedParent, sha256.Sum256([]byte(bootID)),
	}, nil
}

func hashPath(path string) string {
	digest := sha256.Sum256([]byte(path))
	return fmt.Sprintf("%x", digest[:16])
}

// replaceKey returns a copy of f, which has no extension yet, that is keyed by another path to the data directory.
func (f runtimeFile) replaceKey(dataDirectory string) runtimeFile {
	f.path = filepath.Join(filepath.Dir(f.path), hashPath(dataDirectory))
	return f
}

// appendExtension returns a copy of f whose path ends with extension.
func (f runtimeFile) appendExtension(extension string) *runtimeFile {
	f.path += extension
	return &f
}

// checkDirectory refuses a default directory that another user created or can write to.
func (f *runtimeFile) checkDirectory() error {
	if !f.hasSharedParent {
		return nil
	}
	return f.fileSystem.CheckPrivateDirectory(filepath.Dir(f.path))
}

// readContent returns the file's content up to maxSize bytes.
func (f *runtimeFile) readContent(maxSize int64) ([]byte, error) {
	if err := f.checkDirectory(); err != nil {
		return nil, err
	}
	reader, err := f.fileSystem.OpenReader(f.path)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	size, err := reader.GetSize()
	if err != nil || size == 0 {
		return nil, err
	}
	content := make([]byte, min(size, maxSize))
	length, err := reader.ReadAt(content, 0)
	return content[:length], err
}

func (f *runtimeFile) getModifiedTime() (time.Time, error) {
	reader, err := f.fileSystem.OpenReader(f.path)
	if err != nil {
		return time.Time{}, err
	}
	defer reader.Close()
	return reader.GetModifiedTime()
}

// overwriteContent writes each block and its checksum from the start of the file. It does not truncate the file.
func (f *runtimeFile) overwriteContent(blocks ...[]byte) error {
	var content []byte
	for _, block := range blocks {
		content = codec.AppendChecksum(append(content, block...), len(content))
	}
	writer, err := f.openWriter()
	if err != nil {
		return err
	}
	return errors.Join(writer.WriteBuffers(0, content), writer.Close())
}

// writeLength makes f a sparse file of length bytes. A full copy-on-write file system refuses even an overwrite, but
// can still change a length.
func (f *runtimeFile) writeLength(length int64) error {
	writer, err := f.openWriter()
	if err != nil {
		return err
	}
	return errors.Join(writer.Truncate(length), writer.Close())
}

// readLength returns zero if the file is missing or unreadable.
func (f *runtimeFile) readLength() (length int64, exists bool) {
	reader, err := f.fileSystem.OpenReader(f.path)
	if err != nil {
		return 0, false
	}
	defer reader.Close()
	length, _ = reader.GetSize()
	return length, true
}

func (f *runtimeFile) openWriter() (vfs.Writer, error) {
	if err := cmp.Or(f.fileSystem.MakeDirectory(filepath.Dir(f.path)), f.checkDirectory()); err != nil {
		return nil, err
	}
	return f.fileSystem.OpenWriter(f.path)
}
