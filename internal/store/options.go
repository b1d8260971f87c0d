package store

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"bifrost.internal/dutyd/internal/fault"
	"bifrost.internal/dutyd/internal/store/vfs"
)

// Options configures Init and Open.
type Options struct {
	// DataDir holds the records.
	DataDir string
	// RuntimeDir holds the rollback marker and must be outside DataDir. Empty means $RUNTIME_DIRECTORY, or else a
	// private per-user directory in the temporary directory.
	RuntimeDir string
	// InitUptime is the refresh time that Init gives the marker.
	InitUptime time.Duration
	// Faults injects disk faults. It can be nil.
	Faults *fault.Injector
	// FileSystem replaces the host's file system in tests and simulations. It can be nil.
	FileSystem vfs.FileSystem
	// StateContext paces SaveState, and can be nil. Cancelling it fails the write of a large list or set, as a full disk
	// does.
	StateContext context.Context
}

func (o *Options) newFileSystem(ctx context.Context) vfs.FileSystem {
	return vfs.InjectFaults(ctx, cmp.Or[vfs.FileSystem](o.FileSystem, vfs.OS{}), o.Faults)
}

// getRuntimeDirectory returns the marker's directory, and whether other users can write to its parent.
func (o *Options) getRuntimeDirectory() (directory string, hasSharedParent bool) {
	serviceDirectory, _, _ := strings.Cut(os.Getenv("RUNTIME_DIRECTORY"), ":")
	if directory := cmp.Or(o.RuntimeDir, serviceDirectory); directory != "" {
		return directory, false
	}
	return filepath.Join(os.TempDir(), fmt.Sprintf("dutyd-%d", os.Geteuid())), true
}
