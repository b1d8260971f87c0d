package vfs

import "syscall"

// GetBootID implements FileSystem.
func (OS) GetBootID() (string, error) { return syscall.Sysctl("kern.bootsessionuuid") }
