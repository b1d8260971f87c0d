package httpapi

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// minClosedRequestAge separates a client that has timed out from one that closes its sending side after the request.
const minClosedRequestAge = time.Second

// isClosedByPeer reports whether the client has closed a connection whose request has waited for minClosedRequestAge.
func isClosedByPeer(connection *net.TCPConn) bool {
	var info *unix.TCPInfo
	err := controlSocket(connection, func(descriptor int) (err error) {
		info, err = unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
		return err
	})
	return err == nil && info.State == unix.BPF_TCP_CLOSE_WAIT && time.Duration(info.Last_data_recv)*time.Millisecond >= minClosedRequestAge
}
