package placement

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"

	"bifrost.internal/dutyd/internal/sim/plan"
)

// A local run takes its ports from below the ephemeral range, where an outgoing connection could take
// the port of an operator that is down. Some hosts start that range at 16384.
const (
	minLocalBasePort     = 10000
	localBasePortCount   = 6000
	maxLocalPortAttempts = 50
)

// Reservation keeps concurrent runs from selecting a shard's ports while their servers are down.
// It holds each TCP server's port number in UDP, and each UDP server's in TCP.
type Reservation []io.Closer

// Close releases the ports.
func (r Reservation) Close() {
	for _, socket := range r {
		_ = socket.Close()
	}
}

// ReservePorts verifies that the ports of the services on shard are free, and reserves them.
func (p *Placement) ReservePorts(shard Address) (Reservation, error) {
	var reservation Reservation
	for index, service := range p.listServices() {
		if service.Shard != shard {
			continue
		}
		socket, err := reservePort(service.Address.GetListenAddress(), index < len(p.TimeServers))
		if err != nil {
			reservation.Close()
			return nil, fmt.Errorf("reserve the ports of shard %s: %w", shard, err)
		}
		reservation = append(reservation, socket)
	}
	return reservation, nil
}

// NewLocal places the whole plan on one loopback shard with free ports, which is its Reference.
func NewLocal(p *plan.Plan) (*Placement, Reservation, error) {
	for attempt := 1; ; attempt++ {
		shard := Address{Host: "127.0.0.1", Port: minLocalBasePort + rand.IntN(localBasePortCount)}
		placement, err := New(p, Shards{Operators: slices.Repeat([]Address{shard}, p.Scenario.Topology.MachineCount)})
		if err != nil {
			return nil, nil, err
		}
		reservation, err := placement.ReservePorts(shard)
		if err == nil || attempt == maxLocalPortAttempts {
			return placement, reservation, err
		}
	}
}

func reservePort(address string, isUDPServer bool) (io.Closer, error) {
	udpSocket, err := net.ListenPacket("udp", address)
	if err != nil {
		return nil, err
	}
	tcpSocket, err := net.Listen("tcp", address)
	if err != nil {
		_ = udpSocket.Close()
		return nil, err
	}
	if isUDPServer {
		return tcpSocket, udpSocket.Close()
	}
	return udpSocket, tcpSocket.Close()
}
