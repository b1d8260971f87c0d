// Package pipeline sends small requests over one HTTP/1.1 connection, without waiting for earlier responses.
//
// Requests that are queued together share a write, and their responses share reads, so the cost of a request falls as
// the load rises. The client of net/http has no pipelining.
//
// A request times out only while the server is late, which means that it has left a request unanswered for
// Config.Timeout. A delay that this process causes, by a pause or by its own backlog, fails no request: its clients would
// repeat the failed ones, and the backlog would never end. A window keeps that backlog out of the connection, and
// only a request that finds it full is dropped early. See journal/gateway-fan-out.md.
package pipeline

import (
	"context"
	"crypto/tls"
	"errors"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// MaxBacklogDuration is the age at which a request is dropped unsent, so a backlog ends that soon after an overload.
	MaxBacklogDuration = 500 * time.Millisecond
	// timerResolution is the least delay of a timer.
	timerResolution = time.Millisecond
)

var errTimeout = errors.New("the request has timed out")

// Config describes one server.
type Config struct {
	// Index identifies the client in its responses.
	Index int
	// BaseURL supplies the Host field and the prefix of each path.
	BaseURL *url.URL
	// Header holds further fields of each request.
	Header http.Header
	// Dial is called when there is a request and no connection.
	Dial func(context.Context) (net.Conn, error)
	// GetTLSConfig is nil without TLS.
	GetTLSConfig func() *tls.Config
	// Timeout is how long the server can take for a response.
	Timeout time.Duration
	// MaxBodyBytes bounds a response's body.
	MaxBodyBytes int
	// InitialWindowSize is the number of unanswered requests that a new connection can have.
	InitialWindowSize int
	// MaxWindowWait replaces MaxBacklogDuration for a request that has found the window full, which is the server's
	// backlog and not this process's.
	MaxWindowWait time.Duration
	// MinWindowSize is a number of requests that the server answers in a small part of Timeout. A delay behind so few is
	// the link's or the host's, and a smaller window would only add a backlog to it.
	MinWindowSize int
	// BatchPath is empty, or the route that answers several requests at once. See batch.go.
	BatchPath string
}

// Request must be safe to repeat, because it is sent again if the server closes the connection before its response.
// It can be sent to several clients, once to each, and to a further one after each response.
type Request struct {
	// RecordLength can be nil. It receives the length of each response outside a batch, also after a timeout or Cancel.
	RecordLength func(byteCount int)

	path, query string
	createdAt   time.Time
	responses   chan Response
	isCancelled atomic.Bool
}

// NewRequest returns a GET request for up to clientCount clients. A long query is sent as the form of a POST.
func NewRequest(path, query string, clientCount int) *Request {
	return &Request{path: path, query: query, createdAt: time.Now(), responses: make(chan Response, clientCount)}
}

// GetResponses receives one response from each client that has got the request, until Cancel or the end of its Run.
func (r *Request) GetResponses() <-chan Response { return r.responses }

// Cancel drops the request where it is unsent, and its outstanding responses.
func (r *Request) Cancel() { r.isCancelled.Store(true) }

func (r *Request) getLength() int { return len(r.path) + min(len("?"), len(r.query)) + len(r.query) }

func (r *Request) appendTarget(text []byte) []byte {
	text = append(text, r.path...)
	if r.query == "" {
		return text
	}
	return append(append(text, '?'), r.query...)
}

// Response has only Index and Err after a failure.
type Response struct {
	Index      int
	Err        error
	StatusCode int
	ReplicaID  string
	IsRedirect bool
	// IsDeferred is true for an empty line of a batch. The request must then be sent without one.
	IsDeferred bool
	Body       []byte
	length     int
	// requestID is empty in a proxy's own response, and in that of a node of release 0.4.0.
	requestID string
}

// call is a request in one client.
type call struct {
	// request is nil once it has a response.
	request *Request
	sentAt  time.Time
	// waitDuration is the time that it has been unsent.
	waitDuration time.Duration
	// maxWait is the waitDuration after which it is dropped.
	maxWait time.Duration
	// position is the number of calls that were unanswered when this one was sent.
	position int
	// batchSize is the number of calls, from this one on, that share its HTTP request. It is 0 for the others of those.
	batchSize int
	// requestID is that of the HTTP request, in the first call of a batch.
	requestID uint64
	// recordLength is that of request.
	recordLength func(int)
}

func (c *call) isPending() bool { return c.request != nil && !c.request.isCancelled.Load() }

// Client is safe for concurrent use.
type Client struct {
	config Config
	// header holds the fields of every request.
	header atomic.Pointer[string]
	// canSend has a value if unsent or window has changed.
	canSend chan struct{}

	mutex              sync.Mutex
	unsent, unanswered []call
	window             window
	// isLate is also true until a connection's first response. A timer then runs if there is a pending call.
	isLate, isTimerRunning bool
	// nextBatchAt is the time before which no batch is sent, because the server has refused one.
	nextBatchAt time.Time
	// lastRequestID starts at a random value, so that no cache has a response with the next one.
	lastRequestID uint64
}

// NewClient opens no connection.
func NewClient(config Config) *Client {
	c := &Client{config: config, canSend: make(chan struct{}, 1), isLate: true, lastRequestID: rand.Uint64()}
	c.window = newWindow(&config)
	c.SetToken("")
	return c
}

// SetToken sets the bearer token of the requests that are sent later. An empty token is none.
func (c *Client) SetToken(token string) {
	header := http.Header{"Host": {c.config.BaseURL.Host}}
	maps.Copy(header, c.config.Header)
	if token != "" {
		header.Set("Authorization", "Bearer "+token)
	}
	var fields strings.Builder
	_ = header.Write(&fields) // It replaces line breaks in a value, and a builder returns no error.
	c.header.Store(new(fields.String()))
}

// SendRequest never blocks.
func (c *Client) SendRequest(request *Request) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.dropFinishedCalls()
	added := call{request: request, recordLength: request.RecordLength, maxWait: MaxBacklogDuration}
	if len(c.unanswered)+len(c.unsent) >= c.window.getSize() {
		added.maxWait = c.config.MaxWindowWait
	}
	c.unsent = append(c.unsent, added)
	if c.isLate && !c.isTimerRunning {
		c.expireCalls()
	}
	c.wakeWriter()
}

// Run sends the requests until ctx ends.
func (c *Client) Run(ctx context.Context) {
	for ctx.Err() == nil {
		select {
		case <-c.canSend:
			c.runConnection(ctx)
		case <-ctx.Done():
		}
	}
}

// The methods below require the mutex.

func (c *Client) wakeWriter() {
	if len(c.unsent) > 0 && len(c.unanswered) < c.window.getSize() {
		sendSignal(c.canSend)
	}
}

func sendSignal(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

func popCall(queue *[]call) (first call) {
	first, (*queue)[0] = (*queue)[0], call{}
	*queue = (*queue)[1:]
	return first
}

// dropFinishedCalls keeps the queue of a hung server as short as the number of waiting callers.
func (c *Client) dropFinishedCalls() {
	for len(c.unsent) > 0 && !c.unsent[0].isPending() {
		popCall(&c.unsent)
	}
}

func (c *Client) finishCall(finished *call, response Response) {
	if finished.isPending() {
		response.Index = c.config.Index
		finished.request.responses <- response
	}
	finished.request = nil
}

func (c *Client) setLate(isLate bool) {
	c.isLate = isLate
	if isLate && !c.isTimerRunning {
		c.expireCalls()
	}
}

// expireCalls fails the calls that are older than the timeout, and starts the timer for the next one.
func (c *Client) expireCalls() {
	defer c.dropFinishedCalls()
	now := time.Now()
	for _, queue := range [][]call{c.unanswered, c.unsent} {
		for index := range queue {
			if !queue[index].isPending() {
				continue
			}
			if remaining := queue[index].request.createdAt.Add(c.config.Timeout).Sub(now); remaining > 0 {
				c.startExpiryTimer(max(remaining, timerResolution))
				return
			}
			c.finishCall(&queue[index], Response{Err: errTimeout})
		}
	}
}

func (c *Client) startExpiryTimer(delay time.Duration) {
	c.isTimerRunning = true
	time.AfterFunc(delay, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.isTimerRunning = false
		c.setLate(c.isLate)
	})
}
