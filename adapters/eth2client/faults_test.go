package eth2client_test

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"path"
	"runtime/pprof"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/attestantio/go-eth2-client/api"
	apiv1 "github.com/attestantio/go-eth2-client/api/v1"
	eth2http "github.com/attestantio/go-eth2-client/http"
	"github.com/attestantio/go-eth2-client/spec/phase0"
	"github.com/rs/zerolog"

	"bifrost.internal/dutyd/adapters/eth2client"
	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/knownbug"
	"bifrost.internal/dutyd/test/require"
	"bifrost.internal/dutyd/upstream"
)

// newProxiedClient returns an adapter of a default service. Requests whose path contains route go to handle.
func (f *fixture) newProxiedClient(t *testing.T, route string, handle http.HandlerFunc) upstream.Client {
	return eth2client.New(f.newProxiedService(t, route, handle))
}

func (f *fixture) newProxyHandler(route string, handle http.HandlerFunc) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if writer.Header().Set("Content-Type", "application/json"); strings.Contains(request.URL.Path, route) {
			handle(writer, request)
		} else {
			f.node.ServeHTTP(writer, request)
		}
	}
}

func (f *fixture) newProxiedService(t *testing.T, route string, handle http.HandlerFunc, parameters ...eth2http.Parameter) *eth2http.Service {
	server := httptest.NewServer(f.newProxyHandler(route, handle))
	t.Cleanup(server.Close)
	service, err := eth2http.New(f.ctx, append(parameters, eth2http.WithAddress(server.URL), eth2http.WithLogLevel(zerolog.Disabled))...)
	require.NoError(t, err)
	return service.(*eth2http.Service)
}

func newBodyHandler(body string) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, body) }
}

// sendRequest sends the request of the method that reads route.
func sendRequest(ctx context.Context, client upstream.Client, route string) (err error) {
	indices, ignoreRow := []duty.ValidatorIndex{1}, func(*duty.Definition) error { return nil }
	switch route {
	case "beacon/genesis":
		_, err = client.GetGenesis(ctx)
	case "headers/head":
		_, err = client.GetHeadHeader(ctx)
	case "finality_checkpoints":
		_, err = client.GetFinalityCheckpoints(ctx)
	case "head/validators":
		err = client.PostValidators(ctx, []upstream.ValidatorID{{Index: 1}}, func(*upstream.Validator) error { return nil })
	case "duties/proposer":
		_, err = client.GetProposerDutiesV1(ctx, epoch, ignoreRow)
	case "duties/attester":
		_, err = client.GetAttesterDuties(ctx, epoch, indices, ignoreRow)
	case "duties/sync":
		err = client.GetSyncDuties(ctx, epoch, indices, ignoreRow)
	}
	return err
}

func TestResponseWithoutDataIsAnError(t *testing.T) {
	f := newFixture(t, time.Hour)
	for _, route := range []string{"beacon/genesis", "headers/head", "finality_checkpoints", "head/validators", "duties/proposer", "duties/attester", "duties/sync"} {
		for _, body := range []string{`{"code":500,"message":"no state"}`, `{"data":null}`, `{"execution_optimistic":false,"data":[null]}`} {
			if err := sendRequest(f.ctx, f.newProxiedClient(t, route, newBodyHandler(body)), route); err == nil {
				t.Errorf("%s: the body %s was accepted", route, body)
			}
		}
	}
	require.NoError(t, sendRequest(f.ctx, f.newProxiedClient(t, "duties/sync", newBodyHandler(`{"execution_optimistic":false,"data":[]}`)), "duties/sync"))
}

func TestUnquotedSpecValuesAreKept(t *testing.T) {
	f := newFixture(t, time.Hour)
	values, err := f.newProxiedClient(t, "config/spec", newBodyHandler(`{"data":{"ALTAIR_FORK_EPOCH":0,"GLOAS_FORK_EPOCH":18446744073709551615}}`)).GetSpec(f.ctx)
	if err != nil || values["ALTAIR_FORK_EPOCH"] != "0" || values["GLOAS_FORK_EPOCH"] != "18446744073709551615" {
		t.Errorf("GetSpec() = %v, %v; expected both fork epochs", values, err)
	}
}

func TestSlotDurationScheduleIsKept(t *testing.T) {
	f := newFixture(t, time.Hour)
	values, err := f.newProxiedClient(t, "config/spec", newBodyHandler(`{"data":{"SLOT_DURATION_SCHEDULE":[{"EPOCH":"4","SLOT_DURATION_MS":"1500"}]}}`)).GetSpec(f.ctx)
	if expected := `[{"EPOCH":4,"SLOT_DURATION_MS":1500}]`; err != nil || values[upstream.SlotDurationScheduleKey] != expected {
		t.Errorf("GetSpec() = %v, %v; expected the schedule %s", values, err, expected)
	}
}

// checkEnvelopesWithoutData requires that the first responseCount responses, which lack data, do not mean "no duties".
func checkEnvelopesWithoutData(t *testing.T, responseCount int64) {
	f := newFixture(t, time.Hour)
	var requestCount atomic.Int64
	client := f.newProxiedClient(t, "duties/sync", func(writer http.ResponseWriter, request *http.Request) {
		if requestCount.Add(1) <= responseCount {
			newBodyHandler(`{"execution_optimistic":false}`)(writer, request)
		} else {
			f.node.ServeHTTP(writer, request)
		}
	})
	if err := sendRequest(f.ctx, client, "duties/sync"); err == nil && requestCount.Load() <= responseCount {
		t.Error("an envelope without data was accepted")
	}
}

func TestOneEnvelopeWithoutDataIsNotAccepted(t *testing.T) { checkEnvelopesWithoutData(t, 1) }

func TestRepeatedEnvelopeWithoutDataIsNotAccepted(t *testing.T) {
	knownbug.ExpectFailure(t, "adapter-missing-data", "an envelope without data was accepted")
	checkEnvelopesWithoutData(t, 100)
}

// checkSlowResponse requires that route can take the 3 s of an upstream's 99th percentile.
func checkSlowResponse(t *testing.T, route string) {
	f := newFixture(t, time.Hour)
	client := f.newProxiedClient(t, route, func(writer http.ResponseWriter, request *http.Request) {
		time.Sleep(3 * time.Second)
		f.node.ServeHTTP(writer, request)
	})
	require.NoError(t, sendRequest(f.ctx, client, route))
}

func TestLookupOutlastsTheServiceTimeout(t *testing.T) { checkSlowResponse(t, "head/validators") }

func TestAttesterRequestOutlastsTheServiceTimeout(t *testing.T) {
	checkSlowResponse(t, "duties/attester")
}

// checkChainChange requires that GetGenesis does not repeat its answer once the node serves another chain.
func checkChainChange(t *testing.T, missingRoute string) {
	f := newFixture(t, time.Hour)
	client := f.newProxiedClient(t, "beacon/headers/", func(writer http.ResponseWriter, request *http.Request) {
		// The node's genesis block stands for its finalized one.
		header, blockID := httptest.NewRecorder(), path.Base(request.URL.Path)
		f.node.ServeHTTP(header, httptest.NewRequestWithContext(f.ctx, http.MethodGet, "/eth/v1/beacon/headers/genesis", nil))
		isKnown := blockID == "genesis" || blockID == "finalized" || strings.Contains(header.Body.String(), blockID)
		if !isKnown || strings.Contains(request.URL.Path, missingRoute) {
			http.NotFound(writer, request)
			return
		}
		newBodyHandler(header.Body.String())(writer, request)
	})
	first, err := client.GetGenesis(f.ctx)
	require.NoError(t, err)
	require.NoError(t, f.node.AddFault(beacontest.Fault{Kind: beacontest.FaultOtherChain, Start: f.node.Now(), End: f.node.Now() + time.Hour}))
	if second, err := client.GetGenesis(f.ctx); !errors.Is(err, upstream.ErrOtherChain) && (err != nil || second.ValidatorsRoot == first.ValidatorsRoot) {
		t.Errorf("GetGenesis returned the previous chain's genesis, or an error that names no other chain: %v", err)
	}
}

func TestAnotherChainIsNoticed(t *testing.T) { checkChainChange(t, "no such route") }

// refillingProvider returns each genesis at a new address, as a service does after its cache has been filled again.
type refillingProvider struct{ *eth2http.Service }

func (p refillingProvider) Genesis(ctx context.Context, options *api.GenesisOpts) (*api.Response[*apiv1.Genesis], error) {
	response, err := p.Service.Genesis(ctx, options)
	if err != nil {
		return nil, err
	}
	return &api.Response[*apiv1.Genesis]{Data: new(*response.Data)}, nil
}

func TestAnotherChainIsNoticedAfterTheCacheWasFilledAgain(t *testing.T) {
	f := newFixture(t, time.Hour)
	client := eth2client.New(refillingProvider{f.service})
	_, err := client.GetGenesis(f.ctx)
	require.NoError(t, err)
	require.NoError(t, f.node.AddFault(beacontest.Fault{Kind: beacontest.FaultOtherChain, Start: f.node.Now(), End: f.node.Now() + time.Hour}))
	if _, err := client.GetGenesis(f.ctx); !errors.Is(err, upstream.ErrOtherChain) {
		t.Errorf("GetGenesis() returned %v, expected ErrOtherChain", err)
	}
}

// cachingProvider returns the genesis that a test has stored.
type cachingProvider struct {
	*eth2http.Service
	genesis *apiv1.Genesis
	// headerStatus is the error status of each header request, or 0.
	headerStatus int
}

func (p *cachingProvider) Genesis(context.Context, *api.GenesisOpts) (*api.Response[*apiv1.Genesis], error) {
	return &api.Response[*apiv1.Genesis]{Data: p.genesis}, nil
}

func (p *cachingProvider) BeaconBlockHeader(ctx context.Context, options *api.BeaconBlockHeaderOpts) (*api.Response[*apiv1.BeaconBlockHeader], error) {
	if p.headerStatus != 0 {
		return nil, &api.Error{StatusCode: p.headerStatus}
	}
	return p.Service.BeaconBlockHeader(ctx, options)
}

func TestNodeThatLosesTheGenesisBlockIsAcceptedOnceTheCacheIsFilledAgain(t *testing.T) {
	f := newFixture(t, time.Hour)
	provider := &cachingProvider{f.service, &apiv1.Genesis{}, 0}
	client := eth2client.New(provider)
	_, err := client.GetGenesis(f.ctx)
	require.NoError(t, err)
	for range 2 {
		provider.genesis, provider.headerStatus = &apiv1.Genesis{}, http.StatusServiceUnavailable
		if _, err := client.GetGenesis(f.ctx); err == nil {
			t.Fatal("status 503 ended the pin")
		}
	}
	provider.headerStatus = http.StatusNotFound
	for range 2 {
		if _, err := client.GetGenesis(f.ctx); err == nil {
			t.Fatal("GetGenesis returned a genesis that was cached before the node changed")
		}
	}
	provider.genesis = &apiv1.Genesis{}
	for range 2 {
		_, err = client.GetGenesis(f.ctx)
		require.NoError(t, err)
	}
}

// headerStatusProvider fails the header requests for the block IDs in statusCodes, or never answers those with code 0.
// It answers the others with the genesis block.
type headerStatusProvider struct {
	*eth2http.Service
	statusCodes map[string]int
}

func (p headerStatusProvider) BeaconBlockHeader(ctx context.Context, options *api.BeaconBlockHeaderOpts) (*api.Response[*apiv1.BeaconBlockHeader], error) {
	if statusCode, isFaulty := p.statusCodes[options.Block]; statusCode != 0 {
		return nil, &api.Error{StatusCode: statusCode}
	} else if isFaulty {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return p.Service.BeaconBlockHeader(ctx, &api.BeaconBlockHeaderOpts{Block: "genesis"})
}

func TestOneBlockIdentifiesTheChainAndATemporaryErrorIsRetried(t *testing.T) {
	f := newFixture(t, time.Hour)
	for _, test := range []struct {
		statusCodes map[string]int
		isAccepted  bool
	}{
		{map[string]int{"genesis": 503}, true},
		{map[string]int{"finalized": 0}, true},
		{map[string]int{"genesis": 404, "finalized": 404}, true},
		{map[string]int{"genesis": 503, "finalized": 503}, false},
		{map[string]int{"genesis": 404, "finalized": 503}, false},
	} {
		ctx, cancel := context.WithTimeout(f.ctx, 30*time.Second)
		err := sendRequest(ctx, eth2client.New(headerStatusProvider{f.service, test.statusCodes}), "beacon/genesis")
		if (err == nil) != test.isAccepted || ctx.Err() != nil {
			t.Errorf("status codes %v: error %v and context error %v, expected isAccepted %t", test.statusCodes, err, ctx.Err(), test.isAccepted)
		}
		cancel()
	}
}

func TestNodeWhoseOldHeadersStayUnavailableIsUsed(t *testing.T) {
	knownbug.ExpectFailure(t, "adapter-needs-an-old-header", "503")
	f := newFixture(t, time.Hour)
	require.NoError(t, sendRequest(f.ctx, eth2client.New(headerStatusProvider{f.service, map[string]int{"genesis": 503, "finalized": 503}}), "beacon/genesis"))
}

func TestClosedConnectionLeavesTheServiceActive(t *testing.T) {
	t.Run("first attempt", func(t *testing.T) { checkClosedConnection(t, 0) })
	t.Run("after the service's timeout", func(t *testing.T) { checkClosedConnection(t, 2500*time.Millisecond) })
}

func checkClosedConnection(t *testing.T, delay time.Duration) {
	f := newFixture(t, time.Hour)
	var hasClosed atomic.Bool
	requestEnded, healthCheckErrors := make(chan struct{}), make(chan error, 1)
	service := f.newProxiedService(t, "", func(writer http.ResponseWriter, request *http.Request) {
		if strings.Contains(request.URL.Path, "duties/attester") {
			_, _ = io.Copy(io.Discard, request.Body) // Only then does the server notice a cancellation.
			select {
			case <-time.After(delay):
				hasClosed.Store(true)
			case <-request.Context().Done():
			}
			panic(http.ErrAbortHandler)
		}
		if strings.Contains(request.URL.Path, "node/syncing") && hasClosed.Swap(false) {
			<-requestEnded
			time.Sleep(200 * time.Millisecond) // A cancellation must have time to arrive.
			healthCheckErrors <- request.Context().Err()
		}
		f.node.ServeHTTP(writer, request)
	})
	ctx, cancel := context.WithCancel(f.ctx)
	err := sendRequest(ctx, eth2client.New(service), "duties/attester")
	cancel()
	close(requestEnded)
	select {
	case healthCheckErr := <-healthCheckErrors:
		if err == nil || healthCheckErr != nil || !service.IsActive() {
			t.Errorf("request error %v, health check error %v, IsActive() %t; expected only the request to fail", err, healthCheckErr, service.IsActive())
		}
	case <-time.After(10 * time.Second):
		t.Errorf("the health check was not sent, and IsActive() is %t", service.IsActive())
	}
}

func TestSlowHealthCheckLeavesTheServiceUsable(t *testing.T) {
	knownbug.ExpectFailure(t, "adapter-service-timeout", "client is not active")
	f := newFixture(t, time.Hour)
	var delay atomic.Int64
	service := f.newProxiedService(t, "node/syncing", func(writer http.ResponseWriter, request *http.Request) {
		time.Sleep(time.Duration(delay.Load()))
		f.node.ServeHTTP(writer, request)
	})
	delay.Store(int64(3 * time.Second))
	service.CheckConnectionState(f.ctx)
	require.NoError(t, sendRequest(f.ctx, eth2client.New(service), "duties/attester"))
}

func TestServiceBecomesActiveBehindARateLimitWithoutABurst(t *testing.T) {
	knownbug.ExpectFailure(t, "adapter-needs-a-burst", "client is not active")
	f := newFixture(t, time.Hour)
	// The limit admits one request per attempt, as if the attempts were a limiter's period apart.
	var isLimited, hasToken atomic.Bool
	service := f.newProxiedService(t, "/", func(writer http.ResponseWriter, request *http.Request) {
		if isLimited.Load() && !hasToken.Swap(false) {
			writer.WriteHeader(http.StatusTooManyRequests)
		} else {
			f.node.ServeHTTP(writer, request)
		}
	})
	isLimited.Store(true)
	service.CheckConnectionState(f.ctx)
	client := eth2client.New(service)
	var err error
	for range 10 {
		hasToken.Store(true)
		if err = sendRequest(f.ctx, client, "headers/head"); err == nil {
			break
		}
	}
	require.NoError(t, err)
}

func TestAnotherChainIsNamedWithoutTheGenesisBlock(t *testing.T) {
	knownbug.ExpectFailure(t, "adapter-unknown-chain", "the node no longer serves block")
	checkChainChange(t, "headers/genesis")
}

func TestAnotherChainIsNoticedWithoutAnyOldBlock(t *testing.T) {
	knownbug.ExpectFailure(t, "adapter-cached-genesis", "previous chain's genesis")
	checkChainChange(t, "beacon/headers/")
}

func TestChangedSpecIsRead(t *testing.T) {
	knownbug.ExpectFailure(t, "adapter-cached-spec", "expected the new fork epoch")
	f := newFixture(t, time.Hour)
	var body atomic.Value
	client := f.newProxiedClient(t, "config/spec", func(writer http.ResponseWriter, request *http.Request) {
		newBodyHandler(body.Load().(string))(writer, request)
	})
	for _, forkEpoch := range []string{"100", "200"} {
		body.Store(`{"data":{"GLOAS_FORK_EPOCH":"` + forkEpoch + `"}}`)
		values, err := client.GetSpec(f.ctx)
		require.NoError(t, err)
		if values["GLOAS_FORK_EPOCH"] != forkEpoch {
			t.Errorf("GetSpec() = %v, expected the new fork epoch %s", values, forkEpoch)
		}
	}
}

func TestDutiesResolveWhileTheSpecFails(t *testing.T) {
	knownbug.ExpectFailure(t, "adapter-needs-the-spec", "HTTP 404")
	f := newFixture(t, time.Hour)
	require.NoError(t, sendRequest(f.ctx, f.newProxiedClient(t, "config/spec", http.NotFound), "duties/attester"))
}

func TestSpecRequestDoesNotWaitForALostOne(t *testing.T) {
	f := newFixture(t, time.Hour)
	var requestCount atomic.Int64
	received := make(chan struct{})
	client := f.newProxiedClient(t, "config/spec", func(writer http.ResponseWriter, request *http.Request) {
		if requestCount.Add(1) > 1 {
			f.node.ServeHTTP(writer, request)
			return
		}
		close(received)
		<-request.Context().Done()
	})
	firstCtx, cancel := context.WithTimeout(f.ctx, 30*time.Second)
	defer cancel()
	go func() { _, _ = client.GetSpec(firstCtx) }()
	<-received
	if _, err := client.GetSpec(f.ctx); err != nil || firstCtx.Err() != nil {
		t.Errorf("the second GetSpec waited for the first, and returned %v", err)
	}
}

// checkpointProvider is a node without the genesis block. It serves the blocks in roots, of which the last is the finalized one.
type checkpointProvider struct {
	*eth2http.Service
	roots []phase0.Root
}

func (p *checkpointProvider) BeaconBlockHeader(_ context.Context, options *api.BeaconBlockHeaderOpts) (*api.Response[*apiv1.BeaconBlockHeader], error) {
	for _, root := range slices.Backward(p.roots) {
		if options.Block == "finalized" || options.Block == root.String() {
			header := &phase0.SignedBeaconBlockHeader{Message: &phase0.BeaconBlockHeader{}}
			return &api.Response[*apiv1.BeaconBlockHeader]{Data: &apiv1.BeaconBlockHeader{Root: root, Header: header}}, nil
		}
	}
	return nil, &api.Error{StatusCode: http.StatusNotFound}
}

func TestAnotherChainIsNoticedWithoutTheGenesisBlock(t *testing.T) {
	f := newFixture(t, time.Hour)
	provider := &checkpointProvider{Service: f.service}
	client := eth2client.New(provider)
	// The node finalizes new blocks and prunes old ones.
	for _, provider.roots = range [][]phase0.Root{{{1}}, {{1}, {2}}, {{2}, {3}}} {
		require.NoError(t, sendRequest(f.ctx, client, "beacon/genesis"))
	}
	provider.roots = []phase0.Root{{9}}
	for range 2 {
		if err := sendRequest(f.ctx, client, "beacon/genesis"); err == nil {
			t.Fatal("GetGenesis returned the previous chain's genesis")
		}
	}
	provider.roots = []phase0.Root{{3}, {4}}
	require.NoError(t, sendRequest(f.ctx, client, "beacon/genesis"))
}

func TestNoGoroutineOutlivesAStreamThatIsCancelledDuringAnOutage(t *testing.T) {
	knownbug.ExpectFailure(t, "adapter-stream-goroutine", "a goroutine of the stream remains")
	f := newFixture(t, time.Hour)
	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	var requestCount atomic.Int64
	client := f.newProxiedClient(t, "events", func(writer http.ResponseWriter, _ *http.Request) {
		if requestCount.Add(1) == 2 {
			cancel()
		}
		writer.WriteHeader(http.StatusBadGateway)
	})
	if err := client.FollowEvents(ctx, []upstream.Topic{upstream.HeadTopic}, func() {}, func(upstream.Event) {}); !errors.Is(err, context.Canceled) {
		t.Fatalf("FollowEvents() = %v, expected cancellation", err)
	}
	time.Sleep(time.Second)
	var stacks strings.Builder
	require.NoError(t, pprof.Lookup("goroutine").WriteTo(&stacks, 1))
	if strings.Contains(stacks.String(), "(*Service).Events") {
		t.Error("a goroutine of the stream remains 1 s after the cancellation")
	}
}

func TestStreamOpensAgainBeforeTheFirstHeadOfAnotherChain(t *testing.T) {
	f := newFixture(t, time.Second)
	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	openCount, foreignHeadCount := 0, 0
	changeChain := func() {
		if openCount++; openCount == 1 {
			require.NoError(t, f.node.AddFault(beacontest.Fault{Kind: beacontest.FaultOtherChain, Start: f.node.Now(), End: f.node.Now() + time.Hour}))
		}
	}
	err := eth2client.New(f.service).FollowEvents(ctx, []upstream.Topic{upstream.HeadTopic}, changeChain, func(event upstream.Event) {
		if _, isKnown := f.node.GetChain().FindBlock(event.Block); !isKnown {
			foreignHeadCount++
			cancel()
		}
	})
	if openCount != 2 || foreignHeadCount == 0 {
		t.Errorf("FollowEvents() = %v after %d openings and %d heads of the other chain, expected a second opening and then such a head", err, openCount, foreignHeadCount)
	}
}
