package httpapi

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/singleflight"

	"bifrost.internal/dutyd/internal/access"
	"bifrost.internal/dutyd/internal/lowpriority"
)

const (
	// maxWaitingBulkCount bounds a flow's waiting tasks of about 0.5 ms, and maxWaitingLongCount those of about 10 ms.
	// Either backlog ends within a second.
	maxWaitingBulkCount = 1024
	maxWaitingLongCount = 64
	// bytesPerTask are encrypted and written in about 0.25 ms.
	bytesPerTask = 256 << 10
	// maxInlineClusterCount is the number of clusters that a small request can select, in about 0.3 ms.
	maxInlineClusterCount = 256
	// turnLifetime is the time in which a request that has already arrived is read and parsed.
	turnLifetime = time.Millisecond
)

// flowRoutes holds the first path segments, after /v1, that have a flow of their own. All others share one.
var flowRoutes = []string{
	"duties", "events", "status", "validators", "upcoming", "explain", "metrics", "livez", "readyz", "reload", "handover",
}

// admissionState is a connection's part of the admission. The goroutine that serves the connection owns it.
type admissionState struct {
	// flow and token are those of the last request.
	flow  lowpriority.Flow
	token access.TokenDigest
	// isBetweenRequests is true if the next read is the first one of a request.
	isBetweenRequests bool
	// admittedAt is zero unless admitNextRequest has waited for a turn since the last request.
	admittedAt time.Time
}

// admitRequest waits for the request's turn, and stores its flow in its connection. All invalid tokens are one tenant.
// It refuses nothing: a refusal costs as much as a small answer, and the limit of connections bounds the queue.
func (s *server) admitRequest(request *http.Request) {
	token, previous := access.ReadToken(request), getConnection(request).admissionState
	flow := lowpriority.Flow{Tenant: s.Guard.GetPolicy().FindGrant(token), Route: findFlowRoute(request.URL.Path)}
	if token != previous.token && token != (access.TokenDigest{}) && previous.token != (access.TokenDigest{}) {
		s.hasSharedConnections.Store(true)
	}
	getConnection(request).admissionState = admissionState{
		flow: flow, token: token, isBetweenRequests: request.ContentLength == 0,
	}
	s.evictable.updateConnection(getConnection(request), flow.Route)
	if flow != previous.flow || previous.admittedAt.IsZero() || time.Since(previous.admittedAt) > turnLifetime {
		s.Budget.AdmitRequest(flow)
	}
}

func findFlowRoute(path string) string {
	if path == "/v1/duties" { // A batch carries the queries of all of a gateway's clients.
		return "batch"
	}
	segment, _, _ := strings.Cut(strings.TrimPrefix(strings.TrimPrefix(path, "/"), "v1/"), "/")
	if index := slices.Index(flowRoutes, segment); index >= 0 {
		return flowRoutes[index]
	}
	return ""
}

// admitNextRequest takes a turn of the last request's flow before the next one is read, if requests are waiting. A
// request that waits after it is parsed leaves the processor's cache meanwhile, which costs a quarter of the capacity.
// Behind a proxy that sends several tokens over one connection, a request would wait in another tenant's flow.
func (c *connection) admitNextRequest() {
	if c.isBetweenRequests && c.server.Budget.HasWaitingRequests() && !c.server.hasSharedConnections.Load() {
		c.server.Budget.AdmitRequest(c.flow)
		c.admittedAt = time.Now()
	}
	c.isBetweenRequests = false
}

func getFlow(request *http.Request) lowpriority.Flow { return getConnection(request).flow }

// getFlowContext returns the request's context for a call that can wait in a gateway's queues.
func getFlowContext(request *http.Request) context.Context {
	return lowpriority.WithFlow(request.Context(), getFlow(request))
}

// flowQueue is a lowpriority.Queue or a *lowpriority.FlowLimiter.
type flowQueue interface {
	RunFlowTask(flow lowpriority.Flow, task func())
	CountWaiters(flow lowpriority.Flow) int
}

// checkBacklog refuses a request if maxCount tasks of its flow wait in queue. A client that does not read has none.
func checkBacklog(request *http.Request, queue flowQueue, maxCount int) error {
	if queue.CountWaiters(getFlow(request)) >= maxCount {
		return newOverloadError("%d large requests of this token and route are waiting", maxCount)
	}
	return nil
}

// delayRefusal gives the refusal of an overloaded flow a low priority. Clients that repeat at once would otherwise
// become a flood of small requests, which takes the processors from the large ones that were accepted.
func (s *server) delayRefusal(request *http.Request, err error) {
	if refusal, isAPIError := errors.AsType[*apiError](err); isAPIError && refusal.isOverload {
		s.refusalWork.RunFlowTask(getFlow(request), func() {})
	}
}

// reserveBody counts a large body of the request until release is called. An eviction ends the transfer.
func (s *server) reserveBody(request *http.Request, address *byte, byteCount int) (release func(), err error) {
	if byteCount <= maxSmallBodyBytes {
		return func() {}, nil
	}
	accepted := getConnection(request)
	body := countedBody{flow: accepted.flow, byteCount: byteCount, address: address}
	reservation := s.bodies.reserveBytes(body, func() { _ = accepted.SetDeadline(time.Unix(1, 0)) })
	if reservation == nil {
		return nil, newOverloadError("the bodies in transfer have reached %d MiB for this token and route, or %d MiB in all",
			maxFlowBodyBytes>>20, maxBodyMemoryBytes>>20)
	}
	accepted.reservations = append(accepted.reservations, reservation)
	return func() {
		accepted.reservations = slices.DeleteFunc(accepted.reservations, func(r *bodyReservation) bool {
			return r == reservation
		})
		s.bodies.releaseBytes(reservation)
	}, nil
}

// writePart writes a part of a response that reserveBody can have counted. An error means that the client has
// disconnected, or that the transfer is aborted.
func (s *server) writePart(writer http.ResponseWriter, request *http.Request, part []byte) error {
	s.bodies.recordProgress(getConnection(request).reservations)
	_, err := writer.Write(part)
	return err
}

// writeLargeBody sends JSON of any size, which ends with a newline. Requests can share body.
func (s *server) writeLargeBody(writer http.ResponseWriter, request *http.Request, body []byte) error {
	release, err := s.reserveBody(request, &body[0], cap(body))
	if err != nil {
		return err
	}
	defer release()
	writeHeader(writer, http.StatusOK, len(body))
	s.writeInParts(writer, request, body)
	return nil
}

func (s *server) writeInParts(writer http.ResponseWriter, request *http.Request, body []byte) {
	for part := range slices.Chunk(body, bytesPerTask) {
		if len(body) > maxSmallBodyBytes {
			s.Budget.RunBulkTask(getFlow(request), func() {})
		} else {
			s.Budget.AdmitRequest(getFlow(request)) // The end of a shared call wakes all of its requests at once.
		}
		if s.writePart(writer, request, part) != nil {
			return
		}
	}
}

// runSharedTask runs compute in queue, once for all requests with the same key that arrive before it starts. So no
// request gets a result that is older than itself.
func runSharedTask[T any](
	calls *singleflight.Group, key string, queue flowQueue, flow lowpriority.Flow, compute func() T,
) T {
	value, _, _ := calls.Do(key, func() (value any, _ error) {
		queue.RunFlowTask(flow, func() {
			calls.Forget(key)
			value = compute()
		})
		return value, nil
	})
	return value.(T)
}
