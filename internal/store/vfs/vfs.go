// Package vfs is the store's interface to the operating system, with the real implementation and a wrapper that
// injects disk faults.
package vfs

import (
	"errors"
	"io"
	"time"

	"bifrost.internal/dutyd/duty"
)

// ErrLocked means that another process, or another store in this process, holds the directory lock.
var ErrLocked = duty.ErrStoreLocked

// ErrDeleted means that a synced file no longer has a directory entry.
var ErrDeleted = errors.New("file has been deleted")

// FileSystem holds every operation through which the store reaches its host. It is safe for concurrent use.
// A missing file or directory is an error that matches fs.ErrNotExist.
type FileSystem interface {
	// ResolvePath returns the absolute form of path without symbolic links. The path need not exist.
	ResolvePath(path string) (string, error)
	// MakeDirectory creates path and its missing parents, accessible to this user only.
	MakeDirectory(path string) error
	// CheckPrivateDirectory returns an error unless path is a directory that only this user can access.
	CheckPrivateDirectory(path string) error
	// LockDirectory takes an exclusive lock that ends with the process, or returns ErrLocked. It writes no data.
	LockDirectory(path string) (Directory, error)
	// ListDirectory returns the entries of path, sorted by name.
	ListDirectory(path string) ([]FileInfo, error)
	// SyncDirectory makes the creation and removal of the entries of path durable.
	SyncDirectory(path string) error
	// OpenReader opens an existing file.
	OpenReader(path string) (Reader, error)
	// OpenWriter opens a file without truncating it, and creates it if it is missing.
	OpenWriter(path string) (Writer, error)
	// RemoveFile unlinks path. Open readers keep its content.
	RemoveFile(path string) error
	// GetVolume describes the file system that holds path.
	GetVolume(path string) (Volume, error)
	// GetBootID returns a value that changes when the host reboots.
	GetBootID() (string, error)
	// GenerateID returns a random number.
	GenerateID() uint64
}

// Directory is a locked directory. Its methods reach that directory even after its path has come to name another one,
// as when a volume is mounted over it. They correspond to those of FileSystem. Close releases the lock.
type Directory interface {
	io.Closer
	// IsAtPath reports whether the path that was locked still names this directory.
	IsAtPath() (bool, error)
	// OpenWriter fails with fs.ErrExist if mustCreate is true and the file exists.
	OpenWriter(name string, mustCreate bool) (Writer, error)
	RemoveFile(name string) error
	Sync() error
}

// Volume describes a mounted file system.
type Volume struct {
	// FreeBytes is the space that an unprivileged user can allocate.
	FreeBytes int64
	// IsInMemory is true for tmpfs and ramfs.
	IsInMemory bool
}

// FileInfo describes a directory entry.
type FileInfo struct {
	Name        string
	Size        int64
	IsDirectory bool
}

// Reader is a file that is open for reading.
type Reader interface {
	io.ReaderAt
	io.Closer
	// GetSize returns the file's size in bytes.
	GetSize() (int64, error)
	// GetModifiedTime returns the time of the last write.
	GetModifiedTime() (time.Time, error)
}

// Writer is a file that is open for writing.
type Writer interface {
	io.Closer
	// WriteBuffers writes the concatenation of buffers at offset. After an error, a prefix may have been written.
	WriteBuffers(offset int64, buffers ...[]byte) error
	// Sync makes the file's content and size durable. After an error, earlier writes may never become durable.
	Sync() error
	// Truncate sets the file's size. It needs no free space.
	Truncate(size int64) error
}
