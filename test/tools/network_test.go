//go:build !race

package tools_test

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync"
	"syscall"
	"time"
)

// linkDelay is the one-way delay of every connection.
const linkDelay = 2 * time.Millisecond

// network connects clients to the listeners of host names, in memory.
type network struct{ listeners sync.Map }

type listener struct {
	host     string
	accepted chan net.Conn
	ctx      context.Context
	cancel   context.CancelFunc
}

func (n *network) openListener(host string) *listener {
	l := &listener{host: host, accepted: make(chan net.Conn)}
	l.ctx, l.cancel = context.WithCancel(context.Background())
	n.listeners.Store(host, l)
	return l
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.accepted:
		return connection, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	l.cancel()
	return nil
}

func (l *listener) Addr() net.Addr { return &net.UnixAddr{Name: l.host} }

func (n *network) newHTTPClient() *http.Client {
	return &http.Client{Transport: &http.Transport{DialContext: n.dialHost, MaxIdleConnsPerHost: 16}}
}

func (n *network) dialHost(_ context.Context, _, address string) (net.Conn, error) {
	if found, isFound := n.listeners.Load(strings.TrimSuffix(address, ":80")); isFound {
		l := found.(*listener)
		clientSide, clientRelay := net.Pipe()
		serverSide, serverRelay := net.Pipe()
		select {
		case l.accepted <- serverSide:
			go relayBytes(clientRelay, serverRelay)
			go relayBytes(serverRelay, clientRelay)
			return clientSide, nil
		case <-l.ctx.Done():
		}
	}
	return nil, fmt.Errorf("dial %s: %w", address, syscall.ECONNREFUSED)
}

// relayBytes buffers like a socket. A write that blocks under a mutex would stop virtual time.
func relayBytes(from, to net.Conn) {
	type packet struct {
		content []byte
		sentAt  time.Time
	}
	packets := make(chan packet, 1024)
	go func() {
		defer to.Close()
		for next := range packets {
			time.Sleep(time.Until(next.sentAt.Add(linkDelay)))
			_, _ = to.Write(next.content) // The peer can have closed.
		}
	}()
	defer close(packets)
	buffer := make([]byte, 16<<10)
	for {
		length, err := from.Read(buffer)
		if err != nil {
			return
		}
		packets <- packet{bytes.Clone(buffer[:length]), time.Now()}
	}
}
