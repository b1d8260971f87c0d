package httpapi

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// abandonedAge separates a client that has timed out from one that closes its sending side after the request.
const abandonedAge = time.Second

// isAbandoned reports whether the client has closed a connection whose request has waited for abandonedAge.
func isAbandoned(connection *net.TCPConn) bool {
	rawConnection, err := connection.SyscallConn()
	if err != nil {
		return false
	}
	var info *unix.TCPInfo
	controlErr := rawConnection.Control(func(descriptor uintptr) {
		info, err = unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	})
	return controlErr == nil && err == nil && info.State == unix.BPF_TCP_CLOSE_WAIT &&
		time.Duration(info.Last_data_recv)*time.Millisecond >= abandonedAge
}
