// Package memfs is an in-memory vfs.FileSystem for tests and simulations. It models one host: a page cache, a disk,
// process crashes and power loss. Equal seeds and equal call sequences give equal results.
package memfs

import (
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

// New returns an empty file system whose random choices follow from seed.
func New(seed uint64) *FileSystem {
	return &FileSystem{
		random: rand.New(rand.NewPCG(seed, 0)), bootID: "first boot",
		directories: map[string]*directory{"/": {entries: map[string]*inode{}}},
	}
}

func (f *FileSystem) findDirectory(path string) (*directory, error) {
	if found := f.directories[resolvePath(path)]; found != nil {
		return found, nil
	}
	return nil, &fs.PathError{Op: "open", Path: path, Err: fs.ErrNotExist}
}

func (f *FileSystem) findFile(path string) (*inode, error) {
	parent, err := f.findDirectory(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	if found := parent.entries[filepath.Base(path)]; found != nil {
		return found, nil
	}
	return nil, &fs.PathError{Op: "open", Path: path, Err: fs.ErrNotExist}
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
	return f.runOperation(MakeDirectory, path, func() error {
		f.ensureDirectory(path)
		return nil
	})
}

// CheckPrivateDirectory implements vfs.FileSystem. Every directory is private.
func (f *FileSystem) CheckPrivateDirectory(path string) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	_, err := f.findDirectory(path)
	return err
}

// LockDirectory implements vfs.FileSystem.
func (f *FileSystem) LockDirectory(path string) (vfs.Directory, error) {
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
	return &lockedDirectory{f, locked, path, f.processGeneration}, nil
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
	return f.runOperation(Sync, path, func() error {
		synced, err := f.findDirectory(path)
		if err == nil {
			synced.syncEntries()
		}
		return err
	})
}

// OpenReader implements vfs.FileSystem.
func (f *FileSystem) OpenReader(path string) (vfs.Reader, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	found, err := f.findFile(path)
	if err != nil {
		return nil, err
	}
	return &file{f, found, path, f.processGeneration}, nil
}

// OpenWriter implements vfs.FileSystem.
func (f *FileSystem) OpenWriter(path string) (writer vfs.Writer, err error) {
	err = f.runOperation(OpenWriter, path, func() error {
		parent, err := f.findDirectory(filepath.Dir(path))
		if err == nil {
			writer = f.openWriter(parent, path)
		}
		return err
	})
	return writer, err
}

func (f *FileSystem) openWriter(parent *directory, path string) vfs.Writer {
	name := filepath.Base(path)
	if parent.entries[name] == nil {
		parent.entries[name] = &inode{}
	}
	return &file{f, parent.entries[name], path, f.processGeneration}
}

// RemoveFile implements vfs.FileSystem.
func (f *FileSystem) RemoveFile(path string) error {
	return f.runOperation(Remove, path, func() error {
		parent, err := f.findDirectory(filepath.Dir(path))
		if err != nil {
			return err
		}
		return parent.removeFile(path)
	})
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
