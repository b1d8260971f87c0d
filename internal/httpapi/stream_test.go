package httpapi

import (
	"bufio"
	"errors"
	"io"
	"net"
	"net/http"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"bifrost.internal/dutyd/client"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/eventlog/eventlogtest"
	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/require"
)

// largeRowCount is one slot's share of 1,000,000 validators.
const largeRowCount = 31_250

func (f *fixture) openSubscription(options duty.SubscribeOptions) *client.Subscription {
	f.t.Helper()
	subscription, err := f.newClient().Subscribe(f.t.Context(), options)
	require.NoError(f.t, err)
	watchdog := time.AfterFunc(testTimeout, subscription.Close)
	f.t.Cleanup(func() { watchdog.Stop() })
	return subscription
}

func (f *fixture) expectEvent(subscription *client.Subscription, slot duty.Slot, status duty.Status) duty.Event {
	f.t.Helper()
	event, err := subscription.Next(f.t.Context())
	if err != nil || event.Slot != slot || event.Status != status {
		f.t.Fatalf("Next() = slot %d %s, %v; expected slot %d %s", event.Slot, event.Status, err, slot, status)
	}
	return event
}

func TestStreamAppliesEveryOption(t *testing.T) {
	f := newFixture(t).startServer()
	f.node.PublishDuty(duty.Proposer, eventlogtest.NewRows(100, 4, 2))
	f.node.PublishDuty(duty.Attester, eventlogtest.NewRows(100, 4, 2))
	subscription := f.openSubscription(duty.SubscribeOptions{
		Name: "signer", FromSlot: new(duty.Slot(0)), ToSlot: new(duty.Slot(100)),
		Types: []duty.Type{duty.Aggregator, duty.Attester}, Cluster: "cluster-1", OmitDefinitions: true,
	})
	for slot := range duty.Slot(100) {
		f.expectEvent(subscription, slot, duty.Missed)
	}
	f.expectEvent(subscription, 100, duty.OnTime)
	event := f.expectEvent(subscription, 100, duty.Fired)
	if event.Type != duty.Attester || !slices.Equal(event.Validators, []duty.ValidatorIndex{1, 3}) ||
		event.Definitions != nil {
		t.Errorf("event %+v, expected attesters 1 and 3 without definitions", event)
	}
	if name := f.node.Log.GetSubscribers()[0].Name; name != "signer" {
		t.Errorf("subscriber name = %q, expected signer", name)
	}
	f.node.PublishSlot(101)
	if _, err := subscription.Next(t.Context()); !errors.Is(err, io.EOF) {
		t.Errorf("Next() error = %v after ToSlot, expected io.EOF", err)
	}
	f.expectEvent(f.openSubscription(duty.SubscribeOptions{Cursor: event.ID, FromSlot: new(duty.Slot(0))}), 101,
		duty.OnTime)
}

func TestBlockedSubscribersDelayNeitherOthersNorShutdown(t *testing.T) {
	f := newFixture(t).startServer()
	for range 3 {
		f.openConnection("GET /v1/events HTTP/1.1\r\nHost: localhost\r\n\r\n")
	}
	harness.WaitUntil(f.t, "three subscribers are connected", func() bool { return len(f.node.Log.GetSubscribers()) == 3 })
	subscription, rows := f.openSubscription(duty.SubscribeOptions{}), eventlogtest.NewRows(100, largeRowCount, 1)
	f.expectEvent(subscription, 100, duty.OnTime)
	for range 3 { // 24 MB exceeds the socket buffers.
		f.node.PublishDuty(duty.Attester, rows)
		if event := f.expectEvent(subscription, 100, duty.Fired); !reflect.DeepEqual(event.Definitions, rows.Definitions) {
			t.Fatalf("the %d received definitions differ from the published ones", len(event.Definitions))
		}
	}
	f.stopServer()
	if subscribers := f.node.Log.GetSubscribers(); len(subscribers) > 0 {
		t.Errorf("subscribers %v remain after the server returned", subscribers)
	}
}

func TestHTTP10StreamHasNoChunkFraming(t *testing.T) {
	f := newFixture(t).startServer()
	headers, body, _ := strings.Cut(f.readText(f.openConnection("GET /v1/events?from_slot=0&to_slot=0 HTTP/1.0\r\n\r\n")),
		"\r\n\r\n")
	if strings.Contains(headers, "chunked") || !strings.HasPrefix(body, "retry: 250\nid: 0-1-0\nevent: slot\ndata: {") ||
		!strings.HasSuffix(body, "}\n\n: end\n") {
		t.Errorf("headers %q and body %q, expected one slot event without chunk framing", headers, body)
	}
}

func TestStreamSendsHeartbeatsAndHasNoWriteTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		cursor, err := f.node.Log.Subscribe(duty.SubscribeOptions{
			FromSlot: new(duty.Slot(101)), ToSlot: new(duty.Slot(1100)),
		})
		require.NoError(f.t, err)
		serverConnection, clientConnection := net.Pipe()
		opened := f.newStream(f.registerConnection(serverConnection), cursor, &streamOptions{}, true)
		require.NoError(t, f.streams.addStream(&f.limits, opened))
		go func() { opened.closeOnError(opened.startDelivery()) }()
		response, err := http.ReadResponse(bufio.NewReader(clientConnection), nil)
		require.NoError(f.t, err)
		defer response.Body.Close()

		start, expected := time.Now(), retryField+heartbeatComment+heartbeatComment
		actual := f.readText(io.LimitReader(response.Body, int64(len(expected))))
		if actual != expected || time.Since(start) != 2*heartbeatInterval {
			t.Errorf("received %q after %s, expected %q after %s", actual, time.Since(start), expected, 2*heartbeatInterval)
		}
		time.Sleep(time.Hour) // The next heartbeat's write is blocked for this long.
		for slot := duty.Slot(101); slot <= 1101; slot++ {
			f.node.PublishSlot(slot)
		}
		if count := strings.Count(f.readText(response.Body), "event: slot\n"); count != 1000 {
			t.Errorf("received %d slot events, expected 1000", count)
		}
		time.Sleep(time.Hour)
		if subscribers := f.node.Log.GetSubscribers(); f.connectionCount.Load() != 1 || len(subscribers) > 0 {
			t.Errorf("after the end: %d connections and subscribers %v, expected an open connection without a cursor",
				f.connectionCount.Load(), subscribers)
		}
		clientConnection.Close()
		if synctest.Wait(); f.connectionCount.Load() != 0 {
			t.Error("the connection is open after the subscriber closed it")
		}
	})
}

func TestClientReceivesAReadErrorAndThenTheRestOfTheSlot(t *testing.T) {
	f := newFixture(t)
	var isFailing atomic.Bool
	isFailing.Store(true)
	f.archive.BeforeRead = func(duty.Slot) error {
		if isFailing.Swap(false) {
			return syscall.EIO
		}
		return nil
	}
	firstID := f.node.PublishDuty(duty.Proposer, eventlogtest.NewRows(100, 1, 1))
	f.node.PublishDuty(duty.Attester, eventlogtest.NewRows(100, 4, 1))
	for slot := duty.Slot(101); slot < 110; slot++ {
		f.node.PublishSlot(slot)
	}
	subscription := f.startServer().openSubscription(duty.SubscribeOptions{Cursor: firstID})
	_, err := subscription.Next(t.Context())
	if !errors.Is(err, duty.ErrStoreRead) || !strings.Contains(err.Error(), syscall.EIO.Error()) {
		t.Fatalf("Next() error = %v, expected ErrStoreRead that names EIO", err)
	}
	f.expectEvent(subscription, 100, duty.Expired)
	f.expectEvent(subscription, 101, duty.Missed)
}

func TestStreamResumesAfterTheParameterUnlessTheHeaderIsSet(t *testing.T) {
	f := newFixture(t).startServer()
	const target = "/v1/events?from_slot=0&to_slot=99&lastEventId=97-1-0"
	for header, expected := range map[string]string{"": "id: 98-1-0\n", "98-1-0": "id: 99-1-0\n"} {
		body := f.readText(f.sendRequest(http.MethodGet, target, "Last-Event-ID", header).Body)
		if !strings.HasPrefix(body, retryField+expected) {
			t.Errorf("header %q: body %.60q, expected it to start with %q", header, body, expected)
		}
	}
}

func TestFinishedRangeIsAnsweredWithNoContent(t *testing.T) {
	f := newFixture(t).startServer()
	attesterID := f.node.PublishDuty(duty.Attester, eventlogtest.NewRows(100, 1, 1))
	aggregatorID := f.node.PublishDuty(duty.Aggregator, eventlogtest.NewRows(100, 1, 1))
	expectCode := func(expected int, query string, cursor duty.EventID) {
		t.Helper()
		code := f.sendRequest(http.MethodGet, "/v1/events?"+query, "Last-Event-ID", cursor.String()).Code
		if code != expected {
			t.Errorf("head slot %d, query %s, cursor %s: status %d, expected %d", f.node.HeadSlot, query, cursor, code, expected)
		}
	}
	expectCode(http.StatusOK, "to_slot=100", aggregatorID) // The slot in progress can have more events.
	expectCode(http.StatusNoContent, "to_slot=99", attesterID)
	for slot := duty.Slot(101); slot < 106; slot++ { // Slot 100 moves from memory to the archive.
		f.node.PublishSlot(slot)
		expectCode(http.StatusNoContent, "to_slot=100", aggregatorID)
		expectCode(http.StatusNoContent, "to_slot=100&types=attester", attesterID)
		f.expectEvent(f.openSubscription(duty.SubscribeOptions{Cursor: attesterID, ToSlot: &attesterID.Slot}), 100,
			duty.Expired)
	}
	_, err := f.openSubscription(duty.SubscribeOptions{Cursor: aggregatorID, ToSlot: &aggregatorID.Slot}).Next(t.Context())
	if !errors.Is(err, io.EOF) {
		t.Errorf("Next() error = %v, expected io.EOF", err)
	}
}

func TestIdleStreamsHaveNoGoroutineAndMissNoEvent(t *testing.T) {
	const streamCount = 70
	f := newFixture(t).startServer()
	initialCount := runtime.NumGoroutine()
	var connections []net.Conn
	for index := range streamCount {
		connections = append(connections,
			f.openConnection("GET /v1/events?to_slot=120&cluster="+eventlogtest.GetClusterID(index)+" HTTP/1.0\r\n\r\n"))
	}
	harness.WaitUntil(t, "every stream is idle", func() bool {
		return len(f.node.Log.GetSubscribers()) == streamCount &&
			(runtime.GOOS != "linux" || runtime.NumGoroutine() < initialCount+10)
	})
	for slot := duty.Slot(100); slot <= 120; slot++ {
		f.node.PublishDuty(duty.Attester, eventlogtest.NewRows(slot, streamCount, streamCount))
		f.node.PublishSlot(slot + 1)
	}
	for index, connection := range connections {
		body := f.readText(connection)
		if strings.Count(body, "event: slot\n") != 21 || strings.Count(body, "event: duty\n") != 21 {
			t.Errorf("stream %d received %q, expected 21 slots with a duty each", index, body)
		}
		connection.Close()
	}
	harness.WaitUntil(t, "every connection is closed", func() bool { return f.connectionCount.Load() == 0 })
}
