package httpapi

import (
	"time"

	"golang.org/x/sys/unix"
)

// minClosedRequestAge separates a client that has timed out from one that closes its sending side after the request.
const minClosedRequestAge = time.Second

// isClosedByPeer reports whether the client has closed a connection whose request has waited for minClosedRequestAge.
func isClosedByPeer(descriptor int) bool {
	info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	return err == nil && info.State == unix.BPF_TCP_CLOSE_WAIT &&
		time.Duration(info.Last_data_recv)*time.Millisecond >= minClosedRequestAge
}

// acceptDescriptor fails at once if the listener's queue is empty.
func acceptDescriptor(listener int) (int, error) {
	descriptor, _, err := unix.Accept4(listener, unix.SOCK_CLOEXEC)
	return descriptor, err
}
