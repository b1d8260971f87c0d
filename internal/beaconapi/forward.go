package beaconapi

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httputil"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"bifrost.internal/dutyd/internal/beaconhttp"
)

const (
	jsonType = "application/json"
	sszType  = "application/octet-stream"
	// mergeWindow is the age up to which a request is shared, so that one without an answer does not hold its retries.
	mergeWindow = time.Second
)

// call is a client's request, in the form in which it can be sent several times.
type call struct {
	route
	policy
	origin *origin
	method string
	header http.Header
	body   []byte
	// clusterIDs is sorted, and is empty unless the client is limited to those clusters.
	clusterIDs []string
	// duties is set for a duty request.
	duties *dutyQuery
	// isInterim is true if the scheduler is fetching the same duties.
	isInterim bool
	// needsProposerCheck is true if only the block itself can show whether its proposer is in clusterIDs.
	needsProposerCheck bool
	// checkValidity is nil, or returns an error once no further attempt may start.
	checkValidity func() error
}

// reply is an upstream's response without anything that identifies the upstream. It is immutable.
type reply struct {
	client     *beaconhttp.Client
	statusCode int
	header     http.Header
	body       []byte
	// rest is the unread part of the body, or nil.
	rest io.Reader
	// checkValidity is nil, or returns an error once no further byte may be sent.
	checkValidity func() error
}

func (h *handler) readCall(writer http.ResponseWriter, request *http.Request, c *call) (err error) {
	c.method = request.Method
	c.policy = c.getPolicy(request.Method)
	c.header = selectHeaders(request.Header, "Accept", "Content-Type", "Content-Encoding")
	c.body, err = h.readRequestBody(writer, request, c.origin)
	return err
}

// selectHeaders returns the headers in names and those of the Beacon API. Others can hold a credential or an address.
func selectHeaders(header http.Header, names ...string) http.Header {
	selected := http.Header{}
	for name, values := range header {
		if strings.HasPrefix(name, "Eth-") || slices.Contains(names, name) {
			selected[name] = values
		}
	}
	return selected
}

// replyTransport makes a function the upstream of a reverse proxy.
type replyTransport func() (*reply, error)

// RoundTrip implements http.RoundTripper.
func (getReply replyTransport) RoundTrip(*http.Request) (*http.Response, error) {
	r, err := getReply()
	if err == nil && r.checkValidity != nil {
		err = r.checkValidity()
	}
	if err != nil {
		return nil, err
	}
	body := io.NopCloser(bytes.NewReader(r.body))
	response := &http.Response{StatusCode: r.statusCode, Header: r.header.Clone(), Body: body}
	if r.rest == nil {
		response.Header.Set("Content-Length", strconv.Itoa(len(r.body)))
	} else {
		response.Body = io.NopCloser(io.MultiReader(response.Body, r.rest))
	}
	if r.checkValidity != nil {
		response.Body = io.NopCloser(checkedReader{response.Body, r.checkValidity})
	}
	return response, nil
}

// checkedReader makes the proxy abort a response that becomes invalid while a slow client reads it.
type checkedReader struct {
	io.Reader
	checkValidity func() error
}

func (r checkedReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.Reader.Read(buffer)
	if byteCount > 0 {
		if err := r.checkValidity(); err != nil {
			return 0, err
		}
	}
	return byteCount, err
}

// proxyRequest writes the result of getReply.
func (h *handler) proxyRequest(writer http.ResponseWriter, request *http.Request, o *origin, getReply replyTransport) {
	proxy := httputil.ReverseProxy{
		Rewrite:      func(*httputil.ProxyRequest) {}, // Each attempt builds its own request from the call.
		Transport:    getReply,
		BufferPool:   copyBuffers,
		ErrorHandler: h.writeError,
		ErrorLog:     slog.NewLogLogger(h.Logger.Handler(), slog.LevelDebug),
		ModifyResponse: func(response *http.Response) error {
			response.Header.Set("Cache-Control", "no-store")
			response.Body = io.NopCloser(yieldingReader{response.Body, h, o})
			h.metrics.countRequest(outcomeForwarded)
			return nil
		},
	}
	proxy.ServeHTTP(writer, request)
}

// copyBufferPool spares each request an allocation that would be most of its garbage.
type copyBufferPool struct{ pool sync.Pool }

var copyBuffers = &copyBufferPool{sync.Pool{New: func() any { return new([32 << 10]byte) }}}

func (p *copyBufferPool) Get() []byte { return p.pool.Get().(*[32 << 10]byte)[:] }

func (p *copyBufferPool) Put(buffer []byte) { p.pool.Put((*[32 << 10]byte)(buffer)) }

// yieldingReader gives the copy of a large body a low priority.
type yieldingReader struct {
	io.Reader
	handler *handler
	origin  *origin
}

func (r yieldingReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.Reader.Read(buffer)
	if byteCount == len(buffer) {
		r.handler.yieldProcessor(r.origin)
	}
	return byteCount, err
}

// forwardCall returns a reply that stays readable until ctx ends.
func (h *handler) forwardCall(ctx context.Context, c *call) (*reply, error) {
	if !c.isMerged {
		return h.sendWithFailover(ctx, c)
	}
	var digest [sha256.Size]byte
	h.runLongTask(c.origin, len(c.body), func() { digest = sha256.Sum256(c.body) })
	// The head is part of the key, so that a client that has received the event of a block gets no answer from before
	// it.
	key := fmt.Sprintf("%s %s?%s %q %x %s", c.method, c.path, c.query.Encode(), c.header, digest,
		h.Node.GetView().Head.Root)
	for ctx.Err() == nil {
		flight := h.flights.DoChan(key, func() (any, error) {
			defer time.AfterFunc(mergeWindow, func() { h.flights.Forget(key) }).Stop()
			r, err := h.sendWithFailover(ctx, c)
			if err != nil && ctx.Err() != nil {
				err = errFlightCancelled
			}
			return r, err
		})
		select {
		case <-ctx.Done():
		case result := <-flight:
			if result.Err == nil {
				r := result.Val.(*reply)
				return r, h.reserveSharedReply(ctx, r, result.Shared)
			} else if !errors.Is(result.Err, errFlightCancelled) {
				return nil, result.Err
			}
		}
	}
	return nil, ctx.Err()
}

// errFlightCancelled means that the client whose request was shared has left, so another one must send it.
var errFlightCancelled = errors.New("the shared request was cancelled")

// reserveSharedReply counts a shared body again, because it can stay in memory after the request that has read it.
func (h *handler) reserveSharedReply(ctx context.Context, r *reply, isShared bool) error {
	if !isShared {
		return nil
	}
	return h.memory.reserveBytes(ctx, len(r.body))
}
