package conformance_test

import (
	"context"
	"io"
	"iter"
	"net"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"bifrost.internal/dutyd/client"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/eventlog/eventlogtest"
	"bifrost.internal/dutyd/internal/httpapi"
	"bifrost.internal/dutyd/scheduler"
	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/require"
)

// fakeScheduler has a real event log, and answers every query with one attester duty.
type fakeScheduler struct{ *eventlogtest.Node }

type singleDefinition struct{}

func (singleDefinition) Len() int { return 1 }

func (singleDefinition) At(int) duty.Definition {
	return duty.Definition{Slot: 100, ValidatorIndex: 7, CommitteeLength: 500, CommitteesAtSlot: 64}
}

func (fakeScheduler) QueryFilteredDuty(duty.Type, duty.Slot, duty.Validator, []string) duty.Result {
	return duty.Result{Status: duty.Assigned, DependentRoot: duty.Root{1}, Definition: singleDefinition{}.At(0)}
}

func (fakeScheduler) QueryFilteredDuties(duty.Type, duty.Slot, []string) duty.SetResult {
	return duty.SetResult{
		Status: duty.Assigned, DependentRoot: duty.Root{1}, Definitions: duty.NewDefinitionList(singleDefinition{}),
	}
}

func (f fakeScheduler) GetStatus() duty.NodeStatus {
	return duty.NodeStatus{Ready: true, Chain: &f.Spec, Subscribers: f.Log.GetSubscribers()}
}

func (fakeScheduler) ListValidators(context.Context, []string) (iter.Seq[duty.ValidatorStatus], error) {
	status := duty.ValidatorStatus{
		Index: new(duty.ValidatorIndex(7)), PublicKey: duty.PublicKey{1}, State: duty.ValidatorActive,
		ActivationEpoch: new(duty.Epoch(0)),
	}
	return slices.Values([]duty.ValidatorStatus{status}), nil
}

func (f fakeScheduler) Subscribe(options duty.SubscribeOptions) (*scheduler.Subscription, error) {
	cursor, err := f.Log.Subscribe(options)
	return (*scheduler.Subscription)(cursor), err
}

// fixture is an HTTP API whose node is in slot 100.
type fixture struct {
	httpapi.Options
	t          *testing.T
	node       fakeScheduler
	url        string
	stopServer func()
}

func newFixture(t *testing.T) *fixture {
	node := fakeScheduler{eventlogtest.NewNode(1, &eventlogtest.Archive{})}
	node.Spec.GenesisTime = time.Now().UTC() // Slot 100 stays open for 20 minutes.
	node.PublishSlot(100)
	return &fixture{t: t, node: node, Options: httpapi.Options{
		Scheduler: node, GetHandoverNode: func() (duty.HandoverNode, error) { return fakeHandoverNode{}, nil },
		Metrics: http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			_, _ = io.WriteString(writer, "up 1\n")
		}),
		Explain: explainSlot,
		Reload: func(context.Context) (duty.ValidatorChanges, error) {
			return duty.ValidatorChanges{Added: []duty.Validator{{Index: 7, Cluster: "a"}, {PublicKey: duty.PublicKey{1}}}}, nil
		},
	}}
}

func (f *fixture) startServer() *fixture {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(f.t, err)
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error)
	go func() { result <- httpapi.Serve(ctx, listener, f.Options) }()
	f.url, f.stopServer = "http://"+listener.Addr().String(), sync.OnceFunc(func() {
		cancel()
		require.NoError(f.t, <-result)
	})
	f.t.Cleanup(f.stopServer)
	return f
}

func (f *fixture) newClient() *client.Client {
	apiClient, err := client.New(f.url, client.Options{})
	require.NoError(f.t, err)
	return apiClient
}

func (f *fixture) sendRequest(method, target string, headers ...string) harness.Response {
	return harness.SendRequest(f.t, &http.Client{Timeout: time.Minute}, method, f.url+target, headers...)
}

func (f *fixture) readText(reader io.Reader) string {
	body, err := io.ReadAll(reader)
	require.NoError(f.t, err)
	return string(body)
}

// explainSlot sets every field.
func explainSlot(_ context.Context, slot duty.Slot, options duty.ExplainOptions) (duty.Explanation, error) {
	block := duty.Block{Slot: slot, Root: duty.Root{1}}
	outcome := duty.Outcome{
		Validator: &options.Validator.Index, Cluster: options.Clusters[0],
		Firing: duty.FiringOutcome{
			Status: duty.Missed, Reason: duty.ReasonDeadline, FiredAt: time.Now(), Late: true, DependentRoot: block.Root,
		},
		Delivery: duty.DeliveryOutcome{
			Status: duty.Unknown, Reason: duty.ReasonRestart, OmittedCount: 1,
			Subscribers: []duty.SubscriberOutcome{{Name: "signer", Status: duty.Late}},
		},
		Chain: duty.ChainOutcome{
			Status: duty.NotIncluded, Reason: duty.ReasonEmptySlot, Block: block, LastSlot: slot, Finalized: true,
		},
		Replicas: []duty.ReplicaOutcome{{Name: "http://a", Status: duty.Missed, Reason: duty.ReasonStoreError}},
	}
	return duty.Explanation{
		Slot: slot, Head: block, Incomplete: duty.ReasonNoRecord, Duties: slices.Repeat([]duty.Outcome{outcome}, 250),
	}, nil
}
