package slowlink

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"path"
	"sync/atomic"
	"testing"
	"time"

	"bifrost.internal/dutyd/scheduler"
)

// slowLookups serves lookups that progress, and do not finish within a test.
type slowLookups struct {
	inFlightCount atomic.Int64
	startedAt     atomic.Pointer[time.Time]
}

// newHandler calls transferChunk ten times per second, until it fails.
func (l *slowLookups) newHandler(transferChunk func(http.ResponseWriter, *http.Request) error) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		l.startedAt.CompareAndSwap(nil, new(time.Now()))
		l.inFlightCount.Add(1)
		defer l.inFlightCount.Add(-1)
		for transferChunk(writer, request) == nil {
			time.Sleep(100 * time.Millisecond)
		}
	}
}

// checkOneRemains runs a scheduler. After 6 s the first lookup would have counted as lost, and would have been
// repeated.
func (l *slowLookups) checkOneRemains(t *testing.T, f *fixture, config scheduler.Config) {
	defer f.runScheduler(t, newScheduler(t, config, 40_000))()
	for ; f.ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		if startedAt := l.startedAt.Load(); startedAt != nil && time.Since(*startedAt) > 20*time.Second {
			break
		} else if startedAt != nil && time.Since(*startedAt) > 6*time.Second && l.inFlightCount.Load() == 1 {
			return
		}
	}
	t.Errorf("%d lookups share the link, expected 1", l.inFlightCount.Load())
}

// readSlowly takes 100 s for a lookup, at ten calls per second.
func readSlowly(_ http.ResponseWriter, request *http.Request) error {
	_, err := io.CopyN(io.Discard, request.Body, 4<<10)
	return err
}

// serveLookups returns the configuration of a node whose lookups go to handle.
func (f *fixture) serveLookups(t *testing.T, usesHTTP2 bool, handle http.HandlerFunc) scheduler.Config {
	server := httptest.NewUnstartedServer(f.newProxyHandler("head/validators", handle))
	server.Config.ConnState = func(connection net.Conn, state http.ConnState) {
		if encrypted, isTLS := connection.(*tls.Conn); isTLS {
			connection = encrypted.NetConn()
		}
		if state == http.StateNew {
			_ = connection.(*net.TCPConn).SetReadBuffer(64 << 10) // The default would accept megabytes at once.
		}
	}
	server.EnableHTTP2 = usesHTTP2
	if usesHTTP2 {
		server.StartTLS()
	} else {
		server.Start()
	}
	t.Cleanup(server.Close)
	t.Cleanup(server.CloseClientConnections)
	config := scheduler.Config{BeaconNodes: []string{server.URL}}
	if usesHTTP2 {
		config.HTTPClient = server.Client()
	}
	return config
}

func TestSlowUploadMayExceedTheRequestTimeout(t *testing.T) { checkFirstUploadSurvives(t, false) }

func checkFirstUploadSurvives(t *testing.T, usesHTTP2 bool) {
	f := newFixture(t)
	f.ctx = t.Context()
	var lookups slowLookups
	var hasStarted atomic.Bool
	firstCtx, endFirst := context.WithCancel(f.ctx)
	defer endFirst()
	watchFirstLookup := func(request *http.Request) {
		if path.Base(request.URL.Path) == "validators" && !hasStarted.Swap(true) {
			context.AfterFunc(request.Context(), endFirst)
		}
	}
	config := f.serveLookups(t, usesHTTP2, func(writer http.ResponseWriter, request *http.Request) {
		watchFirstLookup(request)
		lookups.newHandler(readSlowly)(writer, request)
	})
	if !usesHTTP2 {
		// The server would notice a cancellation only after the kernel's buffers have drained. Proxy sees the request
		// first.
		config.HTTPClient = &http.Client{
			Transport: &http.Transport{Proxy: func(request *http.Request) (proxyURL *url.URL, err error) {
				watchFirstLookup(request)
				return proxyURL, err
			}},
		}
	}
	defer f.runScheduler(t, newScheduler(t, config, 40_000))()
	select {
	case <-firstCtx.Done():
		t.Error("the first lookup was cancelled while it was being sent")
	case <-time.After(75 * time.Second):
		if !hasStarted.Load() {
			t.Error("no lookup was sent")
		}
	}
}

func TestSlowUploadDoesNotHoldUpAFastConnection(t *testing.T) {
	f := newFixture(t)
	var lookups slowLookups
	var hasStarted atomic.Bool
	answeredCtx, markAnswered := context.WithCancel(context.Background())
	defer markAnswered()
	config := f.serveLookups(t, false, func(writer http.ResponseWriter, request *http.Request) {
		if !hasStarted.Swap(true) {
			lookups.newHandler(readSlowly)(writer, request)
			return
		}
		_, _ = io.Copy(io.Discard, request.Body)
		select {
		case <-request.Context().Done():
		case <-time.After(10 * time.Second):
			markAnswered()
		}
	})
	defer f.runScheduler(t, newScheduler(t, config, 40_000))()
	select {
	case <-answeredCtx.Done():
	case <-f.ctx.Done():
		t.Error("no lookup on another connection was given 10 s to answer")
	}
}

func TestSlowUploadIsNotRepeated(t *testing.T) {
	f := newFixture(t)
	var lookups slowLookups
	lookups.checkOneRemains(t, f, f.serveLookups(t, false, lookups.newHandler(readSlowly)))
}

// An HTTP/2 connection's counters include other requests.
func TestSlowUploadOverHTTP2MayExceedTheRequestTimeout(t *testing.T) {
	checkFirstUploadSurvives(t, true)
}

func TestSlowUploadOverHTTP2IsNotRepeated(t *testing.T) {
	f := newFixture(t)
	var lookups slowLookups
	lookups.checkOneRemains(t, f, f.serveLookups(t, true, lookups.newHandler(readSlowly)))
}
