//go:build linux

package main

import (
	"os"
	"time"

	"golang.org/x/sys/unix"

	"bifrost.internal/dutyd/internal/fatal"
)

// waitFunc blocks until deadline. Each design delivers its wake-up through a channel, as the scheduler needs.
type waitFunc func(deadline time.Time)

type design struct {
	name    string
	newWait func() waitFunc
}

func listDesigns() []design {
	return []design{
		{"time.Timer", newRuntimeWait},
		{"timerfd", newTimerfdWait},
		{"time.Timer+timerfd", newShippedWait},
		{"time.Timer+spin-2ms", func() waitFunc { return addSpin(newRuntimeWait(), 2*time.Millisecond) }},
		{"timerfd+spin-300us", func() waitFunc { return addSpin(newTimerfdWait(), 300*time.Microsecond) }},
	}
}

func newRuntimeWait() waitFunc {
	timer := time.NewTimer(time.Hour)
	return func(deadline time.Time) {
		timer.Reset(time.Until(deadline))
		<-timer.C
	}
}

// newTimerfdWait reads a timerfd in a goroutine that is parked in the runtime's network poller.
func newTimerfdWait() waitFunc {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK)
	fatal.ExitOnError(err)
	file, wakeups := os.NewFile(uintptr(descriptor), "timerfd"), make(chan struct{}, 1)
	go func() {
		var buffer [8]byte
		for {
			_, err := file.Read(buffer[:])
			fatal.ExitOnError(err)
			wakeups <- struct{}{}
		}
	}()
	return func(deadline time.Time) {
		value := unix.NsecToTimespec(max(1, time.Until(deadline).Nanoseconds()))
		fatal.ExitOnError(unix.TimerfdSettime(descriptor, 0, &unix.ItimerSpec{Value: value}, nil))
		<-wakeups
	}
}

// addSpin ends wait early by spinDuration and busy-waits for the rest.
func addSpin(wait waitFunc, spinDuration time.Duration) waitFunc {
	return func(deadline time.Time) {
		wait(deadline.Add(-spinDuration))
		for time.Until(deadline) > 0 {
			continue
		}
	}
}
