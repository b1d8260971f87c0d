package memfs

import (
	"io/fs"
	"maps"
	"path/filepath"

	"bifrost.internal/dutyd/internal/store/vfs"
)

type directory struct {
	entries, durableEntries map[string]*inode
	isLocked                bool
}

func (d *directory) syncEntries() { d.durableEntries = maps.Clone(d.entries) }

func (d *directory) removeFile(path string) error {
	if d.entries[filepath.Base(path)] == nil {
		return &fs.PathError{Op: "remove", Path: path, Err: fs.ErrNotExist}
	}
	delete(d.entries, filepath.Base(path))
	return nil
}

// lockedDirectory implements vfs.Directory.
type lockedDirectory struct {
	fileSystem        *FileSystem
	directory         *directory
	path              string
	processGeneration int
}

// IsAtPath is true because the file system has neither mounts nor renames.
func (*lockedDirectory) IsAtPath() (bool, error) { return true, nil }

func (l *lockedDirectory) OpenWriter(name string, mustCreate bool) (writer vfs.Writer, err error) {
	path := filepath.Join(l.path, name)
	err = l.fileSystem.runOperation(OpenWriter, path, func() error {
		if mustCreate && l.directory.entries[name] != nil {
			return &fs.PathError{Op: "open", Path: path, Err: fs.ErrExist}
		}
		writer = l.fileSystem.openWriter(l.directory, path)
		return nil
	})
	return writer, err
}

func (l *lockedDirectory) RemoveFile(name string) error {
	path := filepath.Join(l.path, name)
	return l.fileSystem.runOperation(Remove, path, func() error { return l.directory.removeFile(path) })
}

func (l *lockedDirectory) Sync() error {
	return l.fileSystem.runOperation(Sync, l.path, func() error {
		l.directory.syncEntries()
		return nil
	})
}

func (l *lockedDirectory) Close() error {
	l.fileSystem.mutex.Lock()
	defer l.fileSystem.mutex.Unlock()
	if l.processGeneration == l.fileSystem.processGeneration {
		l.directory.isLocked = false
	}
	return nil
}
