package daemon

import (
	"runtime"
	"sync"
	"syscall"
	"time"
)

const (
	monitorTimerSlack = time.Millisecond
	// spareThreadCount makes it rare that the monitor starts a thread, which would inherit monitorTimerSlack.
	spareThreadCount = 2
)

// increaseMonitorTimerSlack slows the Go runtime's monitor thread, which otherwise wakes every 70 µs during each firing
// and uses a fifth of the daemon's CPU time. The threads that run goroutines keep their slack: they sleep for 3 µs
// before they steal work, and a garbage collection waits for that sleep. See journal/simultaneous-firing.md.
//
// It must be called before any goroutine blocks in a system call or waits for a timer or a socket.
func increaseMonitorTimerSlack() {
	originalSlack, _, _ := syscall.RawSyscall(syscall.SYS_PRCTL, syscall.PR_GET_TIMERSLACK, 0, 0)
	// An unprivileged thread can set only its own slack, and only this call runs on the monitor thread. A build with
	// cgo returns ENOTSUP and keeps the original slack, which is correct but uses more CPU.
	_, _, errno := syscall.AllThreadsSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, uintptr(monitorTimerSlack), 0)
	if errno != 0 {
		return
	}
	restoreSlack := func() { _, _, _ = syscall.RawSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, originalSlack, 0) }
	restoreSlack() // The first LockOSThread starts a thread that inherits this one's slack and starts other threads.
	// The runtime uses all of its idle threads before it starts one.
	threadCount, _ := runtime.ThreadCreateProfile(nil)
	runOnDistinctThreads(threadCount+spareThreadCount, restoreSlack)
}

// runOnDistinctThreads calls task on threadCount threads, one after another.
func runOnDistinctThreads(threadCount int, task func()) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	task()
	if threadCount > 1 {
		var remaining sync.WaitGroup
		remaining.Go(func() { runOnDistinctThreads(threadCount-1, task) })
		remaining.Wait()
	}
}
