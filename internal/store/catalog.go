package store

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"
	"sync"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/store/frame"
)

// maxCachedIndexCount bounds the memory of replay to that many indexes of maxFrameCount headers.
const maxCachedIndexCount = 16

// catalog lists the records of a data directory for its writers and for concurrent readers.
type catalog struct {
	directory   *dataDirectory
	keyTables   keyTableCache
	assignments assignmentIndex
	pending     pendingOutcomes

	// mutex guards the fields below and those of each segment. It is never held during I/O.
	mutex sync.Mutex
	// segments is sorted by number.
	segments []*segment
	// cachedSegments holds the segments whose index was loaded from disk, oldest first.
	cachedSegments []*segment
	// prunedBefore is the slot after the highest one that was pruned.
	prunedBefore duty.Slot
}

// listSegments adds the segments that have a file in the directory. A store that has locked it then owns its files.
func (c *catalog) listSegments() error {
	entries, err := c.directory.listFiles()
	for _, entry := range entries {
		c.directory.setOwned(entry.Name, true)
		if file, isSegmentFile := parseFileName(entry.Name); isSegmentFile {
			c.ensureSegment(file.segmentNumber).fileSizes[file.kind] = entry.Size
		} else if file, isAssignment := parseAssignmentName(entry.Name); isAssignment {
			c.assignments.addFile(file)
		}
	}
	return err
}

func (c *catalog) searchSegments(number uint64) (index int, isFound bool) {
	return slices.BinarySearchFunc(c.segments, number, func(s *segment, number uint64) int {
		return cmp.Compare(s.Number, number)
	})
}

func newSegment(number uint64) *segment {
	return &segment{SegmentSummary: frame.SegmentSummary{Number: number, Slots: frame.NewEmptySlotRange()}}
}

// ensureSegment returns the segment with number, and adds an empty one if there is none. Only recovery calls it.
func (c *catalog) ensureSegment(number uint64) *segment {
	index, isFound := c.searchSegments(number)
	if !isFound {
		c.segments = slices.Insert(c.segments, index, newSegment(number))
	}
	return c.segments[index]
}

// getNextNumber runs with the mutex, unless no other goroutine has the catalog.
func (c *catalog) getNextNumber() uint64 {
	if count := len(c.segments); count > 0 {
		return c.segments[count-1].Number + 1
	}
	return 1
}

// appendSegment adds a segment without files after all others.
func (c *catalog) appendSegment() *segment {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	added := newSegment(c.getNextNumber())
	added.index, c.segments = &segmentIndex{}, append(c.segments, added)
	return added
}

// removeSegment deletes a segment's files. Its number stays in use until they are gone.
func (c *catalog) removeSegment(removed *segment) error {
	for kind := range fileKindCount {
		if err := c.directory.removeFile(fileID{removed.Number, kind}.getName()); err != nil {
			return err
		}
	}
	c.unlistSegment(removed)
	return nil
}

func (c *catalog) unlistSegment(removed *segment) {
	c.runLocked(func() {
		c.segments = slices.DeleteFunc(c.segments, func(candidate *segment) bool { return candidate == removed })
	})
}

// runLocked runs an access to state that several goroutines share.
func (c *catalog) runLocked(access func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	access()
}

// selectSegments calls isSelected with the mutex held.
func (c *catalog) selectSegments(isSelected func(*segment) bool) (selected []*segment) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, s := range c.segments {
		if isSelected(s) {
			selected = append(selected, s)
		}
	}
	return selected
}

// getContents returns the union of the contents of the segments that overlap slots.
func (c *catalog) getContents(slots frame.SlotRange) (contents frame.Contents) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, s := range c.segments {
		if s.Slots.Overlaps(slots) {
			contents.IncludeContents(s.Contents)
		}
	}
	return contents
}

func (c *catalog) getSize() (size int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, s := range c.segments {
		size += s.fileSizes[logFile] + s.fileSizes[outcomeFile]
	}
	return size
}

// loadIndex returns a consistent copy of the summary and the index of s, and scans its files if necessary.
func (c *catalog) loadIndex(s *segment) (frame.SegmentSummary, segmentIndex, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if s.index == nil {
		c.mutex.Unlock()
		index, err := c.scanSegment(s.Number)
		c.mutex.Lock()
		if err != nil {
			return frame.SegmentSummary{}, segmentIndex{}, err
		}
		c.cacheIndex(s, &index)
	}
	return s.SegmentSummary, *s.index, nil
}

func (c *catalog) cacheIndex(s *segment, index *segmentIndex) {
	if s.index != nil {
		return
	}
	if len(c.cachedSegments) == maxCachedIndexCount {
		c.cachedSegments[0].index = nil
		c.cachedSegments = slices.Delete(c.cachedSegments, 0, 1)
	}
	s.index, c.cachedSegments = index, append(c.cachedSegments, s)
}

// scanSegment returns the frames of a segment without those whose rows a crash tore. It scans the outcomes first, so
// that it sees the commit of each one also while release 0.1.0 is writing.
func (c *catalog) scanSegment(number uint64) (index segmentIndex, err error) {
	for _, kind := range []fileKind{outcomeFile, logFile} {
		err := c.directory.readFile(fileID{number, kind}.getName(), func(reader *fileReader) error {
			headers, err := reader.scanHeaders()
			for position, header := range headers {
				canBeTorn := position == len(headers)-1 || (kind == outcomeFile && header.RowsLength > 0)
				if !canBeTorn || reader.verifyChecksums(&header, kind) {
					index[kind] = append(index[kind], header)
				}
			}
			return err
		})
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return index, err
		}
	}
	return index, nil
}
