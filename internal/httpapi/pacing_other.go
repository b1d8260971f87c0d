//go:build !linux

package httpapi

import (
	"net"
	"syscall"
)

func disableLoopbackPacing(syscall.Conn, net.Addr) {}
