package httpapi

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"bifrost.internal/dutyd/client"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/access"
	"bifrost.internal/dutyd/internal/eventlog/eventlogtest"
	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/require"
)

// Adding a route to either list needs a reader's decision. cmd/dutyd checks what scopedPatterns return.
var (
	scopedPatterns = []string{
		"/v1/duties/{type}/{slot}/{validator}", "/v1/duties/{type}/{slot}", "/v1/events", "/v1/validators", "/v1/status",
		"/v1/upcoming", "/v1/duties",
		"/v1/explain/{slot}",
	}
	unscopedReadPatterns = []string{"/metrics"}
)

func (f *fixture) setTenantPolicy() {
	f.Guard.SetPolicy(access.NewPolicy(map[string]*access.Grant{
		"admin":        {Role: access.Admin},
		"reader":       {Role: access.Read},
		"tenant":       {Role: access.Read, Clusters: []string{"alpha", "gamma"}},
		"tenant-admin": {Role: access.Admin, Clusters: []string{"alpha"}},
	}))
}

func TestEveryRouteChecksRoleAndScope(t *testing.T) {
	f := newFixture(t)
	f.setTenantPolicy()
	for _, route := range f.startServer().listRoutes() {
		if route.pattern == "/livez" || route.pattern == "/readyz" {
			continue
		}
		isScoped := slices.Contains(scopedPatterns, route.pattern)
		isRead := isScoped || slices.Contains(unscopedReadPatterns, route.pattern)
		// The unknown parameter makes an authorized request fail before it opens a stream or changes anything.
		target := route.pattern + "?unknown=1"
		for token, isAuthorized := range map[string]bool{
			"admin": true, "reader": isRead, "tenant": isScoped, "tenant-admin": isScoped,
		} {
			response := f.sendRequest(route.methods[0], target, "Authorization", "Bearer "+token)
			if response.Code == http.StatusUnauthorized || (response.Code != http.StatusForbidden) != isAuthorized {
				t.Errorf("%s with token %s = %d, expected admission to be %t", route.pattern, token, response.Code, isAuthorized)
			}
		}
		if route.acceptsForm() {
			target = strings.NewReplacer("{type}", "attester", "{slot}", "100", "{validator}", "1").Replace(route.pattern)
			response := f.sendRequest(http.MethodGet, target+"?cluster=alpha&cluster=beta", "Authorization", "Bearer tenant")
			f.expectError(response, http.StatusForbidden, `cluster "beta"`)
		}
	}
}

func TestRouteWithoutARoleNeedsAnUnscopedAdmin(t *testing.T) {
	var added route
	for _, grant := range []access.Grant{{Role: access.Read}, {Role: access.Admin, Clusters: []string{"alpha"}}} {
		if grant.CheckRoute(added.role, added.appliesScope) == nil {
			t.Errorf("grant %+v is authorized", grant)
		}
	}
}

func (f *fixture) connectStream(token string, clusterIDs ...string) *client.Connection {
	f.token = token
	connection, err := f.newClient().Connect(f.t.Context(), duty.SubscribeOptions{Clusters: clusterIDs, Name: token})
	require.NoError(f.t, err)
	f.t.Cleanup(connection.Close)
	_, err = connection.ReadEvent()
	require.NoError(f.t, err)
	return connection
}

func TestReloadEndsOnlyTheStreamsThatLoseACluster(t *testing.T) {
	f := newFixture(t).startServer()
	newGrant := func(clusterIDs ...string) *access.Grant {
		return &access.Grant{Role: access.Read, Clusters: clusterIDs}
	}
	const first, second, third = "cluster-0", "cluster-1", "cluster-2"
	f.Guard.SetPolicy(access.NewPolicy(map[string]*access.Grant{
		"kept": newGrant(first, third), "revoked": newGrant(first), "narrowed": newGrant(first, second),
		"widened": newGrant(second), "unscoped": newGrant(second), "scoped": newGrant(),
	}))
	// Validator i is in cluster i % 3. A stream without expected validators must end.
	streams := map[*client.Connection][]duty.ValidatorIndex{
		f.connectStream("kept"):            {0, 2, 3, 5},
		f.connectStream("narrowed", first): {0, 3},
		f.connectStream("widened"):         {1, 2, 4, 5},
		f.connectStream("widened", second): {1, 4},
		f.connectStream("unscoped"):        {0, 1, 2, 3, 4, 5},
		f.connectStream("revoked"):         nil,
		f.connectStream("narrowed"):        nil,
		f.connectStream("scoped"):          nil,
	}
	f.Guard.SetPolicy(access.NewPolicy(map[string]*access.Grant{
		"kept": newGrant(first, third), "narrowed": newGrant(first), "widened": newGrant(second, third),
		"unscoped": newGrant(), "scoped": newGrant(first, second, third),
	}))
	f.node.PublishDuty(duty.Attester, eventlogtest.NewRows(100, 6, 3))
	for connection, expected := range streams {
		event, err := connection.ReadEvent()
		if !slices.Equal(event.Validators, expected) || (err != nil) != (expected == nil) {
			t.Errorf("the stream has validators %v and error %v, expected %v", event.Validators, err, expected)
		}
	}
}

func TestLongClusterFilterIsSentInABody(t *testing.T) {
	f := newFixture(t).startServer()
	clusterIDs := []string{"odd", "cluster-1"}
	for index := range 5000 {
		clusterIDs = append(clusterIDs, fmt.Sprintf("0x%064x", index))
	}
	connection := f.connectStream("", clusterIDs...)
	f.node.PublishDuty(duty.Attester, eventlogtest.NewRows(100, 4, 2))
	if event, err := connection.ReadEvent(); !slices.Equal(event.Validators, []duty.ValidatorIndex{1, 3}) {
		t.Errorf("the event has validators %v and error %v, expected 1 and 3", event.Validators, err)
	}
	if validators, err := f.newClient().ListFilteredValidators(t.Context(), clusterIDs); len(validators) != 1 {
		t.Errorf("the list is %v, %v; expected one validator", validators, err)
	}
	_, err := f.newClient().ListFilteredValidators(t.Context(), slices.Repeat(clusterIDs, 3))
	harness.AssertContains(t, fmt.Sprint(err), "HTTP 413")
}

func TestScopedStatusNamesNoOtherCluster(t *testing.T) {
	status := duty.NodeStatus{
		Validators: duty.ValidatorCounts{Total: 777}, Epochs: []duty.EpochStatus{{DutyCount: 777}},
		Store: duty.StoreStatus{SizeBytes: 777}, Replicas: []duty.ReplicaStatus{{VoteCount: 777}},
		Upstreams: []duty.UpstreamStatus{{LastError: "validator 777 has another key"}},
		Subscribers: []duty.SubscriberStatus{
			{Name: "own", Filter: &duty.SubscriberFilter{Clusters: []string{"alpha"}}},
			{Name: "beta", Filter: &duty.SubscriberFilter{Clusters: []string{"beta"}}, Slot: 777},
			{Name: "alpha and beta", Filter: &duty.SubscriberFilter{Clusters: []string{"alpha", "beta"}}},
			{Name: duty.ObserverPrefix + "for beta and all others"},
		},
	}
	body, err := json.Marshal(restrictStatus(&status, &access.Grant{Role: access.Read, Clusters: []string{"alpha"}}))
	require.NoError(t, err)
	if strings.Contains(string(body), "beta") || strings.Contains(string(body), "777") {
		t.Errorf("the status is %s", body)
	}
	harness.AssertContains(t, string(body), `"own"`, `"(shared)"`, `"dutyd (shared)"`)
	if len(status.Subscribers[2].Filter.Clusters) != 2 {
		t.Error("the shared filter was modified")
	}
}

func TestOnlyAnUnscopedTokenReadsTheDetailsOfAFault(t *testing.T) {
	const detail = "quota of acme exceeded"
	f := newFixture(t)
	f.setTenantPolicy()
	f.node.notReadyReasons = []string{"starting: " + detail}
	f.node.warnings = []duty.Warning{{Kind: duty.WarningStreamClosed, Message: detail}}
	f.node.replicas = []duty.ReplicaStatus{{State: duty.ReplicaUnreachable, Problem: detail}}
	f.startServer()
	for _, test := range []struct {
		path, token   string
		expectedCount int
	}{
		{"/v1/status", "tenant", 0}, {"/readyz", "tenant", 0}, {"/readyz", "", 0},
		{"/v1/status", "reader", 3}, {"/readyz", "reader", 3},
	} {
		body, err := io.ReadAll(f.sendRequest(http.MethodGet, test.path, "Authorization", "Bearer "+test.token).Body)
		require.NoError(t, err)
		harness.AssertContains(t, string(body), `"starting: `, `"stream_closed"`)
		if strings.Count(string(body), detail) != test.expectedCount {
			t.Errorf("%s with token %q is %s, expected the detail %d times", test.path, test.token, body, test.expectedCount)
		}
	}
}

func TestScopedStatusHasNoErrorOfATimeSource(t *testing.T) {
	status := duty.NodeStatus{Clock: duty.ClockStatus{Sources: []duty.TimeSourceStatus{{Error: "refused"}}}}
	scoped, _ := restrictStatus(&status, &access.Grant{Clusters: []string{"alpha"}}).(*scopedStatus)
	if scoped.Clock.Sources[0].Error != "" || status.Clock.Sources[0].Error == "" {
		t.Errorf("the scoped sources are %+v and the node's %+v, expected the error only in the node's",
			scoped.Clock.Sources, status.Clock.Sources)
	}
}
