package timesource

import (
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/clock/host"
)

func TestConvertTimex(t *testing.T) {
	const duration = 7 * time.Microsecond
	kernelTime := time.Unix(100, 250e6)
	for name, test := range map[string]struct {
		timex         unix.Timex
		expectedError time.Duration
	}{
		"chrony":            {unix.Timex{Maxerror: 3000, Time: unix.Timeval{Sec: 100, Usec: 250e3}}, 3500 * time.Microsecond},
		"systemd-timesyncd": {unix.Timex{Status: unix.STA_PLL | unix.STA_NANO, Offset: -300e6, Time: unix.Timeval{Sec: 100, Usec: 250e6}}, 300500 * time.Microsecond},
	} {
		measurement, err := convertTimex(&test.timex, unix.TIME_OK, clock.Sample{}, duration)
		if err != nil || measurement.Latest.Sub(kernelTime) != test.expectedError || kernelTime.Sub(measurement.Earliest) != test.expectedError+duration {
			t.Errorf("%s: %+v, %v, expected %s with an error of %s", name, measurement, err, kernelTime, test.expectedError)
		}
	}
	if _, err := convertTimex(&unix.Timex{Status: unix.STA_UNSYNC}, unix.TIME_ERROR, clock.Sample{}, 0); err == nil {
		t.Error("an unsynchronized clock was accepted")
	}
}

func TestKernelSourceBoundsTheHostClockOrReportsItUnsynchronized(t *testing.T) {
	measurement, err := measureKernel(host.New(nil))
	if err != nil && strings.Contains(err.Error(), "unsynchronized") {
		return
	}
	if wall := measurement.Sample.Wall; !measurement.Earliest.Before(wall) || !measurement.Latest.After(wall) {
		t.Fatalf("measurement %+v does not contain the wall clock", measurement)
	}
}
