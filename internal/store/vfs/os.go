package vfs

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
)

// OS is the host's file system.
type OS struct{}

// ResolvePath implements FileSystem.
func (o OS) ResolvePath(path string) (string, error) {
	absolutePath, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	resolvedPath, err := filepath.EvalSymlinks(absolutePath)
	if !errors.Is(err, fs.ErrNotExist) {
		return resolvedPath, err
	}
	parent, err := o.ResolvePath(filepath.Dir(absolutePath))
	return filepath.Join(parent, filepath.Base(absolutePath)), err
}

// MakeDirectory implements FileSystem.
func (OS) MakeDirectory(path string) error { return os.MkdirAll(path, 0o700) }

// CheckPrivateDirectory implements FileSystem.
func (OS) CheckPrivateDirectory(path string) error {
	info, err := os.Lstat(path)
	if err != nil {
		return err
	}
	ownerID := int(info.Sys().(*syscall.Stat_t).Uid)
	if !info.IsDir() || info.Mode().Perm()&0o077 != 0 || ownerID != os.Geteuid() {
		return fmt.Errorf("%s has mode %s and owner %d, expected a directory with mode 0700 and owner %d",
			path, info.Mode(), ownerID, os.Geteuid())
	}
	return nil
}

// ListDirectory implements FileSystem.
func (OS) ListDirectory(path string) ([]FileInfo, error) {
	entries, err := os.ReadDir(path)
	if err != nil {
		return nil, err
	}
	files := make([]FileInfo, 0, len(entries))
	for _, entry := range entries {
		switch info, err := entry.Info(); {
		case errors.Is(err, fs.ErrNotExist): // A running node pruned the file after ReadDir.
		case err != nil:
			return nil, err
		default:
			files = append(files, FileInfo{entry.Name(), info.Size(), info.IsDir()})
		}
	}
	return files, nil
}

// SyncDirectory implements FileSystem.
func (OS) SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// OpenReader implements FileSystem.
func (OS) OpenReader(path string) (Reader, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	return osFile{file}, nil
}

// OpenWriter implements FileSystem.
func (OS) OpenWriter(path string) (Writer, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	return osFile{file}, nil
}

// RemoveFile implements FileSystem.
func (OS) RemoveFile(path string) error { return os.Remove(path) }

// GetVolume implements FileSystem.
func (OS) GetVolume(path string) (Volume, error) {
	var status syscall.Statfs_t
	if err := syscall.Statfs(path, &status); err != nil {
		return Volume{}, &fs.PathError{Op: "statfs", Path: path, Err: err}
	}
	return Volume{FreeBytes: int64(status.Bavail * uint64(status.Bsize)), IsInMemory: isInMemory(&status)}, nil
}

// GenerateID implements FileSystem.
func (OS) GenerateID() uint64 { return rand.Uint64() }
