package host

import (
	"errors"
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"bifrost.internal/dutyd/internal/clock"
)

// ntpsecInitialError is the esterror, in microseconds, with which NTPsec up to 1.2.4 marks the clock as synchronized at
// its start, before any server has answered.
const ntpsecInitialError = 16

// unsetError is the esterror, in microseconds, that no time daemon has set (NTP_PHASE_LIMIT).
const unsetError = 16_000_000

var (
	errUnsynchronized = errors.New(
		"the kernel reports an unsynchronized clock: no time daemon has updated it (chrony needs rtcsync)",
	)
	errNoUpdateYet = errors.New(
		"the time daemon has started, but has not yet updated the kernel (NTPsec without a drift file needs over 5 minutes)",
	)
	errNoErrorBound = errors.New(
		"the time daemon reports no error bound to the kernel (systemd-timesyncd does not; chrony and NTPsec do)",
	)
)

// ReadKernelState calls adjtimex, without changing anything.
func ReadKernelState() clock.KernelState {
	var timex unix.Timex
	state, err := unix.Adjtimex(&timex)
	if err != nil {
		return clock.KernelState{Err: fmt.Errorf("adjtimex: %w", err)}
	}
	return convertTimex(&timex, state)
}

func convertTimex(timex *unix.Timex, state int) clock.KernelState {
	switch {
	case state == unix.TIME_ERROR:
		return clock.KernelState{Err: errUnsynchronized}
	case timex.Status&unix.STA_PLL != 0 && timex.Esterror == ntpsecInitialError && timex.Offset == 0:
		return clock.KernelState{Err: errNoUpdateYet}
	// systemd-timesyncd sets both errors to zero at each poll, whatever the round trip and its own error.
	case timex.Status&unix.STA_PLL != 0 && timex.Esterror == 0, timex.Esterror >= unsetError:
		return clock.KernelState{Err: errNoErrorBound}
	}
	offsetUnit := time.Microsecond
	if timex.Status&unix.STA_NANO != 0 {
		offsetUnit = time.Nanosecond
	}
	return clock.KernelState{
		MaxError:          time.Duration(timex.Maxerror) * time.Microsecond,
		PendingCorrection: time.Duration(timex.Offset) * offsetUnit,
	}
}
