package beacontest

import (
	"cmp"
	"context"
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
	serverRequest.RemoteAddr, serverRequest.Body = "127.0.0.1:0", cmp.Or[io.ReadCloser](request.Body, http.NoBody)
	reader, writer := io.Pipe()
	context.AfterFunc(ctx, func() { writer.CloseWithError(ctx.Err()) })
	w := &pipeResponseWriter{pipe: writer, header: http.Header{}, ready: make(chan struct{})}
	go func() {
		defer cancel()
		defer serverRequest.Body.Close()
		defer w.finishResponse()
		n.ServeHTTP(w, serverRequest)
	}()
	if <-w.ready; w.response.StatusCode == statusAborted {
		return nil, cmp.Or(request.Context().Err(), io.ErrUnexpectedEOF)
	}
	w.response.Request, w.response.Body = request, responseBody{reader, cancel}
	return w.response, nil
}

// statusAborted is the status code of a response whose handler aborted before it sent its headers.
const statusAborted = -1

type pipeResponseWriter struct {
	pipe   *io.PipeWriter
	header http.Header
	// ready is closed once response is set.
	ready    chan struct{}
	response *http.Response
}

func (w *pipeResponseWriter) Header() http.Header { return w.header }

func (w *pipeResponseWriter) WriteHeader(statusCode int) {
	if w.response == nil {
		status := fmt.Sprint(statusCode, " ", http.StatusText(statusCode))
		w.response = &http.Response{
			Status: status, StatusCode: statusCode, Proto: "HTTP/1.1", ProtoMajor: 1, ProtoMinor: 1, Header: w.header.Clone(),
			ContentLength: -1,
		}
		close(w.ready)
	}
}

func (w *pipeResponseWriter) Write(data []byte) (int, error) {
	w.Flush()
	return w.pipe.Write(data)
}

func (w *pipeResponseWriter) Flush() { w.WriteHeader(http.StatusOK) }

// finishResponse ends the body. It must be deferred, because it recovers from http.ErrAbortHandler as net/http does.
func (w *pipeResponseWriter) finishResponse() {
	switch value := recover(); value {
	case nil:
		w.Flush()
		w.pipe.Close()
	case http.ErrAbortHandler:
		w.WriteHeader(statusAborted)
		w.pipe.CloseWithError(io.ErrUnexpectedEOF)
	default:
		panic(value)
	}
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
