package daemon

import (
	"syscall"
	"time"
)

const timerSlack = time.Millisecond

// increaseTimerSlack slows the Go runtime's monitor thread, which otherwise wakes every 70 µs during each firing and
// uses a fifth of the daemon's CPU time. Due times are unaffected, because a timerfd has no slack.
func increaseTimerSlack() {
	// A build with cgo returns ENOTSUP and keeps the default slack, which is correct but uses more CPU.
	_, _, _ = syscall.AllThreadsSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, uintptr(timerSlack), 0)
}
