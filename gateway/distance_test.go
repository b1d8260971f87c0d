package gateway_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/require"
)

const pastSlot = slot - 20

// historyDelays are two round trips to replicas that are 1, 3 and 25 ms away.
var historyDelays = map[string]time.Duration{
	"a": 2 * time.Millisecond, "b": 6 * time.Millisecond, "c": 50 * time.Millisecond,
}

func (f *fakeReplicas) newHistory(reason duty.Reason, events ...duty.Event) []duty.Event {
	slotEvent := record.NewHeader(&f.spec, duty.SlotEvent, duty.EventID{Slot: pastSlot, Incarnation: 1})
	slotEvent.Status = duty.Missed
	slotEvent.Reason = reason
	return append([]duty.Event{slotEvent}, events...)
}

// readRange returns the statuses of the duty events, and how long they have taken.
func readRange(t *testing.T, source duty.Source, options duty.SubscribeOptions) string {
	subscription, err := source.OpenSubscription(t.Context(), options)
	require.NoError(t, err)
	defer subscription.Close()
	var statuses []duty.Status
	for start := time.Now(); ; {
		event, err := subscription.Next(t.Context())
		if errors.Is(err, io.EOF) {
			return fmt.Sprint(statuses, " after ", time.Since(start))
		}
		require.NoError(t, err)
		if event.Kind == duty.DutyEvent {
			statuses = append(statuses, event.Status)
		}
	}
}

func TestRebuildWaitsForADistantReplicaUntilTheSlotIsDecided(t *testing.T) {
	for hostA, expected := range map[string]string{
		"has voted": "[expired] after 6ms", "was down": "[expired] after 50ms", "is wiped": "[expired] after 50ms",
	} {
		synctest.Test(t, func(t *testing.T) {
			f := &fakeReplicas{historyDelays: historyDelays}
			g, _ := startGateway(t, f)
			voted, downtime := f.newHistory(duty.ReasonDeadline, f.newVote(pastSlot)), f.newVote(pastSlot)
			downtime.Status = duty.Missed
			downtime.Reason = duty.ReasonDowntime
			first := map[string][]duty.Event{
				"has voted": voted, "was down": f.newHistory(duty.ReasonDeadline, downtime),
				"is wiped": f.newHistory(duty.ReasonNoRecord),
			}[hostA]
			f.update(func() { f.histories = map[string][]duty.Event{"a": first, "b": voted, "c": voted} })
			options := duty.SubscribeOptions{FromSlot: new(pastSlot), ToSlot: new(pastSlot)}
			if actual := readRange(t, g, options); actual != expected {
				t.Errorf("if host a %s, the events are %s, expected %s", hostA, actual, expected)
			}
		})
	}
}

func TestTimedOutRebuildIsRepeatedForTheNextSubscriber(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &fakeReplicas{}
		g, _ := startGateway(t, f)
		voted := f.newHistory(duty.ReasonDeadline, f.newVote(pastSlot))
		f.update(func() { f.histories = map[string][]duty.Event{"a": f.newHistory(duty.ReasonDeadline), "b": voted} })
		options := duty.SubscribeOptions{FromSlot: new(pastSlot), ToSlot: new(pastSlot)}
		harness.AssertContains(t, readRange(t, g, options), "[unconfirmed] after")
		f.update(func() { f.histories["c"] = voted })
		harness.AssertContains(t, readRange(t, g, options), "[expired] after 0s")
	})
}

func TestReplayRequestsSeveralSlotsAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &fakeReplicas{historyDelays: historyDelays}
		g, _ := startGateway(t, f)
		history := f.newHistory(duty.ReasonDeadline)
		for offset := range duty.Slot(4) {
			history = append(history, f.newVote(pastSlot+offset))
		}
		f.update(func() { f.histories = map[string][]duty.Event{"a": history, "c": history} })
		options := duty.SubscribeOptions{FromSlot: new(pastSlot), ToSlot: new(pastSlot + 3)}
		harness.AssertContains(t, readRange(t, g, options), "[expired expired expired expired] after 50ms")
	})
}

// The first response on each connection takes longer than a query's timeout.
func TestTimedOutQueryKeepsItsConnection(t *testing.T) {
	var connections sync.Map
	g := startQueriedGateway(t, func(index int, writer http.ResponseWriter, request *http.Request) {
		connection := request.Context().Value(http.LocalAddrContextKey) // Each has its own pointer, and a port can recur.
		if _, isKnown := connections.LoadOrStore(connection, true); !isKnown {
			time.Sleep(50 * time.Millisecond)
		}
		writer.Header().Set(duty.ReplicaIDHeader, fmt.Sprint(index))
		_, _ = io.WriteString(writer, `{"status":"not_assigned"}`) // The gateway can have stopped.
	})
	harness.WaitUntil(t, "a resolved query", func() bool {
		result, err := g.ReadDuties(t.Context(), duty.Attester, slot, "cluster")
		return err == nil && result.Status == duty.NotAssigned
	})
}

// Hosts b and c send no history, so each rebuild takes longer than a subscription lasts.
func TestShortSubscriptionsReceiveATimedOutRebuild(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &fakeReplicas{}
		g, _ := startGateway(t, f)
		f.update(func() {
			f.histories = map[string][]duty.Event{"a": f.newHistory(duty.ReasonDeadline, f.newVote(pastSlot))}
		})
		const subscriptionCount = 2
		for range subscriptionCount {
			subscription, err := g.OpenSubscription(t.Context(), duty.SubscribeOptions{FromSlot: new(pastSlot)})
			require.NoError(t, err)
			ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
			_, err = subscription.Next(ctx)
			cancel()
			subscription.Close()
			if err == nil {
				return
			}
			time.Sleep(4 * time.Second) // The rebuild times out after 3 s.
		}
		t.Errorf("%d subscriptions have received no event, expected one after the rebuild's timeout", subscriptionCount)
	})
}
