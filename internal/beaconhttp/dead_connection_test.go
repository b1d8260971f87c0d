package beaconhttp_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"bifrost.internal/dutyd/internal/exchange"
)

func TestSilentHTTP2ConnectionIsReplaced(t *testing.T) {
	t.Parallel()
	var silentAddress atomic.Pointer[string]
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if silentAddress.CompareAndSwap(nil, &r.RemoteAddr); *silentAddress.Load() == r.RemoteAddr {
			<-r.Context().Done()
			return
		}
		fmt.Fprint(w, healthBody)
	}))
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	client, request := newClient(t, server.URL, nil, server.Client()), exchange.Request{Kind: exchange.FetchHead, IsFallback: true}
	ctx, cancel := context.WithTimeout(t.Context(), exchange.RequestTimeout)
	defer cancel()
	startedAt := time.Now()
	for response := client.Execute(ctx, request, nil); response.Err != nil; response = client.Execute(ctx, request, nil) {
		if ctx.Err() != nil {
			t.Fatalf("no request has succeeded in %s: %v", time.Since(startedAt), response.Err)
		}
	}
}
