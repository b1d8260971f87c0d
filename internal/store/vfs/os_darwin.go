package vfs

import "syscall"

// GetBootID implements FileSystem.
func (OS) GetBootID() (string, error) { return syscall.Sysctl("kern.bootsessionuuid") }

// syncData uses F_FULLFSYNC.
func (f osFile) syncData() error { return f.File.Sync() }

// isInMemory is false because macOS mounts no tmpfs by default.
func isInMemory(*syscall.Statfs_t) bool { return false }
