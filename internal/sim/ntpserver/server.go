// Package ntpserver is an in-process NTP server whose error, network delay and loss can be changed at run time.
package ntpserver

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// Behavior describes the server and the network path to it. The zero value is a correct server with no delay.
type Behavior struct {
	// Error is added to the server's timestamps. The server does not report it.
	Error time.Duration
	// RequestDelay and ResponseDelay are one-way delays. Their difference is the path's asymmetry.
	RequestDelay, ResponseDelay time.Duration
	// LossProbability is the fraction of requests that get no response.
	LossProbability float64
	// RootDispersion is the error bound that the server reports.
	RootDispersion time.Duration
	// KissCode, such as "RATE" or "DENY", makes each response a kiss-of-death.
	KissCode string
	// Unsynchronized sets the leap indicator to "clock not synchronized".
	Unsynchronized bool
}

// Config configures a Server.
type Config struct {
	// ListenAddress is HOST:PORT. The default is a free port on 127.0.0.1.
	ListenAddress string
	// Now returns true time and must be safe for concurrent use. The default is time.Now.
	Now func() time.Time
	// Seed determines which requests are lost.
	Seed     uint64
	Behavior Behavior
}

// Server answers NTP client requests over UDP. Its methods are safe for concurrent use.
type Server struct {
	connection   net.PacketConn
	now          func() time.Time
	behavior     atomic.Pointer[Behavior]
	requestCount atomic.Int64
	cancel       context.CancelFunc
	goroutines   sync.WaitGroup
}

// Start starts a server. The caller must call Close.
func Start(config Config) (*Server, error) {
	if config.ListenAddress == "" {
		config.ListenAddress = "127.0.0.1:0"
	}
	if config.Now == nil {
		config.Now = time.Now
	}
	connection, err := net.ListenPacket("udp", config.ListenAddress)
	if err != nil {
		return nil, fmt.Errorf("start NTP server: %w", err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	server := &Server{connection: connection, now: config.Now, cancel: cancel}
	server.SetBehavior(config.Behavior)
	server.goroutines.Go(func() { server.serveRequests(ctx, rand.New(rand.NewPCG(config.Seed, 0))) })
	return server, nil
}

// GetURL returns the server's address as a value for --time-sources.
func (s *Server) GetURL() string { return "ntp://" + s.connection.LocalAddr().String() }

// SetBehavior changes the behavior for requests that arrive from now on.
func (s *Server) SetBehavior(behavior Behavior) { s.behavior.Store(&behavior) }

// GetRequestCount returns the number of valid requests received, including lost ones.
func (s *Server) GetRequestCount() int64 { return s.requestCount.Load() }

// Close stops the server and joins its goroutines.
func (s *Server) Close() {
	s.cancel()
	s.connection.Close()
	s.goroutines.Wait()
}

func (s *Server) serveRequests(ctx context.Context, random *rand.Rand) {
	for ctx.Err() == nil {
		var request packet
		length, client, err := s.connection.ReadFrom(request[:])
		if err != nil || length < len(request) || !request.isClientRequest() {
			continue
		}
		arrivedAt := s.now()
		s.requestCount.Add(1)
		if behavior := s.behavior.Load(); random.Float64() >= behavior.LossProbability {
			s.goroutines.Go(func() { s.sendResponse(ctx, &request, client, arrivedAt, behavior) })
		}
	}
}

// sendResponse waits for both delays at once. Any excess of the wait is reported as the server's processing time,
// so that the client measures the configured delays.
func (s *Server) sendResponse(
	ctx context.Context, request *packet, client net.Addr, arrivedAt time.Time, behavior *Behavior,
) {
	select {
	case <-ctx.Done():
		return
	case <-time.After(behavior.RequestDelay + behavior.ResponseDelay):
	}
	receiveTime := arrivedAt.Add(behavior.Error + behavior.RequestDelay)
	transmitTime := s.now().Add(behavior.Error - behavior.ResponseDelay)
	response := encodeResponse(request, receiveTime, transmitTime, behavior)
	_, _ = s.connection.WriteTo(response[:], client) // The client treats a failed send as packet loss.
}
