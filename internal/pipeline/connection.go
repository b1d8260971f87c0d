package pipeline

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"runtime"
	"slices"
	"strconv"
	"time"

	"bifrost.internal/dutyd/duty"
)

const (
	// responseTimeout replaces a connection before TCP's backoff can delay it past the server's return.
	responseTimeout = time.Second
	// MaxTargetBytes is half of a node's limit on a path and its query, and leaves the rest to the base URL's path.
	MaxTargetBytes = 1 << 10
	// bufferBytes is the size of a read, and the size after which a write takes no further request.
	bufferBytes = 64 << 10
)

// runConnection repeats the unanswered requests only if the connection has had a response. So a request fails at once
// at a server that closes every connection, and succeeds at one that closes idle or old connections.
func (c *Client) runConnection(ctx context.Context) {
	c.mutex.Lock()
	c.dropFinishedCalls()
	hasRequest := len(c.unsent) > 0
	c.mutex.Unlock()
	if !hasRequest {
		return
	}
	hasResponse, err := c.exchangeMessages(ctx)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.unsent = slices.Concat(c.unanswered, c.unsent)
	c.unanswered = nil
	c.window = newWindow(&c.config)
	for index := 0; index < len(c.unsent) && !hasResponse; index++ {
		c.finishCall(&c.unsent[index], Response{Err: err})
	}
	c.setLate(true)
	c.wakeWriter()
}

// exchangeMessages returns the error that ends one connection.
func (c *Client) exchangeMessages(ctx context.Context) (hasResponse bool, err error) {
	dialed, err := c.config.Dial(ctx)
	if err != nil {
		return false, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { dialed.Close() })
	watched := &watchedSocket{Conn: dialed, client: c, lateAt: time.Now(), failAt: time.Now().Add(responseTimeout)}
	var connection net.Conn = watched
	if c.config.GetTLSConfig != nil {
		secured := tls.Client(watched, c.config.GetTLSConfig())
		if err := secured.Handshake(); err != nil {
			return false, err
		}
		connection = secured
	}
	canRead, writerStopped := make(chan struct{}, 1), make(chan struct{})
	go func() {
		defer close(writerStopped)
		c.writeRequests(ctx, connection, canRead)
	}()
	hasResponse, err = c.readResponses(ctx, bufio.NewReaderSize(connection, bufferBytes), watched, canRead)
	cancel()
	<-writerStopped
	return hasResponse, err
}

// writeRequests ignores write errors, because the read of the response then fails too.
func (c *Client) writeRequests(ctx context.Context, connection net.Conn, canRead chan<- struct{}) {
	var text []byte
	for {
		text = c.takeRequests(text[:0])
		if len(text) > 0 {
			sendSignal(canRead)
			_, _ = connection.Write(text)
		}
		select {
		case <-c.canSend:
			runtime.Gosched() // The runnable goroutines can add requests to this write.
		case <-ctx.Done():
			return
		}
	}
}

// takeRequests appends the text of the requests that fit in the window.
func (c *Client) takeRequests(text []byte) []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now, firstIndex, byteCount := time.Now(), len(c.unanswered), 0
	for len(c.unsent) > 0 && len(c.unanswered) < c.window.getSize() && byteCount < bufferBytes {
		next := popCall(&c.unsent)
		if !next.isPending() {
			continue
		}
		next.waitDuration = now.Sub(next.request.createdAt)
		if next.waitDuration > next.maxWait {
			c.finishCall(&next, Response{Err: errTimeout})
			continue
		}
		byteCount += next.request.getLength()
		next.sentAt = now
		next.position = len(c.unanswered)
		next.batchSize = 0
		c.unanswered = append(c.unanswered, next)
	}
	for taken := c.unanswered[firstIndex:]; len(taken) > 0; taken = taken[taken[0].batchSize:] {
		taken[0].batchSize = c.selectBatchSize(taken, now)
		c.lastRequestID++
		taken[0].requestID = c.lastRequestID
		text = c.appendRequest(text, taken[:taken[0].batchSize])
	}
	c.wakeWriter()
	return text
}

func (c *Client) appendRequest(text []byte, batch []call) []byte {
	const postFormat = "POST %s%s HTTP/1.1\r\n%sContent-Type: %s\r\nContent-Length: %d\r\n\r\n"
	prefix, header, request := c.config.BaseURL.EscapedPath(), *c.header.Load(), batch[0].request
	header += duty.RequestIDHeader + ": " + formatRequestID(batch[0].requestID) + "\r\n"
	switch {
	case len(batch) > 1:
		text = fmt.Appendf(text, postFormat, prefix, c.config.BatchPath, header, "text/plain", getBatchLength(batch))
		return appendBatch(text, batch)
	case request.getLength() > MaxTargetBytes:
		const formType = "application/x-www-form-urlencoded"
		return append(fmt.Appendf(text, postFormat, prefix, request.path, header, formType, len(request.query)),
			request.query...)
	}
	return fmt.Appendf(request.appendTarget(append(append(text, "GET "...), prefix...)), " HTTP/1.1\r\n%s\r\n", header)
}

func (c *Client) readResponses(
	ctx context.Context, reader *bufio.Reader, socket *watchedSocket, canRead <-chan struct{},
) (hasResponse bool, err error) {
	for {
		lateAt, needsBody := c.inspectOldestCall()
		if lateAt.IsZero() {
			select {
			case <-canRead:
				continue
			case <-ctx.Done():
				return hasResponse, ctx.Err()
			}
		}
		socket.lateAt = lateAt
		socket.failAt = time.Now().Add(responseTimeout)
		response, isLast, err := readResponse(reader, c.config.MaxBodyBytes, needsBody)
		if err != nil {
			return hasResponse, err
		}
		if err := c.deliverResponse(response, socket.isLate()); err != nil {
			return hasResponse, err
		}
		hasResponse = true
		if isLast {
			return true, net.ErrClosed
		}
	}
}

// inspectOldestCall returns the zero time if no call is unanswered. A request from a backlog gives a timely server up to
// twice the timeout, because the window overshoots while it grows, and lateness would fail the whole backlog.
func (c *Client) inspectOldestCall() (lateAt time.Time, needsBody bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.unanswered) == 0 {
		return time.Time{}, false
	}
	oldest, timeout := &c.unanswered[0], c.config.Timeout
	if !c.isLate && c.window.roundTrip < timeout {
		timeout += min(oldest.waitDuration, timeout)
	}
	return oldest.sentAt.Add(timeout), oldest.batchSize > 1 || oldest.isPending()
}

func formatRequestID(id uint64) string { return strconv.FormatUint(id, 36) }

// deliverResponse fails if response is another request's, as after a proxy has dropped one.
func (c *Client) deliverResponse(response Response, isLate bool) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	oldest := c.unanswered[0]
	if expected := formatRequestID(oldest.requestID); response.requestID != "" && response.requestID != expected {
		return fmt.Errorf("the response has %s %.20q, expected %s", duty.RequestIDHeader, response.requestID, expected)
	}
	answered, latency := c.unanswered[:oldest.batchSize], time.Since(oldest.sentAt)
	isFull := len(c.unanswered)+len(c.unsent) > c.window.getSize()
	for range answered {
		c.window.recordLatency(latency, oldest.position, isLate, isFull)
	}
	if len(answered) == 1 {
		if oldest.recordLength != nil {
			oldest.recordLength(response.length)
		}
		c.finishCall(&answered[0], response)
	} else {
		c.finishBatch(answered, response)
	}
	clear(answered)
	c.unanswered = c.unanswered[len(answered):]
	c.setLate(isLate)
	c.wakeWriter()
	return nil
}
