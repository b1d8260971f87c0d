//go:build history

package history

import (
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"bifrost.internal/dutyd/test/require"
)

// proxy forwards TCP connections. While isStalled it holds their data, and while isDown it closes each that has data.
type proxy struct {
	url               string
	isStalled, isDown atomic.Bool
}

func startProxy(t *testing.T, targetAddress string) *proxy {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	p := &proxy{url: "http://" + listener.Addr().String()}
	t.Cleanup(func() {
		listener.Close()
		p.isStalled.Store(false)
	})
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			go p.serveClient(client, targetAddress)
		}
	}()
	return p
}

func (p *proxy) serveClient(client net.Conn, targetAddress string) {
	server, err := net.DialTimeout("tcp", targetAddress, time.Second)
	if err != nil {
		client.Close()
		return
	}
	go p.forwardData(client, server)
	p.forwardData(server, client)
}

func (p *proxy) forwardData(destination io.WriteCloser, source io.Reader) {
	defer destination.Close()
	buffer := make([]byte, 256<<10)
	for {
		count, err := source.Read(buffer)
		for p.isStalled.Load() {
			time.Sleep(10 * time.Millisecond)
		}
		if err != nil || p.isDown.Load() {
			return
		}
		if _, err := destination.Write(buffer[:count]); err != nil {
			return
		}
	}
}
