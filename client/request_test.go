package client

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/require"
)

func TestConcurrentQueriesShareABoundedPool(t *testing.T) {
	var connectionCount atomic.Int64
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(writer, `{"status":"not_assigned"}`)
	}))
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			connectionCount.Add(1)
		}
	}
	server.Start()
	defer server.Close()
	client, err := New(server.URL, Options{})
	require.NoError(t, err)
	for range 2 {
		var queries sync.WaitGroup
		for index := range duty.ValidatorIndex(500) {
			queries.Go(func() {
				result, err := client.QueryDuty(t.Context(), duty.Attester, 1, index)
				if err != nil || result.Status != duty.NotAssigned {
					t.Errorf("QueryDuty() = %s, %v; expected not_assigned", result.Status, err)
				}
			})
		}
		queries.Wait()
	}
	if count := connectionCount.Load(); count > maxConnectionCount {
		t.Errorf("1,000 queries opened %d connections, expected at most %d", count, maxConnectionCount)
	}
}
