//go:build linux

// Command markerwakeup measures the least CPU time of a write every 250 ms in an otherwise idle Go process, as the
// rollback marker needs. See journal/fetch-time.md.
//
//	go run ./markerwakeup ticker|thread|timerfd
package main

import (
	"fmt"
	"log"
	"os"
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"bifrost.internal/dutyd/internal/fatal"
)

const (
	interval    = 250 * time.Millisecond
	wakeupCount = 60
	markerSize  = 80
)

func main() {
	file := fatal.RequireValue(os.CreateTemp("/dev/shm", "marker"))
	fatal.ExitOnError(os.Remove(file.Name()))
	fatal.ExitOnError(file.Truncate(markerSize))
	mapped := fatal.RequireValue(unix.Mmap(int(file.Fd()), 0, markerSize, unix.PROT_WRITE, unix.MAP_SHARED))
	var wakeAndWrite func()
	switch method := os.Args[len(os.Args)-1]; method {
	case "ticker":
		ticker := time.NewTicker(interval)
		wakeAndWrite = func() {
			<-ticker.C
			fatal.RequireValue(file.WriteAt(make([]byte, markerSize), 0))
		}
	case "thread":
		runtime.LockOSThread()
		wakeAndWrite = func() {
			_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(interval))), nil) // A signal only shortens one wait.
			mapped[0]++
		}
	case "timerfd":
		wakeAndWrite = newPolledWriter(mapped)
	default:
		log.Fatalf("the method is %q, expected ticker, thread or timerfd", method)
	}
	wakeAndWrite()
	start := readCPUTime()
	for range wakeupCount {
		wakeAndWrite()
	}
	fmt.Println(os.Args[len(os.Args)-1], (readCPUTime()-start)/wakeupCount)
}

// newPolledWriter has no runtime timer and no system call that the runtime sees, so its monitor thread stays asleep.
func newPolledWriter(mapped []byte) func() {
	descriptor := fatal.RequireValue(unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK))
	connection := fatal.RequireValue(os.NewFile(uintptr(descriptor), "timerfd").SyscallConn())
	setting := &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(interval))}
	return func() {
		isArmed := false
		fatal.ExitOnError(connection.Read(func(descriptor uintptr) bool {
			if isArmed {
				return true
			}
			isArmed = true
			_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, descriptor, 0, uintptr(unsafe.Pointer(setting)), 0, 0, 0)
			return false
		}))
		mapped[0]++
	}
}

func readCPUTime() time.Duration {
	var value unix.Timespec
	fatal.ExitOnError(unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &value))
	return time.Duration(value.Nano())
}
