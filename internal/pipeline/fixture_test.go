package pipeline_test

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/pipeline"
)

const timeout = 30 * time.Millisecond

// responder returns the bytes that answer a connection's request, and whether the server then closes the connection.
// target is the path, and the query or the form.
type responder func(connectionIndex, requestIndex int, target string) (text string, closes bool)

// requestIDPlaceholder is replaced in a response by the ID of its request.
const requestIDPlaceholder = "REQUEST-ID"

func formatResponse(header, body string) string {
	return fmt.Sprintf("HTTP/1.1 200 OK\r\n%sContent-Length: %d\r\n\r\n%s", header, len(body), body)
}

func echoTarget(_, _ int, target string) (string, bool) { return formatResponse("", target), false }

// fixture is a running client and its server, in virtual time.
type fixture struct {
	t      *testing.T
	client *pipeline.Client
	// respond is nil if dials fail.
	respond responder
	// dialDelay lets requests queue before the first write.
	dialDelay time.Duration
	// serviceTime is the server's work for one request, and roundTrip the delay of its response after that.
	// nextPause delays the client's next read. All three are durations.
	serviceTime, roundTrip, nextPause atomic.Int64
	dialCount, receivedCount          atomic.Int64
}

func startFixture(t *testing.T, respond responder) *fixture {
	return startConfiguredFixture(t, pipeline.Config{}, respond)
}

func startBatchingFixture(t *testing.T, batchPath string, respond responder) *fixture {
	return startConfiguredFixture(t, pipeline.Config{BatchPath: batchPath}, respond)
}

// startConfiguredFixture uses the BatchPath, the MinWindowSize and the MaxWindowWait of options.
func startConfiguredFixture(t *testing.T, options pipeline.Config, respond responder) *fixture {
	f := &fixture{t: t, respond: respond}
	if options.BatchPath != "" {
		f.dialDelay = time.Millisecond
	}
	f.client = pipeline.NewClient(pipeline.Config{
		BaseURL: &url.URL{Host: "node"}, Dial: f.dial, Timeout: timeout, MaxBodyBytes: 64 << 10,
		BatchPath: options.BatchPath, InitialWindowSize: 256, MinWindowSize: options.MinWindowSize,
		MaxWindowWait: cmp.Or(options.MaxWindowWait, pipeline.MaxBacklogDuration),
	})
	go f.client.Run(t.Context())
	t.Cleanup(func() { time.Sleep(time.Minute) }) // The server's goroutines end.
	return f
}

type pausedConnection struct {
	net.Conn
	nextPause *atomic.Int64
}

func (c pausedConnection) Read(buffer []byte) (int, error) {
	time.Sleep(time.Duration(c.nextPause.Swap(0)))
	return c.Conn.Read(buffer)
}

func (f *fixture) dial(context.Context) (net.Conn, error) {
	if f.respond == nil {
		return nil, errors.New("refused")
	}
	time.Sleep(f.dialDelay)
	near, far := net.Pipe()
	go f.serveConnection(far, int(f.dialCount.Add(1)-1))
	return pausedConnection{near, &f.nextPause}, nil
}

// serveConnection reads requests while it writes a response, because a pipe has no buffer.
func (f *fixture) serveConnection(connection net.Conn, connectionIndex int) {
	defer connection.Close()
	type message struct {
		target, requestID string
		dueAt             time.Time
	}
	messages := make(chan message, 1<<14)
	go func() {
		defer close(messages)
		var idleAt time.Time
		for reader := bufio.NewReader(connection); ; {
			request, err := http.ReadRequest(reader)
			if err != nil {
				return
			}
			form, _ := io.ReadAll(request.Body) // A truncated form gives a wrong response.
			f.receivedCount.Add(1)
			idleAt = time.Now().Add(max(0, time.Until(idleAt)) + time.Duration(f.serviceTime.Load()))
			messages <- message{
				request.RequestURI + string(form), request.Header.Get(duty.RequestIDHeader),
				idleAt.Add(time.Duration(f.roundTrip.Load())),
			}
		}
	}()
	requestIndex := 0
	for next := range messages {
		time.Sleep(time.Until(next.dueAt))
		text, closes := f.respond(connectionIndex, requestIndex, next.target)
		text = strings.Replace(text, requestIDPlaceholder, next.requestID, 1)
		if text != "" {
			_, _ = connection.Write([]byte(text)) // The client can have closed the connection.
		}
		if closes {
			return
		}
		requestIndex++
	}
}

// outcome summarizes the requests of one load.
type outcome struct {
	answerCount, failureCount, deferredCount int
	maxLatency                               time.Duration
}

// sendRequests starts one caller every spacing, which sends repeatCount requests in turn. It requires each response
// to repeat the path of its request.
func (f *fixture) sendRequests(callerCount int, spacing time.Duration, repeatCount int) (result outcome) {
	var callers sync.WaitGroup
	var mutex sync.Mutex
	for callerIndex := range callerCount {
		callers.Go(func() {
			for repeatIndex := range repeatCount {
				path, start := fmt.Sprint("/", callerIndex, "/", repeatIndex), time.Now()
				response := f.sendRequest(path, "")
				mutex.Lock()
				result.maxLatency = max(result.maxLatency, time.Since(start))
				if response.IsDeferred {
					result.deferredCount++
				} else if response.StatusCode != http.StatusOK {
					result.failureCount++
				} else if result.answerCount++; string(response.Body) != path {
					f.t.Errorf("request %s has the response %.20q", path, response.Body)
				}
				mutex.Unlock()
			}
		})
		time.Sleep(spacing)
	}
	callers.Wait()
	return result
}

func (f *fixture) sendRequest(path, query string) pipeline.Response {
	request := pipeline.NewRequest(path, query, 1)
	f.client.SendRequest(request)
	return <-request.GetResponses()
}
