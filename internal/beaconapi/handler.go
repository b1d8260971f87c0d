// Package beaconapi serves the standard Beacon API to validator clients, as docs/beacon-api.md describes. It only reads
// the scheduler's snapshot, status and event log, so no client can make the actor wait.
package beaconapi

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/maphash"
	"log/slog"
	"net/http"
	"runtime"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/beaconhttp"
	"bifrost.internal/dutyd/internal/deliveries"
	"bifrost.internal/dutyd/internal/lowpriority"
)

// requestTimeout bounds every request but an event stream.
const requestTimeout = 2 * time.Minute

var errStopped = newError(http.StatusServiceUnavailable, "the scheduler has stopped")

// Options configures NewHandler. Node and Logger are required.
type Options struct {
	Node Node
	// Lifetime ends with the scheduler. It ends every request and goroutine of the handler, and is required by NewHandler.
	Lifetime context.Context
	// Clients is required by NewHandler.
	Clients *ClientTable
	// HasGate holds each production request until its duty has fired.
	HasGate bool
	// Deliveries receives what the gate passes. It is required with HasGate.
	Deliveries *deliveries.History
	// CheckAccess returns an error, and the status code of the refusal, for a request that must not be served.
	// Otherwise it returns the sorted IDs of the clusters to which the request is limited, or none.
	CheckAccess func(*http.Request) (clusterIDs []string, statusCode int, err error)
	// Transport replaces the handler's own connections to the upstreams.
	Transport  http.RoundTripper
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

type handler struct {
	Options
	metrics   metrics
	fileLimit uint64
	// work runs whatever takes time in proportion to the number or the size of the requests. A small request passes it
	// only once, because in a burst each pass waits for all others.
	work lowpriority.Queue
	// eventWork paces the writes to event streams. In work, each request would wait for all streams of an event.
	eventWork lowpriority.Queue
	// memory counts the bytes of the buffered bodies.
	memory *memoryBudget
	// interimRequests admits the forwarded requests for duties that the scheduler is fetching too.
	interimRequests *semaphore.Weighted
	forwardLimiter  *rate.Limiter
	flights         singleflight.Group
	feeds           feedTable
	signatures      signatureTable
	proposers       proposerTable
	links           linkTable
	settings        settingLog
}

// NewHandler returns the handler of all routes. It runs goroutines only for requests and their settings.
func NewHandler(options Options) (http.Handler, error) {
	h := newHandler(options)
	return h, h.metrics.registerCollectors(options.Registerer)
}

func newHandler(options Options) *handler {
	if options.CheckAccess == nil {
		options.CheckAccess = func(*http.Request) ([]string, int, error) { return nil, http.StatusOK, nil }
	}
	return &handler{
		Options:    options,
		metrics:    newMetrics(),
		fileLimit:  readFileLimit(),
		signatures: signatureTable{seed: maphash.MakeSeed(), digests: map[slotDuty]map[duty.ValidatorIndex]uint64{}},
		links:      linkTable{links: map[*beaconhttp.Client]*link{}},
		settings:   settingLog{byteCounts: map[string]int{}},
		// One processor stays free for the actor, unless there is no other.
		work:            lowpriority.NewQueue(max(runtime.GOMAXPROCS(0)-1, 1), lowpriority.TimeSlice),
		eventWork:       lowpriority.NewQueue(1, lowpriority.TimeSlice),
		forwardLimiter:  rate.NewLimiter(forwardsPerSecond, 2*forwardsPerSecond),
		memory:          newMemoryBudget(maxBufferedBytes),
		interimRequests: semaphore.NewWeighted(maxInterimRequests),
		feeds:           feedTable{feeds: map[string]*feed{}},
	}
}

// ServeHTTP implements http.Handler.
func (h *handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	h.work.YieldProcessor()
	ctx, cancel := context.WithCancel(request.Context())
	defer cancel()
	defer context.AfterFunc(h.Lifetime, cancel)()
	ctx, closeAccount := h.memory.openAccount(ctx, writer)
	defer closeAccount()
	request = request.WithContext(ctx)
	if err := h.serveRequest(writer, request); err != nil {
		h.writeError(writer, request, err)
	}
}

// serveRequest returns an error only if it has written nothing.
func (h *handler) serveRequest(writer http.ResponseWriter, request *http.Request) error {
	clusterIDs, statusCode, err := h.CheckAccess(request)
	if err != nil {
		return newError(statusCode, "%v", err)
	}
	if h.Lifetime.Err() != nil {
		return errStopped
	}
	target, err := parseRoute(request)
	if err != nil {
		return err
	}
	defer h.Clients.trackRequest(request, target)()
	if target.getResource() == "events" {
		return h.serveEvents(writer, request, target, clusterIDs)
	}
	ctx, cancel := context.WithTimeout(request.Context(), requestTimeout)
	defer cancel()
	request = request.WithContext(ctx)
	c, err := h.readCall(request, target)
	if err != nil {
		return err
	}
	c.clusterIDs = clusterIDs
	if err := h.checkScope(ctx, c); err != nil {
		return err
	}
	if endpoint, isDutyRoute := findDutyEndpoint(c); isDutyRoute {
		return h.serveDuties(writer, request, c, endpoint)
	}
	if dutyType, isGated := gatedResources[target.getResource()]; isGated && h.HasGate {
		return h.serveGated(writer, request, c, dutyType)
	}
	if h.HasGate {
		if format := h.findSubmissionFormat(c); format != nil {
			h.proxyRequest(writer, request, func() (*reply, error) { return h.forwardSubmission(c, format) })
			return nil
		}
	}
	h.proxyRequest(writer, request, func() (*reply, error) { return h.forwardCall(ctx, c) })
	return nil
}

// apiError is the Beacon API's error document.
type apiError struct {
	Code     int            `json:"code"`
	Message  string         `json:"message"`
	Failures []indexedError `json:"failures,omitempty"`
	outcome  outcome
}

func newError(statusCode int, format string, arguments ...any) *apiError {
	err := &apiError{Code: statusCode, Message: "dutyd: " + fmt.Sprintf(format, arguments...), outcome: outcomeInvalid}
	if statusCode >= http.StatusInternalServerError {
		err.outcome = outcomeFailed
	}
	return err
}

func (e *apiError) Error() string { return e.Message }

// writeError quotes only an apiError, because the text of any other can name an upstream.
func (h *handler) writeError(writer http.ResponseWriter, request *http.Request, err error) {
	document, isAPIError := errors.AsType[*apiError](err)
	switch {
	case isAPIError:
	case h.Lifetime.Err() != nil:
		document = errStopped
	case errors.Is(context.Cause(request.Context()), errMemoryLimit):
		document = errMemoryLimit
	case errors.Is(request.Context().Err(), context.Canceled):
		document = newError(http.StatusServiceUnavailable, "the request was cancelled")
		document.outcome = outcomeCancelled
	case errors.Is(err, context.DeadlineExceeded):
		document = newError(http.StatusGatewayTimeout, "no beacon node has answered within %s", requestTimeout)
	default:
		document = newError(http.StatusBadGateway, "the request has failed on every usable beacon node")
	}
	h.metrics.countRequest(document.outcome)
	if document.Code == http.StatusUnauthorized {
		writer.Header().Set("WWW-Authenticate", `Bearer realm="dutyd"`)
	}
	setResponseHeaders(writer.Header(), jsonType)
	writer.WriteHeader(document.Code)
	_ = json.NewEncoder(writer).Encode(document) // An error means that the client has disconnected.
}

// setResponseHeaders forbids caching, because a reorg can make any answer stale.
func setResponseHeaders(header http.Header, contentType string) {
	header.Set("Content-Type", contentType)
	header.Set("Cache-Control", "no-store")
}
