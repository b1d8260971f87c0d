package inspect

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"bifrost.internal/dutyd/client"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/require"
)

// fakeOperator has a state with a character per validator: x and y are active in that cluster, and X has exited from x.
// The state "-" is down, "+" fails its list, and "~" hangs from its list request on.
type fakeOperator struct {
	state                        atomic.Value
	version                      atomic.Uint64
	listCount, eventCount        atomic.Int64
	isHung, isNotReady, isOnFork atomic.Bool
	isFenced                     atomic.Bool
	lastEventTypes               atomic.Value
	signerFilter                 atomic.Pointer[duty.SubscriberFilter]
}

func (o *fakeOperator) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	state, path := o.state.Load().(string), request.URL.Path
	if state == "~" && path == "/v1/validators" {
		o.isHung.Store(true)
	}
	switch {
	case o.isHung.Load():
		<-request.Context().Done()
	case state == "-" || (state == "+" && path == "/v1/validators"):
		writer.WriteHeader(http.StatusBadGateway)
	case path == "/v1/status":
		root := duty.Root{1}
		if o.isOnFork.Load() {
			root = duty.Root{2}
		}
		var store duty.StoreStatus
		if o.isFenced.Load() {
			store.FencedUntil = time.Unix(1, 0)
		}
		signer := duty.SubscriberStatus{Filter: o.signerFilter.Load()}
		_ = json.NewEncoder(writer).Encode(duty.NodeStatus{
			Ready: !o.isNotReady.Load(), Epochs: []duty.EpochStatus{{Type: duty.Proposer, DependentRoot: root}},
			Slot: 5, SnapshotVersion: o.version.Load(), Clock: duty.ClockStatus{Confirmed: true},
			Chain: &duty.ChainSpec{SlotDuration: time.Second, SlotsPerEpoch: 4}, Subscribers: []duty.SubscriberStatus{signer},
			Store: store, ReplicaID: map[bool]string{true: "id"}[state != "o"],
		})
	case path == "/v1/validators":
		o.listCount.Add(1)
		var rows []string
		for _, letter := range state {
			row := map[rune]string{
				'x': `{"index":"1","cluster":"x","state":"active"}`,
				'X': `{"index":"1","cluster":"x","state":"exited"}`,
				'y': `{"index":"2","cluster":"y","state":"active"}`,
			}[letter]
			rows = append(rows, row)
		}
		fmt.Fprintf(writer, "[%s]", strings.Join(rows, ","))
	default:
		o.eventCount.Add(1)
		o.lastEventTypes.Store(strings.Join(request.URL.Query()["types"], ","))
		writer.WriteHeader(http.StatusNoContent)
	}
}

func startMonitor(t *testing.T, operatorCount int) (monitor *Monitor, operators []*fakeOperator) {
	var targets []Target
	for range operatorCount {
		operator := &fakeOperator{}
		url := harness.ServeHandler(t, operator)
		apiClient, err := client.New(url, client.Options{})
		require.NoError(t, err)
		operators = append(operators, operator)
		targets = append(targets, Target{url, apiClient})
	}
	return NewMonitor(targets, QuorumOptions{Threshold: 3, Timeout: 2 * time.Second}), operators
}

// describeMargins sets the operators' states, which commas separate, and returns the next report.
func describeMargins(t *testing.T, monitor *Monitor, operators []*fakeOperator, states string) string {
	for index, state := range strings.Split(states, ",") {
		if operators[index].state.Swap(state) != state {
			operators[index].version.Add(1)
		}
	}
	quorum, err := monitor.FetchMargins(t.Context())
	var parts []string
	for _, cluster := range quorum.Clusters {
		if cluster.State == ClusterIdle || cluster.State == ClusterUnknown {
			parts = append(parts, fmt.Sprintf("%s=%s", cluster.ID, cluster.State))
		} else {
			parts = append(parts, fmt.Sprintf("%s=%d", cluster.ID, cluster.Margin))
		}
	}
	if err != nil {
		parts = append(parts, "incomplete")
	}
	return strings.Join(parts, " ")
}

func TestMonitorFollowsChanges(t *testing.T) {
	// Each step holds the operators' states and the expected report.
	for name, steps := range map[string][][2]string{
		"two drop a cluster, then all": {{"xy,xy,xy,xy", "x=1 y=1"}, {"xy,xy,y,y", "x=-1 y=1"}, {"y,y,y,y", "y=1"}},
		"dropped before the start":     {{"xy,xy,y,y", "x=-1 y=1"}},
		"all go down and return": {
			{"x,x,x,x", "x=1"}, {"x,-,-,-", "x=-2"}, {"-,-,-,-", "x=-3"}, {"-,-,-,-", "x=-3"}, {"x,x,x,-", "x=0"},
		},
		"one of two clusters goes down": {{"x,x,x,y,y,y", "x=0 y=0"}, {"-,-,-,y,y,y", "x=-3 y=0"}},
		"emptied, then stopped":         {{"x,x,x,y,y,y", "x=0 y=0"}, {",,,y,y,y", "y=0"}, {"-,-,-,y,y,y", "y=0"}},
		"dropped while one is down":     {{"xy,xy,xy,xy", "x=1 y=1"}, {"xy,xy,xy,-", "x=0 y=0"}, {"y,y,y,-", "y=0"}},
		"exit while one is down":        {{"x,x,x,x", "x=1"}, {"X,X,X,-", "x=idle"}},
		"exit seen by two":              {{"x,x,x,x", "x=1"}, {"X,X,x,x", "x=1"}},
		"activated while two are down":  {{"X,X,X,X", "x=idle"}, {"X,X,-,-", "x=idle"}, {"x,x,-,-", "x=-1"}},
		"added while three are down":    {{",x,x,x", "x=0"}, {",-,-,-", "x=-3"}, {"x,-,-,-", "x=-2"}},
		"down from the start":           {{"-,-,-,-", "incomplete"}, {"y,-,-,-", "y=-2 incomplete"}, {"y,y,-,-", "y=-1"}},
		"lists fail": {
			{"x,x,x,x", "x=1"}, {"x,x,+,+", "x=unknown incomplete"}, {"+,+,+,+", "x=unknown incomplete"},
		},
		"two hang in their lists": {{"x,x,x,x", "x=1"}, {"x,x,~,~", "x=-1"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			monitor, operators := startMonitor(t, strings.Count(steps[0][0], ",")+1)
			for _, step := range steps {
				startedAt := time.Now()
				if actual := describeMargins(t, monitor, operators, step[0]); actual != step[1] {
					t.Errorf("states %q: report %q, expected %q", step[0], actual, step[1])
				}
				if duration := time.Since(startedAt); duration >= transferTimeout {
					t.Errorf("states %q: the report took %s, expected less than transferTimeout", step[0], duration)
				}
			}
		})
	}
}

func TestMonitorReadsOnlyWhatHasChanged(t *testing.T) {
	monitor, operators := startMonitor(t, 2)
	for _, states := range []string{"x,x", "x,x", "x,xy", "x,-", "x,xy", "x,xy"} {
		describeMargins(t, monitor, operators, states)
	}
	for index, expected := range []int64{1, 3} {
		if o := operators[index]; o.listCount.Load() != expected || o.eventCount.Load() != expected {
			t.Errorf("operator %d served %d lists and %d replays, expected %d of each",
				index, o.listCount.Load(), o.eventCount.Load(), expected)
		}
	}
}

func TestMonitorFollowsReadinessAndRootsUnderUnchangedLists(t *testing.T) {
	monitor, operators := startMonitor(t, 4)
	for _, expected := range []string{"x=1", "x=0", "x=-1"} {
		if actual := describeMargins(t, monitor, operators, "x,x,x,x"); actual != expected {
			t.Errorf("report %q, expected %q", actual, expected)
		}
		operators[3].isOnFork.Store(operators[2].isNotReady.Swap(true))
	}
}

func TestMonitorFollowsSignersUnderUnchangedLists(t *testing.T) {
	monitor, operators := startMonitor(t, 4)
	for _, step := range [][2]string{{"x", "x=1 y=0"}, {"y", "x=0 y=1"}, {"z", "x=0 y=0"}} {
		operators[3].signerFilter.Store(&duty.SubscriberFilter{Clusters: []string{step[0]}})
		if actual := describeMargins(t, monitor, operators, "xy,xy,xy,xy"); actual != step[1] {
			t.Errorf("a signer of cluster %s: report %q, expected %q", step[0], actual, step[1])
		}
	}
}

func TestMonitorReadsAttestationsOnlyDuringAFence(t *testing.T) {
	monitor, operators := startMonitor(t, 2)
	for _, expected := range []string{"sync_message", "attester,sync_message"} {
		describeMargins(t, monitor, operators, "x,x")
		if actual := operators[0].lastEventTypes.Load(); actual != expected {
			t.Errorf("the monitor has requested the types %q, expected %q", actual, expected)
		}
		operators[1].isFenced.Store(true)
	}
}

func TestMonitorNamesAnUnknownCluster(t *testing.T) {
	monitor, operators := startMonitor(t, 4)
	monitor.options.Clusters = []string{"z"}
	for _, operator := range operators {
		operator.state.Store("") // A node filters its list by the cluster.
	}
	_, err := monitor.FetchMargins(t.Context())
	harness.AssertContains(t, fmt.Sprint(err), `no listed validator has cluster ID "z"`)
}

func TestReportFailsWhileAllOperatorsOfAClusterCanBeDown(t *testing.T) {
	for _, test := range []struct {
		states     string
		clusterIDs []string
		isHealthy  bool
	}{
		{"xxxx----", nil, false}, {"xxxx----", []string{"x", "y"}, false}, {"xxxx----", []string{"x"}, true},
		{"xxxxx-", nil, true},
	} {
		monitor, operators := startMonitor(t, len(test.states))
		for index, state := range test.states {
			operators[index].state.Store(string(state))
		}
		options := monitor.options
		options.Clusters = test.clusterIDs
		quorum, err := FetchQuorum(t.Context(), *monitor.targets.Load(), options)
		require.NoError(t, err)
		if err := quorum.CheckMargins(); (err == nil) != test.isHealthy {
			t.Errorf("%+v: the error is %v", test, err)
		}
	}
}

func TestOperatorOfAReleaseWithoutSubscriberFiltersIsUnknown(t *testing.T) {
	monitor, operators := startMonitor(t, 4)
	if actual := describeMargins(t, monitor, operators, "x,x,x,o"); actual != "x=unknown incomplete" {
		t.Errorf("the report is %q, expected an unknown margin", actual)
	}
}
