package memfs

import (
	"maps"
	"slices"
	"strconv"
)

// Operation is a kind of file system call.
type Operation int

// The operations that a Hook sees. Sync and Read cover files and directories.
const (
	MakeDirectory Operation = iota
	OpenWriter
	Write
	Sync
	Remove
	Read
)

// Hook runs before an operation, which fails with the error that it returns. It can block, and can call KillProcess
// or LosePower. A failed Write writes a random prefix. After a failed Sync, as on Linux, the unsynced writes stay
// readable, but only a random part of them ever becomes durable.
type Hook func(operation Operation, path string) error

// SetHook replaces the hook. A nil hook injects nothing.
func (f *FileSystem) SetHook(hook Hook) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.hook = hook
}

// beginOperation runs the hook without the mutex, and returns with the mutex held.
func (f *FileSystem) beginOperation(operation Operation, path string) (err error) {
	f.mutex.Lock()
	if hook := f.hook; hook != nil {
		f.mutex.Unlock()
		err = hook(operation, path)
		f.mutex.Lock()
	}
	return err
}

// runOperation runs the hook, and then run with the mutex unless the hook has failed.
func (f *FileSystem) runOperation(operation Operation, path string, run func() error) error {
	err := f.beginOperation(operation, path)
	defer f.mutex.Unlock()
	if err != nil {
		return err
	}
	return run()
}

// KillProcess releases every lock and invalidates every open writer. Unsynced writes stay readable and unsynced.
func (f *FileSystem) KillProcess() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.processGeneration++
	for _, d := range f.directories {
		d.isLocked = false
	}
}

// LosePower kills the process and changes the boot ID. Each unsynced write is lost, torn or kept, in a random order,
// and each unsynced creation or removal of a file is lost or kept.
func (f *FileSystem) LosePower() {
	f.KillProcess()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.bootID = strconv.FormatUint(f.random.Uint64(), 16)
	for _, path := range slices.Sorted(maps.Keys(f.directories)) {
		d := f.directories[path]
		names := slices.AppendSeq(slices.Collect(maps.Keys(d.entries)), maps.Keys(d.durableEntries))
		slices.Sort(names)
		remaining := Snapshot{}
		for _, name := range slices.Compact(names) {
			if retained := [...]*inode{d.entries[name], d.durableEntries[name]}[f.random.IntN(2)]; retained != nil {
				retained.writeBackPartially(f.random)
				remaining[name] = retained.durableContent
			}
		}
		d.replaceFiles(remaining)
	}
}

// SetBootID changes the boot ID and nothing else, like a clean reboot that keeps the runtime directory.
func (f *FileSystem) SetBootID(bootID string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.bootID = bootID
}

// Snapshot maps the file names of one directory to copies of their content. Modify it to corrupt a file.
type Snapshot map[string][]byte

// TakeSnapshot copies the files in the directory path as a reader sees them. A missing directory has no files.
func (f *FileSystem) TakeSnapshot(path string) Snapshot {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	snapshot := Snapshot{}
	if d, err := f.findDirectory(path); err == nil {
		for name, copied := range d.entries {
			snapshot[name] = slices.Clone(copied.content)
		}
	}
	return snapshot
}

// RestoreSnapshot durably replaces the files in the directory path. A nil snapshot wipes the directory.
func (f *FileSystem) RestoreSnapshot(path string, snapshot Snapshot) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.ensureDirectory(path).replaceFiles(snapshot)
}

func (d *directory) replaceFiles(snapshot Snapshot) {
	d.entries = map[string]*inode{}
	for name, content := range snapshot {
		d.entries[name] = &inode{content: slices.Clone(content), durableContent: slices.Clone(content)}
	}
	d.durableEntries = maps.Clone(d.entries)
}
