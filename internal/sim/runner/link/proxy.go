// Package link is a TCP proxy that can reset its connections, or hold their data.
package link

import (
	"io"
	"net"
	"sync"
)

// State is what a proxy does with its connections.
type State int

// The states.
const (
	Up      State = iota // forwards data
	Stalled              // accepts connections, and holds their data and their ends
	Down                 // closes every connection
)

// bufferSize lets one read take all that a loopback socket has buffered.
const bufferSize = 256 << 10

// Proxy forwards each connection to one address.
type Proxy struct {
	listener net.Listener
	tasks    sync.WaitGroup

	// changed signals each change of state. Its lock guards state and clients.
	changed *sync.Cond
	state   State
	clients map[net.Conn]bool
}

// Start returns a proxy in the state Up.
func Start(listenAddress, serverAddress string) (*Proxy, error) {
	listener, err := net.Listen("tcp", listenAddress)
	if err != nil {
		return nil, err
	}
	p := &Proxy{listener: listener, changed: sync.NewCond(&sync.Mutex{}), clients: map[net.Conn]bool{}}
	p.tasks.Go(func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			p.tasks.Go(func() { p.forwardConnection(client, serverAddress) })
		}
	})
	return p, nil
}

// GetAddress returns the address on which the proxy listens.
func (p *Proxy) GetAddress() string { return p.listener.Addr().String() }

// SetState applies state to the open connections and to later ones.
func (p *Proxy) SetState(state State) {
	p.changed.L.Lock()
	defer p.changed.L.Unlock()
	p.state = state
	if state == Down {
		for client := range p.clients {
			client.Close()
		}
		clear(p.clients)
	}
	p.changed.Broadcast()
}

// Close ends every connection and goroutine.
func (p *Proxy) Close() {
	p.listener.Close()
	p.SetState(Down)
	p.tasks.Wait()
}

func (p *Proxy) forwardConnection(client net.Conn, serverAddress string) {
	defer client.Close()
	p.setOpen(client, true)
	defer p.setOpen(client, false)
	if !p.waitUntilUp(client) {
		return
	}
	server, err := net.Dial("tcp", serverAddress)
	if err != nil {
		return
	}
	p.tasks.Go(func() { p.copyData(server, client, client) })
	p.copyData(client, server, client)
}

func (p *Proxy) setOpen(client net.Conn, isOpen bool) {
	p.changed.L.Lock()
	defer p.changed.L.Unlock()
	if isOpen && p.state != Down {
		p.clients[client] = true
	} else {
		delete(p.clients, client)
	}
}

// waitUntilUp blocks during a stall. It reports false if the connection of client has been closed.
func (p *Proxy) waitUntilUp(client net.Conn) bool {
	p.changed.L.Lock()
	defer p.changed.L.Unlock()
	for p.state == Stalled && p.clients[client] {
		p.changed.Wait()
	}
	return p.clients[client]
}

// copyData closes destination when source ends.
func (p *Proxy) copyData(destination io.WriteCloser, source io.Reader, client net.Conn) {
	defer destination.Close()
	buffer := make([]byte, bufferSize)
	for {
		byteCount, readErr := source.Read(buffer)
		if !p.waitUntilUp(client) {
			return
		}
		if _, err := destination.Write(buffer[:byteCount]); err != nil || readErr != nil {
			return
		}
	}
}
