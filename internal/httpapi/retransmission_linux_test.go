package httpapi

import (
	"errors"
	"net"
	"net/http"
	"testing"

	"golang.org/x/sys/unix"

	"bifrost.internal/dutyd/test/require"
)

func TestStreamRetransmitsAtLeastOncePerSecond(t *testing.T) {
	f := newFixture(t).startServer()
	f.sendRequest(http.MethodGet, "/v1/events")
	f.streams.mutex.Lock()
	defer f.streams.mutex.Unlock()
	if streamCount := len(f.streams.streams); streamCount != 1 {
		t.Fatalf("stream count is %d, expected 1", streamCount)
	}
	for opened := range f.streams.streams {
		rawConnection, err := opened.connection.(*net.TCPConn).SyscallConn()
		require.NoError(t, err)
		var milliseconds int
		require.NoError(t, rawConnection.Control(func(descriptor uintptr) {
			milliseconds, err = unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS)
		}))
		if errors.Is(err, unix.ENOPROTOOPT) {
			t.Skip("the kernel has no TCP_RTO_MAX_MS")
		} else if err != nil || milliseconds != 1000 {
			t.Fatalf("TCP_RTO_MAX_MS is %d with error %v, expected 1000", milliseconds, err)
		}
	}
}
