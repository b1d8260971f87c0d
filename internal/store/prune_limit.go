package store

import (
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/store/vfs"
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

// listPruneLimits has more than one element only while the limit is being raised.
func (d *dataDirectory) listPruneLimits() (limits []duty.Slot, err error) {
	files, err := d.listFiles()
	for _, file := range files {
		var limit uint64
		_, scanErr := fmt.Sscanf(file.Name, pruneLimitNameFormat, &limit)
		if scanErr == nil && getPruneLimitName(duty.Slot(limit)) == file.Name {
			limits = append(limits, duty.Slot(limit))
		}
	}
	return limits, err
}

// mayBePruned reports whether pruning explains the absence of a file whose slots all precede endSlot. Call it after
// finding the file missing, because a running node raises the limit before it deletes. Any file can be pruned in a
// store without a limit, as release 0.4.0 leaves it.
func (d *dataDirectory) mayBePruned(endSlot duty.Slot) bool {
	limits, err := d.listPruneLimits()
	for _, limit := range limits {
		if endSlot <= limit {
			return true
		}
	}
	return len(limits) == 0 && err == nil
}

// raisePruneLimit makes a limit of at least pruneBefore durable. Only Maintain calls it.
func (s *Store) raisePruneLimit(pruneBefore duty.Slot) error {
	limit := (min(pruneBefore, math.MaxInt64) + pruneLimitSlots - 1) / pruneLimitSlots * pruneLimitSlots
	if s.pruneLimit != nil && *s.pruneLimit >= limit {
		return nil
	}
	limits, err := s.directory.listPruneLimits()
	if err != nil {
		return err
	}
	if len(limits) > 0 {
		limit = max(limit, slices.Max(limits))
	}
	if !slices.Contains(limits, limit) {
		err = s.directory.writeFile(getPruneLimitName(limit), func(io.Writer) error { return nil })
	}
	if vfs.IsDiskFull(err) { // The commits report that, and the next call tries again.
		return nil
	}
	if err = errors.Join(err, s.directory.syncEntries()); err != nil {
		return err
	}
	s.pruneLimit = &limit
	for _, earlier := range limits {
		if earlier < limit {
			err = errors.Join(err, s.directory.removeFile(getPruneLimitName(earlier)))
		}
	}
	return err
}
