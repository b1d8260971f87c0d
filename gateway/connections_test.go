package gateway_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/gateway"
	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/require"
)

func TestStatusRequestsDoNotWaitBehindHungQueries(t *testing.T) {
	const connectionLimit = 256
	var statusCount, hungCount atomic.Int64
	var config gateway.Config
	for index := range 3 {
		handler := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			switch {
			case index > 0:
				http.NotFound(writer, request)
			case request.URL.Path == "/v1/status":
				statusCount.Add(1)
				_ = json.NewEncoder(writer).Encode(duty.NodeStatus{ReplicaID: "id"}) // The gateway can have stopped.
			default:
				hungCount.Add(1)
				<-request.Context().Done()
			}
		})
		config.Replicas = append(config.Replicas, harness.ServeHandler(t, handler))
	}
	g, err := gateway.New(config)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	group.Go(func() { require.NoError(t, g.Run(ctx)) })
	// The lists hang until their timeout of 30 s, and only that would free a connection of a shared pool.
	var hasTimedOut atomic.Bool
	for index := range connectionLimit + 10 {
		group.Go(func() {
			_, _ = g.ListValidators(ctx, fmt.Sprint(index))
			hasTimedOut.Store(true)
		})
	}
	harness.WaitUntil(t, "all connections for queries", func() bool { return hungCount.Load() >= connectionLimit })
	start, expectedCount := time.Now(), statusCount.Load()+2
	harness.WaitUntil(t, "two status requests", func() bool { return statusCount.Load() >= expectedCount })
	if hasTimedOut.Load() {
		t.Errorf("the status requests waited %s, until the queries had timed out", time.Since(start))
	}
}
