package memfs

import (
	"bytes"
	"io/fs"
	"math/rand/v2"
	"slices"
	"time"
)

// maxUnsyncedWriteCount is the number of writes after which the oldest is written back, which bounds memory.
const maxUnsyncedWriteCount = 64

// inode holds a file's content in the page cache and on the disk.
type inode struct {
	content, durableContent []byte
	unsyncedWrites          []write
}

type write struct {
	offset  int
	content []byte
}

func (w write) applyTo(content []byte) []byte {
	if missingLength := w.offset + len(w.content) - len(content); missingLength > 0 {
		content = append(content, make([]byte, missingLength)...)
	}
	copy(content[w.offset:], w.content)
	return content
}

// writeBack makes the oldest count unsynced writes durable.
func (i *inode) writeBack(count int) {
	for _, unsynced := range i.unsyncedWrites[:count] {
		i.durableContent = unsynced.applyTo(i.durableContent)
	}
	i.unsyncedWrites = slices.Delete(i.unsyncedWrites, 0, count)
}

// writeBackPartially loses, tears or completes each unsynced write, in a random order.
func (i *inode) writeBackPartially(random *rand.Rand) {
	for _, index := range random.Perm(len(i.unsyncedWrites)) {
		unsynced := i.unsyncedWrites[index]
		length := len(unsynced.content)
		lostStart, lostEnd := length, length
		switch random.IntN(4) {
		case 0:
			continue
		case 1:
			lostStart = random.IntN(length + 1)
		case 2:
			lostEnd = random.IntN(length + 1)
			lostStart = random.IntN(lostEnd + 1)
		}
		i.durableContent = write{unsynced.offset, unsynced.content[:lostStart]}.applyTo(i.durableContent)
		if lostEnd < length {
			i.durableContent = write{unsynced.offset + lostEnd, unsynced.content[lostEnd:]}.applyTo(i.durableContent)
		}
	}
	i.unsyncedWrites = nil
}

// file implements vfs.Reader and vfs.Writer.
type file struct {
	fileSystem        *FileSystem
	inode             *inode
	path              string
	processGeneration int
}

func (f *file) isStale() bool { return f.processGeneration != f.fileSystem.processGeneration }

func (f *file) ReadAt(buffer []byte, offset int64) (int, error) {
	err := f.fileSystem.beginOperation(Read, f.path)
	defer f.fileSystem.mutex.Unlock()
	if err != nil {
		return 0, &fs.PathError{Op: "read", Path: f.path, Err: err}
	}
	return bytes.NewReader(f.inode.content).ReadAt(buffer, offset)
}

func (f *file) GetSize() (int64, error) {
	f.fileSystem.mutex.Lock()
	defer f.fileSystem.mutex.Unlock()
	return int64(len(f.inode.content)), nil
}

// GetModifiedTime returns the zero time, because the file system has no clock.
func (*file) GetModifiedTime() (time.Time, error) { return time.Time{}, nil }

func (f *file) WriteBuffers(offset int64, buffers ...[]byte) error {
	err := f.fileSystem.beginOperation(Write, f.path)
	defer f.fileSystem.mutex.Unlock()
	if f.isStale() {
		return fs.ErrClosed
	}
	unsynced := write{int(offset), bytes.Join(buffers, nil)}
	if err != nil {
		unsynced.content = unsynced.content[:f.fileSystem.random.IntN(len(unsynced.content)+1)]
	}
	f.inode.content, f.inode.unsyncedWrites = unsynced.applyTo(f.inode.content), append(f.inode.unsyncedWrites, unsynced)
	f.inode.writeBack(max(0, len(f.inode.unsyncedWrites)-maxUnsyncedWriteCount))
	return err
}

func (f *file) Sync() error {
	err := f.fileSystem.beginOperation(Sync, f.path)
	defer f.fileSystem.mutex.Unlock()
	switch {
	case f.isStale():
		return fs.ErrClosed
	case err != nil:
		f.inode.writeBackPartially(f.fileSystem.random)
	default:
		f.inode.writeBack(len(f.inode.unsyncedWrites))
	}
	return err
}

// Truncate is durable at once, together with the writes before it.
func (f *file) Truncate(size int64) error {
	f.fileSystem.mutex.Lock()
	defer f.fileSystem.mutex.Unlock()
	if f.isStale() {
		return fs.ErrClosed
	}
	f.inode.writeBack(len(f.inode.unsyncedWrites))
	f.inode.content = slices.Clone(write{offset: int(size)}.applyTo(f.inode.content)[:size])
	f.inode.durableContent = slices.Clone(write{offset: int(size)}.applyTo(f.inode.durableContent)[:size])
	return nil
}

func (*file) Close() error { return nil }
