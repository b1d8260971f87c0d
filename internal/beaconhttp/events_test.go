package beaconhttp_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/adapter"
	"bifrost.internal/dutyd/internal/exchange"
)

var (
	openedEvent = exchange.Event{Kind: exchange.StreamOpened}
	headEvent   = exchange.Event{
		Kind: exchange.Head, Slot: 27, Block: duty.Root{1}, PreviousRoot: duty.Root{2}, CurrentRoot: duty.Root{3},
	}
	reorgEvent = exchange.Event{Kind: exchange.ChainReorg, Slot: 26, Block: duty.Root{4}, OldHead: duty.Root{1}, Depth: 5}

	messagesByTopic = map[string]string{
		"head": fmt.Sprintf("event: head\n"+
			`data: {"slot":"27","block":"%s","epoch_transition":false,"previous_duty_dependent_root":"%s","current_duty_dependent_root":"%s"}`+"\n\n",
			duty.Root{1}, duty.Root{2}, duty.Root{3}),
		"head_v2": fmt.Sprintf("event:head_v2\r\n"+
			`data:{"version":"gloas","data":{"slot":"27","block":"%s","payload_status":"empty","current_epoch_dependent_root":"%s","next_epoch_dependent_root":"%s"}}`+"\r\n\r\n",
			duty.Root{1}, duty.Root{2}, duty.Root{3}),
		"chain_reorg": fmt.Sprintf("event: chain_reorg\n"+
			`data: {"slot":"26","depth":"5","old_head_block":"%s","new_head_block":"%s","epoch":"0"}`+"\n\n", duty.Root{1},
			duty.Root{4}),
	}
)

// followEvents returns the events before the single StreamClosed, and that event.
func followEvents(ctx context.Context, t *testing.T, client testClient) ([]exchange.Event, exchange.Event) {
	t.Helper()
	var events []exchange.Event
	adapter.FollowEvents(ctx, client.Client, exchange.Subscription{}, func(event exchange.Event) {
		events = append(events, event)
	})
	index := slices.IndexFunc(events, func(event exchange.Event) bool { return event.Kind == exchange.StreamClosed })
	if index < 0 || index != len(events)-1 || events[index].Err == nil {
		t.Fatalf("events = %+v, expected exactly one StreamClosed, at the end and with an error", events)
	}
	return events[:index], events[index]
}

func checkEvents(t *testing.T, client testClient, message string, expected ...exchange.Event) {
	t.Helper()
	events, closed := followEvents(t.Context(), t, client)
	if !slices.Equal(events, expected) || !strings.Contains(closed.Err.Error(), message) {
		t.Errorf("events = %+v with error %v, expected %+v with %q", events, closed.Err, expected, message)
	}
}

func TestSubscriptionListsOneHeadTopic(t *testing.T) {
	for isFallback, expected := range map[bool][]exchange.Event{
		false: {openedEvent, reorgEvent, headEvent}, true: {openedEvent, reorgEvent, headEvent},
	} {
		client := newHandlerClient(t, func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Content-Type", "text/event-stream; charset=utf-8")
			for _, topic := range r.URL.Query()["topics"] {
				fmt.Fprint(w, messagesByTopic[topic])
			}
		})
		var events []exchange.Event
		adapter.FollowEvents(t.Context(), client.Client, exchange.Subscription{IsFallback: isFallback},
			func(event exchange.Event) { events = append(events, event) })
		if !slices.Equal(events[:len(events)-1], expected) {
			t.Errorf("isFallback %t: events = %+v, expected %+v", isFallback, events, expected)
		}
	}
}

func TestEventCarriesTheOptimisticFlagAndAcceptsUnquotedNumbers(t *testing.T) {
	edit := strings.NewReplacer(`"slot":"27"`, `"slot":27,"execution_optimistic":true`, `"slot":"26","depth":"5"`,
		`"slot":26,"depth":5`)
	optimisticHead := headEvent
	optimisticHead.IsOptimistic = true
	stream := edit.Replace(messagesByTopic["head"]+messagesByTopic["chain_reorg"]) + messagesByTopic["head"]
	checkEvents(t, newBodyClient(t, stream), "server closed", openedEvent, optimisticHead, reorgEvent, headEvent)
}

func TestCommentsAndOtherTopicsAreIgnored(t *testing.T) {
	stream := ":\n\n" + messagesByTopic["head"] + ": keep-alive\n\n\n:\n\n" + "event: finalized_checkpoint\ndata: x\n\n" +
		messagesByTopic["head"]
	checkEvents(t, newBodyClient(t, stream), "server closed", openedEvent, headEvent, headEvent)
}

// Prysm sends a zero previous root throughout epoch 1.
func TestZeroDependentRootIsDelivered(t *testing.T) {
	expected := headEvent
	expected.PreviousRoot = duty.Root{}
	stream := strings.Replace(messagesByTopic["head"], headEvent.PreviousRoot.String(), duty.Root{}.String(), 1)
	checkEvents(t, newBodyClient(t, stream), "server closed", openedEvent, expected)
}

func TestUndecodableEventClosesTheStream(t *testing.T) {
	for _, topic := range []string{"head", "chain_reorg"} {
		for _, data := range []string{"", "{", "{}", "null", `{"slot":"x"}`} {
			checkEvents(t, newBodyClient(t, "event: "+topic+"\ndata: "+data+"\n\n"+messagesByTopic[topic]),
				"decode "+topic+" event", openedEvent)
		}
	}
	checkEvents(t, newBodyClient(t, "data: "+strings.Repeat("x", 1<<17)+"\n\n"+messagesByTopic["head"]),
		"at most 65536 bytes", openedEvent)
}

func TestOtherContentTypeDoesNotOpenTheStream(t *testing.T) {
	checkEvents(t, newHandlerClient(t, func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "<html>") }),
		`content type is "text/html`)
}

// Lodestar withholds the headers until the first event, and sends no keep-alive comments.
func TestOpenStreamHasNoTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		transport := transportFunc(func(request *http.Request) (*http.Response, error) {
			reader, writer := io.Pipe()
			context.AfterFunc(request.Context(), func() { writer.CloseWithError(context.Canceled) })
			time.Sleep(36 * time.Second)
			time.AfterFunc(time.Hour, func() {
				fmt.Fprint(writer, messagesByTopic["head"])
				writer.Close()
			})
			return &http.Response{
				StatusCode: http.StatusOK, Header: http.Header{"Content-Type": {"text/event-stream"}}, Body: reader,
			}, nil
		})
		client := newClient(t, "http://node.test", nil, &http.Client{Transport: transport, Timeout: time.Second})
		checkEvents(t, client, "server closed", openedEvent, headEvent)
	})
}

// Teku sends the stream's headers before it validates the topics.
func TestTopicRejectedAfterStatus200HasStatus400(t *testing.T) {
	_, closed := followEvents(t.Context(), t, newBodyClient(t, `{"code":400,"message":"No enum constant"}`))
	if closed.StatusCode != http.StatusBadRequest {
		t.Errorf("status is %d with error %v, expected 400", closed.StatusCode, closed.Err)
	}
}

func TestOtherErrorAfterStatus200ClosesTheStream(t *testing.T) {
	checkEvents(t, newBodyClient(t, `{"code":500,"message":"out of memory"}`), `HTTP 500: "out of memory"`, openedEvent)
	checkEvents(t, newBodyClient(t, `{"code":4`), "unexpected EOF", openedEvent)
}
