//go:build !linux

package daemon

import "log/slog"

func lockMemory(*slog.Logger) {}
