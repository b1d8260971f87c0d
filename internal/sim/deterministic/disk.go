package deterministic

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"syscall"
	"time"

	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/store"
	"bifrost.internal/dutyd/internal/store/vfs/memfs"
)

const (
	dataDirectory    = "/data"
	runtimeDirectory = "/run"

	minDiskLatency     = 200 * time.Microsecond
	maxDiskLatency     = 3 * time.Millisecond
	maxSlowDiskLatency = 2 * time.Second
)

// disk is a host's file system and its faults.
type disk struct {
	*simulation
	fileSystem *memfs.FileSystem
	options    store.Options
	// faultCounts counts the active faults by kind.
	faultCounts      map[FaultKind]int
	stalledUntil     time.Time
	hasBeenCorrupted bool
	clockRecord      clock.Record
}

func newDisk(s *simulation, trustStore bool) (*disk, error) {
	d := &disk{simulation: s, fileSystem: memfs.New(s.random.Uint64()), faultCounts: map[FaultKind]int{}}
	d.options = store.Options{DataDir: dataDirectory, RuntimeDir: runtimeDirectory, TrustStore: trustStore, FileSystem: d.fileSystem}
	d.fileSystem.SetHook(d.injectFault)
	return d, store.Init(d.options)
}

func (d *disk) openStore() (*store.Store, error) { return store.Open(context.Background(), d.options) }

func (d *disk) startFault(fault Fault) (endFault func()) {
	if fault.Kind == FaultStalledDisk {
		d.stalledUntil = getLaterTime(d.stalledUntil, d.now.Add(fault.Duration))
	}
	d.faultCounts[fault.Kind]++
	return func() { d.faultCounts[fault.Kind]-- }
}

func (d *disk) injectFault(operation memfs.Operation, _ string) error {
	switch {
	case operation == memfs.Write && d.faultCounts[FaultFullDisk] > 0:
		return syscall.ENOSPC
	case operation == memfs.Sync && d.faultCounts[FaultFailingSync] > 0 && d.random.drawBool(0.7):
		return syscall.EIO
	}
	return nil
}

// drawLatency returns the duration of a store operation that starts now.
func (d *disk) drawLatency() time.Duration {
	latency := d.random.drawDuration(minDiskLatency, maxDiskLatency)
	if d.faultCounts[FaultSlowDisk] > 0 {
		latency = d.random.drawLogDuration(10*maxDiskLatency, maxSlowDiskLatency)
	}
	return latency + getLaterTime(d.stalledUntil, d.now).Sub(d.now)
}

// crashStore kills the process after a random number of the file system calls of pending, which can be nil.
func (d *disk) crashStore(openStore *store.Store, pending *record.Operation) {
	if pending != nil {
		remainingCallCount := d.random.IntN(drawElement(d.random, 4, 16))
		d.fileSystem.SetHook(func(operation memfs.Operation, path string) error {
			if remainingCallCount--; remainingCallCount >= 0 {
				return d.injectFault(operation, path)
			}
			d.fileSystem.KillProcess()
			return errInjected
		})
		pending.Execute(openStore)
		d.fileSystem.SetHook(d.injectFault)
	}
	d.fileSystem.KillProcess()
}

// losePower empties the runtime directory in half of the cases, as on a tmpfs.
func (d *disk) losePower() {
	d.fileSystem.LosePower()
	d.clockRecord = clock.Record{}
	if d.random.drawBool(0.5) {
		d.fileSystem.RestoreSnapshot(runtimeDirectory, nil)
	}
}

func (d *disk) wipeData() { d.fileSystem.RestoreSnapshot(dataDirectory, nil) }

func (d *disk) takeBackup() (restoreBackup func()) {
	backup := d.fileSystem.TakeSnapshot(dataDirectory)
	return func() { d.fileSystem.RestoreSnapshot(dataDirectory, backup) }
}

// corruptData inverts one bit in each file, outside its preallocated space.
func (d *disk) corruptData() {
	d.hasBeenCorrupted = true
	files := d.fileSystem.TakeSnapshot(dataDirectory)
	for _, name := range slices.Sorted(maps.Keys(files)) {
		if content := bytes.TrimRight(files[name], "\x00"); len(content) > 0 {
			content[d.random.IntN(len(content))] ^= 1 << d.random.IntN(8)
		}
	}
	d.fileSystem.RestoreSnapshot(dataDirectory, files)
}
