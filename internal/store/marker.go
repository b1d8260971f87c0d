package store

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/record/stored"
	"bifrost.internal/dutyd/internal/store/codec"
	"bifrost.internal/dutyd/internal/store/vfs"
)

const (
	markerExtension = ".marker"
	// positionBlockSize is the prefix of the marker that every release reads. Two blocks with an uptime follow it.
	positionBlockSize = sha256.Size + 4*8 + codec.ChecksumSize
	uptimeBlockSize   = 8 + codec.ChecksumSize
	markerSize        = positionBlockSize + uptimeBlockSize
	// emptiedMarkerSize distinguishes an emptied marker from the file of size 0 that a crash can leave.
	emptiedMarkerSize = 1
	// minTakeoverGap is the time without a write of the marker in which another process can have started and fired.
	minTakeoverGap = time.Second
)

// position identifies the end of a commit. Only one process ever writes the log with a given random ID, so two
// stores that contain the same position have the same history up to it.
type position struct {
	storeID, segmentNumber, logID uint64
	offset                        int64
}

// marker is the last durable position of a data directory, as this host saw it.
type marker struct {
	position
	stored.Marker
}

// markerSet holds the rollback markers of one data directory. It is safe for concurrent use.
type markerSet struct {
	// files ends with the marker that is keyed by the resolved path. If the configured path has a symbolic link, one
	// that is keyed by that path precedes it, and detects a changed target.
	files []*markerFile

	mutex sync.Mutex
	// durable is nil from a history loss until a commit has written the marker, and while it is emptied.
	durable *position
	uptime  time.Duration
	// written is the position of this process's last write, or nil if that failed.
	written *position
	// wasDeleted is true from finding a marker missing, emptied or torn until the next write with a later uptime.
	wasDeleted bool
	// isOverwritten is true from finding another process's position, or wasDeleted, after a gap until takeOverwritten.
	isOverwritten bool
	// requiredGeneration is the highest argument of emptyFiles.
	requiredGeneration uint64
	// isFailing is true if the last write failed.
	isFailing bool
	removals  removalRecord
}

func newMarkerSet(baseFile runtimeFile, configuredDirectory string) *markerSet {
	m := &markerSet{removals: removalRecord{file: baseFile.appendExtension(removalRecordExtension)}}
	for _, file := range slices.Compact([]runtimeFile{baseFile.replaceKey(configuredDirectory), baseFile}) {
		m.files = append(m.files, &markerFile{runtimeFile: file.appendExtension(markerExtension)})
	}
	return m
}

// RefreshMarker records that this process still serves the data directory at uptime, unless that is zero, and
// restores a deleted marker. It does nothing while the marker is emptied, or from a history loss until its fence is
// durable. Neither does it while the directory is changed, because the marker can then be another process's.
func (s *Store) RefreshMarker(uptime time.Duration) error {
	if s.directory.isChanged.Load() {
		return nil
	}
	m := s.markers
	m.mutex.Lock()
	defer m.mutex.Unlock()
	// Without uptime the gap is unknown, so the evidence stays for the next write that has one.
	if uptime == 0 && m.hasOtherPosition() {
		return nil
	}
	if m.detectOverwrite(uptime) {
		s.directory.isChanged.Store(true)
		return nil
	}
	return m.rewriteFiles(uptime)
}

// hasOtherPosition reports whether another process of this boot has written a marker since this one did. It sets
// wasDeleted. A read error is no evidence, because it can be a lack of file descriptors.
func (m *markerSet) hasOtherPosition() bool {
	return m.written != nil && slices.ContainsFunc(m.files, func(file *markerFile) bool {
		found, err := file.readMarker()
		if found != nil && found.IsOfThisBoot {
			return found.position != *m.written
		}
		m.wasDeleted = m.wasDeleted || err == nil && m.durable != nil // Without durable, this process has emptied it.
		return false
	})
}

// detectOverwrite reads the markers after a gap of minTakeoverGap, and returns isOverwritten. They are the only trace of
// a process that has used the path while the data directory was replaced, if that directory is gone again. A deleted
// marker can have been that trace.
func (m *markerSet) detectOverwrite(uptime time.Duration) bool {
	if uptime-m.uptime >= minTakeoverGap && (m.hasOtherPosition() || m.wasDeleted) {
		m.isOverwritten = true
	}
	m.wasDeleted = m.wasDeleted && uptime <= m.uptime
	return m.isOverwritten
}

// takeOverwritten returns and clears isOverwritten.
func (m *markerSet) takeOverwritten() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	isOverwritten := m.isOverwritten
	if isOverwritten {
		m.isOverwritten, m.written = false, nil
	}
	return isOverwritten
}

// retryFailedWrite returns nil unless the last write has failed and still does.
func (m *markerSet) retryFailedWrite() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.isFailing {
		return nil
	}
	return m.rewriteFiles(0)
}

// rewriteFiles opens the files again, in case they were deleted.
func (m *markerSet) rewriteFiles(uptime time.Duration) error {
	if m.durable == nil {
		return nil
	}
	return errors.Join(m.visitFiles((*markerFile).closeFile), m.writeFiles(uptime))
}

// emptyFiles makes the next start find a history loss, until a commit has a MarkerGeneration of at least generation.
// It needs no free space.
func (m *markerSet) emptyFiles(generation uint64) error {
	m.durable, m.requiredGeneration = nil, max(m.requiredGeneration, generation)
	err := m.visitFiles(func(file *markerFile) error {
		err := file.closeFile()
		return errors.Join(err, file.useWriter(func() error { return file.writer.Truncate(emptiedMarkerSize) }))
	})
	if err != nil {
		return fmt.Errorf("empty rollback marker: %w", err)
	}
	return nil
}

// advancePosition writes the markers unless they wait for a later generation. It reports whether they name durable.
func (m *markerSet) advancePosition(durable position, generation uint64, uptime time.Duration) (bool, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.detectOverwrite(uptime) {
		return false, errDirectoryChanged
	}
	if generation < m.requiredGeneration {
		return false, nil
	}
	m.durable, m.requiredGeneration = &durable, 0
	if generation >= m.removals.requiredGeneration {
		m.removals.requiredGeneration = 0
	}
	err := m.writeFiles(uptime)
	return err == nil && m.durable != nil, err
}

// writeFiles overwrites each marker with one unsynced write.
func (m *markerSet) writeFiles(uptime time.Duration) error {
	m.uptime = max(m.uptime, uptime) // A slow commit carries an earlier time than a refresh during its sync.
	content := append(make([]byte, 0, markerSize), m.files[0].bootDigest[:]...)
	content = codec.AppendChecksum(codec.AppendUint64s(content, m.durable.storeID, m.durable.segmentNumber,
		m.durable.logID, uint64(m.durable.offset)), 0)
	content = appendUptime(content, m.uptime)
	// A marker must not remain once the record of removals is lost. A deletion of both after the files are open leaves
	// no marker.
	err := m.visitFiles(func(file *markerFile) error { return file.useWriter(func() error { return nil }) })
	if m.removals.restoreFile() != nil {
		err = m.emptyFiles(m.removals.requiredGeneration)
	} else if err == nil {
		err = m.visitFiles(func(file *markerFile) error { return file.writer.WriteBuffers(0, content) })
	}
	m.isFailing = err != nil
	if m.isFailing {
		m.written = nil
		return fmt.Errorf("%w: %w", record.ErrNotMarked, err)
	}
	m.written = m.durable
	m.removals.removeObsoleteFile()
	return nil
}

// appendUptime appends uptime and a checksum. That also covers the checksum that ends content, so it fails after an
// earlier release has overwritten only content.
func appendUptime(content []byte, uptime time.Duration) []byte {
	return codec.AppendChecksum(codec.AppendUint64s(content, uint64(uptime)), len(content)-codec.ChecksumSize)
}

// readUptime returns the value that appendUptime has written at offset, if it is valid.
func readUptime(content []byte, offset int) (uptime time.Duration, isValid bool) {
	if len(content) < offset+uptimeBlockSize {
		return 0, false
	}
	d := codec.NewBlockDecoder(content[offset-codec.ChecksumSize : offset+uptimeBlockSize])
	d.ReadUint32()
	return time.Duration(d.ReadUint64()), d.GetError() == nil
}

func (m *markerSet) closeFiles() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.durable = nil
	return m.visitFiles((*markerFile).closeFile)
}

// removeFiles deletes the markers that this process has written, which can have replaced those of another process. The
// next commit writes them again.
func (m *markerSet) removeFiles() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.durable == nil {
		return nil
	}
	if err := errors.Join(m.visitFiles((*markerFile).closeFile), m.visitFiles((*markerFile).removeMarker)); err != nil {
		return fmt.Errorf("delete rollback marker: %w", err)
	}
	m.durable, m.written = nil, nil
	return nil
}

// visitFiles calls visit for each file, also after an error.
func (m *markerSet) visitFiles(visit func(*markerFile) error) (err error) {
	for _, file := range m.files {
		if visitErr := visit(file); visitErr != nil {
			err = errors.Join(err, visitErr)
		}
	}
	return err
}

// markerFile reads and writes one rollback marker.
type markerFile struct {
	*runtimeFile
	// writer stays open between commits.
	writer vfs.Writer
}

// checkNotExists returns an error if the file exists, even torn.
func (f *markerFile) checkNotExists() error {
	_, err := f.readContent(markerSize)
	if err == nil {
		return fmt.Errorf(
			"%w, or had one: it already has the rollback marker %s, so this is not a first start: run without init",
			duty.ErrStoreExists,
			f.path,
		)
	}
	return ignoreMissing(err)
}

// readMarker returns nil if the marker is missing or torn.
func (f *markerFile) readMarker() (*marker, error) {
	content, err := f.readContent(markerSize)
	if ignoreMissing(err) != nil {
		return nil, fmt.Errorf("read rollback marker: %w", err)
	}
	if len(content) == emptiedMarkerSize {
		return &marker{Marker: stored.Marker{IsEmptied: true}}, nil
	}
	d := codec.NewBlockDecoder(content[:min(len(content), positionBlockSize)])
	m := &marker{Marker: stored.Marker{IsOfThisBoot: slices.Equal(d.ReadSlice(sha256.Size), f.bootDigest[:])}}
	m.position = position{d.ReadUint64(), d.ReadUint64(), d.ReadUint64(), int64(d.ReadUint64())}
	if errors.Is(d.GetError(), codec.ErrCorrupt) {
		return nil, nil
	}
	var hasUptime bool
	m.Uptime, hasUptime = readUptime(content, positionBlockSize)
	if !hasUptime {
		m.ModifiedAt, err = f.getModifiedTime()
		return m, err
	}
	return m, nil
}

func (f *markerFile) removeMarker() error { return ignoreMissing(f.fileSystem.RemoveFile(f.path)) }

// useWriter runs use while f.writer is open.
func (f *markerFile) useWriter(use func() error) (err error) {
	if f.writer == nil {
		f.writer, err = f.openWriter()
		if err != nil {
			return err
		}
	}
	return use()
}

func (f *markerFile) closeFile() (err error) {
	if f.writer != nil {
		err, f.writer = f.writer.Close(), nil
	}
	return err
}
