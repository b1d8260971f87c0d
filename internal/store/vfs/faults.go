package vfs

import (
	"context"
	"io/fs"
	"path/filepath"
	"syscall"
	"time"

	"bifrost.internal/dutyd/internal/fault"
)

// InjectFaults returns fileSystem with the disk faults of injector applied to each read, write and sync.
// Cancelling ctx ends an injected latency or stall with the context's error.
func InjectFaults(ctx context.Context, fileSystem FileSystem, injector *fault.Injector) FileSystem {
	return &faultyFileSystem{fileSystem, ctx, injector}
}

type faultyFileSystem struct {
	FileSystem
	ctx      context.Context
	injector *fault.Injector
}

func (f *faultyFileSystem) SyncDirectory(path string) error {
	if err := f.delaySync(); err != nil {
		return err
	}
	return f.FileSystem.SyncDirectory(path)
}

func (f *faultyFileSystem) LockDirectory(path string) (Directory, error) {
	directory, err := f.FileSystem.LockDirectory(path)
	if err != nil {
		return nil, err
	}
	return &faultyDirectory{directory, f, path}, nil
}

func (f *faultyFileSystem) OpenWriter(path string) (Writer, error) {
	writer, err := f.FileSystem.OpenWriter(path)
	if err != nil {
		return nil, err
	}
	return &faultyWriter{writer, f, path}, nil
}

func (f *faultyFileSystem) OpenReader(path string) (Reader, error) {
	reader, err := f.FileSystem.OpenReader(path)
	if err != nil {
		return nil, err
	}
	return &faultyReader{reader, f.injector, path}, nil
}

// delaySync blocks while syncs are stalled and until the latency has passed. A reload applies to a waiting sync too.
func (f *faultyFileSystem) delaySync() error {
	var elapsed time.Duration
	for {
		changed := f.injector.GetReloadChannel()
		settings := f.injector.GetSettings()
		var timeout <-chan time.Time
		if !settings.SyncStalled {
			if elapsed >= settings.SyncLatency {
				return nil
			}
			timeout = time.After(settings.SyncLatency - elapsed)
		}
		start := time.Now()
		select {
		case <-timeout:
			return nil
		case <-changed:
			elapsed += time.Since(start)
		case <-f.ctx.Done():
			return f.ctx.Err()
		}
	}
}

type faultyDirectory struct {
	Directory
	fileSystem *faultyFileSystem
	path       string
}

func (d *faultyDirectory) OpenWriter(name string, mustCreate bool) (Writer, error) {
	writer, err := d.Directory.OpenWriter(name, mustCreate)
	if err != nil {
		return nil, err
	}
	return &faultyWriter{writer, d.fileSystem, filepath.Join(d.path, name)}, nil
}

func (d *faultyDirectory) Sync() error {
	if err := d.fileSystem.delaySync(); err != nil {
		return err
	}
	return d.Directory.Sync()
}

type faultyReader struct {
	Reader
	injector *fault.Injector
	path     string
}

func (r *faultyReader) ReadAt(buffer []byte, offset int64) (int, error) {
	if r.injector.GetSettings().ReadError {
		return 0, &fs.PathError{Op: "read", Path: r.path, Err: syscall.EIO}
	}
	return r.Reader.ReadAt(buffer, offset)
}

type faultyWriter struct {
	Writer
	fileSystem *faultyFileSystem
	path       string
}

func (w *faultyWriter) WriteBuffers(offset int64, buffers ...[]byte) error {
	if w.fileSystem.injector.GetSettings().DiskFull {
		return &fs.PathError{Op: "write", Path: w.path, Err: syscall.ENOSPC}
	}
	return w.Writer.WriteBuffers(offset, buffers...)
}

func (w *faultyWriter) Sync() error {
	if err := w.fileSystem.delaySync(); err != nil {
		return err
	}
	if w.fileSystem.injector.GetSettings().SyncError {
		return &fs.PathError{Op: "sync", Path: w.path, Err: syscall.EIO}
	}
	return w.Writer.Sync()
}
