package vfs

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"syscall"
)

// lockFileName is the empty file whose lock excludes other hosts.
const lockFileName = "lock"

// LockDirectory implements FileSystem with two flocks. That of the directory excludes release 0.1.0 and outlasts a
// deletion of the lock file, but NFS keeps it local to each host. NFS sends that of a writable file to the server.
func (OS) LockDirectory(path string) (io.Closer, error) {
	directory, err := lockPath(path, os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	file, err := lockPath(filepath.Join(path, lockFileName), os.O_RDWR|os.O_CREATE)
	switch {
	case IsDiskFull(err): // The file is missing, so no other host holds its lock, and pruning must be able to free space.
		return fileLocks{directory}, nil
	case err != nil:
		return nil, errors.Join(err, fileLocks{directory}.Close())
	}
	return fileLocks{file, directory}, nil
}

// IsDiskFull reports whether err is ENOSPC or EDQUOT.
func IsDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

func lockPath(path string, flag int) (*os.File, error) {
	file, err := os.OpenFile(path, flag, 0o600)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		if errors.Is(err, syscall.EWOULDBLOCK) {
			err = ErrLocked
		}
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

type fileLocks []*os.File

// Close unlocks explicitly, because a child process shares the descriptors between its fork and its exec.
func (locks fileLocks) Close() (err error) {
	for _, file := range locks {
		err = errors.Join(err, syscall.Flock(int(file.Fd()), syscall.LOCK_UN), file.Close())
	}
	return err
}
