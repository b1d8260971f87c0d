package httpapi

import (
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"

	"bifrost.internal/dutyd/client"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/access"
	"bifrost.internal/dutyd/internal/eventlog/eventlogtest"
	"bifrost.internal/dutyd/scheduler"
	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/require"
)

// testTimeout turns a deadlock into a failure. It is not a latency target.
const testTimeout = time.Minute

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// fakeScheduler has a real event log, and answers each query with its own arguments.
type fakeScheduler struct {
	*eventlogtest.Node
	notReadyReasons []string
	warnings        []duty.Warning
	replicas        []duty.ReplicaStatus
	// rowCount is the size of each set, and readRowCount counts the rows that the server has read from them.
	rowCount     int
	readRowCount atomic.Int64
}

type generatedSet struct {
	slot         duty.Slot
	rowCount     int
	readRowCount *atomic.Int64
}

func (s generatedSet) Len() int { return s.rowCount }

func (s generatedSet) At(index int) duty.Definition {
	s.readRowCount.Add(1)
	return duty.Definition{
		Slot: s.slot, ValidatorIndex: duty.ValidatorIndex(index), CommitteeLength: 500, CommitteesAtSlot: 64,
	}
}

func (*fakeScheduler) QueryFilteredDuty(
	dutyType duty.Type, slot duty.Slot, validator duty.Validator, _ []string,
) duty.Result {
	definition := duty.Definition{
		Slot: slot, ValidatorIndex: validator.Index, PublicKey: validator.PublicKey, CommitteeLength: 500,
		CommitteesAtSlot: 64,
	}
	return duty.Result{Status: duty.Assigned, DependentRoot: duty.Root{byte(dutyType)}, Definition: definition}
}

func (f *fakeScheduler) QueryDuties(dutyType duty.Type, slot duty.Slot) duty.SetResult {
	return f.QueryFilteredDuties(dutyType, slot, nil)
}

func (f *fakeScheduler) QueryFilteredDuties(dutyType duty.Type, slot duty.Slot, clusterIDs []string) duty.SetResult {
	root := duty.Root{byte(dutyType)}
	copy(root[1:], strings.Join(clusterIDs, "+"))
	return duty.SetResult{
		Status: duty.Assigned, DependentRoot: root,
		Definitions: duty.NewDefinitionList(generatedSet{slot, f.rowCount, &f.readRowCount}),
	}
}

func (f *fakeScheduler) GetStatus() duty.NodeStatus {
	return duty.NodeStatus{
		Ready: f.notReadyReasons == nil, NotReadyReasons: f.notReadyReasons,
		Warnings: f.warnings, Replicas: f.replicas, Chain: &f.Spec,
		Subscribers: f.Log.GetSubscribers(),
	}
}

func (f *fakeScheduler) Subscribe(options duty.SubscribeOptions) (*scheduler.Subscription, error) {
	cursor, err := f.Log.Subscribe(options)
	return (*scheduler.Subscription)(cursor), err
}

// fixture is a server whose node is in slot 100.
type fixture struct {
	*server
	t          *testing.T
	node       *fakeScheduler
	archive    *eventlogtest.Archive
	address    string
	token      string
	httpClient *http.Client
	stopServer func()
}

func newFixture(t *testing.T) *fixture {
	archive := &eventlogtest.Archive{}
	node := &fakeScheduler{Node: eventlogtest.NewNode(1, archive), rowCount: 2}
	node.Spec.GenesisTime = time.Now().UTC() // Slot 100 stays open on the client's clock for 20 minutes.
	node.PublishSlot(100)
	options := Options{
		Scheduler: node,
		Metrics: http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			_, _ = io.WriteString(writer, "up 1\n")
		}),
		Explain: func(context.Context, duty.Slot, duty.ExplainOptions) (duty.Explanation, error) {
			return duty.Explanation{}, nil
		},
		Reload: func(context.Context) (duty.ValidatorChanges, error) {
			return duty.ValidatorChanges{Added: []duty.Validator{{Index: 7, Cluster: "a"}, {PublicKey: duty.PublicKey{1}}}}, nil
		},
	}
	return &fixture{
		server: newServer(options, limits{
			maxConnections: 100, maxSubscribers: 80, refusalConnections: maxRefusalConnections,
		}), t: t, node: node, archive: archive,
		httpClient: &http.Client{Transport: &http.Transport{}, Timeout: testTimeout},
	}
}

func (f *fixture) startServer() *fixture {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(f.t, err)
	f.address = listener.Addr().String()
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() { result <- f.serveListener(ctx, listener) }()
	f.stopServer = sync.OnceFunc(func() {
		cancel()
		harness.WaitUntil(f.t, "the server returns", func() bool { return len(result) == 1 })
		f.httpClient.CloseIdleConnections()
		require.NoError(f.t, <-result)
	})
	f.t.Cleanup(f.stopServer)
	return f
}

func (f *fixture) setAdminToken(token string) {
	f.token = token
	f.Guard.SetPolicy(access.NewPolicy(map[string]*access.Grant{token: {Role: access.Admin}}))
}

func (f *fixture) newClient() *client.Client {
	apiClient, err := client.New("http://"+f.address, client.Options{AuthToken: f.token, HTTPClient: f.httpClient})
	require.NoError(f.t, err)
	return apiClient
}

func (f *fixture) sendRequest(method, target string, headers ...string) harness.Response {
	f.t.Helper()
	return harness.SendRequest(f.t, f.httpClient, method, "http://"+f.address+target, headers...)
}

func (f *fixture) readText(reader io.Reader) string {
	f.t.Helper()
	body, err := io.ReadAll(reader)
	require.NoError(f.t, err)
	return string(body)
}

func (f *fixture) openConnection(request string) net.Conn {
	connection, err := net.Dial("tcp", f.address)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { connection.Close() })
	require.NoError(f.t, connection.SetDeadline(time.Now().Add(testTimeout)))
	_, err = io.WriteString(connection, request)
	require.NoError(f.t, err)
	return connection
}
