package firing

import (
	"testing"
	"time"

	"bifrost.internal/dutyd/internal/clock"
)

func TestFenceTimeExcludesOnlyAKnownSuspend(t *testing.T) {
	start := time.Unix(1_800_000_000, 0)
	for name, test := range map[string]struct {
		stepTotal, latestIncrement, expected time.Duration
	}{
		"known suspend":                   {0, time.Hour, 0},
		"suspend that slot checks reject": {0, 0, 0},
		"correction of a slow clock":      {time.Hour, time.Hour, time.Hour},
		"suspend and correction":          {time.Minute, time.Hour, time.Minute},
	} {
		requested := requestedFence{requestedAt: clock.Reading{Sample: clock.Sample{Wall: start}, Latest: start}}
		sample := clock.Sample{Wall: start.Add(time.Hour + time.Second), Monotonic: time.Second, StepTotal: test.stepTotal}
		now := clock.Reading{Sample: sample, Latest: start.Add(test.latestIncrement + time.Second)}
		if actual := requested.computeLatest(now).Sub(start); actual != test.expected {
			t.Errorf("%s: computeLatest returned start + %s, expected start + %s", name, actual, test.expected)
		}
	}
}
