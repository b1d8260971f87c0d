package store

import (
	"context"
	"errors"
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/store/vfs"
)

// HasIdleStore reports whether the data directory has a store that no process holds. It takes the lock only once
// there is a log, so it cannot make a concurrent Init fail.
func HasIdleStore(options Options) (bool, error) {
	s, err := newStore(context.Background(), &options)
	if err != nil {
		return false, err
	}
	entries, err := s.directory.listFiles()
	hasLog := slices.ContainsFunc(entries, func(entry vfs.FileInfo) bool {
		_, isSegmentFile := parseFileName(entry.Name)
		return isSegmentFile
	})
	if !hasLog {
		return false, ignoreMissing(err)
	}
	return errors.Is(s.directory.lockEmptyDirectory(), duty.ErrStoreExists), s.directory.releaseLock()
}
