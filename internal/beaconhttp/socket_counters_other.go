//go:build !linux

package beaconhttp

import (
	"errors"
	"net"
)

func readSocketCounters(net.Conn) (socketCounters, error) {
	return socketCounters{}, errors.ErrUnsupported
}
