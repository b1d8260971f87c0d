// Package httpapi serves the daemon's HTTP API, which docs/http-api.md describes.
package httpapi

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/access"
	"bifrost.internal/dutyd/internal/descriptors"
	"bifrost.internal/dutyd/internal/eventlog"
	"bifrost.internal/dutyd/internal/lowpriority"
	"bifrost.internal/dutyd/scheduler"
)

// Timeouts of requests other than event streams.
const (
	readTimeout  = 10 * time.Second
	writeTimeout = 2 * time.Minute
	idleTimeout  = 2 * time.Minute
)

// shutdownTimeout bounds the wait for net/http, which closes one connection at a time and waits for each one's
// queued page. The process exits next, which closes the rest.
const shutdownTimeout = 30 * time.Millisecond

// catchUpTimeSlice exceeds the usual one, because a subscriber that is behind loses duties, and gets one slice for each
// round of bulk tasks. See journal/idle-streams.md.
const catchUpTimeSlice = 2 * time.Millisecond

// Scheduler is the part of [scheduler.Scheduler] that the API exposes.
type Scheduler interface {
	// QueryFilteredDuty, QueryFilteredDuties and ListValidators select all validators if clusterIDs is empty.
	QueryFilteredDuty(dutyType duty.Type, slot duty.Slot, validator duty.Validator, clusterIDs []string) duty.Result
	QueryFilteredDuties(dutyType duty.Type, slot duty.Slot, clusterIDs []string) duty.SetResult
	ListValidators(ctx context.Context, clusterIDs []string) (iter.Seq[duty.ValidatorStatus], error)
	GetStatus() duty.NodeStatus
	Subscribe(duty.SubscribeOptions) (*scheduler.Subscription, error)
}

// Options configures Serve. Only Scheduler is required.
type Options struct {
	Scheduler Scheduler
	// ReplicaID is sent with every response and in the status. A gateway has none.
	ReplicaID string
	// HasUnsharedSets is true if Scheduler can allocate a new set for each query, which a cache must not retain.
	// Such a query can also wait for the network.
	HasUnsharedSets bool
	// Guard must hold a policy unless the listener is on a loopback address. With a certificate, the listener has TLS.
	Guard *access.Guard
	// ReadNextPolicy returns the policy that Reload would install. It authorizes only POST /v1/reload.
	ReadNextPolicy func() (access.Policy, error)
	// Metrics serves GET /metrics.
	Metrics http.Handler
	// GetHandoverNode serves POST /v1/handover/*, unless it is nil. It can wait for the scheduler's start.
	GetHandoverNode func() (duty.HandoverNode, error)
	// GetUpcoming serves GET /v1/upcoming, unless it is nil. The queries of Scheduler then do.
	GetUpcoming func(ctx context.Context, clusterIDs []string) (duty.Upcoming, error)
	// FindClusterID serves the header duty.NameClusterHeader, unless it is nil.
	FindClusterID func(duty.Validator) string
	// Explain serves GET /v1/explain.
	Explain func(context.Context, duty.Slot, duty.ExplainOptions) (duty.Explanation, error)
	// Reload serves POST /v1/reload. It must be safe for concurrent use.
	Reload func(context.Context) (duty.ValidatorChanges, error)
	Logger *slog.Logger
	// Budget must be that of the process's other servers.
	Budget *lowpriority.Budget
}

type server struct {
	Options
	limits limits
	// connectionCount counts the open connections that are not in refused.
	connectionCount atomic.Int64
	refused         refusedConnections
	evictable       evictableConnections
	// Budget.RunBulkTask writes large sets and lists. Each other kind of work has its own queue of concurrency 1, so
	// that a health check, a replay or a new connection does not wait behind those.
	statusWork, metricsWork, replayWork, acceptWork, subscribeWork lowpriority.Queue
	// readinessWork reads the status for /readyz. In statusWork, a read waits for one encoding of each token, which
	// bounds the number of statuses in memory.
	readinessWork lowpriority.Queue
	// setWork selects and encodes the sets of many clusters, and selectionWork parses and subscribes to such lists.
	setWork, selectionWork   lowpriority.Queue
	explainWork, refusalWork lowpriority.Queue
	largeSelections          largeSelections
	// remoteSetWork holds a gateway's queries for the sets of setWork, which wait for its replicas.
	remoteSetWork *lowpriority.FlowLimiter
	// statusCalls, readinessCalls and setCalls hold the tasks that requests share.
	statusCalls, readinessCalls, setCalls singleflight.Group
	bodies                                bodyMemory
	pages                                 pageCache
	// entityTags maps a duty.SetResult to a func() string, for cacheLifetime.
	entityTags sync.Map
	// tableGrowth makes room for limits.maxConnections, before a connection storm would wait for each doubling.
	tableGrowth sync.Once
	// hasSharedConnections is true once a connection has carried two tokens.
	hasSharedConnections atomic.Bool
	// eventLog is nil until the first stream opens.
	eventLog atomic.Pointer[eventlog.Log]
	// aheadWarning limits the warnings about cursors that are ahead of the node.
	aheadWarning rate.Sometimes
	streams      streamGroup
	visitor      *streamVisitor
	chunks       chunkPool
	// resultBuffers holds *[resultBytes]byte.
	resultBuffers sync.Pool
	// policySemaphore permits one call of ReadNextPolicy.
	policySemaphore chan struct{}
	// policyMutex keeps an older policy from being applied to a stream after a newer one.
	policyMutex sync.Mutex
	// tlsConfig is nil without TLS.
	tlsConfig *tls.Config
}

// Serve answers requests until ctx is cancelled, then closes the listener and every connection and returns nil.
// It does not wait for a handler or a replay, whose disk read can hang.
func Serve(ctx context.Context, listener net.Listener, options Options) error {
	defer listener.Close()
	options.Guard = cmp.Or(options.Guard, &access.Guard{})
	if address, isTCP := listener.Addr().(*net.TCPAddr); isTCP && !address.IP.IsLoopback() &&
		options.Guard.GetPolicy() == nil {
		return fmt.Errorf("listen address %s is not a loopback address and needs an auth token", address)
	}
	var growth sync.WaitGroup
	growth.Go(func() { growDescriptorTable(reservedDescriptorCount) })
	defer growth.Wait()
	s := newServer(options, computeLimits(descriptors.ReadSocketLimit()))
	if tcpListener, isTCP := listener.(*net.TCPListener); isTCP {
		disableLoopbackPacing(tcpListener, listener.Addr())
		listener = &drainingListener{TCPListener: tcpListener, getFreeCount: s.getFreeConnectionCount}
	}
	return s.serveListener(ctx, listener)
}

func newServer(options Options, limits limits) *server {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	options.Guard = cmp.Or(options.Guard, &access.Guard{})
	if options.Budget == nil {
		options.Budget = lowpriority.NewBudget()
	}
	s := &server{
		policySemaphore: make(chan struct{}, 1),
		Options:         options, limits: limits,
		streams:     streamGroup{streams: map[uint64]*stream{}, countsByToken: map[access.TokenDigest]int64{}},
		statusWork:  options.Budget.NewQueue(1, lowpriority.TimeSlice),
		metricsWork: options.Budget.NewQueue(1, lowpriority.TimeSlice),
		replayWork:  lowpriority.NewQueue(1, catchUpTimeSlice), acceptWork: lowpriority.NewQueue(1, lowpriority.TimeSlice),
		subscribeWork: lowpriority.NewQueue(1, catchUpTimeSlice),
		// A task of setWork takes up to 25 ms, so one processor stays free, unless there is no other.
		setWork:       options.Budget.NewQueue(max(runtime.GOMAXPROCS(0)-1, 1), lowpriority.TimeSlice),
		remoteSetWork: lowpriority.NewFlowLimiter(maxRemoteSetCount),
		selectionWork: options.Budget.NewQueue(1, lowpriority.TimeSlice),
		refusalWork:   options.Budget.NewQueue(1, lowpriority.TimeSlice),
		explainWork:   lowpriority.NewQueue(maxExplanationCount, lowpriority.TimeSlice),
		readinessWork: options.Budget.NewQueue(1, lowpriority.TimeSlice),
		aheadWarning:  rate.Sometimes{Interval: time.Minute},
		resultBuffers: sync.Pool{New: func() any { return new([resultBytes]byte) }},
	}
	s.pages.hasUnsharedSets = options.HasUnsharedSets
	s.visitor = newStreamVisitor(&s.streams)
	return s
}

func (s *server) serveListener(ctx context.Context, listener net.Listener) error {
	if _, isTCP := listener.Addr().(*net.TCPAddr); isTCP {
		if err := s.streams.startWatcher(); err != nil {
			return fmt.Errorf("watch event streams: %w", err)
		}
	}
	s.Guard.SetChangeFunc(s.applyPolicyToStreams)
	s.tlsConfig = s.Guard.NewTLSConfig()
	if s.tlsConfig != nil {
		s.tlsConfig.GetConfigForClient = s.delayHandshake
	}
	ctx, cancel := context.WithCancel(ctx)
	httpServer := &http.Server{
		Handler:        s.newHandler(),
		ConnContext:    attachConnection,
		ReadTimeout:    readTimeout,
		WriteTimeout:   writeTimeout,
		IdleTimeout:    idleTimeout,
		MaxHeaderBytes: maxHeaderBytes,
		ErrorLog:       slog.NewLogLogger(s.Logger.Handler(), slog.LevelWarn),
	}
	closed := make(chan struct{})
	context.AfterFunc(ctx, func() {
		defer close(closed)
		httpServer.Close()
	})
	err := httpServer.Serve(limitingListener{listener, s})
	cancel()
	timeout := time.After(shutdownTimeout)
	s.streams.closeStreams()
	select {
	case <-closed:
	case <-timeout:
	}
	s.pages.clearPages()
	if errors.Is(err, http.ErrServerClosed) {
		return nil
	}
	return fmt.Errorf("serve HTTP on %s: %w", listener.Addr(), err)
}
