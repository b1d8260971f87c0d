//go:build !linux

package httpapi

import "net"

// disconnectPoller exists only on Linux.
type disconnectPoller struct{}

func openDisconnectPoller() (*disconnectPoller, error)         { return nil, nil }
func (*disconnectPoller) addSocket(*net.TCPConn, uint64) error { return nil }
func (*disconnectPoller) reportDisconnects(func(id uint64))    {}
func (*disconnectPoller) closePoller()                         {}
