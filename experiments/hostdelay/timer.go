//go:build linux

package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

const (
	timerInterval = 100 * time.Millisecond
	blockSize     = 4096
)

// measureTimer times how late a sleep ends, including afterWakeup. Its priority is real-time, so no other process of
// this machine can delay it.
func measureTimer(name string, duration time.Duration, afterWakeup func() error) error {
	runtime.LockOSThread()
	if err := unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_FIFO, Priority: 1}, 0); err != nil {
		return fmt.Errorf("select SCHED_FIFO: %w", err)
	}
	interval := unix.NsecToTimespec(timerInterval.Nanoseconds())
	return printDelays(name, duration, func() (time.Duration, error) {
		start := time.Now()
		err := cmp.Or(unix.Nanosleep(&interval, nil), afterWakeup())
		return time.Since(start) - timerInterval, err
	})
}

// measureDurableWrite times the least that a durable scheduler must do: wake up, overwrite one block and sync it.
func measureDurableWrite(directory string, duration time.Duration) error {
	file, err := os.CreateTemp(directory, "hostdelay-")
	if err != nil {
		return err
	}
	defer file.Close()
	block := make([]byte, blockSize)
	writeBlock := func() error {
		_, err := file.WriteAt(block, 0)
		return cmp.Or(err, unix.Fdatasync(int(file.Fd())))
	}
	if err := errors.Join(writeBlock(), os.Remove(file.Name())); err != nil {
		return err
	}
	return measureTimer("sync", duration, writeBlock)
}
