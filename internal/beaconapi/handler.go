// Package beaconapi serves the standard Beacon API to validator clients, as docs/beacon-api.md describes. It only reads
// the scheduler's snapshot, status and event log, so no client can make the actor wait.
package beaconapi

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"runtime"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"bifrost.internal/dutyd/internal/beaconhttp"
	"bifrost.internal/dutyd/internal/deliveries"
	"bifrost.internal/dutyd/internal/descriptors"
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
	// Transport can be nil. Each pool of connections clones an *http.Transport, and shares any other type.
	Transport  http.RoundTripper
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

type handler struct {
	Options
	metrics   metrics
	fileLimit uint64
	// budget admits each request, and runs the work on large bodies that signingWork does not. A small request passes it
	// only once, because in a burst each pass waits for all others.
	budget *lowpriority.Budget
	// signingWork gives way to neither the HTTP API's queries nor the other requests, because a duty depends on it.
	signingWork lowpriority.Queue
	// eventWork paces the writes to event streams. In a shared queue, each task would wait for all streams of an event.
	eventWork lowpriority.Queue
	// longWork serves runLongTask.
	longWork lowpriority.Queue
	// recordWork and recordings update Clients after a large request.
	recordWork lowpriority.Queue
	recordings errgroup.Group
	// uploads counts the bytes of the requests' bodies, and memory those of everything else.
	uploads, memory *memoryBudget
	// interimRequests admits the forwarded requests for duties that the scheduler is fetching too.
	interimRequests *permitPool
	largeQueries    *permitPool
	flights         singleflight.Group
	feeds           feedTable
	proposers       proposerTable
	sharedDuties    sharedDutyTable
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
	h := &handler{
		Options:   options,
		metrics:   newMetrics(),
		fileLimit: descriptors.ReadSocketLimit(),
		links:     linkTable{links: map[*beaconhttp.Client]*link{}},
		settings:  settingLog{byteCounts: map[settingOwner]int{}},
		// One processor stays free for the actor, unless there is no other.
		signingWork:     lowpriority.NewQueue(max(runtime.GOMAXPROCS(0)-1, 1), lowpriority.TimeSlice),
		eventWork:       lowpriority.NewQueue(1, lowpriority.TimeSlice),
		longWork:        lowpriority.NewQueue(1, lowpriority.TimeSlice),
		uploads:         &memoryBudget{capacity: maxUploadBytes},
		memory:          &memoryBudget{capacity: maxBufferedBytes},
		interimRequests: newPermitPool(maxInterimRequests),
		largeQueries:    newPermitPool(maxLargeQueries),
		feeds:           feedTable{feeds: map[string]*feed{}},
	}
	h.setBudget(lowpriority.NewBudget())
	h.recordings.SetLimit(maxBackgroundRecordings)
	return h
}

func (h *handler) setBudget(budget *lowpriority.Budget) {
	h.budget = budget
	h.recordWork = budget.NewQueue(1, lowpriority.TimeSlice)
}

// ServeHTTP implements http.Handler.
func (h *handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	clusterIDs, statusCode, accessErr := h.CheckAccess(request)
	target, err := parseRoute(request)
	if accessErr != nil {
		err = newError(statusCode, "%v", accessErr)
		target = route{} // Its flow must not be that of a valid request from the same address.
	}
	o := newOrigin(request, target, clusterIDs, h.HasGate)
	err = cmp.Or(err, admitConnection(writer, request, o))
	h.budget.AdmitRequest(o.flow)
	ctx, cancel := context.WithCancel(request.Context())
	defer cancel()
	defer context.AfterFunc(h.Lifetime, cancel)()
	if request.ContentLength < 0 || request.ContentLength > maxUncountedBytes {
		var closeUploadAccount func()
		ctx, closeUploadAccount = h.uploads.openAccount(ctx, o, writer)
		defer closeUploadAccount()
	}
	ctx, closeAccount := h.memory.openAccount(ctx, o, writer)
	defer closeAccount()
	request = request.WithContext(ctx)
	if err == nil {
		err = h.serveRequest(writer, request, &call{route: target, origin: o, clusterIDs: clusterIDs})
	}
	if errors.Is(err, errMemoryLimit) {
		h.refuseUpload(writer, request, o)
	} else if err != nil {
		h.writeError(writer, request, err)
	}
}

// serveRequest completes c, and returns an error only if it has written nothing.
func (h *handler) serveRequest(writer http.ResponseWriter, request *http.Request, c *call) error {
	if h.Lifetime.Err() != nil {
		return errStopped
	}
	defer h.Clients.trackRequest(request, c.route)()
	if c.getResource() == eventsResource {
		return h.serveEvents(writer, request, c)
	}
	ctx, cancel := context.WithTimeout(request.Context(), requestTimeout)
	defer cancel()
	request = request.WithContext(ctx)
	if err := h.readCall(writer, request, c); err != nil {
		return err
	}
	if err := h.checkScope(ctx, c); err != nil {
		return err
	}
	if endpoint, isDutyRoute := findDutyEndpoint(c); isDutyRoute {
		return h.serveDuties(writer, request, c, endpoint)
	}
	if dutyType, isGated := gatedResources[c.getResource()]; isGated && h.HasGate {
		return h.serveGated(writer, request, c, dutyType)
	}
	if h.HasGate {
		if format := h.findSubmissionFormat(c); format != nil {
			h.proxyRequest(writer, request, c.origin, func() (*reply, error) { return h.forwardSubmission(request, c, format) })
			return nil
		}
	}
	h.proxyRequest(writer, request, c.origin, func() (*reply, error) { return h.forwardCall(ctx, c) })
	return nil
}

// failureBytes is about the size of an encoded indexedError.
const failureBytes = 100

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
	var body []byte
	encode := func() { body, _ = json.Marshal(document) } // It always encodes.
	h.runLongTask(&origin{}, len(document.Failures)*failureBytes, encode)
	writer.Header().Set("Content-Length", strconv.Itoa(len(body)+1))
	writer.WriteHeader(document.Code)
	_, _ = writer.Write(append(body, '\n')) // An error means that the client has disconnected.
}

// setResponseHeaders forbids caching, because a reorg can make any answer stale.
func setResponseHeaders(header http.Header, contentType string) {
	header.Set("Content-Type", contentType)
	header.Set("Cache-Control", "no-store")
}
