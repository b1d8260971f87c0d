package beaconhttp_test

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"bifrost.internal/dutyd/internal/beaconhttp"
	"bifrost.internal/dutyd/test/require"
)

// A part would postpone the request's hedges and its repetition.
func TestHungRequestHasNoParts(t *testing.T) {
	for name, start := range map[string]func(http.ResponseWriter, *http.Request){
		"body is not read": func(http.ResponseWriter, *http.Request) {},
		"body is accepted": func(_ http.ResponseWriter, r *http.Request) { _, _ = io.Copy(io.Discard, r.Body) },
		"only headers arrive": func(w http.ResponseWriter, r *http.Request) {
			_, _ = io.Copy(io.Discard, r.Body)
			time.Sleep(1500 * time.Millisecond)
			w.(http.Flusher).Flush()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithCancel(t.Context())
			hasStarted := make(chan struct{})
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				start(w, r)
				close(hasStarted)
				<-ctx.Done()
			}))
			defer server.Close()
			var monitor beaconhttp.TransferMonitor
			request, err := http.NewRequestWithContext(monitor.TraceRequests(ctx), http.MethodPost, server.URL,
				bytes.NewReader(make([]byte, 4<<20)))
			require.NoError(t, err)
			var workers sync.WaitGroup
			workers.Go(func() {
				if response, err := server.Client().Do(request); err == nil {
					<-ctx.Done()
					_ = response.Body.Close()
				}
			})
			var partCount atomic.Int64
			countPart := func() { partCount.Add(1) }
			workers.Go(func() { monitor.ReportParts(ctx, countPart, countPart) })
			<-hasStarted
			time.Sleep(3500 * time.Millisecond)
			cancel()
			workers.Wait()
			if partCount.Load() > 0 {
				t.Errorf("%d parts were reported, expected none", partCount.Load())
			}
		})
	}
}
