//go:build linux

package main

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"
)

const blockSize = 4096

type preallocation int

const (
	noPreallocation preallocation = iota
	fallocate
	zeroFill
	// zeroFillUncached also evicts the zeros from the page cache, which separates the two gains of a zero-fill.
	zeroFillUncached
)

// fileEngine appends to one file with pwrite, followed by fdatasync unless the file is open with O_DSYNC.
type fileEngine struct {
	file               *os.File
	flags              int
	offset, lastLength int
	// alignedBuffer starts with the file's last partial block, which O_DIRECT must write again.
	alignedBuffer []byte
}

func newFileOpener(mode preallocation, flags int) func(string, int) (byteEngine, error) {
	return func(directory string, capacity int) (byteEngine, error) {
		file, err := os.OpenFile(filepath.Join(directory, "log"), os.O_WRONLY|os.O_CREATE|flags, 0o600)
		if err != nil {
			return nil, err
		}
		buffer, err := syscall.Mmap(-1, 0, maxCommitSize+blockSize, syscall.PROT_READ|syscall.PROT_WRITE,
			syscall.MAP_ANON|syscall.MAP_PRIVATE)
		if err != nil {
			return nil, err
		}
		e := &fileEngine{file: file, flags: flags, alignedBuffer: buffer}
		err = errors.Join(e.preallocateFile(mode, roundUpToBlock(capacity)), file.Sync())
		if err == nil && mode == zeroFillUncached {
			err = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
		}
		return e, err
	}
}

func roundUpToBlock(size int) int { return (size + blockSize - 1) / blockSize * blockSize }

func (e *fileEngine) preallocateFile(mode preallocation, capacity int) error {
	if mode == fallocate {
		return syscall.Fallocate(int(e.file.Fd()), 0, 0, int64(capacity))
	}
	for offset := 0; mode != noPreallocation && offset < capacity; offset += len(e.alignedBuffer) {
		if _, err := e.file.WriteAt(e.alignedBuffer[:min(len(e.alignedBuffer), capacity-offset)], int64(offset)); err != nil {
			return err
		}
	}
	return nil
}

func (e *fileEngine) appendPayload(payload []byte) (err error) {
	if e.flags&syscall.O_DIRECT == 0 {
		_, err = e.file.WriteAt(payload, int64(e.offset))
	} else {
		err = e.writeDirect(payload)
	}
	e.offset, e.lastLength = e.offset+len(payload), len(payload)
	if err != nil || e.flags&syscall.O_DSYNC != 0 {
		return err
	}
	return syscall.Fdatasync(int(e.file.Fd()))
}

func (e *fileEngine) writeDirect(payload []byte) error {
	start := e.offset % blockSize
	end := start + copy(e.alignedBuffer[start:], payload)
	clear(e.alignedBuffer[end:roundUpToBlock(end)])
	_, err := e.file.WriteAt(e.alignedBuffer[:roundUpToBlock(end)], int64(e.offset-start))
	copy(e.alignedBuffer, e.alignedBuffer[end-end%blockSize:end])
	return err
}

func (e *fileEngine) readLastPayload() ([]byte, error) {
	reader, err := os.Open(e.file.Name())
	if err != nil {
		return nil, err
	}
	payload := make([]byte, e.lastLength)
	_, err = reader.ReadAt(payload, int64(e.offset-e.lastLength))
	return payload, errors.Join(err, reader.Close())
}

func (e *fileEngine) Close() error {
	return errors.Join(syscall.Munmap(e.alignedBuffer), e.file.Close())
}
