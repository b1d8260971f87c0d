//go:build !linux

package httpapi

import "net"

func isClosedByPeer(*net.TCPConn) bool { return false }
