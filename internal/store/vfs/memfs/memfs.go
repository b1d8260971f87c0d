// Package memfs is an in-memory vfs.FileSystem for tests and simulations. It models one host: a page cache, a disk,
// process crashes and power loss. Equal seeds and equal call sequences give equal results.
package memfs

import (
	"io"
	"io/fs"
	"maps"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"

	"bifrost.internal/dutyd/internal/store/vfs"
)

// FileSystem implements vfs.FileSystem. Directories are durable once created; files and their entries need a sync.
type FileSystem struct {
	mutex       sync.Mutex
	random      *rand.Rand
	bootID      string
	directories map[string]*directory
	hook        Hook
	// processGeneration increases with each crash, which invalidates the open writers and locks.
	processGeneration int
}

type directory struct {
	entries, durableEntries map[string]*inode
	isLocked                bool
}

// New returns an empty file system whose random choices follow from seed.
func New(seed uint64) *FileSystem {
	return &FileSystem{random: rand.New(rand.NewPCG(seed, 0)), bootID: "first boot", directories: map[string]*directory{"/": {entries: map[string]*inode{}}}}
}

func (f *FileSystem) findDirectory(path string) (*directory, error) {
	if found := f.directories[resolvePath(path)]; found != nil {
		return found, nil
	}
	return nil, &fs.PathError{Op: "open", Path: path, Err: fs.ErrNotExist}
}

func (f *FileSystem) findFile(path string) (*directory, *inode, error) {
	parent, err := f.findDirectory(filepath.Dir(path))
	if err != nil {
		return nil, nil, err
	}
	if found := parent.entries[filepath.Base(path)]; found != nil {
		return parent, found, nil
	}
	return parent, nil, &fs.PathError{Op: "open", Path: path, Err: fs.ErrNotExist}
}

func (f *FileSystem) ensureDirectory(path string) *directory {
	path = resolvePath(path)
	if f.directories[path] == nil {
		f.directories[path] = &directory{entries: map[string]*inode{}}
		f.ensureDirectory(filepath.Dir(path))
	}
	return f.directories[path]
}

func resolvePath(path string) string {
	if filepath.IsAbs(path) {
		return filepath.Clean(path)
	}
	return filepath.Join("/", path)
}

// ResolvePath implements vfs.FileSystem. The working directory is the root.
func (*FileSystem) ResolvePath(path string) (string, error) { return resolvePath(path), nil }

// MakeDirectory implements vfs.FileSystem.
func (f *FileSystem) MakeDirectory(path string) error {
	err := f.beginOperation(MakeDirectory, path)
	defer f.mutex.Unlock()
	if err == nil {
		f.ensureDirectory(path)
	}
	return err
}

// CheckPrivateDirectory implements vfs.FileSystem. Every directory is private.
func (f *FileSystem) CheckPrivateDirectory(path string) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	_, err := f.findDirectory(path)
	return err
}

// LockDirectory implements vfs.FileSystem.
func (f *FileSystem) LockDirectory(path string) (io.Closer, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	locked, err := f.findDirectory(path)
	if err != nil {
		return nil, err
	}
	if locked.isLocked {
		return nil, vfs.ErrLocked
	}
	locked.isLocked = true
	return &directoryLock{f, locked, f.processGeneration}, nil
}

type directoryLock struct {
	fileSystem        *FileSystem
	directory         *directory
	processGeneration int
}

func (l *directoryLock) Close() error {
	l.fileSystem.mutex.Lock()
	defer l.fileSystem.mutex.Unlock()
	if l.processGeneration == l.fileSystem.processGeneration {
		l.directory.isLocked = false
	}
	return nil
}

// ListDirectory implements vfs.FileSystem.
func (f *FileSystem) ListDirectory(path string) (files []vfs.FileInfo, err error) {
	err = f.beginOperation(Read, path)
	defer f.mutex.Unlock()
	if err != nil {
		return nil, &fs.PathError{Op: "readdir", Path: path, Err: err}
	}
	listed, err := f.findDirectory(path)
	if err != nil {
		return nil, err
	}
	for _, name := range slices.Sorted(maps.Keys(listed.entries)) {
		files = append(files, vfs.FileInfo{Name: name, Size: int64(len(listed.entries[name].content))})
	}
	return files, nil
}

// SyncDirectory implements vfs.FileSystem.
func (f *FileSystem) SyncDirectory(path string) error {
	err := f.beginOperation(Sync, path)
	defer f.mutex.Unlock()
	if err != nil {
		return err
	}
	synced, err := f.findDirectory(path)
	if err == nil {
		synced.durableEntries = maps.Clone(synced.entries)
	}
	return err
}

// OpenReader implements vfs.FileSystem.
func (f *FileSystem) OpenReader(path string) (vfs.Reader, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	_, found, err := f.findFile(path)
	if err != nil {
		return nil, err
	}
	return &file{f, found, path, f.processGeneration}, nil
}

// OpenWriter implements vfs.FileSystem.
func (f *FileSystem) OpenWriter(path string) (vfs.Writer, error) {
	err := f.beginOperation(OpenWriter, path)
	defer f.mutex.Unlock()
	if err != nil {
		return nil, err
	}
	parent, found, err := f.findFile(path)
	if parent == nil {
		return nil, err
	}
	if found == nil {
		found = &inode{}
		parent.entries[filepath.Base(path)] = found
	}
	return &file{f, found, path, f.processGeneration}, nil
}

// RemoveFile implements vfs.FileSystem.
func (f *FileSystem) RemoveFile(path string) error {
	err := f.beginOperation(Remove, path)
	defer f.mutex.Unlock()
	if err != nil {
		return err
	}
	parent, _, err := f.findFile(path)
	if err == nil {
		delete(parent.entries, filepath.Base(path))
	}
	return err
}

// GetVolume implements vfs.FileSystem. Only a Hook makes the file system full.
func (*FileSystem) GetVolume(string) (vfs.Volume, error) {
	return vfs.Volume{FreeBytes: math.MaxInt64, IsInMemory: true}, nil
}

// GetBootID implements vfs.FileSystem.
func (f *FileSystem) GetBootID() (string, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.bootID, nil
}

// GenerateID implements vfs.FileSystem.
func (f *FileSystem) GenerateID() uint64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.random.Uint64()
}
