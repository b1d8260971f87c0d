package httpapi

import (
	"errors"
	"syscall"
)

// controlSocket calls control with the socket's descriptor, which stays open during the call.
func controlSocket(socket syscall.Conn, control func(descriptor int) error) error {
	rawSocket, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := rawSocket.Control(func(descriptor uintptr) { err = control(int(descriptor)) })
	return errors.Join(controlErr, err)
}
