//go:build !linux

package httpapi

import "net"

func isAbandoned(*net.TCPConn) bool { return false }
