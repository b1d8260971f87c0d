package host

import (
	"testing"
	"time"
)

func TestCounterFollowsSlewsAndSuspendsButNotNoise(t *testing.T) {
	var lead time.Duration
	reader := counterReader{readLead: func() (time.Duration, time.Duration) { return lead, 10 * time.Microsecond }}
	start := time.Now()
	first := reader.getCounter(start)
	for _, step := range []struct{ elapsed, lead, expectedLead time.Duration }{
		{time.Second, 55 * time.Microsecond, 0},
		{2 * time.Second, -80 * time.Millisecond, -80 * time.Millisecond},
		{2*time.Second + leadLifetime, -81 * time.Millisecond, -80 * time.Millisecond},
		{3 * time.Second, time.Hour, time.Hour},
	} {
		lead = step.lead
		if actual := reader.getCounter(start.Add(step.elapsed)).Sub(first) - step.elapsed; actual != step.expectedLead {
			t.Errorf("%+v: lead %s", step, actual)
		}
	}
}
