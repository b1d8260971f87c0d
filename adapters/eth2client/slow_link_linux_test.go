package eth2client_test

import (
	"bytes"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	eth2http "github.com/attestantio/go-eth2-client/http"

	"bifrost.internal/dutyd/adapters/eth2client"
	"bifrost.internal/dutyd/scheduler"
	"bifrost.internal/dutyd/test/knownbug"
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

// checkOneRemains runs a scheduler. After 6 s the first lookup would have counted as lost, and would have been repeated.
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

func checkSlowUpload(t *testing.T, usesHTTP2 bool) {
	f := newFixture(t, time.Hour)
	var lookups slowLookups
	server := httptest.NewUnstartedServer(f.newProxyHandler("head/validators", lookups.newHandler(func(_ http.ResponseWriter, request *http.Request) error {
		_, err := io.CopyN(io.Discard, request.Body, 12<<10)
		return err
	})))
	server.Config.ConnState = func(connection net.Conn, state http.ConnState) {
		if encrypted, _ := connection.(interface{ NetConn() net.Conn }); state == http.StateNew {
			_ = encrypted.NetConn().(*net.TCPConn).SetReadBuffer(64 << 10) // The default would accept megabytes at once.
		}
	}
	server.Config.HTTP2 = &http.HTTP2Config{MaxReceiveBufferPerStream: 64 << 10}
	server.EnableHTTP2 = usesHTTP2
	server.StartTLS()
	defer server.Close()
	lookups.checkOneRemains(t, f, scheduler.Config{BeaconNodes: []string{server.URL}, HTTPClient: server.Client()})
}

func TestSlowUploadIsNotRepeated(t *testing.T) { checkSlowUpload(t, false) }

func TestSlowUploadOverHTTP2IsNotRepeated(t *testing.T) {
	knownbug.ExpectFailure(t, "slow-transfer-without-counters", "[2-9] lookups share the link")
	checkSlowUpload(t, true)
}

func TestSlowResponseThroughTheAdapterIsNotRepeated(t *testing.T) {
	f := newFixture(t, time.Hour)
	var lookups slowLookups
	service := f.newProxiedService(t, "head/validators", lookups.newHandler(func(writer http.ResponseWriter, request *http.Request) error {
		_, _ = io.Copy(io.Discard, request.Body)
		_, err := writer.Write(bytes.Repeat([]byte(" "), 64<<10))
		return err
	}), eth2http.WithTimeout(2*time.Minute))
	lookups.checkOneRemains(t, f, scheduler.Config{Upstreams: []scheduler.Upstream{{Name: "beacon", Client: eth2client.New(service)}}})
}
