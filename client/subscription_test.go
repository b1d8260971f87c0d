package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/require"
)

// scriptedResponse is the outcome of one connection attempt.
type scriptedResponse struct {
	err  error
	code int
	// body replaces the HTML page of a response with a code.
	body string
	// chunks are sent chunkInterval apart. Then the body ends, unless staysOpen is set.
	chunks    []string
	staysOpen bool
}

const chunkInterval = 3 * time.Second

type scriptedTransport struct {
	responses []scriptedResponse
	mutex     sync.Mutex
	cursors   []string
	queries   []string
}

func (s *scriptedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	script := s.responses[len(s.cursors)]
	s.cursors = append(s.cursors, request.Header.Get("Last-Event-ID"))
	s.queries = append(s.queries, request.URL.RawQuery)
	if script.err != nil {
		return nil, script.err
	}
	if script.code != 0 {
		return &http.Response{
			StatusCode: script.code, Body: io.NopCloser(strings.NewReader(cmp.Or(script.body, "<html>"))),
		}, nil
	}
	reader, writer := io.Pipe()
	context.AfterFunc(request.Context(), func() { writer.CloseWithError(context.Cause(request.Context())) })
	go func() {
		for index, chunk := range script.chunks {
			time.Sleep(time.Duration(min(index, 1)) * chunkInterval)
			_, _ = io.WriteString(writer, chunk)
		}
		if !script.staysOpen {
			writer.Close()
		}
	}()
	return &http.Response{
		StatusCode: http.StatusOK, Header: http.Header{"Content-Type": {"text/event-stream"}}, Body: reader,
	}, nil
}

func (s *scriptedTransport) newClient(t *testing.T) *Client {
	t.Helper()
	client, err := New("http://127.0.0.1:3700/", Options{HTTPClient: &http.Client{Transport: s, Timeout: time.Second}})
	require.NoError(t, err)
	return client
}

func (s *scriptedTransport) openSubscription(t *testing.T) *Subscription {
	t.Helper()
	subscription, err := s.newClient(t).Subscribe(t.Context(), duty.SubscribeOptions{})
	require.NoError(t, err)
	t.Cleanup(subscription.Close)
	return subscription
}

// formatEvent returns an on-time slot event for sequence 0, and otherwise a fired duty. Its slot starts now
// and ends in one hour.
func formatEvent(slot duty.Slot, sequence uint32) string {
	event := duty.Event{
		ID:   duty.EventID{Slot: slot, Incarnation: 1, Sequence: sequence},
		Kind: duty.SlotEvent, Slot: slot, Status: duty.OnTime,
		SlotStart: time.Now(), SlotEnd: time.Now().Add(time.Hour), Deadline: time.Now().Add(time.Hour - DefaultMaxDrift),
	}
	if sequence > 0 {
		event.Kind, event.Status, event.Definitions = duty.DutyEvent, duty.Fired, []duty.Definition{{Slot: slot}}
	}
	return encodeEvent(event)
}

func encodeEvent(event duty.Event) string {
	return fmt.Sprintf("id: %s\nevent: %s\ndata: %s\n\n", event.ID, event.Kind, event.AppendJSON(nil))
}

func expectEvent(t *testing.T, subscription *Subscription, id string, status duty.Status) duty.Event {
	t.Helper()
	event, err := subscription.Next(t.Context())
	if err != nil || event.ID.String() != id || event.Status != status {
		t.Fatalf("Next() = %s %s, %v; expected %s %s", event.ID, event.Status, err, id, status)
	}
	return event
}

func expectError(ctx context.Context, t *testing.T, subscription *Subscription, expected error) {
	t.Helper()
	if event, err := subscription.Next(ctx); !errors.Is(err, expected) {
		t.Fatalf("Next() = %s, %v; expected error %v", event.ID, err, expected)
	}
}

func TestSubscriptionResumesAfterEachKindOfFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		transport := &scriptedTransport{responses: []scriptedResponse{
			{chunks: []string{formatEvent(1, 0), formatEvent(1, 1)[:60]}},
			{err: syscall.ECONNREFUSED},
			{code: http.StatusBadGateway},
			{chunks: []string{formatEvent(1, 1)}, staysOpen: true},
			{chunks: []string{"event: unknown\ndata: 1\n\n" + formatEvent(2, 0) + ": end\n"}},
		}}
		subscription := transport.openSubscription(t)
		expectEvent(t, subscription, "1-1-0", duty.OnTime)
		expectEvent(t, subscription, "1-1-1", duty.Fired)
		expectEvent(t, subscription, "2-1-0", duty.Late)
		expectError(t.Context(), t, subscription, io.EOF)
		if expected := []string{"", "1-1-0", "1-1-0", "1-1-0", "1-1-1"}; !slices.Equal(transport.cursors, expected) {
			t.Errorf("Last-Event-ID headers %q, expected %q", transport.cursors, expected)
		}
	})
}

func TestHeartbeatsAndNextTimeoutsKeepTheConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		chunks := append(slices.Repeat([]string{": heartbeat\n"}, 20), formatEvent(1, 0))
		subscription := (&scriptedTransport{responses: []scriptedResponse{{chunks: chunks, staysOpen: true}}}).openSubscription(
			t,
		)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		expectError(ctx, t, subscription, context.DeadlineExceeded)
		expectEvent(t, subscription, "1-1-0", duty.Late)
		time.AfterFunc(time.Second, subscription.Close)
		expectError(t.Context(), t, subscription, ErrSubscriptionClosed)
	})
}

func TestDeadlineIsRecheckedWhenNextReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		chunks := []string{formatEvent(1, 1) + formatEvent(1, 2), formatEvent(2, 0)}
		transport := &scriptedTransport{responses: []scriptedResponse{
			{chunks: chunks, staysOpen: true}, newStatusResponse(t, time.Hour),
		}}
		subscription := transport.openSubscription(t)
		time.Sleep(time.Hour - DefaultMaxDrift - time.Nanosecond)
		expectEvent(t, subscription, "1-1-1", duty.Fired)
		time.Sleep(time.Nanosecond)
		if event := expectEvent(t, subscription, "1-1-2", duty.Expired); event.Definitions != nil {
			t.Errorf("expired event has definitions %v", event.Definitions)
		}
		expectEvent(t, subscription, "2-1-0", duty.Missed)
	})
}

func TestNoticeDoesNotMoveTheCursor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		transport := &scriptedTransport{responses: []scriptedResponse{
			{chunks: []string{formatEvent(1, 0), "event: head\ndata: {\"slot\":\"1\",\"notice\":\"head\"}\n\n"}},
			{chunks: []string{formatEvent(2, 0)}, staysOpen: true},
		}}
		subscription := transport.openSubscription(t)
		expectEvent(t, subscription, "1-1-0", duty.OnTime)
		expectEvent(t, subscription, "0-0-0", "")
		expectEvent(t, subscription, "2-1-0", duty.Late)
		if cursor := transport.cursors[1]; cursor != "1-1-0" {
			t.Errorf("resumed after %q, expected 1-1-0", cursor)
		}
	})
}

func TestModifiedEventDoesNotChangeLaterEvents(t *testing.T) {
	const (
		rows       = `"cluster_keys":["8","9"],"validators":["1","2"]`
		definition = `{"validator_index":"%d","validator_sync_committee_indices":["7"]}`
		notice     = "event: upcoming\ndata: {\"notice\":\"upcoming\",\"type\":\"sync_message\"," +
			"\"slot_start\":\"2100-01-01T00:00:00Z\",%s}\n\n"
		dutyEvent = "event: duty\ndata: {\"slot\":\"1\",\"id\":\"1-1-%d\",\"type\":\"sync_message\",%s}\n\n"
	)
	announced := fmt.Sprintf(`"validators":["1","2"],"definitions":[`+definition+","+definition+"]", 1, 2)
	for name, test := range map[string]struct {
		options duty.SubscribeOptions
		stream  string
	}{
		"references": {
			duty.SubscribeOptions{Notices: []duty.EventKind{duty.UpcomingNotice}},
			fmt.Sprintf(notice+dutyEvent+dutyEvent, announced, 1, `"rows_of_notice":1`, 2, `"rows_of_notice":1`),
		},
		"equal_rows": {
			duty.SubscribeOptions{ClusterKeys: true},
			fmt.Sprintf(dutyEvent+dutyEvent+dutyEvent, 1, rows, 2, rows, 3, rows),
		},
	} {
		t.Run(name, func(t *testing.T) {
			transport := &scriptedTransport{responses: []scriptedResponse{{chunks: []string{test.stream}, staysOpen: true}}}
			subscription, err := transport.newClient(t).Subscribe(t.Context(), test.options)
			require.NoError(t, err)
			defer subscription.Close()
			var expected string
			for range 3 {
				event, err := subscription.Next(t.Context())
				require.NoError(t, err)
				actual := fmt.Sprint(event.Validators, event.ClusterKeys, event.Definitions)
				expected = cmp.Or(expected, actual)
				if actual != expected || len(event.Validators) != 2 {
					t.Fatalf("event %s has rows %s, expected the first event's two: %s", event.ID, actual, expected)
				}
				clear(event.Validators)
				clear(event.ClusterKeys)
				for _, modified := range event.Definitions {
					clear(modified.SyncCommitteeIndices)
				}
				clear(event.Definitions)
			}
		})
	}
}

func TestPermanentErrorsEndTheSubscription(t *testing.T) {
	for messagePart, response := range map[string]scriptedResponse{
		"HTTP 401: Unauthorized":      {code: http.StatusUnauthorized},
		"HTTP 400: unknown parameter": {code: http.StatusBadRequest, body: `{"code":400,"message":"unknown parameter"}`},
		`field "slot"`:                {chunks: []string{"event: slot\ndata: {\"slot\":\"x\"}\n\n"}},
		"slot event with an id":       {chunks: []string{"event: slot\ndata: {}\n\n"}},
	} {
		synctest.Test(t, func(t *testing.T) {
			subscription := (&scriptedTransport{responses: []scriptedResponse{{}, response}}).openSubscription(t)
			if _, err := subscription.Next(t.Context()); err == nil || !strings.Contains(err.Error(), messagePart) {
				t.Errorf("Next() error = %v, expected %q", err, messagePart)
			}
		})
	}
}

func TestSubscribeReportsFirstConnectionFailure(t *testing.T) {
	client := (&scriptedTransport{responses: []scriptedResponse{{err: syscall.ECONNREFUSED}}}).newClient(t)
	if _, err := client.Subscribe(t.Context(), duty.SubscribeOptions{}); !errors.Is(err, syscall.ECONNREFUSED) {
		t.Errorf("Subscribe() error = %v, expected ECONNREFUSED", err)
	}
}

func TestSubscribeRejectsAnotherContentType(t *testing.T) {
	client := (&scriptedTransport{responses: []scriptedResponse{{code: http.StatusOK}}}).newClient(t)
	_, err := client.Subscribe(t.Context(), duty.SubscribeOptions{})
	if !errors.Is(err, ErrProtocol) || !strings.Contains(err.Error(), "expected text/event-stream") {
		t.Errorf("Subscribe() error = %v, expected ErrProtocol that names the content type", err)
	}
}

func TestNewRejectsInvalidURLs(t *testing.T) {
	for _, baseURL := range []string{
		"", "127.0.0.1:3700", "localhost:3700", "ftp://localhost", "http://user:secret@localhost",
		"http://localhost?token=secret",
	} {
		if _, err := New(baseURL, Options{}); err == nil || strings.Contains(err.Error(), "secret") {
			t.Errorf("New(%q) error = %v, expected an error without credentials", baseURL, err)
		}
	}
}

// The parsed events must not depend on how the transport splits the stream.
func FuzzEventReader(f *testing.F) {
	f.Add([]byte("retry: 250\n" + formatEvent(1, 0) + ": heartbeat\n" + formatEvent(1, 1) + ": end\n"))
	f.Fuzz(func(t *testing.T, data []byte) {
		whole, split := newEventReader(bytes.NewReader(data)), newEventReader(iotest.OneByteReader(bytes.NewReader(data)))
		for {
			expected, expectedErr := whole.readEvent()
			actual, err := split.readEvent()
			if !bytes.Equal(actual.AppendJSON(nil), expected.AppendJSON(nil)) || (err == nil) != (expectedErr == nil) ||
				(err == nil) == actual.ID.IsZero() {
				t.Fatalf("readEvent() = %+v, %v; expected %+v, %v", actual, err, expected, expectedErr)
			}
			if err != nil {
				return
			}
		}
	})
}
