package link

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"bifrost.internal/dutyd/test/require"
)

func startEchoProxy(t *testing.T) *Proxy {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			go func() {
				_, _ = io.Copy(connection, connection)
				connection.Close()
			}()
		}
	}()
	proxy, err := Start("127.0.0.1:0", listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(proxy.Close)
	return proxy
}

func sendByte(t *testing.T, proxy *Proxy) net.Conn {
	connection, err := net.Dial("tcp", proxy.GetAddress())
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	_, _ = connection.Write([]byte{1}) // The read reports a closed connection.
	return connection
}

func readByte(connection net.Conn, timeout time.Duration) error {
	_ = connection.SetReadDeadline(time.Now().Add(timeout))
	_, err := connection.Read(make([]byte, 1))
	return err
}

func TestStallHoldsDataUntilItsEnd(t *testing.T) {
	proxy := startEchoProxy(t)
	connection := sendByte(t, proxy)
	require.NoError(t, readByte(connection, time.Minute))
	proxy.SetState(Stalled)
	_, err := connection.Write([]byte{2})
	require.NoError(t, err)
	if err := readByte(connection, 50*time.Millisecond); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("the read during the stall returned %v, expected a timeout", err)
	}
	proxy.SetState(Up)
	require.NoError(t, readByte(connection, time.Minute))
}

func TestDownClosesOpenAndNewConnections(t *testing.T) {
	proxy := startEchoProxy(t)
	open := sendByte(t, proxy)
	require.NoError(t, readByte(open, time.Minute))
	proxy.SetState(Down)
	for _, connection := range []net.Conn{open, sendByte(t, proxy)} {
		if err := readByte(connection, time.Minute); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("the read returned %v, expected a closed connection", err)
		}
	}
	proxy.SetState(Up)
	require.NoError(t, readByte(sendByte(t, proxy), time.Minute))
}
