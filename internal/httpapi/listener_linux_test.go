package httpapi

import (
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"bifrost.internal/dutyd/test/require"
)

func newDrainingListener(t *testing.T, freeCount int) *drainingListener {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	draining := &drainingListener{TCPListener: listener, getFreeCount: func() int { return freeCount }}
	t.Cleanup(func() { draining.Close() })
	return draining
}

func TestListenerServesTheNewestOfItsSpareConnectionsFirstAndClosesTheRest(t *testing.T) {
	listener := newDrainingListener(t, 3)
	var clients []net.Conn
	for range 5 {
		connection, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		defer connection.Close()
		clients = append(clients, connection)
	}
	for _, expected := range clients[2:] {
		accepted, err := listener.Accept()
		require.NoError(t, err)
		defer accepted.Close()
		if accepted.RemoteAddr().String() != expected.LocalAddr().String() {
			t.Errorf("accepted %s, expected %s", accepted.RemoteAddr(), expected.LocalAddr())
		}
	}
	require.NoError(t, listener.Close())
	for _, unserved := range clients[:2] {
		require.NoError(t, unserved.SetReadDeadline(time.Now().Add(testTimeout)))
		if _, err := unserved.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
			t.Errorf("Read() error = %v on an unserved connection after Close, expected io.EOF", err)
		}
	}
}

func TestListenerSkipsOnlyOldRequestsOfClosedClients(t *testing.T) {
	listener := newDrainingListener(t, 10)
	sendRequest := func(request string) *net.TCPConn {
		connection, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
		require.NoError(t, err)
		t.Cleanup(func() { connection.Close() })
		_, err = io.WriteString(connection, request)
		require.NoError(t, err)
		return connection
	}
	requireAccepted := func(expected string) {
		connection, err := listener.Accept()
		require.NoError(t, err)
		defer connection.Close()
		request := make([]byte, len(expected))
		if _, err := io.ReadFull(connection, request); err != nil || string(request) != expected {
			t.Fatalf("accepted request %q with error %v, expected %q", request, err, expected)
		}
	}
	sendRequest("abandoned").Close()
	sendRequest("waiting")
	sendRequest("abandoned").Close()
	time.Sleep(minClosedRequestAge + 100*time.Millisecond) // The kernel measures the age, so virtual time cannot.
	requireAccepted("waiting")
	require.NoError(t, sendRequest("half-closed").CloseWrite())
	requireAccepted("half-closed")
	time.AfterFunc(100*time.Millisecond, func() { sendRequest("later") })
	requireAccepted("later")
}

// The burst arrives before the first Accept, as it does when it outruns the accept loop.
func TestBurstOfConnectionsNeedsNoRetransmission(t *testing.T) {
	const connectionCount, timeout = 600, 900 * time.Millisecond
	listener := newDrainingListener(t, connectionCount)
	for range connectionCount {
		connection, err := net.DialTimeout("tcp", listener.Addr().String(), timeout)
		require.NoError(t, err)
		t.Cleanup(func() { connection.Close() })
	}
}
