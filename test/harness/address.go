package harness

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"testing"
)

// The ports are below the ephemeral range, from which any process can get one that a test's server has yet to bind.
// They are also below those of dutysim, and include none that fetch() of Node.js refuses.
const (
	firstPort       = 7000
	portCount       = 3000
	maxPortAttempts = 100
)

// FindFreeAddress returns a loopback TCP address at which nothing listens. No other test gets it until this one ends.
func FindFreeAddress(t testing.TB) string { return reserveAddress(t, false) }

// FindFreeUDPAddress is FindFreeAddress for a UDP server.
func FindFreeUDPAddress(t testing.TB) string { return reserveAddress(t, true) }

// reserveAddress finds a port that is free in TCP and UDP, and holds it in the protocol that the server does not use.
func reserveAddress(t testing.TB, isUDPServer bool) string {
	t.Helper()
	for range maxPortAttempts {
		address := fmt.Sprint("127.0.0.1:", firstPort+rand.IntN(portCount))
		udpSocket, err := net.ListenPacket("udp", address)
		if err != nil {
			continue
		}
		tcpSocket, err := net.Listen("tcp", address)
		if err != nil {
			udpSocket.Close()
			continue
		}
		var reserved, released io.Closer = udpSocket, tcpSocket
		if isUDPServer {
			reserved, released = released, reserved
		}
		released.Close()
		t.Cleanup(func() { reserved.Close() })
		return address
	}
	t.Fatalf("%d random ports from %d to %d are in use", maxPortAttempts, firstPort, firstPort+portCount-1)
	return ""
}
