package httpapi

import (
	"bufio"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/access"
	"bifrost.internal/dutyd/internal/eventlog"
	"bifrost.internal/dutyd/internal/eventlog/eventlogtest"
	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/require"
)

// observedScheduler calls observe before each query, with its slot, and before each status, with statusSlot.
type observedScheduler struct {
	*fakeScheduler
	observe func(duty.Slot)
}

const statusSlot = 0

func (o observedScheduler) QueryFilteredDuty(
	dutyType duty.Type, slot duty.Slot, validator duty.Validator, clusterIDs []string,
) duty.Result {
	o.observe(slot)
	return o.fakeScheduler.QueryFilteredDuty(dutyType, slot, validator, clusterIDs)
}

func (o observedScheduler) QueryFilteredDuties(dutyType duty.Type, slot duty.Slot, clusterIDs []string) duty.SetResult {
	o.observe(slot)
	return o.fakeScheduler.QueryFilteredDuties(dutyType, slot, clusterIDs)
}

func (o observedScheduler) GetStatus() duty.NodeStatus {
	o.observe(statusSlot)
	return o.fakeScheduler.GetStatus()
}

// spinFor ends early on a busy machine, in processor time, so fewer requests then fit a time slice.
func spinFor(duration time.Duration) {
	for start := time.Now(); time.Since(start) < duration; {
		continue
	}
}

func formatRequest(target, token string) string {
	return fmt.Sprintf("GET %s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\n\r\n", target, token)
}

const floodSlot, floodConnectionCount, floodDepth = 1, 200, 10

// countFloodQueriesBefore returns how many queries of a flood run between a call of what prepare returns, and the call
// of finish or a query of another slot. The flood's requests are all in the server's buffers beforehand.
func countFloodQueriesBefore(t *testing.T, prepare func(f *fixture, finish func()) (start func())) int64 {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	f := newFixture(t)
	f.limits.maxConnections = 2 * floodConnectionCount
	f.Guard.SetPolicy(access.NewPolicy(map[string]*access.Grant{"flood": {}, "other": {}}))
	const startCount = floodConnectionCount + 100
	var queryCount, finishCount atomic.Int64
	var start func()
	finish, barrier := func() { finishCount.Store(queryCount.Load()) }, make(chan struct{})
	f.Scheduler = observedScheduler{f.node, func(slot duty.Slot) {
		if slot != floodSlot {
			finish()
			return
		}
		switch count := queryCount.Add(1); {
		case count < floodConnectionCount:
			<-barrier
		case count == floodConnectionCount:
			close(barrier)
		case count == startCount:
			start()
		default:
			spinFor(200 * time.Microsecond)
		}
	}}
	start = prepare(f.startServer(), finish)
	for range floodConnectionCount {
		f.openConnection(strings.Repeat(formatRequest("/v1/duties/attester/1/7", "flood"), floodDepth))
	}
	harness.WaitUntil(t, "the flood and the other work have ended", func() bool {
		return queryCount.Load() == floodConnectionCount*floodDepth && finishCount.Load() > 0
	})
	f.stopServer()
	return finishCount.Load() - startCount
}

func TestFloodOfQueriesDelaysNoOtherWork(t *testing.T) {
	prepareRequests := func(target, token string, count int) func(*fixture, func()) func() {
		return func(f *fixture, _ func()) func() {
			connection := f.openConnection("")
			return func() { _, _ = io.WriteString(connection, strings.Repeat(formatRequest(target, token), count)) }
		}
	}
	prepareDelivery := func(f *fixture, finish func()) func() {
		const cursorCount = 160
		var deliveredCount atomic.Int64
		for range cursorCount {
			cursor, err := f.node.Log.Subscribe(duty.SubscribeOptions{})
			require.NoError(f.t, err)
			f.t.Cleanup(cursor.Close)
			cursor.SetResumeFuncs(func() bool {
				spinFor(100 * time.Microsecond)
				if deliveredCount.Add(1) == cursorCount {
					finish()
				}
				return true
			}, func() {})
			for err == nil {
				err = cursor.TryNextBatch(func(*eventlog.Delivery) bool { return true })
			}
		}
		return func() { f.node.PublishDuty(duty.Attester, eventlogtest.NewRows(100, 4, 2)) }
	}
	for name, prepare := range map[string]func(*fixture, func()) func(){
		"another token's queries": prepareRequests("/v1/duties/attester/2/7", "other", 5),
		"the same token's status": prepareRequests("/v1/status", "flood", 1),
		"a delivery":              prepareDelivery,
	} {
		t.Run(name, func(t *testing.T) {
			const limit = floodConnectionCount * floodDepth / 4
			if count := countFloodQueriesBefore(t, prepare); count > limit {
				t.Errorf("%d queries of the flood ran first, expected at most %d", count, limit)
			}
		})
	}
}

// blockedServer has a scheduler whose calls wait for release.
type blockedServer struct {
	*fixture
	release   chan struct{}
	callCount atomic.Int64
	requests  sync.WaitGroup
}

func newBlockedServer(t *testing.T) *blockedServer {
	b := &blockedServer{fixture: newFixture(t), release: make(chan struct{})}
	b.node.rowCount = pageRowCount + 1
	var clusterIDs []string
	for index := range maxInlineClusterCount + 1 {
		clusterIDs = append(clusterIDs, fmt.Sprintf("%03d", index))
	}
	b.Guard.SetPolicy(access.NewPolicy(map[string]*access.Grant{
		"first": {Clusters: clusterIDs}, "second": {Clusters: append([]string{"0"}, clusterIDs...)},
	}))
	b.Scheduler = observedScheduler{b.node, func(duty.Slot) {
		b.callCount.Add(1)
		<-b.release
	}}
	return b
}

// startRequest returns once the request has ended or is blocked. It needs a synctest bubble.
func (b *blockedServer) startRequest(target, token string) *httptest.ResponseRecorder {
	request, response := httptest.NewRequest(http.MethodGet, "http://localhost"+target, nil), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer "+token)
	ctx := attachConnection(b.t.Context(), &connection{server: b.server})
	b.requests.Go(func() { b.newHandler().ServeHTTP(response, request.WithContext(ctx)) })
	synctest.Wait()
	return response
}

func (b *blockedServer) finishRequests() {
	close(b.release)
	b.requests.Wait()
}

func TestTenantSetsAreBoundedAndShared(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	synctest.Test(t, func(t *testing.T) {
		b := newBlockedServer(t)
		type query struct {
			token string
			slot  duty.Slot
		}
		// The first query has started, so the second cannot share its result. The third shares the second's.
		queries := []query{{"first", 1}, {"first", 1}, {"first", 1}, {"second", 1}}
		for slot := duty.Slot(2); slot <= maxWaitingLongCount; slot++ {
			queries = append(queries, query{"first", slot})
		}
		queries = append(queries, query{"second", 2})
		var responses []*httptest.ResponseRecorder
		for _, q := range queries {
			responses = append(responses, b.startRequest(fmt.Sprint("/v1/duties/attester/", q.slot), q.token))
		}
		if refusal := b.startRequest("/v1/duties/attester/99", "first"); refusal.Code != http.StatusServiceUnavailable {
			t.Errorf("a query beyond the bound has status %d, expected 503", refusal.Code)
		}
		if count := b.callCount.Load(); count != 1 {
			t.Errorf("%d queries run at once on two processors, expected 1", count)
		}
		b.finishRequests()
		if count := b.callCount.Load(); count != int64(len(queries)-1) {
			t.Errorf("%d requests took %d queries, expected one fewer", len(queries), count)
		}
		for index, q := range queries {
			grant := b.Guard.GetPolicy()[sha256.Sum256([]byte(q.token))]
			expected := b.node.QueryFilteredDuties(duty.Attester, q.slot, grant.Clusters)
			if responses[index].Body.String() != string(expected.AppendJSON(nil))+"\n" {
				t.Errorf("the body of request %d (%v) differs from its set's JSON", index, q)
			}
		}
	})
}

func TestWaitingRequestsShareOneNewerStatus(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBlockedServer(t)
		var responses []*httptest.ResponseRecorder
		for range 20 {
			b.startRequest("/readyz", "first")
			b.startRequest("/v1/status", "first")
			responses = append(responses, b.startRequest("/v1/status", "second"))
		}
		b.finishRequests()
		if count := b.callCount.Load(); count != 4 {
			t.Errorf("the status was read %d times, expected for each route one for its first request and one more", count)
		}
		for _, response := range responses {
			harness.AssertContains(t, response.Body.String(), `{"clusters":["0","000",`)
		}
	})
}

func TestOneTokenCannotExhaustTheExplanations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBlockedServer(t)
		b.Explain = func(context.Context, duty.Slot, duty.ExplainOptions) (duty.Explanation, error) {
			<-b.release
			return duty.Explanation{}, nil
		}
		for range 2 * (maxExplanationCount + maxWaitingLongCount) {
			b.startRequest("/v1/explain/1", "first")
		}
		response := b.startRequest("/v1/explain/1", "second")
		b.finishRequests()
		if response.Code != http.StatusOK {
			t.Errorf("another token's explanation has status %d, expected 200", response.Code)
		}
	})
}

// The dispatcher would encode such a stream's event before it serves the next stream.
func TestStreamOfManyClustersIsNotEncodedByTheDispatcher(t *testing.T) {
	f := newFixture(t).startServer()
	var clusterIDs []string
	for index := range maxInlineClusterCount + 1 {
		clusterIDs = append(clusterIDs, eventlogtest.GetClusterID(index))
	}
	subscription := f.openSubscription(duty.SubscribeOptions{Clusters: clusterIDs})
	f.expectEvent(subscription, 100, duty.OnTime)
	if f.streams.listStreams()[0].tryWriteEvents() {
		t.Error("tryWriteEvents() = true, expected it to leave the events to the stream's goroutine")
	}
	for range 3 {
		f.node.PublishDuty(duty.Attester, eventlogtest.NewRows(100, 20*len(clusterIDs), 2*len(clusterIDs)))
		if event := f.expectEvent(subscription, 100, duty.Fired); len(event.Definitions) != 10*len(clusterIDs) {
			t.Fatalf("the event has %d definitions, expected %d", len(event.Definitions), 10*len(clusterIDs))
		}
	}
}

func TestConnectionWithTwoTokensEndsTheTurnsBeforeReads(t *testing.T) {
	f := newFixture(t)
	f.Guard.SetPolicy(access.NewPolicy(map[string]*access.Grant{"first": {}, "second": {}}))
	connection := f.startServer().openConnection("")
	reader := bufio.NewReader(connection)
	for _, token := range []string{"first", "first", "second"} {
		_, err := io.WriteString(connection, formatRequest("/livez", token))
		require.NoError(t, err)
		response, err := http.ReadResponse(reader, nil)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		if isShared := f.hasSharedConnections.Load(); isShared != (token == "second") {
			t.Errorf("hasSharedConnections is %t after token %s", isShared, token)
		}
	}
}

func TestSubscriberReplacesTheNewestConnectionForQueries(t *testing.T) {
	f := newFixture(t)
	f.limits.maxConnections, f.limits.maxSubscribers = 3, 2
	f.startServer()
	var readers []*bufio.Reader
	for range f.limits.maxConnections {
		reader := bufio.NewReader(f.openConnection(formatRequest("/v1/duties/attester/1/7", "")))
		response, err := http.ReadResponse(reader, nil)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		readers = append(readers, reader)
	}
	for _, evicted := range []*bufio.Reader{readers[2], readers[1]} {
		f.expectEvent(f.openSubscription(duty.SubscribeOptions{}), 100, duty.OnTime)
		if _, err := evicted.ReadByte(); !errors.Is(err, io.EOF) {
			t.Fatalf("reading the newest connection for queries returned %v, expected io.EOF", err)
		}
	}
	f.expectError(f.sendRequest(http.MethodGet, eventsPath), http.StatusServiceUnavailable, "limit of 3 connections")
	if count := f.connectionCount.Load(); count != f.limits.maxConnections {
		t.Errorf("%d connections are counted, expected two streams and one for queries", count)
	}
}

func TestFewClustersWithManyRowsLeaveTheSmallRequests(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	synctest.Test(t, func(t *testing.T) {
		const target = "/v1/duties/attester/1?cluster=000&cluster=001"
		b := newBlockedServer(t)
		first := b.startRequest(target, "first")
		b.release <- struct{}{}
		b.requests.Wait()
		var last *httptest.ResponseRecorder
		for range 10 {
			last = b.startRequest(target, "first")
		}
		b.finishRequests()
		if count := b.callCount.Load(); count != 3 || last.Body.String() != first.Body.String() {
			t.Errorf("11 requests took %d queries, expected 3 and equal bodies", count)
		}
	})
}

func TestOneTokenCannotTakeEverySubscription(t *testing.T) {
	f := newFixture(t)
	f.limits.maxSubscribers, f.limits.reservedSubscribers = 8, 4
	f.Guard.SetPolicy(access.NewPolicy(map[string]*access.Grant{"first": {}, "second": {}, "third": {}, "fourth": {}}))
	f.startServer()
	var connections []net.Conn
	openStreams := func(token string, expectedCount int) {
		t.Helper()
		for count := 0; ; count++ {
			opened := f.openConnection(formatRequest(eventsPath, token))
			statusLine, err := bufio.NewReader(opened).ReadString('\n')
			require.NoError(t, err)
			if isRefused := strings.Contains(statusLine, " 503 "); isRefused != (count == expectedCount) {
				t.Fatalf("stream %d of token %s has %q, expected %d streams", count+1, token, statusLine, expectedCount)
			} else if isRefused {
				return
			}
			connections = append(connections, opened)
		}
	}
	openStreams("first", 8)
	openStreams("second", 2)
	openStreams("third", 1)
	openStreams("fourth", 1)
	require.NoError(t, connections[len(connections)-1].Close())
	harness.WaitUntil(t, "the stream is removed", func() bool { return len(f.streams.listStreams()) == 11 })
	openStreams("first", 0)
	openStreams("fourth", 1)
}

func TestGatewayAsksForTheSetsOfEachTokenConcurrently(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	synctest.Test(t, func(t *testing.T) {
		b := newBlockedServer(t)
		b.HasUnsharedSets = true
		b.node.rowCount = maxInlineRowCount + 1
		var responses []*httptest.ResponseRecorder
		for slot := range maxRemoteSetCount + maxWaitingLongCount {
			responses = append(responses, b.startRequest(fmt.Sprint("/v1/duties/attester/", slot), "first"))
		}
		if refusal := b.startRequest("/v1/duties/attester/99", "first"); refusal.Code != http.StatusServiceUnavailable {
			t.Errorf("a query beyond the bound has status %d, expected 503", refusal.Code)
		}
		// The last two share one query, which has not started.
		for range maxRemoteSetCount + 2 {
			responses = append(responses, b.startRequest("/v1/duties/attester/1", "second"))
		}
		if count := b.callCount.Load(); count != 2*maxRemoteSetCount {
			t.Errorf("%d queries wait for the replicas, expected %d of each of two tokens", count, maxRemoteSetCount)
		}
		b.finishRequests()
		if count := b.callCount.Load(); count != int64(len(responses)-1) {
			t.Errorf("%d requests took %d queries, expected one fewer", len(responses), count)
		}
		for _, response := range responses {
			harness.AssertContains(t, response.Body.String(), `{"status":"assigned"`)
		}
	})
}

func TestOnlyLargeSetsAreRefusedBehindABacklog(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	for rowCount, expected := range map[int]int{1: http.StatusOK, pageRowCount: http.StatusServiceUnavailable} {
		synctest.Test(t, func(t *testing.T) {
			b := newBlockedServer(t)
			b.node.rowCount = rowCount
			b.Scheduler = observedScheduler{b.node, func(slot duty.Slot) {
				if slot <= maxWaitingLongCount {
					<-b.release
				}
			}}
			for slot := range maxWaitingLongCount + 1 {
				b.startRequest(fmt.Sprint("/v1/duties/attester/", slot), "first")
			}
			response := b.startRequest("/v1/duties/attester/99?cluster=000&cluster=001", "first")
			if response.Code != expected || response.Body.Len() == 0 {
				t.Errorf("two clusters of %d rows have status %d and %d bytes, expected status %d",
					rowCount, response.Code, response.Body.Len(), expected)
			}
			b.finishRequests()
		})
	}
}

func TestReadinessDoesNotWaitForTheEncodingOfStatuses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBlockedServer(t)
		b.Scheduler = b.node
		b.requests.Go(func() { b.statusWork.RunTask(func() { <-b.release }) })
		synctest.Wait()
		if status := b.startRequest("/v1/status", "first"); status.Body.Len() > 0 {
			t.Error("the status is answered, expected it to wait for the other token's encoding")
		}
		harness.AssertContains(t, b.startRequest("/readyz", "").Body.String(), `"ready":true`)
		b.finishRequests()
	})
}

func TestGatewayAsksForOneSetOfVeryManyClustersAtATime(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	synctest.Test(t, func(t *testing.T) {
		b := newBlockedServer(t)
		b.HasUnsharedSets = true
		grant := &access.Grant{}
		for index := range maxRemoteClusterCount + 1 {
			grant.Clusters = append(grant.Clusters, fmt.Sprintf("%04d", index))
		}
		b.Guard.SetPolicy(access.NewPolicy(map[string]*access.Grant{"first": grant}))
		b.startRequest("/v1/duties/attester/1", "first")
		b.startRequest("/v1/duties/attester/2", "first")
		if count := b.callCount.Load(); count != 1 {
			t.Errorf("%d queries wait for the replicas, expected 1", count)
		}
		b.finishRequests()
	})
}

func TestReloadAboveTheLimitOutlastsNewerConnections(t *testing.T) {
	f := newFixture(t)
	f.limits.maxConnections, f.limits.refusalConnections = 1, 1
	readStatusCode := func(reader io.Reader) int {
		response, err := http.ReadResponse(bufio.NewReader(reader), nil)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		return response.StatusCode
	}
	started, release := make(chan struct{}), make(chan struct{})
	f.Reload = func(context.Context) (duty.ValidatorChanges, error) {
		close(started)
		<-release
		return duty.ValidatorChanges{}, nil
	}
	query := formatRequest("/v1/duties/attester/1/7", "")
	readStatusCode(f.startServer().openConnection(query))
	reload := f.openConnection("POST /v1/reload HTTP/1.1\r\nHost: localhost\r\n\r\n")
	<-started
	readStatusCode(f.openConnection(query))
	close(release)
	if code := readStatusCode(reload); code != http.StatusOK {
		t.Errorf("the reload has status %d, expected 200", code)
	}
}
