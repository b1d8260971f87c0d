//go:build linux

package main

import (
	"cmp"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

type method struct {
	name      string
	openFlags int
	cpus      unix.CPUSet
	// spinTime is how long before the due time the thread wakes and starts to busy-wait.
	spinTime time.Duration
	// syncFile follows the write. It is nil if openFlags suffice.
	syncFile func(descriptor int) error
}

// listMethods takes the descriptor of an unmodified file on the same disk, whose sync only flushes the disk's cache.
func listMethods(cleanDescriptor int, defaultCPUs unix.CPUSet, interruptCPU int) []method {
	var pinned unix.CPUSet
	pinned.Set(interruptCPU)
	// writeBackAndFlush skips the inode's block. It is not durable on a file system that copies on write or journals
	// data.
	writeBackAndFlush := func(descriptor int) error {
		return cmp.Or(unix.SyncFileRange(descriptor, 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT),
			unix.Fdatasync(cleanDescriptor))
	}
	return []method{
		{name: "fdatasync", cpus: defaultCPUs, syncFile: unix.Fdatasync},
		{name: "O_DSYNC", cpus: defaultCPUs, openFlags: unix.O_DSYNC},
		{name: "O_DIRECT+O_DSYNC", cpus: defaultCPUs, openFlags: unix.O_DIRECT | unix.O_DSYNC},
		{name: "sync_file_range+flush", cpus: defaultCPUs, syncFile: writeBackAndFlush},
		{name: "O_DIRECT,not-durable", cpus: defaultCPUs, openFlags: unix.O_DIRECT},
		{name: "fdatasync,interrupt-cpu", cpus: pinned, syncFile: unix.Fdatasync},
		{name: "fdatasync,spin-0.3ms", cpus: defaultCPUs, syncFile: unix.Fdatasync, spinTime: 300 * time.Microsecond},
		{name: "fdatasync,spin-2ms", cpus: defaultCPUs, syncFile: unix.Fdatasync, spinTime: 2 * time.Millisecond},
	}
}

// measureLag returns the time from a due time, idleTime from now, to the end of the write and its sync.
func (m *method) measureLag(file *os.File, record []byte, offset int64, idleTime time.Duration) (time.Duration, error) {
	if err := unix.SchedSetaffinity(0, &m.cpus); err != nil {
		return 0, err
	}
	dueTime := time.Now().Add(idleTime)
	wakeTime := unix.NsecToTimespec(dueTime.Add(-m.spinTime).UnixNano())
	for time.Now().Before(dueTime) {
		if time.Until(dueTime) > m.spinTime {
			_ = unix.ClockNanosleep(unix.CLOCK_REALTIME, unix.TIMER_ABSTIME, &wakeTime,
				nil) // The loop repeats an interrupted sleep.
		}
	}
	_, err := file.WriteAt(record, offset)
	if err == nil && m.syncFile != nil {
		err = m.syncFile(int(file.Fd()))
	}
	return time.Since(dueTime), err
}
