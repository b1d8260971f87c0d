package httpapi

import (
	"errors"
	"net"
	"net/http"
	"testing"

	"golang.org/x/sys/unix"
)

func TestStreamRetransmitsAtLeastOncePerSecond(t *testing.T) {
	f := newFixture(t).startServer()
	f.sendRequest(http.MethodGet, "/v1/events")
	f.streams.mutex.Lock()
	defer f.streams.mutex.Unlock()
	if streamCount := len(f.streams.streams); streamCount != 1 {
		t.Fatalf("stream count is %d, expected 1", streamCount)
	}
	for _, opened := range f.streams.streams {
		var milliseconds int
		err := controlSocket(opened.connection.Conn.(*net.TCPConn), func(descriptor int) (err error) {
			milliseconds, err = unix.GetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS)
			return err
		})
		if errors.Is(err, unix.ENOPROTOOPT) {
			t.Skip("the kernel has no TCP_RTO_MAX_MS")
		} else if err != nil || milliseconds != 1000 {
			t.Fatalf("TCP_RTO_MAX_MS is %d with error %v, expected 1000", milliseconds, err)
		}
	}
}
