//go:build linux

package main

import (
	"encoding/json"
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"bifrost.internal/dutyd/internal/fatal"
)

// result is what one worker process measured.
type result struct {
	WakeupErrors []time.Duration
	CPUTime      time.Duration
}

// runWorker waits for deadlines one period apart, the first one period after start, and prints its result.
func runWorker(wait waitFunc, start time.Time, options options) {
	for range options.busyGoroutineCount {
		go runShortTasks()
	}
	wait(start)
	var measured result
	initialCPUTime := getCPUTime()
	for index := range options.waitCount {
		deadline := start.Add(time.Duration(index+1) * options.period)
		wait(deadline)
		measured.WakeupErrors = append(measured.WakeupErrors, time.Since(deadline))
	}
	measured.CPUTime = getCPUTime() - initialCPUTime
	time.Sleep(options.spread + 100*time.Millisecond) // Exiting now would delay the other workers' last wake-up.
	fatal.ExitOnError(json.NewEncoder(os.Stdout).Encode(measured))
}

// runShortTasks keeps one processor busy with 50 µs tasks, like a saturated HTTP server.
func runShortTasks() {
	for {
		for start := time.Now(); time.Since(start) < 50*time.Microsecond; {
			continue
		}
		runtime.Gosched()
	}
}

func getCPUTime() time.Duration {
	var value unix.Timespec
	fatal.ExitOnError(unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &value))
	return time.Duration(value.Nano())
}
