package store

import (
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"bifrost.internal/dutyd/duty"
)

const (
	// pruneLimitNameFormat names an empty file, which needs no free block. Pruning has deleted only files whose slots
	// all precede the slot in its name, so any other missing file is damage.
	pruneLimitNameFormat = "%d.pruned"
	// pruneLimitSlots is the step of that slot. Each step costs one sync of the directory.
	pruneLimitSlots = 32
)

func getPruneLimitName(limit duty.Slot) string {
	return fmt.Sprintf(pruneLimitNameFormat, uint64(limit))
}

// parsePruneLimits returns the limits among names. There are two only while the limit is being raised.
func parsePruneLimits(names []string) (limits []duty.Slot) {
	for _, name := range names {
		var limit uint64
		_, err := fmt.Sscanf(name, pruneLimitNameFormat, &limit)
		if err == nil && getPruneLimitName(duty.Slot(limit)) == name {
			limits = append(limits, duty.Slot(limit))
		}
	}
	return limits
}

// mayBePruned reports whether pruning explains the absence of a file whose slots all precede endSlot. Call it after
// finding the file missing, because a running node raises the limit before it deletes. Any file can be pruned in a
// store without a limit, as a disk fault leaves it, or with a stale one.
func (d *dataDirectory) mayBePruned(endSlot duty.Slot) bool {
	files, err := d.listFiles()
	names := make([]string, len(files))
	for index, file := range files {
		names[index] = file.Name
	}
	limits := parsePruneLimits(names)
	if err != nil || len(limits) == 0 || endSlot <= slices.Max(limits) {
		return err == nil
	}
	m, _ := readManifest(d) // The zero value after an error keeps the limit valid.
	return m.isPruneLimitStale()
}

func (m *manifest) isPruneLimitStale() bool { return m.sequence > 0 && !m.RaisesPruneLimit }

// loadPruneLimit deletes a stale limit, which the next manifest would make valid. Without a limit, the missing logs
// before the oldest one count as pruned, because the earlier process can have had a shorter retention.
func (s *Store) loadPruneLimit(m *manifest) {
	limits := parsePruneLimits(s.directory.listOwnedNames())
	if len(limits) > 0 && !m.isPruneLimitStale() {
		return
	}
	for _, limit := range limits {
		_ = s.directory.removeFile(getPruneLimitName(limit)) // raisePruneLimit tries again, and returns the error.
	}
	for _, oldest := range s.catalog.selectSegments(func(candidate *segment) bool { return !candidate.Slots.IsEmpty() }) {
		if s.directory.isOwned(fileID{oldest.Number, logFile}.getName()) {
			return
		}
		s.minPruneLimit = max(s.minPruneLimit, oldest.Slots.Last+1)
	}
}

// raisePruneLimit makes a limit of at least pruneBefore durable. If the disk refuses that, it deletes the present limit,
// which needs no space, and the next call tries again. Only Maintain calls it, and prunes only after a nil result.
func (s *Store) raisePruneLimit(pruneBefore duty.Slot) (err error) {
	pruneBefore = max(pruneBefore, s.minPruneLimit)
	limit := (min(pruneBefore, math.MaxInt64) + pruneLimitSlots - 1) / pruneLimitSlots * pruneLimitSlots
	if s.pruneLimit != nil && *s.pruneLimit >= limit {
		return nil
	}
	limits := parsePruneLimits(s.directory.listOwnedNames())
	limit = slices.Max(append(limits, limit))
	isRaised := slices.Contains(limits, limit) ||
		s.directory.writeFile(getPruneLimitName(limit), func(io.Writer) error { return nil }) == nil
	if isRaised && s.directory.syncEntries() == nil {
		s.pruneLimit = &limit
	}
	for _, earlier := range limits {
		if earlier < limit {
			err = errors.Join(err, s.directory.removeFile(getPruneLimitName(earlier)))
		}
	}
	return err
}
