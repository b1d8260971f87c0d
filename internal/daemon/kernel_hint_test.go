package daemon

import (
	"errors"
	"log/slog"
	"strings"
	"testing"
	"time"

	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/scheduler"
	"bifrost.internal/dutyd/test/harness"
)

func TestStartWithoutTimeSourcesOnASynchronizedHostLogsTheGain(t *testing.T) {
	for name, test := range map[string]struct {
		sources     []string
		seccompMode string
		kernelErr   error
		expected    string
	}{
		"synchronized":     {nil, "0", nil, "wait=500ms max_wait_with_kernel=12ms"},
		"unsynchronized":   {nil, "0", errors.New("unsynchronized"), ""},
		"with a source":    {[]string{"kernel"}, "0", nil, ""},
		"a seccomp filter": {nil, "2", nil, ""},
	} {
		var output strings.Builder
		statusPath := harness.WriteFile(t, t.TempDir(), "status", "Name:\tdutyd\nSeccomp:\t"+test.seccompMode+"\n")
		logKernelSourceHint(slog.New(slog.NewTextHandler(&output, nil)), &scheduler.Config{TimeSources: test.sources},
			statusPath, func() clock.KernelState {
				if test.seccompMode != "0" {
					t.Errorf("%s: adjtimex was called", name)
				}
				return clock.KernelState{
					MaxError: 10 * time.Millisecond, PendingCorrection: -2 * time.Millisecond, Err: test.kernelErr,
				}
			})
		if !strings.Contains(output.String(), test.expected) || (test.expected == "") != (output.Len() == 0) {
			t.Errorf("%s: log %q, expected %q", name, &output, test.expected)
		}
	}
}
