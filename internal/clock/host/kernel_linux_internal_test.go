package host

import (
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"bifrost.internal/dutyd/internal/clock"
)

func TestTimexGivesTheKernelState(t *testing.T) {
	const phaseLocked = unix.STA_PLL | unix.STA_NANO
	for name, test := range map[string]struct {
		timex    unix.Timex
		state    int
		expected clock.KernelState
	}{
		"chrony": {
			unix.Timex{Maxerror: 3000, Esterror: 16}, unix.TIME_OK, clock.KernelState{MaxError: 3 * time.Millisecond},
		},
		"systemd-timesyncd": {
			unix.Timex{Status: phaseLocked, Offset: -300e6}, unix.TIME_OK, clock.KernelState{Err: errNoErrorBound},
		},
		"timesyncd after 10 s": {
			unix.Timex{Status: phaseLocked, Maxerror: 5000}, unix.TIME_OK, clock.KernelState{Err: errNoErrorBound},
		},
		"only the flag is cleared": {unix.Timex{Esterror: 16e6}, unix.TIME_OK, clock.KernelState{Err: errNoErrorBound}},
		"an offset in nanoseconds": {
			unix.Timex{Status: phaseLocked, Esterror: 40, Offset: -300e6}, unix.TIME_OK,
			clock.KernelState{PendingCorrection: -300 * time.Millisecond},
		},
		"an offset in microseconds": {
			unix.Timex{Status: unix.STA_PLL, Esterror: 40, Offset: 5}, unix.TIME_INS,
			clock.KernelState{PendingCorrection: 5 * time.Microsecond},
		},
		"NTPsec before any answer": {
			unix.Timex{Status: phaseLocked, Maxerror: 516, Esterror: 16}, unix.TIME_OK, clock.KernelState{Err: errNoUpdateYet},
		},
		"NTPsec with 16 µs of jitter": {
			unix.Timex{Status: phaseLocked, Maxerror: 900, Esterror: 16, Offset: 7}, unix.TIME_OK,
			clock.KernelState{MaxError: 900e3, PendingCorrection: 7},
		},
		"no time daemon": {
			unix.Timex{Status: unix.STA_UNSYNC}, unix.TIME_ERROR, clock.KernelState{Err: errUnsynchronized},
		},
	} {
		if actual := convertTimex(&test.timex, test.state); actual != test.expected {
			t.Errorf("%s: %+v, expected %+v", name, actual, test.expected)
		}
	}
}

func TestKernelStateOfThisHostHasABoundOrIsUnsynchronized(t *testing.T) {
	state := ReadKernelState()
	if !slices.Contains([]error{nil, errUnsynchronized, errNoUpdateYet, errNoErrorBound}, state.Err) ||
		state.MaxError < 0 || state.MaxError > 16*time.Second {
		t.Errorf("state is %+v, expected a MaxError of 0 to 16s or an unsynchronized clock", state)
	}
}
