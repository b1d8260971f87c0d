package gateway_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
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
	const connectionLimit = 4
	var statusCount atomic.Int64
	hungRequests := make(chan struct{}, 2*connectionLimit)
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
				hungRequests <- struct{}{}
				<-request.Context().Done()
			}
		})
		config.Replicas = append(config.Replicas, harness.ServeHandler(t, handler))
	}
	g, err := gateway.New(config)
	require.NoError(t, err)
	g.SetMaxQueryConnections(connectionLimit)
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
		// One list at a time connects.
		if index < connectionLimit {
			select {
			case <-hungRequests:
			case <-time.After(time.Minute):
				t.Fatalf("list %d has not reached the replica", index)
			}
		}
	}
	start, expectedCount := time.Now(), statusCount.Load()+2
	harness.WaitUntil(t, "two status requests", func() bool { return statusCount.Load() >= expectedCount })
	if hasTimedOut.Load() {
		t.Errorf("the status requests waited %s, until the queries had timed out", time.Since(start))
	}
}

// startQueriedGateway returns a running gateway whose replicas are under /base of servers with handleQuery.
func startQueriedGateway(t *testing.T, handleQuery func(int, http.ResponseWriter, *http.Request)) *gateway.Gateway {
	config := gateway.Config{ReplicaTokens: []string{"first"}}
	for index := range 3 {
		handler := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == "/base/v1/status" {
				http.NotFound(writer, request)
			} else {
				handleQuery(index, writer, request)
			}
		})
		config.Replicas = append(config.Replicas, harness.ServeHandler(t, handler)+"/base/")
	}
	g, err := gateway.New(config)
	require.NoError(t, err)
	var group sync.WaitGroup
	t.Cleanup(group.Wait)
	group.Go(func() { require.NoError(t, g.Run(t.Context())) })
	harness.WaitUntil(t, "the first status request has failed", func() bool {
		return g.GetStatus().Replicas[0].State == duty.ReplicaUnreachable
	})
	return g
}

// echoRequest answers with the request's target and token as the reason.
func echoRequest(index int, writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set(duty.ReplicaIDHeader, fmt.Sprint("id-", index))
	reason := duty.Reason(request.RequestURI + " " + request.Header.Get("Authorization"))
	_ = json.NewEncoder(writer).Encode(duty.Result{Status: duty.NotAssigned, Reason: reason}) // It can have stopped.
}

// waitForReason repeats a query while it is unresolved, because a loaded host can exceed the query's timeout.
func waitForReason(t *testing.T, g *gateway.Gateway, index duty.ValidatorIndex, expected string) {
	var result duty.Result
	harness.WaitUntil(t, "two replicas agree", func() bool {
		var err error
		result, err = g.ReadFilteredDuty(t.Context(), duty.Attester, 5, duty.Validator{Index: index}, []string{"a b"})
		require.NoError(t, err)
		return result.Status != duty.Unresolved
	})
	if string(result.Reason) != expected {
		t.Errorf("the replicas have received %q, expected %q", result.Reason, expected)
	}
}

func TestConcurrentQueriesShareAConnectionBesideAHungReplica(t *testing.T) {
	var addresses sync.Map
	var connectionCount atomic.Int64
	g := startQueriedGateway(t, func(index int, writer http.ResponseWriter, request *http.Request) {
		if index == 0 {
			<-t.Context().Done()
			return
		}
		if _, isKnown := addresses.LoadOrStore(request.RemoteAddr, true); !isKnown {
			connectionCount.Add(1)
		}
		echoRequest(index, writer, request)
	})
	for _, token := range []string{"first", "second"} {
		require.NoError(t, g.SetReplicaTokens([]string{token}))
		var queries sync.WaitGroup
		for index := range duty.ValidatorIndex(50) {
			expected := fmt.Sprintf("/base/v1/duties/attester/5/%d?cluster=a+b Bearer %s", index, token)
			queries.Go(func() { waitForReason(t, g, index, expected) })
		}
		queries.Wait()
	}
	if count := connectionCount.Load(); count > 6 { // A pause of the host replaces a connection.
		t.Errorf("two replicas have had %d connections, expected about one each", count)
	}
}

func TestQueryFollowsARedirect(t *testing.T) {
	g := startQueriedGateway(t, func(index int, writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/moved" {
			echoRequest(index, writer, request)
		} else {
			http.Redirect(writer, request, "/moved?"+request.URL.RawQuery, http.StatusTemporaryRedirect)
		}
	})
	waitForReason(t, g, 1, "/moved?cluster=a+b Bearer first")
}

func TestPipelinedAnswersOfOneNodeAreNoQuorum(t *testing.T) {
	var answerCount atomic.Int64
	g := startQueriedGateway(t, func(_ int, writer http.ResponseWriter, request *http.Request) {
		echoRequest(0, writer, request)
		answerCount.Add(1)
	})
	harness.WaitUntil(t, "the node has sent 60 answers", func() bool {
		assertQueryStatus(t, g, duty.Unresolved)
		return answerCount.Load() >= 60
	})
}

// A connection for each query would need a handshake each, and those delay the next queries past their timeout too.
func TestBurstOfClusterQueriesOpensNoFurtherConnections(t *testing.T) {
	var addresses sync.Map
	var connectionCount atomic.Int64
	g := startQueriedGateway(t, func(_ int, _ http.ResponseWriter, request *http.Request) {
		if _, isKnown := addresses.LoadOrStore(request.RemoteAddr, true); !isKnown {
			connectionCount.Add(1)
		}
		<-t.Context().Done()
	})
	harness.WaitUntil(t, "the replicas have received queries", func() bool {
		var queries sync.WaitGroup
		for index := range 200 {
			queries.Go(func() {
				result, err := g.ReadDuties(t.Context(), duty.Attester, slot, fmt.Sprint(index))
				if err != nil || result.Status != duty.Unresolved {
					t.Errorf("the result is %+v with error %v, expected an unresolved one", result, err)
				}
			})
		}
		queries.Wait()
		return connectionCount.Load() >= 3
	})
	if count := connectionCount.Load(); count > 30 { // A pause of the host replaces a connection.
		t.Errorf("the replicas have had %d connections, expected about one each", count)
	}
}

func TestLargeAnswersGetTheirOwnConnection(t *testing.T) {
	var lastAddresses sync.Map
	g := startQueriedGateway(t, func(index int, writer http.ResponseWriter, request *http.Request) {
		clusterID := request.URL.Query().Get("cluster")
		lastAddresses.Store(fmt.Sprint(index, clusterID), request.RemoteAddr)
		rows := make([]duty.Definition, map[string]int{"large": 100, "small": 1}[clusterID])
		writer.Header().Set(duty.ReplicaIDHeader, fmt.Sprint(index))
		result := duty.SetResult{Status: duty.Assigned, Definitions: duty.WrapDefinitions(rows)}
		_, _ = writer.Write(result.AppendJSON(nil)) // The gateway can have stopped.
	})
	harness.WaitUntil(t, "the clusters use different connections three times in a row", func() bool {
		for range 3 {
			for _, clusterID := range []string{"large", "small"} {
				_, err := g.ReadDuties(t.Context(), duty.Attester, slot, clusterID)
				require.NoError(t, err)
			}
			large, _ := lastAddresses.Load("0large")
			small, _ := lastAddresses.Load("0small")
			if large == small || large == nil || small == nil {
				return false
			}
		}
		return true
	})
}

// Without a copy, each query would decode the set again, at the priority of the votes.
func TestVeryLargeClusterIsConfirmedByItsTag(t *testing.T) {
	var hasConditionalRequest atomic.Bool
	result := duty.SetResult{Status: duty.Assigned, Definitions: duty.WrapDefinitions(make([]duty.Definition, 1000))}
	body := result.AppendJSON(nil)
	g := startQueriedGateway(t, func(index int, writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get("If-None-Match") != "" {
			hasConditionalRequest.Store(true)
		}
		writer.Header().Set(duty.ReplicaIDHeader, fmt.Sprint(index))
		_, _ = writer.Write(body) // The gateway can have stopped.
	})
	harness.WaitUntil(t, "a conditional request", func() bool {
		_, err := g.ReadDuties(t.Context(), duty.Attester, slot, "large")
		require.NoError(t, err)
		return hasConditionalRequest.Load()
	})
}

// A query for a copy waits for one of four permits, which takes a round trip for each four queries ahead of it.
func TestSmallSetOfManyClustersNeedsNoCopy(t *testing.T) {
	g := startQueriedGateway(t, func(index int, writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get("If-None-Match") != "" {
			t.Error("the request for an empty set has If-None-Match, expected a pipelined one without it")
		}
		writer.Header().Set(duty.ReplicaIDHeader, fmt.Sprint(index))
		result := duty.SetResult{Status: duty.NotAssigned}
		_, _ = writer.Write(result.AppendJSON(nil)) // The gateway can have stopped.
	})
	clusterIDs := make([]string, 256)
	for index := range clusterIDs {
		clusterIDs[index] = fmt.Sprint(index)
	}
	harness.WaitUntil(t, "a query is resolved", func() bool {
		result, err := g.ReadFilteredDuties(t.Context(), duty.Attester, slot, clusterIDs)
		require.NoError(t, err)
		return result.Status == duty.NotAssigned
	})
}

func TestQueryThatABatchDefersIsSentAlone(t *testing.T) {
	var deferredCount atomic.Int64
	g := startQueriedGateway(t, func(index int, writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodGet {
			echoRequest(index, writer, request)
			return
		}
		targets, _ := io.ReadAll(request.Body) // The gateway can have stopped.
		deferredCount.Add(1)
		_, _ = writer.Write(bytes.Repeat([]byte("\n"), bytes.Count(targets, []byte("\n"))))
	})
	harness.WaitUntil(t, "ten queries with batches are all resolved", func() bool {
		deferredCount.Store(0)
		var queries sync.WaitGroup
		var resolvedCount atomic.Int64
		for index := range duty.ValidatorIndex(10) {
			queries.Go(func() {
				result, _ := g.ReadDuty(t.Context(), duty.Attester, 5, duty.Validator{Index: index}) // An error is no reason.
				if string(result.Reason) == fmt.Sprintf("/base/v1/duties/attester/5/%d Bearer first", index) {
					resolvedCount.Add(1)
				}
			})
		}
		queries.Wait()
		return resolvedCount.Load() == 10 && deferredCount.Load() >= 3
	})
}

// A replay's response closes its connection, as a node's does.
func TestConnectionsOpenBeforeTheFirstQueryAndNoReplayTakesThem(t *testing.T) {
	spec, config := newSpec(), gateway.Config{}
	var usedConnections sync.Map
	var keepaliveCount, takenCount atomic.Int64
	for index := range 3 {
		handler := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			writer.Header().Set(duty.ReplicaIDHeader, fmt.Sprint(index))
			_, isUsed := usedConnections.LoadOrStore(request.Context().Value(http.LocalAddrContextKey), true)
			switch request.URL.Path {
			case "/v1/events":
				writer.Header().Set("Content-Type", "text/event-stream")
				writer.Header().Set("Connection", "close")
				_ = http.NewResponseController(writer).Flush() // The gateway can have stopped.
				if !request.URL.Query().Has("to_slot") {
					<-request.Context().Done()
				} else if isUsed {
					takenCount.Add(1)
				}
			case "/livez":
				keepaliveCount.Add(1)
			case "/v1/status":
				_ = json.NewEncoder(writer).Encode(duty.NodeStatus{Ready: true, ReplicaID: fmt.Sprint(index), Chain: &spec})
			}
		})
		config.Replicas = append(config.Replicas, harness.ServeHandler(t, handler))
	}
	g, err := gateway.New(config)
	require.NoError(t, err)
	var group sync.WaitGroup
	t.Cleanup(group.Wait)
	group.Go(func() { require.NoError(t, g.Run(t.Context())) })
	harness.WaitUntil(t, "nine pipelines have had a request", func() bool { return keepaliveCount.Load() >= 9 })
	replay, err := g.OpenSubscription(t.Context(), duty.SubscribeOptions{FromSlot: new(slot - 9), ToSlot: new(slot - 9)})
	require.NoError(t, err)
	defer replay.Close()
	readEvent(t, replay)
	if count := takenCount.Load(); count > 0 {
		t.Errorf("replays have taken %d open connections, expected none", count)
	}
}
