package vfs

import "syscall"

// GetBootID implements FileSystem.
func (OS) GetBootID() (string, error) { return syscall.Sysctl("kern.bootsessionuuid") }

// syncData uses F_FULLFSYNC.
func (f osFile) syncData() error { return f.File.Sync() }
