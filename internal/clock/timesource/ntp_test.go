package timesource

import (
	"context"
	"errors"
	"net"
	"strings"
	"testing"
	"time"

	"bifrost.internal/dutyd/internal/clock/host"
	"bifrost.internal/dutyd/internal/sim/ntpserver"
	"bifrost.internal/dutyd/test/require"
)

func startServer(t *testing.T, behavior ntpserver.Behavior) (*ntpserver.Server, Source) {
	server, err := ntpserver.Start(ntpserver.Config{Behavior: behavior})
	require.NoError(t, err)
	t.Cleanup(server.Close)
	source, err := parseSource(server.GetURL())
	require.NoError(t, err)
	return server, source
}

func TestNTPBoundsContainTheServerTimeWithDelaysAndDispersion(t *testing.T) {
	server, source := startServer(t, ntpserver.Behavior{})
	for _, behavior := range []ntpserver.Behavior{
		{},
		{Error: -24 * time.Hour},
		{Error: 15 * 365 * 24 * time.Hour}, // In the NTP era that starts in 2036.
		{RequestDelay: 40 * time.Millisecond},
		{ResponseDelay: 40 * time.Millisecond},
		{RootDispersion: 100 * time.Millisecond},
	} {
		server.SetBehavior(behavior)
		measurement := source.pollOnce(t.Context(), host.New(nil))
		if measurement.Err != nil {
			t.Fatalf("behavior %+v: %v", behavior, measurement.Err)
		}
		serverTime := measurement.Sample.Wall.Add(behavior.Error)
		lowerMargin := serverTime.Sub(measurement.Earliest) - behavior.RootDispersion
		upperMargin := measurement.Latest.Sub(serverTime) - behavior.RootDispersion
		if lowerMargin < behavior.ResponseDelay || upperMargin < behavior.RequestDelay || lowerMargin+upperMargin > measurement.Duration+time.Millisecond {
			t.Errorf("behavior %+v: margins %s and %s with duration %s", behavior, lowerMargin, upperMargin, measurement.Duration)
		}
	}
}

func TestNTPRefusesUnusableResponses(t *testing.T) {
	for expected, behavior := range map[string]ntpserver.Behavior{
		"RATE: " + errRateExceeded.Error(): {KissCode: "RATE"},
		"DENY: " + errAccessDenied.Error(): {KissCode: "DENY"},
		"RSTR: " + errAccessDenied.Error(): {KissCode: "RSTR"},
		"not synchronized":                 {Unsynchronized: true},
		"invalid dispersion":               {RootDispersion: time.Minute},
	} {
		_, source := startServer(t, behavior)
		if err := source.pollOnce(t.Context(), host.New(nil)).Err; err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("behavior %+v: error %v, expected %q", behavior, err, expected)
		}
	}
}

func TestCancellationInterruptsAnUnansweredRequest(t *testing.T) {
	server, source := startServer(t, ntpserver.Behavior{LossProbability: 1})
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		for server.GetRequestCount() == 0 && ctx.Err() == nil {
			time.Sleep(time.Millisecond)
		}
		cancel()
	}()
	if err := source.pollOnce(ctx, host.New(nil)).Err; !errors.Is(err, net.ErrClosed) {
		t.Fatalf("error %v, expected %v", err, net.ErrClosed)
	}
}
