package httpapi

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"net/http"
	"net/url"
	"reflect"
	"strings"
	"testing"
	"unicode"

	"bifrost.internal/dutyd/client"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/scheduler"
	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/require"
)

func (f *fixture) expectError(response harness.Response, code int, messagePart string) {
	f.t.Helper()
	var body apiError
	require.NoError(f.t, json.NewDecoder(response.Body).Decode(&body))
	if response.Code != code || body.Code != code || !strings.Contains(body.Message, messagePart) {
		f.t.Errorf("response %d %+v, expected %d with %q", response.Code, body, code, messagePart)
	}
	if contentType := response.Header.Get("Content-Type"); contentType != "application/json" {
		f.t.Errorf("Content-Type = %q, expected application/json", contentType)
	}
}

func (f *fixture) expectSuccess(target string, headers ...string) {
	f.t.Helper()
	response := f.sendRequest(http.MethodGet, target, headers...)
	if body := f.readText(response.Body); response.Code != http.StatusOK {
		f.t.Errorf("GET %s with headers %q = %d %s, expected 200", target, headers, response.Code, body)
	}
}

func TestClientReceivesSchedulerResults(t *testing.T) {
	f := newFixture(t)
	f.setAdminToken("secret")
	apiClient, ctx, publicKey := f.startServer().newClient(), t.Context(), duty.PublicKey{0xab}
	expectResult := func(expected any) func(any, error) {
		return func(actual any, err error) {
			t.Helper()
			actualJSON, actualErr := json.Marshal(actual)
			expectedJSON, expectedErr := json.Marshal(expected)
			if err := errors.Join(err, actualErr, expectedErr); err != nil || !reflect.DeepEqual(actualJSON, expectedJSON) {
				t.Errorf("result %s, %v; expected %s", actualJSON, err, expectedJSON)
			}
		}
	}
	expectResult(f.node.QueryFilteredDuty(duty.Attester, 5, duty.Validator{Index: 7}, nil))(apiClient.QueryDuty(ctx,
		duty.Attester, 5, 7))
	expectResult(f.node.QueryFilteredDuty(duty.Proposer, 6, duty.Validator{PublicKey: publicKey},
		nil))(apiClient.QueryDutyByPublicKey(ctx, duty.Proposer, 6, publicKey))
	expectResult(f.node.QueryDuties(duty.Aggregator, 8))(apiClient.QueryDuties(ctx, duty.Aggregator, 8))
	expectResult(f.node.QueryFilteredDuties(duty.SyncMessage, 9, []string{"a&b=é #;"}))(apiClient.QueryClusterDuties(ctx,
		duty.SyncMessage, 9, "a&b=é #;"))
	expectResult(f.node.QueryDuties(duty.Aggregator, 8))(apiClient.QueryClusterDuties(ctx, duty.Aggregator, 8, ""))
	expectResult(f.node.GetStatus())(apiClient.GetStatus(ctx))
	changes, _ := f.Reload(t.Context())
	expectResult(changes)(apiClient.Reload(ctx))
}

func TestInvalidRequestsGetJSONErrors(t *testing.T) {
	f := newFixture(t).startServer()
	for target, messagePart := range map[string]string{
		"/v1/duties/builder/1/1":                                       `unknown duty type "builder"`,
		"/v1/duties/attester/-1/1":                                     `slot "-1"`,
		"/v1/duties/attester/18446744073709551616":                     `slot "18446744073709551616"`,
		"/v1/duties/attester/1/seven":                                  `validator index "seven"`,
		"/v1/duties/attester/1/0xab":                                   "has 2 hex digits, expected 96",
		"/v1/duties/attester/1/1?clusters=a":                           `unknown parameter "clusters"`,
		"/v1/duties/attester/1?clusters=a":                             `unknown parameter "clusters"`,
		"/v1/duties/attester/1?cluster=":                               "cluster is empty",
		"/v1/events?subscriber=a&subscriber=b":                         "subscriber occurs 2 times",
		"/v1/events?cluster=%zz":                                       "invalid URL escape",
		"/v1/events?cluster=" + strings.Repeat("a", 257):               "the limit is 256",
		"/v1/events?lastEventId=12":                                    "parameter lastEventId",
		"/v1/events?notices=all":                                       `unknown notice "all"`,
		"/metrics?clusters=1":                                          `unknown parameter "clusters"`,
		"/v1/events?from_slot=x":                                       "from_slot",
		"/v1/events?to_slot=":                                          "to_slot",
		"/v1/events?from_slot=2&to_slot=1":                             "from_slot 2 is greater than to_slot 1",
		"/v1/events?types=attester,builder":                            `"builder"`,
		"/v1/events?definitions=maybe":                                 `"maybe"`,
		"/v1/events?subscriber=a%0Ab":                                  "expected printable UTF-8",
		"/v1/events?subscriber=" + strings.Repeat("a", maxNameBytes+1): "the limit is 128",
	} {
		f.expectError(f.sendRequest(http.MethodGet, target), http.StatusBadRequest, messagePart)
	}
	f.expectError(f.sendRequest(http.MethodGet, "/v1/events", "Last-Event-ID", "12"), http.StatusBadRequest,
		"Last-Event-ID")
	f.expectError(f.sendRequest(http.MethodGet, "/v2/status"), http.StatusNotFound, "/v2/status")
	f.expectError(f.sendRequest(http.MethodGet, "/v1/reload"), http.StatusMethodNotAllowed, "expected POST")
	f.expectError(f.sendRequest(http.MethodDelete, "/v1/events"), http.StatusMethodNotAllowed, "expected GET")
	f.expectError(f.sendRequest(http.MethodGet, "/"+strings.Repeat("a", maxTargetBytes)), http.StatusRequestURITooLong,
		"the limit is 2048")
	if subscribers := f.node.Log.GetSubscribers(); len(subscribers) > 0 {
		t.Errorf("refused requests left subscribers %v", subscribers)
	}
}

func TestFailuresReportTheirCause(t *testing.T) {
	f := newFixture(t)
	f.node.notReadyReasons = []string{"no upstream", "disk full"}
	f.Reload = func(context.Context) (duty.ValidatorChanges, error) {
		return duty.ValidatorChanges{}, errors.New("list.csv:3")
	}
	f.startServer().expectSuccess("/livez")
	f.expectError(f.sendRequest(http.MethodGet, "/readyz"), http.StatusServiceUnavailable, "no upstream; disk full")
	_, err := f.newClient().Reload(t.Context())
	refusal, isRefusal := errors.AsType[*client.Error](err)
	if !isRefusal || refusal.Code != http.StatusUnprocessableEntity || !strings.Contains(refusal.Message, "list.csv:3") {
		t.Errorf("Reload() error = %v, expected 422 with the cause", err)
	}
}

func TestReloadDuringTheStopIsNoInvalidInput(t *testing.T) {
	f := newFixture(t)
	f.Reload = func(context.Context) (duty.ValidatorChanges, error) {
		return duty.ValidatorChanges{}, scheduler.ErrStopped
	}
	f.startServer()
	f.expectError(
		f.sendRequest(http.MethodPost, "/v1/reload"),
		http.StatusServiceUnavailable,
		scheduler.ErrStopped.Error(),
	)
}

func TestTokenProtectsEveryRouteExceptHealthChecks(t *testing.T) {
	f := newFixture(t)
	f.setAdminToken("secret")
	for _, route := range f.startServer().listRoutes() {
		if route.pattern == "/livez" || route.pattern == "/readyz" {
			f.expectSuccess(route.pattern)
			continue
		}
		for _, authorization := range []string{"", "secret", "Bearer", "Bearer secre", "Bearer secrets", "Basic secret"} {
			f.expectError(f.sendRequest(route.methods[0], route.pattern, "Authorization", authorization),
				http.StatusUnauthorized, "bearer token")
		}
	}
	f.expectSuccess("/metrics", "Authorization", "bearer secret", "Host", "node.example")
}

func TestBrowserRequestsAreRefusedWithoutToken(t *testing.T) {
	f := newFixture(t).startServer()
	for _, header := range [][]string{
		{"Host", "page.example:3700"}, {"Host", "localhost.page.example"},
		{"Origin", "http://page.example"}, {"Origin", "null"}, {"Origin", "http://127.0.0.1:1"},
		{"Sec-Fetch-Site", "cross-site"}, {"Sec-Fetch-Site", "same-site"},
	} {
		f.expectError(f.sendRequest(http.MethodPost, "/v1/reload", header...), http.StatusForbidden, header[1])
		f.expectError(f.sendRequest(http.MethodGet, "/v1/events", header...), http.StatusForbidden, header[1])
	}
	f.expectSuccess("/v1/status", "Host", "localhost:3700", "Sec-Fetch-Site", "none")
	f.expectSuccess("/v1/status", "Host", "[::1]:3700")
}

// wildcardListener reports a non-loopback address without opening a socket.
type wildcardListener struct{ net.Listener }

func (wildcardListener) Addr() net.Addr { return &net.TCPAddr{IP: net.IPv4zero, Port: 3700} }
func (wildcardListener) Close() error   { return nil }

func TestNonLoopbackListenerNeedsToken(t *testing.T) {
	err := Serve(t.Context(), wildcardListener{}, Options{})
	if err == nil || !strings.Contains(err.Error(), "0.0.0.0:3700") {
		t.Errorf("Serve() = %v, expected an error that names the address", err)
	}
}

func TestLimitsRefuseWithoutEvicting(t *testing.T) {
	f := newFixture(t)
	f.limits.maxConnections, f.limits.maxSubscribers = 2, 1
	subscription := f.startServer().openSubscription(duty.SubscribeOptions{})
	f.expectEvent(subscription, 100, duty.OnTime)
	f.expectError(f.sendRequest(http.MethodGet, "/v1/events"), http.StatusServiceUnavailable, "limit of 1 subscribers")

	harness.WaitUntil(f.t, "one connection is open", func() bool { return f.connectionCount.Load() == 1 })
	f.openConnection("")
	f.expectError(f.sendRequest(http.MethodGet, "/v1/events"), http.StatusServiceUnavailable, "limit of 2 connections")
	f.node.PublishSlot(101)
	f.expectEvent(subscription, 101, duty.OnTime)

	subscription.Close()
	harness.WaitUntil(f.t, "the subscriber is removed", func() bool {
		return f.connectionCount.Load() == 1 && len(f.node.Log.GetSubscribers()) == 0
	})
	f.expectEvent(f.openSubscription(duty.SubscribeOptions{}), 101, duty.OnTime)
}

func FuzzParseSubscribeOptions(f *testing.F) {
	f.Add("from_slot=1&to_slot=2&types=attester,proposer&cluster=a&definitions=false&subscriber=b", "1-a-2")
	f.Fuzz(func(t *testing.T, query, cursor string) {
		request := &http.Request{URL: &url.URL{RawQuery: query}, Header: http.Header{"Last-Event-Id": {cursor}}}
		options, err := parseStreamOptions(request)
		if err == nil && (len(options.Name) > maxNameBytes || strings.ContainsFunc(options.Name, unicode.IsControl) ||
			options.Cursor.IsZero() != (cursor == "" && request.URL.Query().Get("lastEventId") == "")) {
			t.Fatalf("query %q and cursor %q were accepted as %+v", query, cursor, options)
		}
	})
}

func TestConnectionOverTheLimitAffectsNoOther(t *testing.T) {
	f := newFixture(t)
	f.limits.maxConnections, f.limits.refusalConnections = 1, 2
	f.startServer().expectSuccess("/livez")
	f.openConnection("")
	response := f.readText(f.openConnection("GET /v1/events HTTP/1.1\r\nHost: localhost\r\n\r\n"))
	if !strings.Contains(response, "limit of 1 connections") {
		t.Errorf("the third connection received %q, expected a refusal", response)
	}
	f.expectSuccess("/livez")
	f.expectSuccess("/v1/duties/attester/1/1")
}

func TestIdleConnectionsOverTheLimitFailNoProbeOrQuery(t *testing.T) {
	f := newFixture(t)
	f.limits.maxConnections, f.limits.refusalConnections = 1, 2
	f.startServer()
	for _, path := range []string{"/livez", "/readyz", "/v1/duties/attester/1/1"} {
		for range 3 {
			f.openConnection("")
		}
		response := f.readText(f.openConnection("GET " + path + " HTTP/1.1\r\nHost: localhost\r\n\r\n"))
		if !strings.HasPrefix(response, "HTTP/1.1 200") || !strings.Contains(response, "Connection: close") {
			t.Errorf("GET %s received %q, expected status 200 and Connection: close", path, response)
		}
	}
}

func TestEveryRouteRefusesAnUnknownParameter(t *testing.T) {
	f := newFixture(t).startServer()
	for _, route := range f.listRoutes() {
		path := strings.NewReplacer("{type}", "attester", "{slot}", "1", "{validator}", "1").Replace(route.pattern)
		f.expectError(f.sendRequest(route.methods[0], path+"?dry_run=true"), http.StatusBadRequest,
			`unknown parameter "dry_run"`)
	}
}

func TestHeadersAreLimitedTo16KiB(t *testing.T) {
	f := newFixture(t).startServer()
	f.expectSuccess("/livez", "Padding", strings.Repeat("a", maxHeaderBytes-100))
	f.expectError(f.sendRequest(http.MethodGet, "/livez", "Padding", strings.Repeat("a", maxHeaderBytes)),
		http.StatusRequestHeaderFieldsTooLarge, "the limit is 16384")
}

func TestSlowScrapeDelaysNoReadinessCheck(t *testing.T) {
	f := newFixture(t)
	started, release := make(chan struct{}), make(chan struct{})
	defer close(release)
	f.Metrics = http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		close(started)
		<-release
	})
	f.startServer().openConnection("GET /metrics HTTP/1.1\r\nHost: localhost\r\n\r\n")
	<-started
	f.expectSuccess("/readyz")
}
