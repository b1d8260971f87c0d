package timesource

import (
	"bytes"
	"context"
	"errors"
	"net"
	"net/netip"
	"strings"
	"testing"
	"time"

	"bifrost.internal/dutyd/internal/clock/host"
	"bifrost.internal/dutyd/internal/sim/ntpserver"
	"bifrost.internal/dutyd/test/require"
)

func startServer(t *testing.T, behavior ntpserver.Behavior) (*ntpserver.Server, *ntpClient) {
	server, err := ntpserver.Start(ntpserver.Config{Behavior: behavior})
	require.NoError(t, err)
	t.Cleanup(server.Close)
	address := netip.MustParseAddrPort(strings.TrimPrefix(server.GetURL(), "ntp://"))
	return server, &ntpClient{hostname: address.Addr().String(), port: address.Port()}
}

func TestNTPBoundsContainTheServerTimeWithDelaysAndDispersion(t *testing.T) {
	server, client := startServer(t, ntpserver.Behavior{})
	for _, behavior := range []ntpserver.Behavior{
		{},
		{Error: -24 * time.Hour},
		{Error: 15 * 365 * 24 * time.Hour}, // In the NTP era that starts in 2036.
		{RequestDelay: 40 * time.Millisecond},
		{ResponseDelay: 40 * time.Millisecond},
		{RootDispersion: 100 * time.Millisecond},
	} {
		server.SetBehavior(behavior)
		measurement, err := client.measure(t.Context(), host.New(nil))
		if err != nil {
			t.Fatalf("behavior %+v: %v", behavior, err)
		}
		serverTime := measurement.Sample.Wall.Add(behavior.Error)
		lowerMargin := serverTime.Sub(measurement.Earliest) - behavior.RootDispersion
		upperMargin := measurement.Latest.Sub(serverTime) - behavior.RootDispersion
		if lowerMargin < behavior.ResponseDelay || upperMargin < behavior.RequestDelay ||
			lowerMargin+upperMargin > measurement.Duration+time.Millisecond {
			t.Errorf("behavior %+v: margins %s and %s with duration %s",
				behavior, lowerMargin, upperMargin, measurement.Duration)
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
		_, client := startServer(t, behavior)
		if _, err := client.measure(t.Context(), host.New(nil)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("behavior %+v: error %v, expected %q", behavior, err, expected)
		}
	}
}

func TestCancellationInterruptsAnUnansweredRequest(t *testing.T) {
	server, client := startServer(t, ntpserver.Behavior{LossProbability: 1})
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		for server.GetRequestCount() == 0 && ctx.Err() == nil {
			time.Sleep(time.Millisecond)
		}
		cancel()
	}()
	if _, err := client.measure(ctx, host.New(nil)); !errors.Is(err, net.ErrClosed) {
		t.Fatalf("error %v, expected %v", err, net.ErrClosed)
	}
}

func TestServerThatDeniesAccessGetsNoFurtherRequest(t *testing.T) {
	server, client := startServer(t, ntpserver.Behavior{KissCode: "DENY"})
	for _, expected := range []error{errAccessDenied, errNoServer, errNoServer} {
		if _, err := client.measure(t.Context(), host.New(nil)); !errors.Is(err, expected) || server.GetRequestCount() != 1 {
			t.Fatalf("error %v after %d requests, expected %v after 1", err, server.GetRequestCount(), expected)
		}
	}
}

func TestNameIsResolvedAgainOnlyAfterAFailure(t *testing.T) {
	server, client := startServer(t, ntpserver.Behavior{})
	_, err := client.measure(t.Context(), host.New(nil))
	require.NoError(t, err)
	client.hostname = "" // A lookup of it fails without a DNS query.
	_, err = client.measure(t.Context(), host.New(nil))
	require.NoError(t, err)
	server.SetBehavior(ntpserver.Behavior{KissCode: "RATE"})
	for _, expected := range []error{errRateExceeded, errNoServer} {
		if _, err := client.measure(t.Context(), host.New(nil)); !errors.Is(err, expected) {
			t.Fatalf("error %v, expected %v", err, expected)
		}
	}
}

func TestKissCodeOfAnotherRequestIsIgnored(t *testing.T) {
	request, response, filter := make([]byte, headerSize), make([]byte, headerSize), new(kissFilter)
	request[transmitTimeOffset] = 1
	copy(response[referenceIDOffset:], "DENY")
	require.NoError(t, filter.ProcessQuery(bytes.NewBuffer(request)))
	require.NoError(t, filter.ProcessResponse(response))
	response[originTimeOffset] = 1
	require.NoError(t, filter.ProcessResponse(response[:headerSize-1]))
	if err := filter.ProcessResponse(response); !errors.Is(err, errAccessDenied) {
		t.Errorf("error %v, expected %v", err, errAccessDenied)
	}
}
