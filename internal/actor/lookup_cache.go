package actor

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"math"
	"path/filepath"

	"bifrost.internal/dutyd/internal/core"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/store/vfs"
)

// lookupCacheName is the file in the data directory that lets a restart skip the validator lookup. It is never synced,
// because a lookup replaces a missing or damaged one. See journal/restart-time.md.
const lookupCacheName = "validators.cache"

type lookupCache struct {
	fileSystem vfs.FileSystem
	path       string
	// saved is the registry of the last write, or that of the start.
	saved     *dutyset.Registry
	isWriting bool
}

// loadLookupCache confirms the cached validators in the snapshot that the machine starts from.
func (a *Actor) loadLookupCache() {
	c := &a.lookupCache
	c.fileSystem, c.path = cmp.Or[vfs.FileSystem](a.config.Store.FileSystem, vfs.OS{}), filepath.Join(a.config.Store.DataDir, lookupCacheName)
	c.saved = a.GetSnapshot().Registry
	file, err := c.fileSystem.OpenReader(c.path)
	if err == nil {
		defer file.Close()
		var registry *dutyset.Registry
		if registry, err = c.saved.ApplyCache(a.ctx, io.NewSectionReader(file, 0, math.MaxInt64), a.store.GetChain()); err == nil {
			c.saved = registry
			a.publishSnapshot(core.NewSnapshot(registry))
		}
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		a.runTask(StateQueue, func() continuation {
			a.logCacheError(err)
			return nil
		})
	}
}

func (a *Actor) logCacheError(err error) {
	if err != nil && a.ctx.Err() == nil {
		a.config.Logger.Warn("lookup cache is unusable, which costs a validator lookup at start", "path", a.lookupCache.path, "error", err)
	}
}

// maintainLookupCache saves new lookup results once the node is ready: duty responses have then confirmed their
// public keys.
func (a *Actor) maintainLookupCache() {
	c, snapshot := &a.lookupCache, a.GetSnapshot()
	previous := c.saved
	if c.isWriting || snapshot.Registry == previous || !a.machine.GetStatus().Ready {
		return
	}
	c.saved, c.isWriting = snapshot.Registry, true
	a.runTask(StateQueue, func() continuation {
		if !snapshot.Registry.HasSameCache(previous) && a.ctx.Err() == nil {
			a.logCacheError(a.saveLookupCache(snapshot))
		}
		return func() error {
			c.isWriting = false
			return nil
		}
	})
}

func (a *Actor) saveLookupCache(snapshot *Snapshot) error {
	file, err := a.lookupCache.fileSystem.OpenWriter(a.lookupCache.path)
	if err != nil {
		return err
	}
	return errors.Join(snapshot.Registry.WriteCache(a.ctx, io.NewOffsetWriter(writerAt{file}, 0), record.NewChainID(snapshot.Spec)), file.Close())
}

type writerAt struct{ vfs.Writer }

func (w writerAt) WriteAt(content []byte, offset int64) (int, error) {
	return len(content), w.WriteBuffers(offset, content)
}
