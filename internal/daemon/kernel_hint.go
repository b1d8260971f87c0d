package daemon

import (
	"bytes"
	"cmp"
	"log/slog"
	"os"

	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/scheduler"
)

// logKernelSourceHint says what the kernel time source would gain, if there is no source and the host is synchronized.
// processStatusPath is /proc/self/status. A seccomp filter, such as systemd's SystemCallFilter=@system-service, can
// kill a process for the adjtimex call in readKernelState, so it is made only if that file shows no filter.
func logKernelSourceHint(
	logger *slog.Logger, config *scheduler.Config, processStatusPath string, readKernelState func() clock.KernelState,
) {
	processStatus, _ := os.ReadFile(processStatusPath) // Without the file, a filter cannot be excluded.
	if len(config.TimeSources) > 0 || !bytes.Contains(processStatus, []byte("Seccomp:\t0\n")) {
		return
	}
	state, maxDrift := readKernelState(), cmp.Or(config.MaxDrift, scheduler.DefaultMaxDrift)
	if margin := state.MaxError + state.PendingCorrection.Abs(); state.Err == nil {
		// After a long poll interval, most of MaxError is the kernel's own increment, which the source leaves out.
		logger.Info("the host's clock is synchronized: --time-sources kernel would shorten each proposal's wait",
			"wait", maxDrift, "max_wait_with_kernel", min(margin, maxDrift))
	}
}
