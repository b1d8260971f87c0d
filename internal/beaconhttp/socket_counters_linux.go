package beaconhttp

import (
	"errors"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

func readSocketCounters(connection net.Conn) (counters socketCounters, err error) {
	socket, isSocket := connection.(syscall.Conn)
	if !isSocket {
		return counters, errors.ErrUnsupported
	}
	rawSocket, err := socket.SyscallConn()
	if err != nil {
		return counters, err
	}
	controlErr := rawSocket.Control(func(descriptor uintptr) {
		var info *unix.TCPInfo
		if info, err = unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			counters = socketCounters{info.Bytes_acked, info.Bytes_received, info.Unacked > 0 || info.Notsent_bytes > 0}
		}
	})
	return counters, errors.Join(controlErr, err)
}
