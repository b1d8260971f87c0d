package httpapi

import (
	"net"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"bifrost.internal/dutyd/test/require"
)

func getCongestionControl(t *testing.T, socket syscall.Conn) (name string) {
	require.NoError(t, controlSocket(socket, func(descriptor int) (err error) {
		name, err = unix.GetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION)
		return err
	}))
	return name
}

func TestOnlyALoopbackConnectionLeavesTheHostsCongestionControl(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	client, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	require.NoError(t, err)
	defer client.Close()
	accepted, err := (&drainingListener{TCPListener: listener, getFreeCount: func() int { return 1 }}).Accept()
	require.NoError(t, err)
	defer accepted.Close()
	if name := getCongestionControl(t, accepted.(*net.TCPConn)); name != "reno" {
		t.Errorf("a loopback connection uses %s, expected reno", name)
	}
	expected := getCongestionControl(t, listener)
	if disableLoopbackPacing(listener, &net.TCPAddr{IP: net.IPv4zero}); getCongestionControl(t, listener) != expected {
		t.Errorf("a listener on all interfaces uses %s, expected the host's %s", getCongestionControl(t, listener), expected)
	}
}
