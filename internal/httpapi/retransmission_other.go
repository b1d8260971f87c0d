//go:build !linux

package httpapi

import "net"

func limitRetransmissionBackoff(net.Conn) {}
