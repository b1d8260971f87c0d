//go:build !cgo

package daemon

import (
	"syscall"
	"time"
)

// increaseAllTimerSlacks gives every thread a timer slack of 1 ms, and returns the previous value in nanoseconds.
func increaseAllTimerSlacks() (originalSlack uintptr, isIncreased bool) {
	originalSlack, _, _ = syscall.RawSyscall(syscall.SYS_PRCTL, syscall.PR_GET_TIMERSLACK, 0, 0)
	// An unprivileged thread can set only its own slack, and only this call runs on the monitor thread.
	_, _, errno := syscall.AllThreadsSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, uintptr(time.Millisecond), 0)
	return originalSlack, errno == 0
}
