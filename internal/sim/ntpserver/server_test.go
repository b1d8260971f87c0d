package ntpserver_test

import (
	"net"
	"strings"
	"testing"
	"time"

	"github.com/beevik/ntp"
	"go.uber.org/goleak"

	"bifrost.internal/dutyd/internal/sim/ntpserver"
	"bifrost.internal/dutyd/test/require"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func TestServerIgnoresInvalidPacketsAndServesTheInjectedTime(t *testing.T) {
	trueTime := time.Unix(1_800_000_000, 250e6)
	server, err := ntpserver.Start(ntpserver.Config{
		Now: func() time.Time { return trueTime }, Behavior: ntpserver.Behavior{Error: time.Hour},
	})
	require.NoError(t, err)
	defer server.Close()
	address := strings.TrimPrefix(server.GetURL(), "ntp://")
	connection, err := net.Dial("udp", address)
	require.NoError(t, err)
	defer connection.Close()
	for _, invalid := range [][]byte{{0x23}, make([]byte, 48)} {
		if _, err := connection.Write(invalid); err != nil {
			t.Fatal(err)
		}
	}
	response, err := ntp.Query(address)
	require.NoError(t, err)
	if err := response.Validate(); err != nil || response.Timestamps.ServerXmit.Sub(trueTime) != time.Hour ||
		server.GetRequestCount() != 1 {
		t.Fatalf("response %+v (%v) after %d requests, expected an error of 1h after 1",
			response, err, server.GetRequestCount())
	}
}
