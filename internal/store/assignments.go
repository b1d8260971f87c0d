package store

import (
	"errors"
	"maps"
	"slices"
	"sync"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/core/miss"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/record"
)

// assignmentIndex lists the assignments of a data directory. It is safe for concurrent use.
type assignmentIndex struct {
	// writeMutex serializes the changes of the files.
	writeMutex sync.Mutex

	// mutex guards the fields below. It is never held during I/O.
	mutex sync.Mutex
	// files has the length up to which each file must be readable. It is zero if that is unknown.
	files map[assignmentFile]int64
	// unsaved is in the order of addition.
	unsaved []*miss.Assignment
	// recent holds each endpoint's assignment that was read last, and then that of the settings.
	recent [dutyset.EndpointCount + 1]*miss.Assignment
}

// assignmentQuery selects the assignment of one slot of a gap.
type assignmentQuery struct {
	endpoint         dutyset.Endpoint
	slot, gapEndSlot duty.Slot
}

func (q assignmentQuery) matchesKey(key miss.Key) bool {
	hasSlot := key.FirstSlot <= q.slot && q.slot < key.EndSlot
	return key.Endpoint == q.endpoint && key.GapEndSlot == q.gapEndSlot && hasSlot
}

func (x *assignmentIndex) runLocked(access func()) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	access()
}

func (x *assignmentIndex) addFile(file assignmentFile) {
	x.runLocked(func() {
		if x.files == nil {
			x.files = map[assignmentFile]int64{}
		}
		if _, isListed := x.files[file]; !isListed {
			x.files[file] = 0
		}
	})
}

func (x *assignmentIndex) getDurableLength(file assignmentFile) (length int64) {
	x.runLocked(func() { length = x.files[file] })
	return length
}

func (x *assignmentIndex) setDurableLength(file assignmentFile, length int64) {
	x.addFile(file)
	x.runLocked(func() { x.files[file] = length })
}

// listChangedLengths returns the durable lengths that differ from committed, or nil.
func (x *assignmentIndex) listChangedLengths(committed map[duty.Slot]int64) (changed map[duty.Slot]int64) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	compareLength := func(slot duty.Slot) {
		if length := x.files[assignmentFile(slot)]; length != committed[slot] {
			if changed == nil {
				changed = map[duty.Slot]int64{}
			}
			changed[slot] = length
		}
	}
	for file := range x.files {
		compareLength(duty.Slot(file))
	}
	for slot := range committed {
		compareLength(slot)
	}
	return changed
}

// findInMemory returns the assignment if it is in memory, and whether it may exist.
func (x *assignmentIndex) findInMemory(query assignmentQuery) (found *miss.Assignment, mayExist bool) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for _, assignment := range slices.Concat(x.recent[:], x.unsaved) {
		if assignment != nil && query.matchesKey(assignment.Key) {
			found = assignment
		}
	}
	_, hasFile := x.files[getAssignmentFile(query.gapEndSlot)]
	return found, found != nil || hasFile
}

// loadAssignment returns nil if the slot of gap has none. The error is codec.ErrCorrupt if damage may hide it.
func (c *catalog) loadAssignment(endpoint dutyset.Endpoint, slot duty.Slot, gap miss.Gap) (*miss.Assignment, error) {
	query := assignmentQuery{endpoint, slot, gap.EndSlot}
	assignment, mayExist := c.assignments.findInMemory(query)
	if assignment != nil || !mayExist {
		return assignment, nil
	}
	assignment, err := c.readAssignment(query)
	if assignment != nil {
		c.assignments.runLocked(func() { c.assignments.recent[min(endpoint, dutyset.EndpointCount)] = assignment })
	}
	return assignment, err
}

// LoadAssignmentKeys returns the keys of the assignments of the gaps that end after firstSlot, and those of these gaps
// that began with list. It skips what it cannot read, which a replay reports. It must precede the writers.
func (s *Store) LoadAssignmentKeys(firstSlot duty.Slot, list record.ListID) (keys []miss.Key, gaps []miss.Gap) {
	for _, file := range slices.Sorted(maps.Keys(s.catalog.assignments.files)) {
		if duty.Slot(file) <= firstSlot {
			continue
		}
		_ = s.catalog.readAssignmentFile(file, func(reader *fileReader, durableLength int64) error {
			entries, _, err := reader.scanAssignments(file, durableLength)
			for _, entry := range entries {
				if entry.GapEndSlot <= firstSlot || err != nil {
					continue
				}
				keys = append(keys, entry.Key)
				if entry.Endpoint != miss.SettingsEndpoint {
					continue
				}
				settings, err := decodeAssignment(entry.Key, reader.readBytes(entry.offset, entry.length))
				if err == nil && settings.Settings.List == list {
					gaps = append(gaps, miss.Gap{FirstSlot: entry.FirstSlot, EndSlot: entry.EndSlot})
				}
			}
			return err
		})
	}
	return keys, gaps
}

// AddAssignment makes assignment readable. It performs no I/O: SaveAssignments or Maintain writes it.
func (s *Store) AddAssignment(assignment *miss.Assignment) {
	x := &s.catalog.assignments
	x.runLocked(func() {
		x.unsaved = append(x.unsaved, assignment)
		clear(x.recent[:])
	})
}

// SaveAssignments makes the added assignments durable.
func (s *Store) SaveAssignments() error {
	return s.runWriter(func() error { return s.maintainAssignments(0) })
}

// maintainAssignments deletes the files whose gaps all end by pruneBefore, and writes the unsaved assignments. It does
// nothing while another call is in progress.
func (s *Store) maintainAssignments(pruneBefore duty.Slot) (err error) {
	x := &s.catalog.assignments
	if !x.writeMutex.TryLock() {
		return nil
	}
	defer x.writeMutex.Unlock()
	var files []assignmentFile
	var unsaved []*miss.Assignment
	x.runLocked(func() {
		x.unsaved = slices.DeleteFunc(x.unsaved, func(a *miss.Assignment) bool { return a.EndSlot <= pruneBefore })
		files = slices.Sorted(maps.Keys(x.files))
		unsaved = slices.Clone(x.unsaved)
	})
	for _, file := range files {
		if duty.Slot(file) <= pruneBefore {
			err = errors.Join(err, s.removeAssignmentFile(file))
		}
	}
	for _, assignment := range unsaved {
		x.addFile(getAssignmentFile(assignment.GapEndSlot))
		if writeErr := s.catalog.appendAssignment(assignment); writeErr != nil {
			return errors.Join(err, writeErr)
		}
		x.runLocked(func() { x.unsaved = slices.Delete(x.unsaved, 0, 1) })
	}
	return err
}

func (s *Store) removeAssignmentFile(file assignmentFile) error {
	if err := s.directory.removeFile(file.getName()); err != nil {
		return err
	}
	x := &s.catalog.assignments
	x.runLocked(func() {
		delete(x.files, file)
		clear(x.recent[:])
	})
	return nil
}
