package operator

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"bifrost.internal/dutyd/internal/sim/scenario"
)

// scheduleBackups copies the data directory ahead of each restore, while the daemon runs, as a backup job would.
func (s *Supervisor) scheduleBackups(ctx context.Context) {
	for index, fault := range s.shard.Plan.Faults {
		backupTime := fault.Start - fault.BackupAge
		if fault.Kind != scenario.FaultRestore || fault.External || !fault.HasTarget(s.index) || backupTime < s.shard.StartedAt {
			continue
		}
		s.tasks.Go(func() {
			if s.shard.Clock.WaitUntil(ctx, backupTime) {
				s.dataMutex.RLock()
				defer s.dataMutex.RUnlock()
				// A file that is pruned during the copy leaves an incomplete backup, which is also a valid fault.
				s.reportError(ignoreMissingFile(os.CopyFS(s.getBackupPath(index), os.DirFS(s.getStatePath(dataDirectoryName)))))
			}
		})
	}
}

// replaceDataDirectory installs the fault's backup, or nothing if it has none. The old directory is listed
// in the background, so that the listing does not delay the restart.
func (s *Supervisor) replaceDataDirectory(faultIndex int) error {
	s.dataMutex.Lock()
	defer s.dataMutex.Unlock()
	dataDirectory, lostDirectory := s.getStatePath(dataDirectoryName), s.getStatePath(fmt.Sprintf("lost-%d", faultIndex))
	if err := os.Rename(dataDirectory, lostDirectory); err != nil {
		return err
	}
	readAt := s.shard.Clock.Now()
	s.tasks.Go(func() {
		s.reportError(errors.Join(s.listDirectory(lostDirectory, readAt), os.RemoveAll(lostDirectory)))
	})
	return ignoreMissingFile(os.Rename(s.getBackupPath(faultIndex), dataDirectory))
}

func ignoreMissingFile(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
