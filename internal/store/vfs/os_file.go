package vfs

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// maxBufferCount is IOV_MAX on Linux and macOS.
const maxBufferCount = 1024

type osFile struct{ *os.File }

func (f osFile) GetSize() (int64, error) { return f.Seek(0, io.SeekEnd) }

func (f osFile) GetModifiedTime() (time.Time, error) {
	info, err := f.Stat()
	if err != nil {
		return time.Time{}, err
	}
	return info.ModTime(), nil
}

func (f osFile) WriteBuffers(offset int64, buffers ...[]byte) error {
	for len(buffers) > 0 {
		length, err := unix.Pwritev(int(f.Fd()), buffers[:min(len(buffers), maxBufferCount)], offset)
		if errors.Is(err, unix.EINTR) {
			continue
		}
		if err != nil {
			return &fs.PathError{Op: "write", Path: f.Name(), Err: err}
		}
		offset, buffers = offset+int64(length), skipBytes(buffers, length)
	}
	return nil
}

func (f osFile) Sync() error { return errors.Join(f.syncData(), f.checkLinked()) }

// checkLinked fails for a deleted file, whose sync succeeds although nothing in it is durable.
func (f osFile) checkLinked() error {
	var status unix.Stat_t
	if err := unix.Fstat(int(f.Fd()), &status); err != nil || status.Nlink > 0 {
		return os.NewSyscallError("fstat", err)
	}
	return &fs.PathError{Op: "sync", Path: f.Name(), Err: ErrDeleted}
}

// skipBytes returns buffers without their first length bytes. It does not modify its argument.
func skipBytes(buffers [][]byte, length int) [][]byte {
	for index, buffer := range buffers {
		if length < len(buffer) {
			return slices.Concat([][]byte{buffer[length:]}, buffers[index+1:])
		}
		length -= len(buffer)
	}
	return nil
}
