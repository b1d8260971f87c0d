//go:build lodestar

package lodestar

import (
	"bytes"
	"cmp"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"bifrost.internal/dutyd/test/require"
)

// upstreamHeader names the proxy that has answered. dutyd passes it on, because it starts with Eth-.
const upstreamHeader = "Eth-Test-Upstream"

var (
	dataPattern        = regexp.MustCompile(`/validator/(blocks|attestation_data)|/blocks/head/root|/node/syncing`)
	blockPattern       = regexp.MustCompile(`^POST .*/beacon/blocks`)
	envelopePattern    = regexp.MustCompile(`^POST .*/beacon/execution_payload_envelopes`)
	publicationPattern = regexp.MustCompile(`^POST .*/beacon/(blocks|execution_payload_envelopes|pool/)`)
)

// proxyFaults delays the requests whose method and path match pattern by requestDelay, and each event by eventDelay.
type proxyFaults struct {
	pattern                  *regexp.Regexp
	requestDelay, eventDelay time.Duration
}

// faultProxy is between dutyd and a beacon node. It drops a request that is cancelled during its delay.
type faultProxy struct {
	url    string
	target *httputil.ReverseProxy
	faults atomic.Pointer[proxyFaults]
	// An event stream drops its events once streamGeneration has changed.
	streamGeneration atomic.Int64
	// failedCount counts the responses to dataPattern whose status is not 200.
	failedCount atomic.Int64
	// droppedCount and delayedCount count the delayed publications that were cancelled, and the others.
	droppedCount, delayedCount atomic.Int64
}

// serveUntilCleanup does not wait for open streams at the end of the test.
func serveUntilCleanup(t *testing.T, handler http.Handler) string {
	server := httptest.NewServer(handler)
	t.Cleanup(func() { server.Config.Close() })
	return server.URL
}

func newReverseProxy(t *testing.T, targetURL string) *httputil.ReverseProxy {
	target, err := url.Parse(targetURL)
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	return proxy
}

func startFaultProxy(t *testing.T, name, targetURL string) *faultProxy {
	p, target := &faultProxy{}, newReverseProxy(t, targetURL)
	target.ModifyResponse = func(response *http.Response) error {
		response.Header.Set(upstreamHeader, name)
		if response.StatusCode != http.StatusOK && dataPattern.MatchString(response.Request.URL.Path) {
			p.failedCount.Add(1)
		}
		return nil
	}
	p.target = target
	p.faults.Store(&proxyFaults{})
	p.url = serveUntilCleanup(t, p)
	return p
}

func (p *faultProxy) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	line, faults := request.Method+" "+request.URL.Path, p.faults.Load()
	if strings.HasSuffix(line, "/events") {
		writer = eventWriter{writer, p, p.streamGeneration.Load()}
	} else if faults.pattern != nil && faults.pattern.MatchString(line) {
		body, _ := io.ReadAll(request.Body) // The server notices a cancellation only after the body.
		request.Body = io.NopCloser(bytes.NewReader(body))
		time.Sleep(faults.requestDelay)
		isCancelled, isPublication := request.Context().Err() != nil, publicationPattern.MatchString(line)
		if isPublication && isCancelled {
			p.droppedCount.Add(1)
		} else if isPublication {
			p.delayedCount.Add(1)
		}
	}
	p.target.ServeHTTP(writer, request)
}

type eventWriter struct {
	http.ResponseWriter
	proxy      *faultProxy
	generation int64
}

func (w eventWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w eventWriter) Write(events []byte) (int, error) {
	time.Sleep(w.proxy.faults.Load().eventDelay)
	if w.generation != w.proxy.streamGeneration.Load() {
		return len(events), nil
	}
	return w.ResponseWriter.Write(events)
}

// engineStub is an execution client that builds nothing, and answers each payload with VALID or SYNCING.
type engineStub struct{ isSyncing atomic.Bool }

func (e *engineStub) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	var call struct {
		ID     any
		Method string
		Params []json.RawMessage
	}
	if err := json.NewDecoder(request.Body).Decode(&call); err != nil || len(call.Params) == 0 {
		http.NotFound(writer, request)
		return
	}
	var block struct{ BlockHash, HeadBlockHash string }
	_ = json.Unmarshal(call.Params[0], &block) // Other methods have no block.
	status := map[string]any{"status": "VALID", "latestValidHash": cmp.Or(block.BlockHash, block.HeadBlockHash)}
	if e.isSyncing.Load() {
		status = map[string]any{"status": "SYNCING", "latestValidHash": nil}
	}
	var result any
	switch method := strings.TrimPrefix(call.Method, "engine_"); {
	case strings.HasPrefix(method, "newPayload"):
		result = status
	case strings.HasPrefix(method, "forkchoiceUpdated"):
		result = map[string]any{"payloadStatus": status, "payloadId": nil}
	case method == "exchangeCapabilities":
		result = call.Params[0]
	}
	writer.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(writer).Encode(map[string]any{"jsonrpc": "2.0", "id": call.ID, "result": result})
}
