package host

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// stepWatcher holds a disarmed timerfd whose read fails with ECANCELED whenever the wall clock is set or the host
// resumes from a suspend.
type stepWatcher struct {
	file *os.File
}

func newStepWatcher() (stepWatcher, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_REALTIME, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return stepWatcher{}, fmt.Errorf("create timerfd for clock steps: %w", err)
	}
	file := os.NewFile(uintptr(descriptor), "timerfd")
	err = unix.TimerfdSettime(descriptor, unix.TFD_TIMER_ABSTIME|unix.TFD_TIMER_CANCEL_ON_SET, &unix.ItimerSpec{}, nil)
	if err != nil {
		return stepWatcher{}, errors.Join(fmt.Errorf("subscribe timerfd to clock steps: %w", err), file.Close())
	}
	return stepWatcher{file}, nil
}

// watchSteps calls notify after each step until ctx is cancelled, and then releases the watcher.
func (w stepWatcher) watchSteps(ctx context.Context, notify func()) {
	defer w.file.Close()
	// Virtual time has no steps. A blocked read would stop it.
	if isVirtualTime() {
		return
	}
	defer context.AfterFunc(ctx, func() { _ = w.file.SetReadDeadline(time.Now()) })()
	var buffer [8]byte
	for {
		if _, err := w.file.Read(buffer[:]); !errors.Is(err, unix.ECANCELED) {
			return
		}
		notify()
	}
}
