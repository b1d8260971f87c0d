package store

import (
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/store/vfs"
)

// errNotLocked means that the data directory could not be created. The next commit tries again.
var errNotLocked = errors.New("the data directory is not locked")

// dataDirectory is the directory of a store and its lock. It is safe for concurrent use.
type dataDirectory struct {
	fileSystem vfs.FileSystem
	path       string

	// mutex guards the fields below. It is never held during I/O.
	mutex sync.Mutex
	lock  io.Closer
	// unsyncedParents holds the parent of each directory that this process created, until it is synced.
	unsyncedParents []string
}

func (d *dataDirectory) getPath(name string) string { return filepath.Join(d.path, name) }

func (d *dataDirectory) listFiles() ([]vfs.FileInfo, error) {
	return d.fileSystem.ListDirectory(d.path)
}

func (d *dataDirectory) isLocked() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.lock != nil
}

// acquireLock locks the directory, and creates it if it is missing.
func (d *dataDirectory) acquireLock() error {
	var parents []string
	lock, err := d.fileSystem.LockDirectory(d.path)
	if errors.Is(err, fs.ErrNotExist) {
		for parent := d.path; errors.Is(err, fs.ErrNotExist); _, err = d.fileSystem.ListDirectory(parent) {
			parent = filepath.Dir(parent)
			parents = append(parents, parent)
		}
		if err = d.fileSystem.MakeDirectory(d.path); err == nil {
			lock, err = d.fileSystem.LockDirectory(d.path)
		}
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.lock, d.unsyncedParents = lock, slices.Compact(slices.Sorted(slices.Values(append(parents, d.unsyncedParents...))))
	return err
}

// lockEmptyDirectory locks a directory that was not recovered, and which therefore must have no store.
func (d *dataDirectory) lockEmptyDirectory() error {
	if err := errors.Join(d.releaseLock(), d.acquireLock()); err != nil {
		return err
	}
	entries, err := d.listFiles()
	if slices.ContainsFunc(entries, func(entry vfs.FileInfo) bool { _, isSegmentFile := parseFileName(entry.Name); return isSegmentFile }) {
		err = duty.ErrStoreExists
	}
	if err != nil {
		return errors.Join(err, d.releaseLock())
	}
	return nil
}

func (d *dataDirectory) releaseLock() error {
	d.mutex.Lock()
	lock := d.lock
	d.lock = nil
	d.mutex.Unlock()
	if lock == nil {
		return nil
	}
	return lock.Close()
}

// openWriter opens a file without truncating it.
func (d *dataDirectory) openWriter(name string) (vfs.Writer, error) {
	if !d.isLocked() {
		return nil, errNotLocked
	}
	return d.fileSystem.OpenWriter(d.getPath(name))
}

// createFile creates a new inode, in place of any file that a failed attempt left.
func (d *dataDirectory) createFile(name string) (vfs.Writer, error) {
	if err := d.removeFile(name); err != nil {
		return nil, err
	}
	return d.openWriter(name)
}

// writeFile creates and syncs a file with the output of write. After an error it removes the file.
func (d *dataDirectory) writeFile(name string, write func(io.Writer) error) error {
	writer, err := d.createFile(name)
	if err != nil {
		return err
	}
	if err = write(&sequentialWriter{Writer: writer}); err == nil {
		err = writer.Sync()
	}
	if err = errors.Join(err, writer.Close()); err != nil {
		return errors.Join(err, d.removeFile(name))
	}
	return nil
}

// removeFile succeeds if the file is missing.
func (d *dataDirectory) removeFile(name string) error {
	if !d.isLocked() {
		return errNotLocked
	}
	return ignoreMissing(d.fileSystem.RemoveFile(d.getPath(name)))
}

// syncEntries makes the directory and its entries durable.
func (d *dataDirectory) syncEntries() error {
	d.mutex.Lock()
	parents := d.unsyncedParents
	d.mutex.Unlock()
	for _, path := range append(slices.Clip(parents), d.path) {
		if err := d.fileSystem.SyncDirectory(path); err != nil {
			return err
		}
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if len(parents) > 0 && len(d.unsyncedParents) > 0 && &parents[0] == &d.unsyncedParents[0] { // acquireLock has not run since.
		d.unsyncedParents = nil
	}
	return nil
}

func ignoreMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// sequentialWriter is the io.Writer of a new file.
type sequentialWriter struct {
	vfs.Writer
	length int64
}

func (a *sequentialWriter) Write(content []byte) (int, error) {
	if err := a.WriteBuffers(a.length, content); err != nil {
		return 0, err
	}
	a.length += int64(len(content))
	return len(content), nil
}
