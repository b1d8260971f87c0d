package beaconapi_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tmaxmax/go-sse"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/require"
)

// openEvents returns a channel that is closed when the stream ends.
func (f *fixture) openEvents(topics string) chan sse.Event {
	received, err := f.openResponse(apiURL+"/eth/v1/events?topics="+topics, "") //nolint:bodyclose // The reader closes it.
	require.NoError(f.t, err)
	events := make(chan sse.Event, 100)
	go func() {
		defer received.Body.Close()
		defer close(events)
		for event, err := range sse.Read(received.Body, nil) {
			if err == nil {
				events <- event
			}
		}
	}()
	return events
}

func takeEvents(events chan sse.Event) (taken []sse.Event) {
	for len(events) > 0 {
		taken = append(taken, <-events)
	}
	return taken
}

// expectCanonicalHeads checks that events has one event for each canonical block of the slots, and no other.
func (f *fixture) expectCanonicalHeads(events chan sse.Event, firstSlot, lastSlot duty.Slot) {
	f.t.Helper()
	var actual, expected []string
	for _, event := range takeEvents(events) {
		var head struct{ Block string }
		require.NoError(f.t, json.Unmarshal([]byte(event.Data), &head))
		actual = append(actual, event.Type+" "+head.Block)
	}
	for slot := firstSlot; slot <= lastSlot; slot++ {
		expected = append(expected, "head "+f.getChain().GetHead(f.getChain().GetSlotStart(slot+1)).Root.String())
	}
	if !slices.Equal(actual, expected) {
		f.t.Errorf("events are %v, expected %v", actual, expected)
	}
}

func TestStreamHasEachWinningHeadOnce(t *testing.T) {
	for name, injectFault := range map[string]func(*fixture){
		"healthy": func(*fixture) {},
		"killed":  func(f *fixture) { f.upstreams[0].server.Close() },
		"hung":    func(f *fixture) { f.addFault(0, beacontest.Fault{Kind: beacontest.FaultHang}) },
		"frozen":  func(f *fixture) { f.addFault(0, beacontest.Fault{Kind: beacontest.FaultFrozen}) },
	} {
		runSubtest(t, name, func(t *testing.T) {
			f := newFixture(t, 2, nil).startAndResolveDuties()
			events := f.openEvents("head&topics=chain_reorg")
			f.sleepUntil(startSlot+4, 0)
			injectFault(f)
			f.sleepUntil(startSlot+20, 0)
			f.expectCanonicalHeads(events, startSlot+2, startSlot+19)
		})
	}
}

func TestStreamOmitsAMinorityForkAndItsReorgs(t *testing.T) {
	for _, depth := range []uint64{1, 65} {
		runSubtest(t, fmt.Sprint("depth ", depth), func(t *testing.T) {
			f := newFixture(t, 3, nil).startAndResolveDuties()
			events := f.openEvents("head,chain_reorg")
			start, end := f.getChain().GetSlotStart(startSlot+4), f.getChain().GetSlotStart(startSlot+8)
			f.addFault(0, beacontest.Fault{Kind: beacontest.FaultMinorityFork, Depth: depth, Start: start, End: end})
			f.sleepUntil(startSlot+11, 0)
			f.expectCanonicalHeads(events, startSlot+2, startSlot+10)
		})
	}
}

func TestDutiesAfterAReorgEventAreOfItsBranch(t *testing.T) {
	for _, kind := range []beacontest.FaultKind{beacontest.FaultSyncingFlag, beacontest.FaultReorgWithoutHead} {
		runSubtest(t, string(kind), func(t *testing.T) {
			f := newFixture(t, 2, nil).startAndResolveDuties()
			f.addFault(0, beacontest.Fault{Kind: kind})
			f.addFault(1, beacontest.Fault{Kind: kind})
			events := f.openEvents("chain_reorg")
			f.sleepUntil(startSlot+2, 5*time.Second)
			f.injectReorg()
			select {
			case <-events:
				f.expectUpstreamAnswer(getAttesterPath(startEpoch), `["3"]`)
			case <-time.After(time.Second):
				t.Error("no chain_reorg event has arrived")
			}
			if time.Sleep(slotDuration); len(events) > 0 {
				t.Errorf("the reorg has the further events %v", takeEvents(events))
			}
		})
	}
}

func TestRequestAfterAHeadEventSharesNoEarlierResponse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1, nil).startAndResolveDuties()
		events, u := f.openEvents("head"), f.upstreams[0]
		const path = "/eth/v1/beacon/headers/head"
		time.Sleep(f.getChain().GetNextHeadTime(f.getElapsed()) - f.getElapsed() - 100*time.Millisecond)
		u.overridePath(path, func(writer http.ResponseWriter, _ *http.Request) {
			u.override.Store(nil)
			time.Sleep(500 * time.Millisecond)
			fmt.Fprint(writer, "the previous head")
		})
		go f.sendRequest(path, "")
		<-events
		f.expectUpstreamAnswer(path, "")
	})
}

// serveTopic makes the upstream send each element of the returned channel as an event of topic.
func (u *upstream) serveTopic(topic string) chan<- string {
	payloads := make(chan string, 10)
	u.override.Store(new(func(writer http.ResponseWriter, request *http.Request) bool {
		for request.URL.Query().Get("topics") == topic {
			writer.(http.Flusher).Flush()
			select {
			case payload := <-payloads:
				fmt.Fprintf(writer, "event: %s\ndata: %s\n\n", topic, payload)
			case <-request.Context().Done():
				return true
			}
		}
		return false
	}))
	return payloads
}

func TestOtherTopicsPassOnceFromTheWinningBranch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 3, nil)
		f.addFault(0, beacontest.Fault{Kind: beacontest.FaultMinorityFork})
		f.startAndResolveDuties()
		forked, second, third := f.upstreams[0].serveTopic(
			"block",
		), f.upstreams[1].serveTopic(
			"block",
		), f.upstreams[2].serveTopic(
			"block",
		)
		f.upstreams[1].takeRequests("")
		streams := []chan sse.Event{f.openEvents("block"), f.openEvents("block")}
		forked <- `{"slot":"1","block":"fork"}`
		second <- `{"slot":"1","block":"a"}`
		synctest.Wait()
		third <- `{"block":"a", "slot":"1"}`
		third <- `{"block":"b","slot":"2"}`
		synctest.Wait()
		expected := []sse.Event{
			{Type: "block", Data: `{"slot":"1","block":"a"}`}, {Type: "block", Data: `{"block":"b","slot":"2"}`},
		}
		for _, events := range streams {
			if actual := takeEvents(events); !slices.Equal(actual, expected) {
				t.Errorf("events are %v, expected %v", actual, expected)
			}
		}
		if requests := f.upstreams[1].takeRequests("/events"); len(requests) != 1 {
			t.Errorf("two clients have opened %d streams of an upstream, expected 1", len(requests))
		}
	})
}

func TestSlowClientIsClosedAndDelaysNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1, nil).startAndResolveDuties()
		payloads := f.upstreams[0].serveTopic("attestation")
		slow, fast := f.openEvents("attestation"), f.openEvents("attestation")
		const eventCount = 5000
		for index := range eventCount {
			payloads <- fmt.Sprint(index)
			if event := <-fast; event.Data != fmt.Sprint(index) {
				t.Fatalf("event %d is %v", index, event)
			}
		}
		receivedCount := 0
		for range slow {
			receivedCount++
		}
		if receivedCount >= eventCount {
			t.Errorf("the slow client has received all %d events, expected a closed stream", receivedCount)
		}
	})
}

func TestInvalidTopicsAreRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 2, nil).startAndResolveDuties()
		f.expectResponse(f.sendRequest("/eth/v1/events", ""), http.StatusBadRequest, "topics is")
		f.expectResponse(f.sendRequest("/eth/v1/events?topics=head%0a", ""), http.StatusBadRequest, "topics is")
		f.expectResponse(f.sendRequest("/eth/v1/events?topics=unknown", ""), http.StatusBadRequest, "refuse the topics")
	})
}

func TestStalledOrPartialStreamIsReopened(t *testing.T) {
	for name, handle := range map[string]func(*upstream, http.ResponseWriter, *http.Request){
		"stalled": func(u *upstream, writer http.ResponseWriter, request *http.Request) {
			u.override.Store(nil)
			writer.(http.Flusher).Flush()
			hangRequest(writer, request)
		},
		"partial": func(u *upstream, writer http.ResponseWriter, request *http.Request) {
			topics := strings.Split(request.URL.Query().Get("topics"), ",")
			request.URL.RawQuery = url.Values{"topics": topics}.Encode()
			u.Node.ServeHTTP(writer, request)
		},
	} {
		runSubtest(t, name, func(t *testing.T) {
			f := newFixture(t, 1, nil).startAndResolveDuties()
			u := f.upstreams[0]
			u.overridePath("/events", func(writer http.ResponseWriter, request *http.Request) { handle(u, writer, request) })
			events := f.openEvents("head,chain_reorg")
			f.sleepUntil(startSlot+5, 0)
			takeEvents(events)
			u.takeRequests("")
			f.sleepUntil(startSlot+15, 0)
			f.expectCanonicalHeads(events, startSlot+5, startSlot+14)
			if requests := u.takeRequests("/events"); len(requests) > 0 {
				t.Errorf("a working stream was reopened %d times", len(requests))
			}
		})
	}
}

func TestTopicThatOnlyADeadUpstreamHasIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 2, nil).startAndResolveDuties()
		f.upstreams[1].overridePath("/events", respondWith(http.StatusBadRequest, ""))
		events := f.openEvents("chain_reorg")
		f.upstreams[0].server.Close()
		select {
		case <-events:
		case <-time.After(slotDuration):
			t.Error("the stream is open without a source")
		}
		f.expectResponse(f.sendRequest("/eth/v1/events?topics=chain_reorg", ""), http.StatusBadRequest, "refuse the topics")
	})
}

// serveEvents makes the upstream's next stream send each element of the returned channel, a topic and its data.
func (u *upstream) serveEvents() chan<- [2]string {
	events := make(chan [2]string, 10)
	u.overridePath("/events", func(writer http.ResponseWriter, request *http.Request) {
		for u.override.Store(nil); ; {
			writer.(http.Flusher).Flush()
			select {
			case event := <-events:
				fmt.Fprintf(writer, "event: %s\ndata: %s\n\n", event[0], event[1])
			case <-request.Context().Done():
				return
			}
		}
	})
	return events
}

func expectTopics(t *testing.T, events chan sse.Event, expected ...string) {
	t.Helper()
	synctest.Wait()
	var actual []string
	for _, event := range takeEvents(events) {
		actual = append(actual, event.Type)
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("the events are %q, expected %q", actual, expected)
	}
}

func TestReorgPassesAfterTheHeadHasMovedOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1, nil).startAndResolveDuties()
		sent, oldHead := f.upstreams[0].serveEvents(), f.scheduler.GetStatus().Head.Root
		events := f.openEvents("head,chain_reorg")
		f.sleepUntil(startSlot+2, 4*time.Second)
		const reorgFormat = `{"old_head_block":"%s","new_head_block":"%s"}`
		sent <- [2]string{"chain_reorg", fmt.Sprintf(reorgFormat, oldHead, duty.Root{1})}
		sent <- [2]string{"chain_reorg", fmt.Sprintf(reorgFormat, duty.Root{1}, duty.Root{2})}
		expectTopics(t, events)
		sent <- [2]string{"head", fmt.Sprintf(`{"block":"%s"}`, f.scheduler.GetStatus().Head.Root)}
		expectTopics(t, events, "chain_reorg", "chain_reorg", "head")
	})
}

func TestEventWaitsForTheUpstreamThatGetsTheReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 2, nil).startAndResolveDuties()
		f.sleepUntil(startSlot+2, 4*time.Second)
		first, second := f.upstreams[0].serveEvents(), f.upstreams[1].serveEvents()
		events, head := f.openEvents("head_v2,block,execution_payload_available"), f.scheduler.GetStatus().Head
		const headFormat = `{"data":{"block":"%s","payload_status":"%s","execution_optimistic":%t}}`
		for _, event := range [][2]string{
			{"head_v2", fmt.Sprintf(headFormat, head.Root, "empty", true)},
			{"head_v2", fmt.Sprintf(headFormat, head.Root, "full", false)},
			{"execution_payload_available", fmt.Sprintf(`{"slot":"%d"}`, head.Slot)},
			{"block", fmt.Sprintf(`{"slot":"%d","block":"%s"}`, head.Slot+1, duty.Root{1})},
		} {
			second <- event
			expectTopics(t, events)
			first <- [2]string{event[0], strings.Replace(event[1], "true", "false", 1)}
			expectTopics(t, events, event[0])
		}
		second <- [2]string{"execution_payload_available", fmt.Sprintf(`{"slot":"%d"}`, head.Slot+1)}
		f.upstreams[0].server.Close()
		time.Sleep(4 * time.Second)
		expectTopics(t, events, "execution_payload_available")
	})
}

func TestOptimisticHeadsPassWithoutAVerifiedUpstream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 2, nil)
		for index := range f.upstreams {
			f.addFault(index, beacontest.Fault{Kind: beacontest.FaultBriefOptimistic})
		}
		events := f.startAndResolveDuties().openEvents("head")
		f.sleepUntil(startSlot+6, 0)
		f.expectCanonicalHeads(events, startSlot+2, startSlot+5)
	})
}
