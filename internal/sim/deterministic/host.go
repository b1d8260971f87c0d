package deterministic

import (
	"maps"
	"slices"
	"strings"
	"syscall"
	"time"

	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/sim/history"
	"bifrost.internal/dutyd/internal/sim/plan"
	"bifrost.internal/dutyd/internal/store"
	"bifrost.internal/dutyd/internal/store/vfs/memfs"
)

const (
	dataDirectory    = "/data"
	runtimeDirectory = "/run"

	// bootDuration is the uptime at which a host can start a process.
	bootDuration           = 10 * time.Second
	syncFailureProbability = 0.7
)

// host is one machine's file system and clocks. It implements actor.Clock.
type host struct {
	*operator
	fileSystem *memfs.FileSystem
	// counterOrigin is the oscillator's reading at the boot, and monotonicOrigin the same with the slews. A suspend
	// advances monotonicOrigin.
	counterOrigin, monotonicOrigin time.Duration
	// suspendedAt is the true time at which the suspend in progress began, or negative.
	suspendedAt time.Duration
}

func newHost(o *operator) *host {
	h := &host{operator: o, fileSystem: memfs.New(o.random.Uint64())}
	h.fileSystem.SetHook(h.injectFault)
	h.rebootHost()
	return h
}

func (h *host) getStoreOptions() store.Options {
	return store.Options{DataDir: dataDirectory, RuntimeDir: runtimeDirectory, FileSystem: h.fileSystem}
}

// Now implements actor.Clock.
func (h *host) Now() clock.Sample {
	parts := h.plan.GetClockErrorParts(h.index, h.now)
	oscillator := h.now + parts.Drift
	return clock.Sample{
		Wall: h.genesisTime.Add(oscillator + parts.Slew + parts.Step), Monotonic: oscillator + parts.Slew - h.monotonicOrigin,
		Counter: clock.Counter(oscillator - h.counterOrigin),
	}
}

// NowWithKernel implements actor.Clock. No plan uses the kernel source.
func (h *host) NowWithKernel() clock.Sample { return h.Now() }

func (h *host) updateSuspension() {
	if isSuspended := h.hasFault(plan.FaultSuspend); isSuspended && h.suspendedAt < 0 {
		h.suspendedAt = h.now
	} else if !isSuspended && h.suspendedAt >= 0 {
		before, after := h.plan.GetClockErrorParts(h.index, h.suspendedAt), h.plan.GetClockErrorParts(h.index, h.now)
		h.monotonicOrigin += h.now - h.suspendedAt + after.Drift - before.Drift + after.Slew - before.Slew
		h.suspendedAt = -1
	}
}

// rebootHost loses or tears the unsynced writes. In half of the cases it empties the runtime directory, as a tmpfs is.
func (h *host) rebootHost() {
	h.fileSystem.LosePower()
	if h.random.IntN(2) == 0 {
		h.fileSystem.RestoreSnapshot(runtimeDirectory, nil)
	}
	parts := h.plan.GetClockErrorParts(h.index, h.now)
	h.counterOrigin = h.now + parts.Drift - bootDuration
	h.monotonicOrigin, h.suspendedAt = h.counterOrigin+parts.Slew, -1
}

func (h *host) corruptData() {
	files := h.fileSystem.TakeSnapshot(dataDirectory)
	for _, name := range slices.Sorted(maps.Keys(files)) {
		plan.CorruptContent(h.random, files[name])
	}
	h.fileSystem.RestoreSnapshot(dataDirectory, files)
}

func (h *host) injectFault(operation memfs.Operation, path string) error {
	switch {
	case len(h.activeFaults) == 0 || !strings.HasPrefix(path, dataDirectory):
	case operation == memfs.Write && h.hasFault(plan.FaultFullDisk):
		return syscall.ENOSPC
	case operation == memfs.Sync && h.hasFault(plan.FaultFailingSync) && h.random.Float64() < syncFailureProbability,
		operation == memfs.Read && h.hasFault(plan.FaultReadError):
		return syscall.EIO
	}
	return nil
}

// crashProcess kills the process after a random number of the file system calls that runTasks makes, and before a
// sync on a stalled disk.
func (h *host) crashProcess(runTasks func()) {
	remainingCallCount := h.random.IntN(4 << h.random.IntN(3))
	h.fileSystem.SetHook(func(operation memfs.Operation, path string) error {
		if operation == memfs.Sync && h.hasFault(plan.FaultStalledDisk) {
			remainingCallCount = 0
		}
		if remainingCallCount--; remainingCallCount >= 0 {
			return h.injectFault(operation, path)
		}
		h.fileSystem.KillProcess()
		return syscall.EINTR
	})
	runTasks()
	h.fileSystem.SetHook(h.injectFault)
	h.fileSystem.KillProcess()
}

func (o *operator) scheduleListing() {
	o.scheduleAt(o.now+o.plan.Scenario.Daemon.Retention*2/3, func() {
		o.listStore()
		o.scheduleListing()
	})
}

// listStore records what `dutyd records` prints on a disk without faults. Of a corrupt store, that is the readable
// part.
func (o *operator) listStore() {
	fileSystem, scenario := o.host.fileSystem, o.plan.Scenario
	fileSystem.SetHook(nil)
	defer fileSystem.SetHook(o.host.injectFault)
	listing := &history.StoreRead{Operator: o.index, ReadAt: o.now, FirstSlot: scenario.GetFirstListedSlot(o.now)}
	for event, err := range store.ReadRecordsFrom(fileSystem, dataDirectory, store.Filter{}) {
		if err != nil && !o.faults.ListStarted(o.now).CanLoseStore() {
			o.failRun("unreadable store", err)
		} else if err == nil { // A slow clock can store a slot after the last listing that must hold it.
			o.history.Append(history.NewStored(o.index, o.now, &event, o.genesisTime))
		}
	}
	o.history.Append(listing)
}
