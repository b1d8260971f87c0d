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
	client, request := newClient(t, server.URL, nil,
		server.Client()), exchange.Request{Kind: exchange.FetchHead, IsFallback: true}
	ctx, cancel := context.WithTimeout(t.Context(), exchange.RequestTimeout)
	defer cancel()
	startedAt := time.Now()
	for response := client.Execute(ctx, request, nil); response.Err != nil; response = client.Execute(ctx, request, nil) {
		if ctx.Err() != nil {
			t.Fatalf("no request has succeeded in %s: %v", time.Since(startedAt), response.Err)
		}
	}
}

func TestSlowRouteDoesNotCloseAWorkingHTTP2Connection(t *testing.T) {
	t.Parallel()
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/eth/v1/beacon/genesis" {
			<-r.Context().Done()
			return
		}
		fmt.Fprint(w, healthBody)
	}))
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	client, otherUpstream := newClient(t, server.URL, nil, server.Client()), newClient(t, server.URL+"/other", nil,
		server.Client())
	probe := exchange.Request{Kind: exchange.FetchHead, IsFallback: true}
	otherUpstream.Execute(t.Context(), probe, nil) // Opens the connection that both share.
	ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
	defer cancel()
	go func() {
		for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
			otherUpstream.Execute(ctx, probe, nil)
		}
	}()
	if response := client.Execute(ctx, exchange.Request{Kind: exchange.FetchGenesis}, nil); ctx.Err() == nil {
		t.Errorf("the slow request ended before its timeout: %v", response.Err)
	}
}
