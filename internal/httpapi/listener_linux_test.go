package httpapi

import (
	"io"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"bifrost.internal/dutyd/test/knownbug"
	"bifrost.internal/dutyd/test/require"
)

func TestListenerQueuesAtMost511Connections(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	require.NoError(t, setBacklog(listener))
	file, err := listener.File()
	require.NoError(t, err)
	defer file.Close()
	// For a listening socket, the kernel reports the backlog in tcpi_sacked.
	if info, err := unix.GetsockoptTCPInfo(int(file.Fd()), unix.IPPROTO_TCP, unix.TCP_INFO); err != nil || info.Sacked != 511 {
		t.Fatalf("backlog %d with error %v, expected 511", info.Sacked, err)
	}
}

func TestListenerSkipsOnlyOldRequestsOfClosedClients(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	sendRequest := func(request string) *net.TCPConn {
		connection, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
		require.NoError(t, err)
		t.Cleanup(func() { connection.Close() })
		_, err = io.WriteString(connection, request)
		require.NoError(t, err)
		return connection
	}
	requireAccepted := func(expected string) {
		connection, err := closedPeerFilter{listener}.Accept()
		require.NoError(t, err)
		defer connection.Close()
		request := make([]byte, len(expected))
		if _, err := io.ReadFull(connection, request); err != nil || string(request) != expected {
			t.Fatalf("accepted request %q with error %v, expected %q", request, err, expected)
		}
	}
	sendRequest("abandoned").Close()
	sendRequest("waiting")
	time.Sleep(minClosedRequestAge + 100*time.Millisecond) // The kernel measures the age, so virtual time cannot.
	requireAccepted("waiting")
	require.NoError(t, sendRequest("half-closed").CloseWrite())
	requireAccepted("half-closed")
}

// The burst arrives before the first Accept, as it does when it outruns the accept loop.
func TestBurstOfConnectionsNeedsNoRetransmission(t *testing.T) {
	knownbug.ExpectFailure(t, "connection-burst-waits-a-second", "i/o timeout")
	const connectionCount, timeout = 600, 900 * time.Millisecond
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	require.NoError(t, setBacklog(listener))
	for range connectionCount {
		connection, err := net.DialTimeout("tcp", listener.Addr().String(), timeout)
		require.NoError(t, err)
		t.Cleanup(func() { connection.Close() })
	}
}
