package store

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/core/miss"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/store/codec"
)

const (
	// assignmentFileSlots is the range of the gaps' end slots that share a file. An assignment of one slot has about
	// 150 bytes, so in a crash loop a file for each would occupy 30 times its size.
	assignmentFileSlots  = 256
	assignmentNameFormat = "%d.assignments"
	// assignmentHeaderSize holds a miss.Key and the length of the block that follows.
	assignmentHeaderSize = 5*8 + codec.ChecksumSize
)

// assignmentFile is the slot after the last one in which a gap of the file can end.
type assignmentFile duty.Slot

func getAssignmentFile(gapEndSlot duty.Slot) assignmentFile {
	return assignmentFile((gapEndSlot/assignmentFileSlots + 1) * assignmentFileSlots)
}

func (f assignmentFile) getName() string { return fmt.Sprintf(assignmentNameFormat, uint64(f)) }

func parseAssignmentName(name string) (file assignmentFile, isValid bool) {
	var endSlot uint64
	_, err := fmt.Sscanf(name, assignmentNameFormat, &endSlot)
	return assignmentFile(endSlot), err == nil && assignmentFile(endSlot).getName() == name
}

// assignmentEntry locates the block of one assignment.
type assignmentEntry struct {
	miss.Key
	offset, length int64
}

// scanAssignments returns the entries before the first torn or corrupt header, and the offset after them.
func (r *fileReader) scanAssignments() (entries []assignmentEntry, endOffset int64) {
	for {
		d := codec.NewBlockDecoder(r.readBytes(endOffset, assignmentHeaderSize))
		key := miss.Key{
			FirstSlot: duty.Slot(d.ReadUint64()), EndSlot: duty.Slot(d.ReadUint64()), GapEndSlot: duty.Slot(d.ReadUint64()),
			Endpoint: dutyset.Endpoint(d.ReadUint64()),
		}
		offset, length := endOffset+assignmentHeaderSize, d.ReadUint64()
		if d.CheckComplete() != nil || length > uint64(r.size-offset) {
			return entries, endOffset
		}
		entries = append(entries, assignmentEntry{key, offset, int64(length)})
		endOffset = offset + int64(length)
	}
}

// readAssignment returns the last assignment that matches query, or nil.
func (d *dataDirectory) readAssignment(query assignmentQuery) (assignment *miss.Assignment, err error) {
	err = d.readFile(getAssignmentFile(query.gapEndSlot).getName(), func(reader *fileReader) (err error) {
		entries, _ := reader.scanAssignments()
		for _, entry := range slices.Backward(entries) {
			if query.matchesKey(entry.Key) {
				assignment, err = decodeAssignment(entry.Key, reader.readBytes(entry.offset, entry.length))
				break
			}
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return assignment, nil
}

// appendAssignment makes assignment durable after the readable entries of its file. After an error it truncates the
// entry, so that retries do not grow the file.
func (d *dataDirectory) appendAssignment(assignment *miss.Assignment) error {
	name := getAssignmentFile(assignment.GapEndSlot).getName()
	var offset int64
	if err := d.readFile(name, func(reader *fileReader) error {
		_, offset = reader.scanAssignments()
		return nil
	}); ignoreMissing(err) != nil {
		return err
	}
	writer, err := d.openWriter(name)
	if err != nil {
		return err
	}
	d.setOwned(name, true)
	key, block := assignment.Key, encodeAssignment(assignment)
	header := codec.AppendUint64s(nil, uint64(key.FirstSlot), uint64(key.EndSlot), uint64(key.GapEndSlot),
		uint64(key.Endpoint), uint64(len(block)))
	if err = writer.WriteBuffers(offset, codec.AppendChecksum(header, 0), block); err == nil {
		err = errors.Join(writer.Sync(), d.syncEntries())
	}
	if err != nil {
		err = errors.Join(err, writer.Truncate(offset))
	}
	return errors.Join(err, writer.Close())
}

// removeLaterAssignments truncates the assignments that follow the recovered checkpoint, after damage to the logs. They
// rely on records that can be lost, and would apply to the next gap if that ends in the same slot. An error is left to
// the first commit, which reports the state of the disk.
func (r *recovery) removeLaterAssignments() {
	var lastSlot duty.Slot
	for _, s := range r.catalog.segments {
		if r.checkpointSegment != nil && s.Number <= r.checkpointSegment.Number && !s.Slots.IsEmpty() {
			lastSlot = max(lastSlot, s.Slots.Last)
		}
	}
	for _, file := range slices.Sorted(maps.Keys(r.catalog.assignments.files)) {
		if duty.Slot(file) > lastSlot {
			_ = r.catalog.directory.truncateAssignments(file, lastSlot)
		}
	}
}

// truncateAssignments keeps the entries before the first one whose gap ends after lastSlot.
func (d *dataDirectory) truncateAssignments(file assignmentFile, lastSlot duty.Slot) error {
	return d.readFile(file.getName(), func(reader *fileReader) error {
		entries, length := reader.scanAssignments()
		if index := slices.IndexFunc(entries, func(e assignmentEntry) bool { return e.GapEndSlot > lastSlot }); index >= 0 {
			length = entries[index].offset - assignmentHeaderSize
		}
		writer, err := d.openWriter(file.getName())
		if err != nil {
			return err
		}
		return errors.Join(writer.Truncate(length), writer.Close())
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
