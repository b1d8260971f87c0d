package gateway_test

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"go.uber.org/goleak"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/gateway"
	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/require"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

const slot duty.Slot = 100

var urls = []string{"http://a", "http://b", "http://c"}

// fakeReplicas is an http.RoundTripper for the hosts of urls.
type fakeReplicas struct {
	spec duty.ChainSpec

	mutex sync.Mutex
	// hungHosts answer no query, and hostWithoutID is a node of release 0.3.0.
	hungHosts, hostWithoutID string
	// isStatusHung makes all status requests hang, and sharedID replaces the replica ID of every host.
	isStatusHung bool
	sharedID     string
	// silentHost lists the hosts that answer no status request and no query.
	silentHost string
	// validators holds each host's validator list.
	validators map[string][]duty.ValidatorStatus
	// validatorCount is the total in each host's status.
	validatorCount int
	// downHost refuses every request.
	downHost string
	// historyDelays holds the time that each host takes for a response of histories.
	historyDelays map[string]time.Duration
	// histories holds each host's response to a stream with to_slot. The stream of another host stays silent.
	histories     map[string][]duty.Event
	streams       map[string]*io.PipeWriter
	streamQueries []string
	// serveSet, unless it is nil, completes the response to each query.
	serveSet func(*http.Request, *http.Response)
}

func (f *fakeReplicas) RoundTrip(request *http.Request) (*http.Response, error) {
	f.mutex.Lock()
	host, id, isHung := request.URL.Host, request.URL.Host, strings.Contains(f.hungHosts, request.URL.Host)
	if host == f.downHost {
		f.mutex.Unlock()
		return nil, errors.New("connection refused")
	}
	id = cmp.Or(f.sharedID, id)
	if host == f.hostWithoutID {
		id = ""
	}
	response := &http.Response{StatusCode: http.StatusOK, Header: http.Header{"Content-Type": {"text/event-stream"}}}
	response.Header.Set(duty.ReplicaIDHeader, id)
	var body any = duty.Result{Status: duty.NotAssigned}
	switch request.URL.Path {
	case "/v1/events":
		defer f.mutex.Unlock()
		reader, writer := io.Pipe()
		context.AfterFunc(request.Context(), func() { writer.CloseWithError(request.Context().Err()) })
		response.Body = reader
		if !request.URL.Query().Has("to_slot") {
			f.streams[host] = writer
			f.streamQueries = append(f.streamQueries, host+" "+request.URL.Query().Get("from_slot"))
		} else if events, found := f.histories[host]; found {
			delay := f.historyDelays[host]
			go func() {
				select {
				case <-time.After(delay):
				case <-request.Context().Done():
				}
				writeEvents(writer, events...)
				_, _ = io.WriteString(writer, ": end\n\n") // The gateway can have closed the stream.
				writer.Close()
			}()
		}
		return response, nil
	case "/v1/status":
		status := duty.NodeStatus{Ready: true, Chain: &f.spec, ReplicaID: id}
		status.Validators.Total = f.validatorCount
		body, isHung = status, f.isStatusHung
	case "/v1/validators":
		if validators, found := f.validators[host]; found {
			body = validators
		}
	}
	isHung = isHung || strings.Contains(f.silentHost, host)
	f.mutex.Unlock()
	if isHung {
		<-request.Context().Done()
		return nil, request.Context().Err()
	}
	if f.serveSet != nil && strings.HasPrefix(request.URL.Path, "/v1/duties/") {
		f.serveSet(request, response)
		return response, nil
	}
	content, err := json.Marshal(body)
	response.Body = io.NopCloser(strings.NewReader(string(content)))
	return response, err
}

func (f *fakeReplicas) update(change func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	change()
}

func (f *fakeReplicas) newVote(slot duty.Slot) duty.Event {
	return duty.Event{
		ID: duty.EventID{Slot: slot, Incarnation: 1, Sequence: 1}, Kind: duty.DutyEvent, Slot: slot, Status: duty.Fired,
		Epoch: f.spec.EpochOf(slot), SlotStart: f.spec.SlotStart(slot), SlotEnd: f.spec.SlotStart(slot + 1),
		Validators: []duty.ValidatorIndex{7}, ClusterKeys: []duty.ClusterKey{0}, Definitions: make([]duty.Definition, 1),
	}
}

func writeEvents(stream io.Writer, events ...duty.Event) {
	for _, event := range events { // The gateway can have closed the stream.
		_, _ = fmt.Fprintf(stream, "event: %s\ndata: %s\n\n", event.Kind, event.AppendJSON(nil))
	}
}

func (f *fakeReplicas) sendEvent(host string, event duty.Event) {
	var stream *io.PipeWriter
	f.update(func() { stream = f.streams[host] })
	writeEvents(stream, event)
	synctest.Wait()
}

func (f *fakeReplicas) sendVote(host string) { f.sendEvent(host, f.newVote(slot)) }

// newSpec returns a chain that is 1 s into slot.
func newSpec() duty.ChainSpec {
	const slotDuration = 12 * time.Second
	genesisTime := time.Now().Add(-time.Duration(slot)*slotDuration - time.Second)
	return duty.ChainSpec{GenesisTime: genesisTime, SlotDuration: slotDuration, SlotsPerEpoch: 32}
}

// startGateway runs a gateway 1 s into slot. stop returns once Run has.
func startGateway(t *testing.T, f *fakeReplicas) (g *gateway.Gateway, stop func()) {
	return startGatewayWithTransport(t, f, f)
}

// startGatewayWithTransport is startGateway with a transport that wraps f.
func startGatewayWithTransport(
	t *testing.T, f *fakeReplicas, transport http.RoundTripper,
) (g *gateway.Gateway, stop func()) {
	f.spec = newSpec()
	f.streams = map[string]*io.PipeWriter{}
	g, err := gateway.New(gateway.Config{Replicas: urls, HTTPClient: &http.Client{Transport: transport}})
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error)
	go func() { result <- g.Run(ctx) }()
	stop = sync.OnceFunc(func() {
		cancel()
		require.NoError(t, <-result)
	})
	t.Cleanup(stop)
	synctest.Wait()
	return g, stop
}

// readEvent returns the zero event if none arrives within 10 ms.
func readEvent(t *testing.T, subscription duty.Subscription) duty.Event {
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	event, _ := subscription.Next(ctx)
	return event
}

func subscribe(t *testing.T, g *gateway.Gateway) duty.Subscription {
	subscription, err := g.OpenSubscription(t.Context(), duty.SubscribeOptions{})
	require.NoError(t, err)
	t.Cleanup(subscription.Close)
	if event := readEvent(t, subscription); event.Kind != duty.SlotEvent {
		t.Fatalf("the first event is %+v, expected a slot event", event)
	}
	return subscription
}

func TestInvalidConfigurationIsNamed(t *testing.T) {
	for expected, config := range map[string]gateway.Config{
		"replicas has 2 URLs, expected 3": {Replicas: urls[:2]},
		"URL 3 repeats http://a":          {Replicas: []string{"http://a", "http://b", "http://A/"}},
		"URL 2: the daemon's URL is":      {Replicas: []string{"http://a", "b:3700", "http://c"}},
		"must not contain credentials":    {Replicas: []string{"http://a", "http://user:secret@b", "http://c"}},
		"2 tokens, expected 1 or 3":       {Replicas: urls, ReplicaTokens: []string{"x", "y"}},
		"max-drift -1s is negative":       {Replicas: urls, MaxDrift: -time.Second},
	} {
		_, err := gateway.New(config)
		harness.AssertContains(t, fmt.Sprint(err), expected)
	}
}

func TestClosedStreamIsReadAgainFromTheStartOfTheSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &fakeReplicas{}
		g, _ := startGateway(t, f)
		subscription := subscribe(t, g)
		f.sendVote("a")
		f.update(func() { f.streams["a"].Close() })
		time.Sleep(250 * time.Millisecond)
		f.update(func() { harness.AssertContains(t, fmt.Sprint(f.streamQueries[3:]), "[a 100]") })
		f.sendVote("a")
		if event := readEvent(t, subscription); event.Kind != "" {
			t.Fatalf("one replica's two deliveries gave %+v", event)
		}
		f.sendVote("c")
		if event := readEvent(t, subscription); event.Status != duty.Fired {
			t.Fatalf("the second vote gave %+v, expected a fired event", event)
		}
	})
}

func TestNodeWithoutReplicaIDHasNoVote(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &fakeReplicas{hostWithoutID: "b"}
		g, _ := startGateway(t, f)
		subscription := subscribe(t, g)
		f.sendVote("a")
		f.sendVote("b")
		if event := readEvent(t, subscription); event.Kind != "" {
			t.Errorf("event is %+v, expected none", event)
		}
		harness.AssertContains(t, g.GetStatus().Replicas[1].Problem, "release 0.4.0")
	})
}

func TestQueryAnswersWithin50MillisecondsBesideHungReplicas(t *testing.T) {
	for hungHosts, expected := range map[string]duty.Status{"a": duty.NotAssigned, "ab": duty.Unresolved} {
		synctest.Test(t, func(t *testing.T) {
			g, _ := startGateway(t, &fakeReplicas{hungHosts: hungHosts})
			start := time.Now()
			result, err := g.ReadDuty(t.Context(), duty.Attester, slot, duty.Validator{Index: 7})
			require.NoError(t, err)
			if elapsed := time.Since(start); result.Status != expected || elapsed >= 50*time.Millisecond {
				t.Errorf("with hung hosts %q the result is %+v after %s, expected %s", hungHosts, result, elapsed, expected)
			}
		})
	}
}

func assertQueryStatus(t *testing.T, g *gateway.Gateway, expected duty.Status) {
	t.Helper()
	result, err := g.ReadDuty(t.Context(), duty.Attester, slot, duty.Validator{Index: 7})
	if err != nil || result.Status != expected {
		t.Errorf("the result is %+v with error %v, expected %s", result, err, expected)
	}
}

func TestQueryIsAnsweredBeforeAnyStatus(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, _ := startGateway(t, &fakeReplicas{isStatusHung: true})
		assertQueryStatus(t, g, duty.NotAssigned)
	})
}

func TestNodeThatTakesOverAllURLsHasOneAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &fakeReplicas{}
		g, _ := startGateway(t, f)
		f.update(func() { f.sharedID = "a" })
		assertQueryStatus(t, g, duty.Unresolved)
	})
}

func TestCancellationEndsRunRequestsAndSubscriptions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &fakeReplicas{hungHosts: "abc"}
		g, stop := startGateway(t, f)
		subscription := subscribe(t, g)
		listErr := make(chan error)
		go func() {
			_, err := g.ListValidators(t.Context(), "")
			listErr <- err
		}()
		f.sendVote("a")
		f.sendVote("b")
		start := time.Now()
		stop()
		_, nextErr := subscription.Next(t.Context())
		_, statusErr := g.ReadStatus(t.Context())
		for _, err := range []error{<-listErr, nextErr, statusErr} {
			if !errors.Is(err, duty.ErrUnavailable) {
				t.Errorf("error is %v, expected ErrUnavailable", err)
			}
		}
		if elapsed := time.Since(start); elapsed > 0 {
			t.Errorf("the stop took %s of virtual time, expected no wait", elapsed)
		}
	})
}

func TestHungReplicaDelaysAnExplanationOnlyBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &fakeReplicas{hungHosts: "c"}
		g, _ := startGateway(t, f)
		f.sendVote("a")
		f.sendVote("b")
		start := time.Now()
		explanation, err := g.Explain(t.Context(), slot, duty.ExplainOptions{})
		require.NoError(t, err)
		if duration := time.Since(start); duration >= time.Second || len(explanation.Duties) != 1 {
			t.Errorf("the explanation is %+v after %s, expected one duty within 1 s", explanation, duration)
		}
	})
}

func TestSlowExplanationDelaysNoListAndNoOtherClustersExplanation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &fakeReplicas{hungHosts: "abc"}
		g, _ := startGateway(t, f)
		go func() { _, _ = g.Explain(t.Context(), slot, duty.ExplainOptions{}) }() // It ends with the test.
		synctest.Wait()
		f.update(func() { f.hungHosts = "" })
		start := time.Now()
		_, _ = g.ListValidators(t.Context(), "") // The fake sends no list.
		_, err := g.Explain(t.Context(), slot, duty.ExplainOptions{Clusters: []string{"a"}})
		require.NoError(t, err)
		if elapsed := time.Since(start); elapsed > 0 {
			t.Errorf("the requests waited %s, expected no wait", elapsed)
		}
	})
}

// Only host a's stream has an event while the status requests time out.
func TestSilentStreamIsReplacedOnceAFailedStatusRequestSucceedsAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &fakeReplicas{}
		startGateway(t, f)
		f.update(func() { f.isStatusHung = true })
		time.Sleep(2 * time.Second)
		f.sendVote("a")
		f.update(func() { f.isStatusHung = false })
		time.Sleep(1500 * time.Millisecond)
		f.update(func() {
			harness.AssertContains(t, fmt.Sprint(slices.Sorted(slices.Values(f.streamQueries[3:]))), "[b 100 c 100]")
		})
	})
}

// Only host c could tell whether two replicas fire the validator.
func TestListDoesNotWaitForAReplicaThatBecomesUnreachable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		index := new(duty.ValidatorIndex(7))
		f := &fakeReplicas{validators: map[string][]duty.ValidatorStatus{
			"a": {{Index: index, Fenced: true}}, "b": {{Index: index}},
		}}
		g, _ := startGateway(t, f)
		f.update(func() { f.silentHost = "c" })
		start := time.Now()
		validators, err := g.ListValidators(t.Context(), "")
		require.NoError(t, err)
		if elapsed := time.Since(start); elapsed > 4*time.Second || len(validators) != 1 || !validators[0].Fenced {
			t.Errorf("the list is %+v after %s, expected one fenced validator within 4 s", validators, elapsed)
		}
	})
}

func TestListFailsSoonBesideTwoHungReplicas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &fakeReplicas{validators: map[string][]duty.ValidatorStatus{"a": {}}}
		g, _ := startGateway(t, f)
		f.update(func() { f.silentHost = "bc" })
		for _, timeout := range []time.Duration{5 * time.Second, 100 * time.Millisecond} {
			start := time.Now()
			_, err := g.ListValidators(t.Context(), "")
			if elapsed := time.Since(start); elapsed > timeout || !errors.Is(err, duty.ErrUnavailable) {
				t.Errorf("the error is %v after %s, expected %v within %s", err, elapsed, duty.ErrUnavailable, timeout)
			}
		}
	})
}
