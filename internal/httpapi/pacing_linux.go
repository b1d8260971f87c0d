package httpapi

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// disableLoopbackPacing selects Reno for socket if address is a loopback address, which has no congestion. BBR can
// infer a low bandwidth from the delayed acknowledgments of a mostly idle connection, and then takes 100 ms to send a
// slot's duties. A connection inherits the algorithm of its listener, and one that began with BBR keeps about 1 ms of
// pacing.
func disableLoopbackPacing(socket syscall.Conn, address net.Addr) {
	if tcpAddress, isTCP := address.(*net.TCPAddr); isTCP && tcpAddress.IP.IsLoopback() {
		// Every kernel has Reno and permits it. After an error the socket keeps the host's algorithm.
		_ = controlSocket(socket, func(descriptor int) error {
			return unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
		})
	}
}
