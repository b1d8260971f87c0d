package host

import (
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// pollerAlarm makes a runtime timer precise. An idle Go process waits for its timers in epoll_wait, whose timeout
// has a resolution of 1 ms and a slack of 0.1%. The expiry of a timerfd in the same epoll set ends that wait on
// time, and the runtime then runs the timers that are due. Nothing reads the descriptor. See journal/timers.md.
type pollerAlarm struct {
	file *os.File
}

func newPollerAlarm() (pollerAlarm, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return pollerAlarm{}, fmt.Errorf("create timerfd for wake-ups: %w", err)
	}
	// NewFile adds a non-blocking descriptor to the runtime's epoll set.
	return pollerAlarm{os.NewFile(uintptr(descriptor), "timerfd")}, nil
}

// setDelay must be called after the runtime timer has been reset, so that the alarm does not precede it.
func (a pollerAlarm) setDelay(delay time.Duration) {
	// The call fails only after close, when no wake-up is needed.
	_ = unix.TimerfdSettime(int(a.file.Fd()), 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(delay, 0)))}, nil)
}

func (a pollerAlarm) close() { a.file.Close() }
