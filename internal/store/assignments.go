package store

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/core/miss"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/store/codec"
)

// assignmentNameFormat holds the fields of a miss.Key.
const assignmentNameFormat = "%d-%d-%d-%d.assignment"

func getAssignmentName(key miss.Key) string {
	return fmt.Sprintf(assignmentNameFormat, key.FirstSlot, key.EndSlot, key.GapEndSlot, uint8(key.Endpoint))
}

func parseAssignmentName(name string) (key miss.Key, isValid bool) {
	_, err := fmt.Sscanf(name, assignmentNameFormat, &key.FirstSlot, &key.EndSlot, &key.GapEndSlot, &key.Endpoint)
	return key, err == nil && getAssignmentName(key) == name && key.FirstSlot < key.EndSlot
}

// assignmentIndex lists the assignments of a data directory. It is safe for concurrent use.
type assignmentIndex struct {
	// writeMutex serializes the changes of the files.
	writeMutex sync.Mutex

	// mutex guards the fields below. It is never held during I/O.
	mutex sync.Mutex
	// unsaved has each assignment's key. Its value is nil once the file is written.
	unsaved map[miss.Key]*miss.Assignment
	// recent holds each endpoint's assignment that was read last.
	recent [dutyset.EndpointCount]*miss.Assignment
}

// setEntry adds key. unsaved is nil if its file exists.
func (x *assignmentIndex) setEntry(key miss.Key, unsaved *miss.Assignment) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.unsaved == nil {
		x.unsaved = map[miss.Key]*miss.Assignment{}
	}
	x.unsaved[key] = unsaved
	clear(x.recent[:])
}

// findEntry returns the key for a slot of gap, and its assignment if that is in memory.
func (x *assignmentIndex) findEntry(
	endpoint dutyset.Endpoint, slot duty.Slot, gap miss.Gap,
) (miss.Key, *miss.Assignment, bool) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	var found miss.Key
	for key := range x.unsaved {
		hasSlot := key.FirstSlot <= slot && slot < key.EndSlot
		if key.Endpoint == endpoint && key.GapEndSlot == gap.EndSlot && hasSlot {
			found = key
		}
	}
	if recent := x.recent[endpoint]; recent != nil && recent.Key == found {
		return found, recent, true
	}
	return found, x.unsaved[found], found != miss.Key{}
}

// loadAssignment returns nil if the slot of gap has none, or if its file is damaged or deleted.
func (c *catalog) loadAssignment(endpoint dutyset.Endpoint, slot duty.Slot, gap miss.Gap) (*miss.Assignment, error) {
	key, assignment, isFound := c.assignments.findEntry(endpoint, slot, gap)
	if assignment != nil || !isFound {
		return assignment, nil
	}
	err := c.directory.readFile(getAssignmentName(key), func(reader *fileReader) (err error) {
		assignment, err = decodeAssignment(key, reader.readBytes(0, reader.size))
		return err
	})
	if err != nil {
		return nil, ignoreCorruption(err)
	}
	c.assignments.mutex.Lock()
	defer c.assignments.mutex.Unlock()
	c.assignments.recent[endpoint] = assignment
	return assignment, nil
}

// AddAssignment makes assignment readable. It performs no I/O: SaveAssignments or Maintain writes it.
func (s *Store) AddAssignment(assignment *miss.Assignment) {
	s.catalog.assignments.setEntry(assignment.Key, assignment)
}

// SaveAssignments makes the added assignments durable.
func (s *Store) SaveAssignments() error {
	return s.runWriter(func() error { return s.maintainAssignments(0) })
}

// maintainAssignments deletes the assignments that end by pruneBefore, and writes the unsaved ones. It does nothing
// while another call is in progress.
func (s *Store) maintainAssignments(pruneBefore duty.Slot) (err error) {
	x := &s.catalog.assignments
	if !x.writeMutex.TryLock() {
		return nil
	}
	defer x.writeMutex.Unlock()
	x.mutex.Lock()
	entries := maps.Clone(x.unsaved)
	x.mutex.Unlock()
	maps.DeleteFunc(entries, func(key miss.Key, unsaved *miss.Assignment) bool {
		return unsaved == nil && key.EndSlot > pruneBefore
	})
	var names []string
	for key := range entries {
		names = append(names, getAssignmentName(key))
	}
	slices.Sort(names) // A simulation needs a deterministic order.
	var written []miss.Key
	for _, name := range names {
		if key, _ := parseAssignmentName(name); key.EndSlot <= pruneBefore {
			err = errors.Join(err, s.removeAssignment(key))
		} else if writeErr := s.writeAssignment(entries[key]); writeErr != nil {
			err = errors.Join(err, writeErr)
		} else {
			written = append(written, key)
		}
	}
	if len(written) > 0 {
		if syncErr := s.directory.syncEntries(); syncErr != nil {
			return errors.Join(err, syncErr)
		}
	}
	for _, key := range written {
		x.setEntry(key, nil)
	}
	return err
}

func (s *Store) removeAssignment(key miss.Key) error {
	if err := s.directory.removeFile(getAssignmentName(key)); err != nil {
		return err
	}
	x := &s.catalog.assignments
	x.mutex.Lock()
	defer x.mutex.Unlock()
	delete(x.unsaved, key)
	clear(x.recent[:])
	return nil
}

func (s *Store) writeAssignment(assignment *miss.Assignment) error {
	return s.directory.writeFile(getAssignmentName(assignment.Key), func(writer io.Writer) error {
		_, err := writer.Write(encodeAssignment(assignment))
		return err
	})
}

// encodeAssignment returns one block: the root, HistorySlot, the unresolved clusters and all clusters as sorted
// sequences, and for each slot a sequence of validators and a column of indices into those clusters.
func encodeAssignment(assignment *miss.Assignment) []byte {
	var clusters []record.ClusterKey
	for _, rows := range assignment.Rows {
		if rows != nil {
			clusters = append(clusters, rows.Clusters...)
		}
	}
	clusters = slices.Compact(slices.Sorted(slices.Values(clusters)))
	buffer := codec.AppendUvarints(slices.Clone(assignment.Root[:]), uint64(assignment.HistorySlot))
	buffer = codec.AppendDeltas(codec.AppendDeltas(buffer, assignment.UnresolvedClusters), clusters)
	for _, rows := range assignment.Rows {
		if rows == nil {
			rows = &record.Rows{}
		}
		positions := make([]uint64, rows.Len())
		for rowIndex, cluster := range rows.Clusters {
			position, _ := slices.BinarySearch(clusters, cluster)
			positions[rowIndex] = uint64(position)
		}
		buffer = codec.AppendColumn(codec.AppendDeltas(buffer, rows.Validators), positions)
	}
	return codec.AppendChecksum(buffer, 0)
}

func decodeAssignment(key miss.Key, block []byte) (*miss.Assignment, error) {
	d, assignment := codec.NewBlockDecoder(block), &miss.Assignment{Key: key}
	d.ReadBytes(assignment.Root[:])
	assignment.HistorySlot = duty.Slot(d.ReadUvarint())
	assignment.UnresolvedClusters = codec.ReadDeltas[record.ClusterKey](d)
	clusters := codec.ReadDeltas[record.ClusterKey](d)
	for slot := key.FirstSlot; slot < key.EndSlot && d.GetError() == nil; slot++ {
		rows := &record.Rows{Validators: codec.ReadDeltas[duty.ValidatorIndex](d)}
		positions := d.ReadColumn(rows.Len())
		for rowIndex := 0; rowIndex < rows.Len() && d.GetError() == nil; rowIndex++ {
			if position := positions.GetValue(rowIndex); d.RequireCondition(position < uint64(len(clusters))) {
				rows.Clusters = append(rows.Clusters, clusters[position])
			}
		}
		if rows.Len() == 0 {
			rows = nil
		}
		assignment.Rows = append(assignment.Rows, rows)
	}
	return assignment, d.CheckComplete()
}
