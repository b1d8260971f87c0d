package store

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/store/vfs"
)

// errNotLocked means that the data directory could not be created or read. The next commit tries again.
var errNotLocked = errors.New("the data directory is not locked")

// dataDirectory is the directory of a store and its lock. Reads go by path, and changes only to the locked directory.
// It is safe for concurrent use, but acquireLock and releaseLock must not run beside a change.
type dataDirectory struct {
	fileSystem vfs.FileSystem
	path       string
	// isChanged is true once something else than this process has deleted, replaced or added files.
	isChanged atomic.Bool
	// locked is nil without the lock.
	locked vfs.Directory
	// lockedPath is what path resolved to at the last lock.
	lockedPath string

	// mutex guards the fields below. It is never held during I/O.
	mutex sync.Mutex
	// ownedNames holds the files that recovery has seen or that this process has created. No other file is deleted.
	ownedNames map[string]bool
	// unsyncedParents holds the parent of each directory that this process created, until it is synced.
	unsyncedParents []string
}

func (d *dataDirectory) getPath(name string) string { return filepath.Join(d.path, name) }

func (d *dataDirectory) listFiles() ([]vfs.FileInfo, error) {
	entries, err := d.fileSystem.ListDirectory(d.path)
	return slices.DeleteFunc(entries, func(entry vfs.FileInfo) bool { return entry.IsDirectory }), err
}

func (d *dataDirectory) isOwned(name string) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.ownedNames[name]
}

// listOwnedNames returns a sorted copy. It performs no I/O.
func (d *dataDirectory) listOwnedNames() []string {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.Sorted(maps.Keys(d.ownedNames))
}

func (d *dataDirectory) setOwned(name string, isOwned bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if isOwned && d.ownedNames != nil {
		d.ownedNames[name] = true
	} else {
		delete(d.ownedNames, name)
	}
}

// acquireLock locks the directory, and creates it if it is missing.
func (d *dataDirectory) acquireLock() error {
	var parents []string
	lock, err := d.fileSystem.LockDirectory(d.path)
	if errors.Is(err, fs.ErrNotExist) {
		// A symbolic link whose target has been deleted is in the way of its own path.
		if parents, err = d.createDirectory(d.path); errors.Is(err, fs.ErrExist) && d.lockedPath != "" {
			parents, err = d.createDirectory(d.lockedPath)
		}
		if err == nil {
			lock, err = d.fileSystem.LockDirectory(d.path)
		}
	}
	if resolved, resolveErr := d.fileSystem.ResolvePath(d.path); err == nil && resolveErr == nil {
		d.lockedPath = resolved
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.locked, d.ownedNames = lock, map[string]bool{}
	d.unsyncedParents = slices.Compact(slices.Sorted(slices.Values(append(parents, d.unsyncedParents...))))
	return err
}

// createDirectory creates path, and returns the parent of each directory that was missing.
func (d *dataDirectory) createDirectory(path string) (parents []string, err error) {
	err = fs.ErrNotExist
	for parent := path; errors.Is(err, fs.ErrNotExist); _, err = d.fileSystem.ListDirectory(parent) {
		parent = filepath.Dir(parent)
		parents = append(parents, parent)
	}
	return parents, d.fileSystem.MakeDirectory(path)
}

// lockEmptyDirectory locks a directory that must have no store.
func (d *dataDirectory) lockEmptyDirectory() error {
	if err := d.acquireLock(); err != nil {
		return err
	}
	entries, err := d.listFiles()
	if slices.ContainsFunc(entries, func(entry vfs.FileInfo) bool {
		_, isSegmentFile := parseFileName(entry.Name)
		return isSegmentFile
	}) {
		return duty.ErrStoreExists
	}
	return err
}

func (d *dataDirectory) releaseLock() (err error) {
	if d.locked != nil {
		err, d.locked = d.locked.Close(), nil
	}
	return err
}

// checkPath sets isChanged unless the path names the locked directory.
func (d *dataDirectory) checkPath() (err error) {
	isAtPath := false
	if d.locked != nil {
		isAtPath, err = d.locked.IsAtPath()
	}
	if !isAtPath && err == nil {
		d.isChanged.Store(true)
	}
	return err
}

// openWriter opens a file without truncating it.
func (d *dataDirectory) openWriter(name string) (vfs.Writer, error) {
	if d.locked == nil {
		return nil, errNotLocked
	}
	return d.locked.OpenWriter(name, false)
}

// syncFile makes a file of an earlier process durable. It would create a missing one.
func (d *dataDirectory) syncFile(name string) error {
	writer, err := d.openWriter(name)
	if err != nil {
		return err
	}
	return errors.Join(writer.Sync(), writer.Close())
}

// createFile creates a new inode, in place of any file that a failed attempt left.
func (d *dataDirectory) createFile(name string) (vfs.Writer, error) {
	if err := d.removeFile(name); err != nil {
		return nil, err
	}
	writer, err := d.locked.OpenWriter(name, true)
	if errors.Is(err, fs.ErrExist) || errors.Is(err, fs.ErrNotExist) {
		d.isChanged.Store(true)
	}
	d.setOwned(name, err == nil)
	return writer, err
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

// removeFile succeeds if the file is missing. It leaves a file that is not owned.
func (d *dataDirectory) removeFile(name string) error {
	if d.locked == nil {
		return errNotLocked
	}
	if !d.isOwned(name) {
		return nil
	}
	err := ignoreMissing(d.locked.RemoveFile(name))
	d.setOwned(name, err != nil)
	return err
}

// syncEntries makes the directory and its entries durable.
func (d *dataDirectory) syncEntries() error {
	if d.locked == nil {
		return errNotLocked
	}
	d.mutex.Lock()
	parents := d.unsyncedParents
	d.mutex.Unlock()
	for _, path := range parents {
		if err := d.fileSystem.SyncDirectory(path); err != nil {
			return err
		}
	}
	d.mutex.Lock()
	d.unsyncedParents = nil
	d.mutex.Unlock()
	return d.locked.Sync()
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
