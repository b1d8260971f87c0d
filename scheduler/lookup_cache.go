package scheduler

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"bifrost.internal/dutyd/internal/core"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/record"
)

// lookupCacheName is the file in the data directory that lets a restart skip the validator lookup. It is never synced,
// because a lookup replaces a missing or damaged one. See journal/restart-time.md.
const lookupCacheName = "validators.cache"

type registryChange struct{ previous, next *dutyset.Registry }

func (s *Scheduler) getLookupCachePath() string {
	return filepath.Join(s.config.DataDir, lookupCacheName)
}

// loadLookupCache confirms the cached validators in the snapshot that the machine starts from.
func (s *Scheduler) loadLookupCache(ctx context.Context, chain record.ChainID) error {
	file, err := os.Open(s.getLookupCachePath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	registry, err := s.snapshot.Load().Registry.ApplyCache(ctx, file, chain)
	if err == nil {
		s.publishSnapshot(core.NewSnapshot(registry))
	}
	return err
}

// offerRegistry is called while the node is ready: duty responses have then confirmed the lookup's public keys.
func (a *actor) offerRegistry() {
	if registry := a.snapshot.Load().Registry; registry != a.offeredRegistry {
		select {
		case a.registriesToCache <- registryChange{a.offeredRegistry, registry}:
			a.offeredRegistry = registry
		default: // A later step offers it again.
		}
	}
}

// maintainLookupCache saves each offered registry that has new lookup results. It also logs err, the result of
// loadLookupCache, because a log handler must not block the actor.
func (a *actor) maintainLookupCache(err error) {
	for a.ctx.Err() == nil {
		if err != nil {
			a.config.Logger.Warn("lookup cache is unusable, which costs a validator lookup at start", "path", a.getLookupCachePath(), "error", err)
		}
		select {
		case change := <-a.registriesToCache:
			if err = nil; !change.next.HasSameCache(change.previous) {
				err = a.saveLookupCache(change.next)
			}
		case <-a.ctx.Done():
		}
	}
}

func (a *actor) saveLookupCache(registry *dutyset.Registry) error {
	path := a.getLookupCachePath()
	file, err := os.OpenFile(path+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	if err := errors.Join(registry.WriteCache(a.ctx, file, record.NewChainID(a.snapshot.Load().Spec)), file.Close()); err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return os.Rename(file.Name(), path)
}
