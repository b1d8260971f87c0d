package httpapi

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"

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
