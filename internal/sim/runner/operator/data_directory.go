package operator

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"

	"bifrost.internal/dutyd/internal/sim/plan"
)

// scheduleBackups copies the data directory ahead of each restore, while the daemon runs, as a backup job would.
func (s *Supervisor) scheduleBackups(ctx context.Context) {
	for index, fault := range s.shard.Plan.Faults {
		backupTime := fault.Start - fault.BackupAge
		if fault.Kind != plan.FaultRestore || fault.External || !fault.HasTarget(s.index) || backupTime < s.shard.StartedAt {
			continue
		}
		s.tasks.Go(func() {
			if s.shard.Clock.WaitUntil(ctx, backupTime) {
				s.dataMutex.RLock()
				defer s.dataMutex.RUnlock()
				// A file that is pruned during the copy leaves an incomplete backup, which is also a valid fault.
				s.shard.AbortRun(ignoreMissingFile(os.CopyFS(s.getBackupPath(index), os.DirFS(s.getDataDirectory(primaryHost)))))
			}
		})
	}
}

// replaceDataDirectory installs the directory at replacement on h, or nothing if there is none. The old directory is
// listed in the background, so that the listing does not delay the restart.
func (s *Supervisor) replaceDataDirectory(h host, replacement string) error {
	s.dataMutex.Lock()
	defer s.dataMutex.Unlock()
	readAt := s.shard.Clock.Now()
	dataDirectory, lostDirectory := s.getDataDirectory(h), s.getStatePath(fmt.Sprintf("lost-%d", readAt))
	if err := os.Rename(dataDirectory, lostDirectory); err == nil {
		s.tasks.Go(func() {
			s.shard.AbortRun(errors.Join(s.listDirectory(lostDirectory, readAt), os.RemoveAll(lostDirectory)))
		})
	} else if ignoreMissingFile(err) != nil {
		return err
	}
	return ignoreMissingFile(os.Rename(replacement, dataDirectory))
}

// writeCorruptCopy copies the primary's data directory to destination, and inverts one bit of each file.
func (s *Supervisor) writeCorruptCopy(destination string, random *rand.Rand) error {
	if err := os.CopyFS(destination, os.DirFS(s.getDataDirectory(primaryHost))); err != nil {
		return ignoreMissingFile(err)
	}
	return filepath.WalkDir(destination, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		plan.CorruptContent(random, content)
		return os.WriteFile(path, content, 0)
	})
}

func ignoreMissingFile(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
