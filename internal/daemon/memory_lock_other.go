//go:build !linux

package daemon

import "log/slog"

// LockMemory does nothing on this platform.
func LockMemory(*slog.Logger) {}
