//go:build linux

package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/klauspost/compress/gzip"
	"golang.org/x/time/rate"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/internal/fatal"
)

// linkChunkBytes is what a connection sends before the next one has its turn on the link.
const linkChunkBytes = 16 << 10

const attesterRoute, committeesRoute = "/attester/", "/committees"

// networkConfig describes beacon nodes that a daemon reaches over one link.
type networkConfig struct {
	Nodes []beacontest.Config
	// BitsPerSecond is the link's rate in each direction. Zero is unlimited.
	BitsPerSecond float64
	// ServesGzip compresses large responses to requests that accept it, as a reverse proxy can.
	ServesGzip bool
	// RefusesCommittees answers the committees route with status 404.
	RefusesCommittees bool
}

// tracedRequest is one request as its beacon node saw it. The sizes are those of the bodies on the link.
type tracedRequest struct {
	Node                                       int
	Path                                       string
	ReceivedAt, UploadedAt, AnsweredAt, DoneAt time.Time
	UploadBytes, DownloadBytes                 int64
	IsCancelled                                bool
}

// startNetwork starts nodeCount beacon nodes. The first is the worker's upstream.
func (w *worker) startNetwork(config networkConfig, nodeCount int, latency latencyModel) (n network) {
	for range nodeCount {
		config.Nodes = append(config.Nodes, w.newUpstreamConfig(latency))
	}
	n.address = startServer(newRoleCommand(networkRole, config))
	n.readDocument("/addresses", &n.nodeAddresses)
	w.upstreamAddress = n.nodeAddresses[0]
	return n
}

// network is the process of startNetwork.
type network struct {
	address       string
	nodeAddresses []string
}

func (n network) getBeaconNodesFlag() string {
	return "--beacon-nodes=http://" + strings.Join(n.nodeAddresses, ",http://")
}

// takeRequests returns the requests that have ended since the last call, without event streams.
func (n network) takeRequests() (requests []tracedRequest) {
	n.readDocument("/requests", &requests)
	slices.SortFunc(requests, func(a, b tracedRequest) int { return a.ReceivedAt.Compare(b.ReceivedAt) })
	return requests
}

func (n network) readDocument(path string, target any) {
	body := requireBody(http.MethodGet, "http://"+n.address+path, nil)
	defer body.Close()
	fatal.ExitOnError(json.NewDecoder(body).Decode(target))
}

type networkServer struct {
	config           networkConfig
	uplink, downlink *rate.Limiter
	mutex            sync.Mutex
	requests         []tracedRequest
}

func newNetworkHandler() http.Handler {
	s := &networkServer{config: readConfig[networkConfig]()}
	limit := rate.Limit(s.config.BitsPerSecond / 8)
	if limit == 0 {
		limit = math.MaxFloat64
	}
	s.uplink, s.downlink = rate.NewLimiter(limit, 4*linkChunkBytes), rate.NewLimiter(limit, 4*linkChunkBytes)
	var addresses []string
	for index, config := range s.config.Nodes {
		listener, handler := listenOnLoopback(), s.newNodeHandler(index, fatal.RequireValue(beacontest.New(config)))
		addresses = append(addresses, listener.Addr().(*net.TCPAddr).String())
		go func() { fatal.ExitOnError(http.Serve(listener, handler)) }()
	}
	mux := http.NewServeMux()
	mux.HandleFunc("/addresses", func(writer http.ResponseWriter, _ *http.Request) {
		fatal.ExitOnError(json.NewEncoder(writer).Encode(addresses))
	})
	mux.HandleFunc("/requests", func(writer http.ResponseWriter, _ *http.Request) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		fatal.ExitOnError(json.NewEncoder(writer).Encode(s.requests))
		s.requests = nil
	})
	return mux
}

func (s *networkServer) newNodeHandler(index int, node *beacontest.Node) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if strings.HasSuffix(request.URL.Path, "/events") {
			node.ServeHTTP(writer, request)
			return
		}
		if s.config.RefusesCommittees && strings.HasSuffix(request.URL.Path, committeesRoute) {
			http.NotFound(writer, request)
			return
		}
		ctx, now := request.Context(), time.Now()
		trace := &tracedRequest{Node: index, Path: request.URL.Path, ReceivedAt: now, UploadedAt: now}
		defer func() {
			trace.DoneAt = time.Now()
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.requests = append(s.requests, *trace)
		}()
		forwarded := request.WithContext(ctx)
		forwarded.Body = io.NopCloser(&linkReader{ctx, s.uplink, request.Body, trace})
		response := &encodedResponse{writer, &linkWriter{ctx, s.downlink, writer, trace}}
		acceptsGzip := strings.Contains(request.Header.Get("Accept-Encoding"), "gzip")
		isLarge := request.Method == http.MethodPost || strings.HasSuffix(request.URL.Path, committeesRoute)
		if s.config.ServesGzip && acceptsGzip && isLarge {
			writer.Header().Set("Content-Encoding", "gzip")
			// The default level of nginx.
			compressor := fatal.RequireValue(gzip.NewWriterLevel(response.body, gzip.BestSpeed))
			defer compressor.Close()
			response.body = compressor
		}
		trace.IsCancelled = true // The node panics to abort a response.
		node.ServeHTTP(response, forwarded)
		trace.IsCancelled = ctx.Err() != nil
	}
}

type encodedResponse struct {
	http.ResponseWriter
	body io.Writer
}

func (r *encodedResponse) Write(data []byte) (int, error) { return r.body.Write(data) }

type linkReader struct {
	ctx    context.Context
	link   *rate.Limiter
	source io.Reader
	trace  *tracedRequest
}

func (r *linkReader) Read(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer[:min(len(buffer), linkChunkBytes)])
	if waitErr := r.link.WaitN(r.ctx, count); waitErr != nil {
		return 0, fmt.Errorf("wait for the uplink: %w", waitErr)
	}
	r.trace.UploadBytes += int64(count)
	r.trace.UploadedAt = time.Now()
	return count, err
}

type linkWriter struct {
	ctx         context.Context
	link        *rate.Limiter
	destination io.Writer
	trace       *tracedRequest
}

func (w *linkWriter) Write(data []byte) (int, error) {
	if w.trace.AnsweredAt.IsZero() {
		w.trace.AnsweredAt = time.Now()
	}
	for chunk := range slices.Chunk(data, linkChunkBytes) {
		if err := w.link.WaitN(w.ctx, len(chunk)); err != nil {
			return 0, fmt.Errorf("wait for the downlink: %w", err)
		}
		if _, err := w.destination.Write(chunk); err != nil {
			return 0, err
		}
		w.trace.DownloadBytes += int64(len(chunk))
	}
	return len(data), nil
}
