package operator

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/history"
	"bifrost.internal/dutyd/internal/sim/plan"
	"bifrost.internal/dutyd/internal/sim/runner/shard"
)

// scheduleBackups copies the data directory ahead of each restore, while the daemon runs, as a backup job would.
func (s *Supervisor) scheduleBackups(ctx context.Context) {
	for index, fault := range s.shard.Plan.Faults {
		backupTime := fault.Start - fault.BackupAge
		isOwnRestore := fault.Kind == plan.FaultRestore && !fault.External && fault.HasTarget(s.index)
		if !isOwnRestore || backupTime < s.shard.StartedAt {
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

// listingMargin is the time before a wipe or restore in which no periodic listing starts, since it would
// delay the fault, which lists the directory anyway.
const listingMargin = 15 * time.Second

// ListRecords records the content of the operator's store, and of a standby's. There is none between a wipe and the
// restart.
func (s *Supervisor) ListRecords() error {
	s.dataMutex.RLock()
	defer s.dataMutex.RUnlock()
	entries, err := os.ReadDir(s.getStatePath(""))
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), dataDirectoryName) && err == nil {
			err = s.listDirectory(s.getStatePath(entry.Name()), s.shard.Clock.Now())
		}
	}
	return err
}

// listRecordsPeriodically lists the store twice per retention period, if the run is longer than half of one.
func (s *Supervisor) listRecordsPeriodically(ctx context.Context) {
	config := s.shard.Plan.Scenario
	interval := config.Daemon.Retention / 2
	if interval > config.GetEndTime()-config.GetLaunchTime() {
		return
	}
	for s.shard.Clock.WaitUntil(ctx, s.getNextPeriodicTime(interval)) {
		if !slices.ContainsFunc(s.faults, func(fault plan.Fault) bool {
			remaining := fault.Start - s.shard.Clock.Now()
			isImminent := remaining > 0 && remaining < min(listingMargin, interval/2)
			return fault.Kind.GetTraits().LosesData && !fault.External && isImminent
		}) {
			s.shard.AbortRun(s.ListRecords())
		}
	}
}

func (s *Supervisor) listDirectory(directory string, readAt time.Duration) error {
	listing := history.StoreRead{
		Operator: s.index, ReadAt: readAt, FirstSlot: s.shard.Plan.Scenario.GetFirstListedSlot(readAt),
	}
	var errorOutput bytes.Buffer
	command := s.shard.Processes.NewLowPriorityCommand(s.shard.DaemonPath, "records", "--data-dir", directory)
	command.Env, command.Stderr = s.buildEnvironment(), &errorOutput
	output, err := command.StdoutPipe()
	if err := cmp.Or(err, command.Start()); err != nil {
		return err
	}
	if err := cmp.Or(s.recordStoredEvents(output, listing), output.Close(), command.Wait()); err != nil &&
		!s.isListingErrorInjected(errorOutput.String(), readAt) {
		return fmt.Errorf("dutyd records --data-dir %s: %w: %s", directory, err, errorOutput.Bytes())
	}
	s.shard.Recorder.Append(&listing)
	return nil
}

// isListingErrorInjected reports whether a fault before readAt explains the message of `dutyd records`. A daemon that
// starts on an empty disk can be killed before it creates its store, and injected corruption can persist after a start.
func (s *Supervisor) isListingErrorInjected(message string, readAt time.Duration) bool {
	faults := s.faults.ListStarted(readAt)
	isExpectedLoss := faults.CanLoseStore() && strings.Contains(message, "has no store")
	isExpectedCorruption := faults.HasKind(plan.FaultCorrupt) && strings.Contains(message, "corrupt")
	return isExpectedLoss || isExpectedCorruption
}

func (s *Supervisor) recordStoredEvents(output io.Reader, listing history.StoreRead) error {
	lines := bufio.NewScanner(output)
	lines.Buffer(nil, shard.MaxEventSize)
	for lines.Scan() {
		var event duty.Event
		if err := event.UnmarshalJSON(lines.Bytes()); err != nil {
			return err
		}
		if event.Slot >= listing.FirstSlot {
			s.shard.Recorder.Append(history.NewStored(s.index, listing.ReadAt, &event, s.shard.Clock.GetGenesisTime()))
		}
	}
	return lines.Err()
}
