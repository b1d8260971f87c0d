package truetime

import (
	"strings"
	"testing"
	"time"

	"go.uber.org/goleak"

	"bifrost.internal/dutyd/internal/sim/ntpserver"
	"bifrost.internal/dutyd/test/require"
)

func TestClockFollowsItsSourceWithinTheReportedUncertainty(t *testing.T) {
	defer goleak.VerifyNone(t)
	server, err := ntpserver.Start(
		ntpserver.Config{Behavior: ntpserver.Behavior{Error: time.Minute, RootDispersion: time.Millisecond}},
	)
	require.NoError(t, err)
	defer server.Close()
	address := strings.TrimPrefix(server.GetURL(), "ntp://")
	clock := NewClock(time.Now())
	require.NoError(t, clock.StepToSource(address))
	offset, uncertainty := clock.GetHostOffset(), clock.GetUncertainty()
	if (offset+time.Minute).Abs() > uncertainty || uncertainty < time.Millisecond || uncertainty > sampleTimeout {
		t.Fatalf("host offset is %v ± %v, expected -1m", offset, uncertainty)
	}

	server.SetBehavior(ntpserver.Behavior{Error: time.Hour})
	require.NoError(t, clock.TrackSource(address))
	if step := offset - clock.GetHostOffset(); step != maxTrackingStep || clock.GetUncertainty() < 58*time.Minute {
		t.Fatalf("an outlier moved the clock by %v with uncertainty %v", step, clock.GetUncertainty())
	}
}
