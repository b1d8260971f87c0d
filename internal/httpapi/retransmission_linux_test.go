package httpapi

import (
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/require"
)

func TestBackoffIsLimitedOnlyWhileThePeerAnswersRetransmissions(t *testing.T) {
	f := newFixture(t).startServer()
	subscriber := f.openConnection("GET /v1/events HTTP/1.1\r\nHost: localhost\r\n\r\n").(*net.TCPConn)
	_, err := io.ReadFull(subscriber, make([]byte, 1))
	require.NoError(t, err)
	opened := f.streams.findStream(1)
	hasLimit := func(expected time.Duration) bool {
		var milliseconds int
		err := controlSocket(opened.connection.Conn.(*net.TCPConn), func(descriptor int) (err error) {
			milliseconds, err = unix.GetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS)
			return err
		})
		if errors.Is(err, unix.ENOPROTOOPT) {
			t.Skip("the kernel has no TCP_RTO_MAX_MS")
		}
		require.NoError(t, err)
		return int64(milliseconds) == expected.Milliseconds()
	}
	if !hasLimit(defaultBackoffLimit) {
		t.Fatal("a healthy stream has a backoff limit, so packet loss of 16 s would abort it")
	}

	// The subscriber drops what it receives. Its own retransmissions stand for answers.
	dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}}
	require.NoError(t, controlSocket(subscriber, func(descriptor int) error {
		return unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll)
	}))
	f.node.PublishSlot(101)
	harness.WaitUntil(t, "the backoff is limited", func() bool {
		_, err := subscriber.Write([]byte{0})
		require.NoError(t, err)
		return hasLimit(minBackoffLimit)
	})
	harness.WaitUntil(t, "the limit is lifted for the silent peer", func() bool { return hasLimit(defaultBackoffLimit) })
}
