package beacontest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
)

// NewHTTPClient returns a client whose requests reach the node in memory, whatever their host. Unlike a socket, it lets
// the virtual time of testing/synctest advance.
func (n *Node) NewHTTPClient() *http.Client { return &http.Client{Transport: n} }

// Transport is an in-memory http.RoundTripper for several nodes, keyed by the host of the request's URL.
type Transport map[string]*Node

// RoundTrip implements http.RoundTripper.
func (t Transport) RoundTrip(request *http.Request) (*http.Response, error) {
	node, ok := t[request.URL.Host]
	if !ok {
		return nil, fmt.Errorf("no simulated beacon node has host %q", request.URL.Host)
	}
	return node.RoundTrip(request)
}

// RoundTrip implements http.RoundTripper in memory. Its goroutine exits when the response is read to its end, its
// body is closed or the request is cancelled.
func (n *Node) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithCancel(request.Context())
	serverRequest := request.Clone(ctx)
	serverRequest.RemoteAddr = "127.0.0.1:0"
	serverRequest.Body = cmp.Or[io.ReadCloser](request.Body, http.NoBody)

	reader, writer := io.Pipe()
	context.AfterFunc(ctx, func() { writer.CloseWithError(ctx.Err()) })
	response := &pipeResponseWriter{pipe: writer, header: http.Header{}, ready: make(chan struct{})}
	go func() {
		defer cancel()
		defer serverRequest.Body.Close()
		defer response.finishResponse()
		n.ServeHTTP(response, serverRequest)
	}()
	<-response.ready
	if response.statusCode == statusAborted {
		return nil, cmp.Or(request.Context().Err(), io.ErrUnexpectedEOF)
	}
	return &http.Response{
		Status:        fmt.Sprintf("%d %s", response.statusCode, http.StatusText(response.statusCode)),
		StatusCode:    response.statusCode,
		Proto:         "HTTP/1.1",
		ProtoMajor:    1,
		ProtoMinor:    1,
		Header:        response.sentHeader,
		Body:          responseBody{reader, cancel},
		ContentLength: -1,
		Request:       request,
	}, nil
}

// statusAborted is the status code of a response whose handler aborted before it sent its headers.
const statusAborted = -1

type pipeResponseWriter struct {
	pipe   *io.PipeWriter
	header http.Header
	// ready is closed once statusCode and sentHeader are set.
	ready      chan struct{}
	statusCode int
	sentHeader http.Header
}

func (w *pipeResponseWriter) Header() http.Header { return w.header }

func (w *pipeResponseWriter) WriteHeader(statusCode int) {
	if w.statusCode == 0 {
		w.statusCode, w.sentHeader = statusCode, w.header.Clone()
		close(w.ready)
	}
}

func (w *pipeResponseWriter) Write(data []byte) (int, error) {
	w.WriteHeader(http.StatusOK)
	return w.pipe.Write(data)
}

func (w *pipeResponseWriter) Flush() { w.WriteHeader(http.StatusOK) }

// finishResponse ends the body. It must be deferred, because it recovers from http.ErrAbortHandler as net/http does.
func (w *pipeResponseWriter) finishResponse() {
	value := recover()
	if value == nil {
		w.WriteHeader(http.StatusOK)
		w.pipe.Close()
		return
	}
	if err, ok := value.(error); !ok || !errors.Is(err, http.ErrAbortHandler) {
		panic(value)
	}
	w.WriteHeader(statusAborted)
	w.pipe.CloseWithError(io.ErrUnexpectedEOF)
}

// responseBody cancels the handler when the client closes it.
type responseBody struct {
	*io.PipeReader
	cancel context.CancelFunc
}

func (b responseBody) Close() error {
	b.cancel()
	return b.PipeReader.Close()
}
