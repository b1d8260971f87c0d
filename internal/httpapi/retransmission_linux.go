package httpapi

import (
	"net"

	"golang.org/x/sys/unix"
)

// maxRetransmissionMilliseconds is the smallest value that the kernel accepts. Its default is 120 s.
const maxRetransmissionMilliseconds = 1000

// limitRetransmissionBackoff bounds how long a stream stalls after a partition, or after a slow subscriber's kernel has
// dropped a segment. It has no effect before Linux 6.15. See journal/stalled-streams.md.
func limitRetransmissionBackoff(connection net.Conn) {
	if tcpConnection, isTCP := connection.(*net.TCPConn); isTCP {
		_ = controlSocket(tcpConnection, func(descriptor int) error {
			return unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS, maxRetransmissionMilliseconds)
		})
	}
}
