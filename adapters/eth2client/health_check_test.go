package eth2client_test

import (
	"context"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	eth2http "github.com/attestantio/go-eth2-client/http"

	"bifrost.internal/dutyd/adapters/eth2client"
	"bifrost.internal/dutyd/test/knownbug"
	"bifrost.internal/dutyd/test/require"
	"bifrost.internal/dutyd/upstream"
)

// recoveringNode is a healthy node, and a service whose last health check had another result.
type recoveringNode struct {
	*fixture
	service *eth2http.Service
	client  upstream.Client
}

// newRecoveringNode answers one health check with body. It passes each later request to delay first.
func newRecoveringNode(t *testing.T, body string, delay func(*http.Request)) recoveringNode {
	f := newFixture(t, time.Hour)
	var isFailing, hasRecovered atomic.Bool
	service := f.newProxiedService(t, "/", func(writer http.ResponseWriter, request *http.Request) {
		if isFailing.Load() {
			_, _ = io.WriteString(writer, body)
			return
		}
		if hasRecovered.Load() {
			delay(request)
		}
		f.node.ServeHTTP(writer, request)
	}, eth2http.WithTimeout(2*time.Minute))
	isFailing.Store(true)
	service.CheckConnectionState(f.ctx)
	isFailing.Store(false)
	hasRecovered.Store(true)
	if service.IsSynced() {
		t.Fatalf("the service is synced after the health check %q", body)
	}
	return recoveringNode{f, service, eth2client.New(service)}
}

// loseFirstRequest never answers the first request for route, and closes received when that arrives.
func loseFirstRequest(route string) (delay func(*http.Request), received chan struct{}) {
	var isLost atomic.Bool
	received = make(chan struct{})
	return func(request *http.Request) {
		if strings.Contains(request.URL.Path, route) && !isLost.Swap(true) {
			close(received)
			<-request.Context().Done()
		}
	}, received
}

// checkRecovery runs startCheck, whose health check is lost, and repeats a duty request until it succeeds.
func (n recoveringNode) checkRecovery(t *testing.T, received chan struct{}, startCheck func(context.Context)) {
	var first sync.WaitGroup
	defer first.Wait()
	firstCtx, cancelFirst := context.WithCancel(n.ctx)
	defer cancelFirst()
	first.Go(func() { startCheck(firstCtx) })
	<-received
	ctx, cancel := context.WithTimeout(n.ctx, 15*time.Second)
	defer cancel()
	for sendRequest(ctx, n.client, "duties/attester") != nil {
		if time.Sleep(100 * time.Millisecond); ctx.Err() != nil {
			t.Fatal("the service refuses requests for 15 s after a lost health check")
		}
	}
}

func TestLostHealthCheckIsReplaced(t *testing.T) {
	const syncingBody = `{"data":{"head_slot":"1","sync_distance":"100","is_syncing":true}}`
	for name, test := range map[string]struct{ body, lostRoute, firstRoute string }{
		"of a header request":  {"invalid", "node/syncing", "headers/head"},
		"of a subscription":    {"invalid", "node/syncing", "events"},
		"at its second part":   {"invalid", "node/version", "headers/head"},
		"after the node syncs": {syncingBody, "node/syncing", "duties/attester"},
	} {
		t.Run(name, func(t *testing.T) {
			delay, received := loseFirstRequest(test.lostRoute)
			node := newRecoveringNode(t, test.body, delay)
			node.checkRecovery(t, received, func(ctx context.Context) {
				if test.firstRoute == "events" {
					_ = node.client.FollowEvents(ctx, []upstream.Topic{upstream.HeadTopic}, func() {}, func(upstream.Event) {})
				} else {
					_ = sendRequest(ctx, node.client, test.firstRoute)
				}
			})
		})
	}
}

func TestLostHealthCheckOfTheHostIsReplaced(t *testing.T) {
	knownbug.ExpectFailure(t, "adapter-lost-periodic-check", "refuses requests for 15 s")
	delay, received := loseFirstRequest("node/syncing")
	node := newRecoveringNode(t, "invalid", delay)
	node.checkRecovery(t, received, node.service.CheckConnectionState)
}

func TestHealthCheckOfASlowNodeIsNotCancelled(t *testing.T) {
	for _, latency := range []time.Duration{3 * time.Second, 5 * time.Second} {
		t.Run(latency.String(), func(t *testing.T) {
			node := newRecoveringNode(t, "invalid", func(*http.Request) { time.Sleep(latency) })
			require.NoError(t, sendRequest(node.ctx, node.client, "headers/head"))
		})
	}
}
