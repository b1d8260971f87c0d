package truetime

import (
	"strings"
	"testing"
	"time"

	"go.uber.org/goleak"

	"bifrost.internal/dutyd/internal/sim/ntpserver"
)

func TestClockFollowsItsSourceWithinTheReportedUncertainty(t *testing.T) {
	defer goleak.VerifyNone(t)
	server, err := ntpserver.Start(ntpserver.Config{Behavior: ntpserver.Behavior{Error: time.Minute, RootDispersion: time.Millisecond}})
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	address := strings.TrimPrefix(server.GetURL(), "ntp://")
	clock := NewClock(time.Now())
	if err := clock.StepToSource(address); err != nil {
		t.Fatal(err)
	}
	offset, uncertainty := clock.GetHostOffset(), clock.GetUncertainty()
	if (offset+time.Minute).Abs() > uncertainty || uncertainty < time.Millisecond || uncertainty > sampleTimeout {
		t.Fatalf("host offset is %v ± %v, expected -1m", offset, uncertainty)
	}

	server.SetBehavior(ntpserver.Behavior{Error: time.Hour})
	if err := clock.TrackSource(address); err != nil {
		t.Fatal(err)
	}
	if step := offset - clock.GetHostOffset(); step != maxTrackingStep || clock.GetUncertainty() < 58*time.Minute {
		t.Fatalf("an outlier moved the clock by %v with uncertainty %v", step, clock.GetUncertainty())
	}
}
