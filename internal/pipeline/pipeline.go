// Package pipeline sends small GET requests over one HTTP/1.1 connection, without waiting for earlier responses.
//
// Requests that are queued together share a write, and their responses share reads, so the cost of a request falls as
// the load rises. The client of net/http has no pipelining. See journal/peak-load.md.
package pipeline

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime"
	"time"
)

const (
	// maxQueuedCount bounds the unsent requests, and separately the unanswered ones.
	maxQueuedCount = 1024
	// maxResponseBytes bounds a response's header and body.
	maxResponseBytes = 64 << 10
	// responseTimeout replaces a connection before TCP's backoff can delay it past the server's return.
	responseTimeout = time.Second
)

var errQueueFull = fmt.Errorf("%d requests are waiting for the connection", maxQueuedCount)

// Request must be safe to repeat, because it is sent again if the server closes the connection before its response.
type Request struct {
	// Text is the request line and the header fields, with the empty line after them.
	Text []byte
	// Deadline is the time after which the request is not sent.
	Deadline time.Time
	// HandleResponse is called once, unless Run ends first. It must not block. The response's Body is closed.
	HandleResponse func(response *http.Response, body []byte, err error)
}

// Client is safe for concurrent use.
type Client struct {
	dial   func(context.Context) (net.Conn, error)
	unsent chan *Request
}

// NewClient returns a client that calls dial when it has a request and no connection.
func NewClient(dial func(context.Context) (net.Conn, error)) *Client {
	return &Client{dial: dial, unsent: make(chan *Request, maxQueuedCount)}
}

// SendRequest never blocks.
func (c *Client) SendRequest(request *Request) {
	select {
	case c.unsent <- request:
	default:
		request.HandleResponse(nil, nil, errQueueFull)
	}
}

// Run sends the requests until ctx ends.
func (c *Client) Run(ctx context.Context) {
	for ctx.Err() == nil {
		select {
		case first := <-c.unsent:
			c.runConnection(ctx, first)
		case <-ctx.Done():
		}
	}
}

// runConnection repeats the unanswered requests only if the connection has had a response. So a request fails at once
// at a server that closes every connection, and succeeds at one that closes idle or old connections.
func (c *Client) runConnection(ctx context.Context, first *Request) {
	if first.failIfExpired() {
		return
	}
	connection, err := c.dial(ctx)
	if err != nil {
		first.HandleResponse(nil, nil, err)
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { connection.Close() })
	unanswered := make(chan *Request, maxQueuedCount)
	go func() {
		defer close(unanswered)
		c.writeRequests(ctx, connection, first, unanswered)
	}()
	reader := newResponseReader(connection)
	for request := range unanswered {
		if err == nil {
			err = reader.readResponse(request)
			if err == nil {
				continue
			}
			cancel()
		}
		if reader.hasResponse {
			c.SendRequest(request)
		} else {
			request.HandleResponse(nil, nil, err)
		}
	}
}

func (r *Request) failIfExpired() bool {
	isExpired := time.Now().After(r.Deadline)
	if isExpired {
		r.HandleResponse(nil, nil, context.DeadlineExceeded)
	}
	return isExpired
}

// writeRequests passes each request that it takes to unanswered, which the caller drains. It ignores write errors,
// because the read of the response then fails too.
func (c *Client) writeRequests(ctx context.Context, connection net.Conn, request *Request, unanswered chan<- *Request) {
	writer := bufio.NewWriter(connection)
	for {
		if !request.failIfExpired() {
			_, _ = writer.Write(request.Text)
			unanswered <- request
		}
		if len(c.unsent) == 0 {
			runtime.Gosched() // The runnable goroutines can add requests to this write.
		}
		if len(c.unsent) == 0 {
			_ = writer.Flush()
		}
		select {
		case request = <-c.unsent:
		case <-ctx.Done():
			return
		}
	}
}

type responseReader struct {
	connection            net.Conn
	limit                 *io.LimitedReader
	buffer                *bufio.Reader
	hasResponse, isClosed bool
}

func newResponseReader(connection net.Conn) *responseReader {
	limit := &io.LimitedReader{R: connection}
	return &responseReader{connection: connection, limit: limit, buffer: bufio.NewReaderSize(limit, maxResponseBytes/4)}
}

// readResponse calls request.HandleResponse unless it returns an error, after which the connection is unusable.
func (r *responseReader) readResponse(request *Request) error {
	if r.isClosed {
		return errors.New("the previous response has closed the connection")
	}
	if err := r.connection.SetReadDeadline(time.Now().Add(responseTimeout)); err != nil {
		return err
	}
	r.limit.N = maxResponseBytes
	response, err := http.ReadResponse(r.buffer, nil)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode < http.StatusOK { // The next request would receive this one's final response.
		return fmt.Errorf("the response has status %d, expected a final one", response.StatusCode)
	}
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	r.hasResponse = true
	r.isClosed = response.Close
	request.HandleResponse(response, body, nil)
	return nil
}
