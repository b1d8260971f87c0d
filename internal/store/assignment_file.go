package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"time"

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

// scanAssignments returns the entries with a valid header, and the offset of the next one. A last entry that is cut off or
// torn is a write that has not returned, unless it starts before durableLength. The error is codec.ErrCorrupt if the
// file has other bytes.
func (r *fileReader) scanAssignments(
	file assignmentFile, durableLength int64,
) (entries []assignmentEntry, endOffset int64, err error) {
	isTorn := false // The bytes from endOffset on have a torn header.
	for offset := int64(0); offset+assignmentHeaderSize <= r.size && r.readErr == nil; {
		d := codec.NewBlockDecoder(r.readBytes(offset, assignmentHeaderSize))
		key := miss.Key{
			FirstSlot: duty.Slot(d.ReadUint64()), EndSlot: duty.Slot(d.ReadUint64()), GapEndSlot: duty.Slot(d.ReadUint64()),
			Endpoint: dutyset.Endpoint(d.ReadUint64()),
		}
		blockOffset, length := offset+assignmentHeaderSize, d.ReadUint64()
		switch {
		case d.CheckComplete() != nil || getAssignmentFile(key.GapEndSlot) != file:
			if offset == endOffset {
				isTorn = r.mayBeTorn(offset, assignmentHeaderSize, durableLength)
			}
			if !isTorn {
				endOffset, err = r.size, codec.ErrCorrupt
			}
			offset++
			continue
		case length > uint64(r.size-blockOffset), r.isLastBlockTorn(blockOffset, int64(length), durableLength):
			endOffset, offset = offset, r.size
		default:
			entries = append(entries, assignmentEntry{key, blockOffset, int64(length)})
			offset = blockOffset + int64(length)
			endOffset = offset
		}
		if isTorn { // A valid header follows, so those bytes were once synced.
			isTorn, err = false, codec.ErrCorrupt
		}
	}
	if endOffset < durableLength {
		return entries, durableLength, codec.ErrCorrupt
	}
	return entries, endOffset, err
}

// mayBeTorn reports whether a power loss explains the length invalid bytes at offset. No commit of release 0.4.0 states
// durableLength, so without one they must have an unwritten sector.
func (r *fileReader) mayBeTorn(offset, length, durableLength int64) bool {
	return offset >= durableLength && (durableLength > 0 || r.hasUnwrittenBytes(offset, length))
}

// isLastBlockTorn reports whether the block ends the file, is invalid, and may be torn.
func (r *fileReader) isLastBlockTorn(offset, length, durableLength int64) bool {
	return offset+length == r.size && r.mayBeTorn(offset, length, durableLength) &&
		codec.NewBlockDecoder(r.readBytes(offset, length)).GetError() != nil
}

// readAssignmentFile runs read on a file with its durable length. A missing file is an error only if it had durable
// content, and is not pruned.
func (c *catalog) readAssignmentFile(file assignmentFile, read func(*fileReader, int64) error) error {
	durableLength := c.assignments.getDurableLength(file)
	err := c.directory.readFile(file.getName(), func(reader *fileReader) error { return read(reader, durableLength) })
	if errors.Is(err, fs.ErrNotExist) && (durableLength == 0 || c.directory.mayBePruned(duty.Slot(file))) {
		return nil
	}
	return err
}

// readAssignment returns the last assignment that matches query, or nil.
func (c *catalog) readAssignment(query assignmentQuery) (assignment *miss.Assignment, err error) {
	file := getAssignmentFile(query.gapEndSlot)
	err = c.readAssignmentFile(file, func(reader *fileReader, durableLength int64) error {
		entries, _, err := reader.scanAssignments(file, durableLength)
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

// verifyAssignments checks the checksums of a file.
func (c *catalog) verifyAssignments(file assignmentFile) error {
	return c.readAssignmentFile(file, func(reader *fileReader, durableLength int64) error {
		entries, _, err := reader.scanAssignments(file, durableLength)
		for _, entry := range entries {
			err = cmp.Or(err, codec.NewBlockDecoder(reader.readBytes(entry.offset, entry.length)).GetError())
		}
		return err
	})
}

// appendAssignment makes assignment durable at the end of its file, in place of a torn entry. After an error it
// truncates the entry, so that retries do not grow the file.
func (c *catalog) appendAssignment(assignment *miss.Assignment) error {
	d, file := c.directory, getAssignmentFile(assignment.GapEndSlot)
	// A deleted or truncated file gets zeros up to its durable length, so that its loss stays visible.
	name, offset := file.getName(), c.assignments.getDurableLength(file)
	if err := d.readFile(name, func(reader *fileReader) error {
		_, offset, _ = reader.scanAssignments(file, offset)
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
	// The rest of a longer torn entry would read as damage.
	if err = writer.Truncate(offset); err == nil {
		err = writer.WriteBuffers(offset, codec.AppendChecksum(header, 0), block)
	}
	if err == nil {
		err = errors.Join(writer.Sync(), d.syncEntries())
	}
	if err != nil {
		err = errors.Join(err, writer.Truncate(offset))
	} else {
		c.assignments.setDurableLength(file, offset+assignmentHeaderSize+int64(len(block)))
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
			_ = r.catalog.truncateAssignments(file, lastSlot)
		}
	}
}

// truncateAssignments keeps the entries before the first one whose gap ends after lastSlot.
func (c *catalog) truncateAssignments(file assignmentFile, lastSlot duty.Slot) error {
	return c.readAssignmentFile(file, func(reader *fileReader, durableLength int64) error {
		entries, length, _ := reader.scanAssignments(file, durableLength)
		if index := slices.IndexFunc(entries, func(e assignmentEntry) bool { return e.GapEndSlot > lastSlot }); index >= 0 {
			length = entries[index].offset - assignmentHeaderSize
		}
		c.assignments.setDurableLength(file, min(length, durableLength))
		writer, err := c.directory.openWriter(file.getName())
		if err != nil {
			return err
		}
		return errors.Join(writer.Truncate(length), writer.Close())
	})
}

// encodeAssignment returns one block: the root, HistorySlot, the unresolved clusters and all clusters as sorted
// sequences, and for each slot a sequence of validators and a column of indices into those clusters.
// The block of a gap's settings has the list's ID as u64, max-drift, and then the two offsets of each type.
func encodeAssignment(assignment *miss.Assignment) []byte {
	if settings := &assignment.Settings; assignment.Endpoint == miss.SettingsEndpoint {
		buffer := binary.AppendVarint(codec.AppendUint64s(nil, uint64(settings.List)), int64(settings.MaxDrift))
		for dutyType := range duty.TypeCount {
			buffer = binary.AppendVarint(buffer, int64(settings.Offsets[dutyType]))
			buffer = binary.AppendVarint(buffer, int64(settings.GloasOffsets[dutyType]))
		}
		return codec.AppendChecksum(buffer, 0)
	}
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
	if settings := &assignment.Settings; key.Endpoint == miss.SettingsEndpoint {
		settings.List = record.ListID(d.ReadUint64())
		settings.MaxDrift = time.Duration(d.ReadVarint())
		for dutyType := range duty.TypeCount {
			settings.Offsets[dutyType] = time.Duration(d.ReadVarint())
			settings.GloasOffsets[dutyType] = time.Duration(d.ReadVarint())
		}
		return assignment, d.CheckComplete()
	}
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
