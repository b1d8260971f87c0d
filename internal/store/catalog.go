package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"

	"bifrost.internal/dutyd/internal/store/vfs"
)

// maxCachedIndexCount bounds the memory of replay to that many indexes of maxFrameCount headers.
const maxCachedIndexCount = 16

// catalog lists the segments of a data directory for the writer and for concurrent readers.
type catalog struct {
	fileSystem vfs.FileSystem
	directory  string

	// mutex guards the fields below and those of each segment. It is never held during I/O. The writer reads
	// segments and summaries without it, because no other goroutine modifies them.
	mutex sync.Mutex
	// segments is sorted by number.
	segments []*segment
	// cachedSegments holds the segments whose index was loaded from disk, oldest first.
	cachedSegments []*segment
}

func (c *catalog) getPath(file fileID) string { return filepath.Join(c.directory, file.getName()) }

// listFiles adds the segments that have a file in the directory.
func (c *catalog) listFiles() error {
	entries, err := c.fileSystem.ListDirectory(c.directory)
	for _, entry := range entries {
		if file, isStoreFile := parseFileName(entry.Name); isStoreFile {
			c.ensureSegment(file.segmentNumber).fileSizes[file.kind] = entry.Size
		}
	}
	return err
}

func (c *catalog) searchSegments(number uint64) (index int, isFound bool) {
	return slices.BinarySearchFunc(c.segments, number, func(s *segment, number uint64) int { return cmp.Compare(s.number, number) })
}

// ensureSegment returns the segment with number, and adds an empty one if there is none.
func (c *catalog) ensureSegment(number uint64) *segment {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index, isFound := c.searchSegments(number)
	if !isFound {
		c.segments = slices.Insert(c.segments, index, &segment{segmentSummary: segmentSummary{number: number, slots: newEmptySlotRange()}})
	}
	return c.segments[index]
}

// runLocked runs an update of state that readers share.
func (c *catalog) runLocked(update func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	update()
}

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

func (c *catalog) getSize() (size int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, s := range c.segments {
		size += s.fileSizes[logFile] + s.fileSizes[outcomeFile]
	}
	return size
}

// loadIndex returns a consistent copy of the summary and the index of s, and scans its files if necessary.
func (c *catalog) loadIndex(s *segment) (segmentSummary, segmentIndex, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if s.index == nil {
		c.mutex.Unlock()
		index, err := c.scanSegment(s.number)
		c.mutex.Lock()
		if err != nil {
			return segmentSummary{}, segmentIndex{}, err
		}
		c.cacheIndex(s, &index)
	}
	return s.segmentSummary, *s.index, nil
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

// scanSegment scans the outcomes first, so that it sees the commit of each one also while a node is writing.
func (c *catalog) scanSegment(number uint64) (index segmentIndex, err error) {
	for _, kind := range []fileKind{outcomeFile, logFile} {
		file := fileID{number, kind}
		if index[kind], err = c.scanFile(file); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return index, fmt.Errorf("%s: %w", file.getName(), err)
		}
	}
	return index, nil
}

// scanFile returns the frames of file without those whose rows a crash tore.
func (c *catalog) scanFile(file fileID) ([]frameHeader, error) {
	reader, err := openFrameReader(c.fileSystem, c.getPath(file))
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	headers, err := reader.scanHeaders()
	if len(headers) == 0 {
		return nil, cmp.Or(reader.readErr, err)
	}
	lastOffset := headers[len(headers)-1].offset
	headers = slices.DeleteFunc(headers, func(header frameHeader) bool {
		canBeTorn := header.offset == lastOffset || (file.kind == outcomeFile && header.rowsLength > 0)
		return canBeTorn && !reader.isComplete(&header)
	})
	return headers, reader.readErr
}
