package vfs

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
)

// LockFileName is the empty file whose lock excludes other hosts.
const LockFileName = "lock"

// LockDirectory implements FileSystem with two flocks. That of the directory excludes release 0.1.0 and survives a
// deletion of the lock file, but NFS keeps it local to each host. NFS sends that of a writable file to the server.
func (OS) LockDirectory(path string) (Directory, error) {
	root, err := os.OpenRoot(path)
	if err != nil {
		return nil, err
	}
	d := &osDirectory{root: root}
	if err := d.acquireLocks(); err != nil {
		return nil, errors.Join(d.resolveError(err), d.Close())
	}
	return d, nil
}

// IsDiskFull reports whether err is ENOSPC or EDQUOT.
func IsDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

type osDirectory struct {
	root *os.Root
	info fs.FileInfo
	// lockedFiles starts with the directory itself.
	lockedFiles []*os.File
	// isReadOnly is true if the mount was read-only at the lock.
	isReadOnly bool
}

func (d *osDirectory) acquireLocks() (err error) {
	d.info, err = d.root.Stat(".")
	if err != nil {
		return err
	}
	if err := d.lockFile(".", os.O_RDONLY); err != nil {
		return err
	}
	err = d.lockFile(LockFileName, os.O_RDWR|os.O_CREATE)
	d.isReadOnly = errors.Is(err, syscall.EROFS)
	if d.isReadOnly { // Slots and queries need no write, and the volume can become writable.
		err = d.lockFile(LockFileName, os.O_RDONLY)
	}
	// The file is missing, so no other host holds its lock, and pruning must be able to free space.
	if IsDiskFull(err) || d.isReadOnly && errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (d *osDirectory) lockFile(name string, flag int) error {
	file, err := d.root.OpenFile(name, flag, 0o600)
	if err != nil {
		return err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		if errors.Is(err, syscall.EWOULDBLOCK) {
			err = ErrLocked
		}
		return errors.Join(err, file.Close())
	}
	d.lockedFiles = append(d.lockedFiles, file)
	return nil
}

// resolveError adds the directory to the path in an error of os.Root, which has only the file's name.
func (d *osDirectory) resolveError(err error) error {
	if pathErr, ok := errors.AsType[*fs.PathError](err); ok && filepath.IsLocal(pathErr.Path) {
		pathErr.Path = filepath.Join(d.root.Name(), pathErr.Path)
	}
	return err
}

func (d *osDirectory) IsAtPath() (bool, error) {
	info, err := os.Stat(d.root.Name())
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	// A writable mount of the same volume has the same inode, and root stays on the read-only one.
	if d.isReadOnly && unix.Access(d.root.Name(), unix.W_OK) == nil {
		return false, nil
	}
	return err == nil && os.SameFile(info, d.info), err
}

func (d *osDirectory) OpenWriter(name string, mustCreate bool) (Writer, error) {
	flag := os.O_WRONLY | os.O_CREATE
	if mustCreate {
		flag |= os.O_EXCL
	}
	file, err := d.root.OpenFile(name, flag, 0o600)
	if err != nil {
		return nil, d.resolveError(err)
	}
	return osFile{file}, nil
}

func (d *osDirectory) RemoveFile(name string) error { return d.resolveError(d.root.Remove(name)) }

func (d *osDirectory) Sync() error { return d.lockedFiles[0].Sync() }

// Close unlocks explicitly, because a child process shares the descriptors between its fork and its exec.
func (d *osDirectory) Close() (err error) {
	for _, file := range slices.Backward(d.lockedFiles) {
		err = errors.Join(err, syscall.Flock(int(file.Fd()), syscall.LOCK_UN), file.Close())
	}
	return errors.Join(err, d.root.Close())
}
