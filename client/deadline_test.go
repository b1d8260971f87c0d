package client

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/require"
)

func TestSlotThatIsReadAfterItsDueTimeIsLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		chunks := []string{formatEvent(1, 0) + formatEvent(2, 0)}
		subscription := (&scriptedTransport{responses: []scriptedResponse{{chunks: chunks, staysOpen: true}}}).openSubscription(
			t,
		)
		time.Sleep(DefaultMaxDrift + duty.LateThreshold)
		expectEvent(t, subscription, "1-1-0", duty.OnTime)
		time.Sleep(time.Nanosecond)
		expectEvent(t, subscription, "2-1-0", duty.Late)
	})
}

func TestUpcomingNoticeOfAStartedSlotIsSkipped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		formatNotice := func(slot duty.Slot, untilStart time.Duration) string {
			return encodeEvent(duty.Event{
				Kind: duty.UpcomingNotice, Slot: slot, Status: duty.Assigned, SlotStart: time.Now().Add(untilStart),
			})
		}
		chunks := []string{formatNotice(1, time.Second) + formatNotice(2, 3*time.Second)}
		subscription := (&scriptedTransport{responses: []scriptedResponse{{chunks: chunks, staysOpen: true}}}).openSubscription(
			t,
		)
		time.Sleep(2 * time.Second)
		if event, err := subscription.Next(t.Context()); err != nil || event.Slot != 2 {
			t.Errorf("Next() = notice of slot %d, %v; expected slot 2", event.Slot, err)
		}
	})
}

// formatFiring returns a fired duty whose slot's end and deadline are at these offsets from now.
func formatFiring(untilSlotEnd, untilDeadline time.Duration) string {
	slotEnd := time.Now().Add(untilSlotEnd)
	return encodeEvent(duty.Event{
		ID: duty.EventID{Slot: 1, Incarnation: 1, Sequence: 1}, Kind: duty.DutyEvent, Slot: 1, Status: duty.Fired,
		SlotStart: slotEnd.Add(-12 * time.Second), SlotEnd: slotEnd, Deadline: time.Now().Add(untilDeadline),
	})
}

// newStatusResponse returns the status of a daemon whose bound of true time is at latestOffset from now.
func newStatusResponse(t *testing.T, latestOffset time.Duration) scriptedResponse {
	body, err := json.Marshal(
		duty.NodeStatus{Clock: duty.ClockStatus{Confirmed: true, Wall: time.Now(), Latest: time.Now().Add(latestOffset)}},
	)
	require.NoError(t, err)
	return scriptedResponse{code: http.StatusOK, body: string(body)}
}

func TestDaemonClockDecidesIfTheDeadlinesDisagree(t *testing.T) {
	const millisecond = time.Millisecond
	for name, test := range map[string]struct {
		untilSlotEnd, untilDeadline, latestOffset time.Duration
		isUnreachable                             bool
		expected                                  duty.Status
	}{
		"shared clock is 300 ms fast": {360 * millisecond, 660 * millisecond, -300 * millisecond, false, duty.Fired},
		"shared clock is 60 s fast":   {-56 * time.Second, 3500 * millisecond, -59500 * millisecond, false, duty.Fired},
		"shared clock is 60 s slow": {
			59 * time.Second, -1500 * millisecond, 60500 * millisecond, false, duty.Expired,
		},
		"only the daemon's clock is fast":   {-time.Second, 58500 * millisecond, 500 * millisecond, false, duty.Expired},
		"only the daemon's clock is slow":   {4 * time.Second, -56500 * millisecond, 500 * millisecond, false, duty.Fired},
		"the daemon's clock is 300 ms slow": {360 * millisecond, -140 * millisecond, 200 * millisecond, false, duty.Fired},
		"the daemon's clock is 1 s behind":  {-340 * millisecond, -840 * millisecond, -500 * millisecond, false, duty.Fired},
		"equal clocks are past the deadline": {
			360 * millisecond, -140 * millisecond, 500 * millisecond, false, duty.Expired,
		},
		"the slot has certainly ended":      {-500 * millisecond, -time.Second, -time.Minute, false, duty.Expired},
		"the daemon's clock cannot be read": {360 * millisecond, 660 * millisecond, -300 * millisecond, true, duty.Expired},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				status := newStatusResponse(t, test.latestOffset)
				if test.isUnreachable {
					status.err = syscall.ECONNREFUSED
				}
				events := scriptedResponse{chunks: []string{formatFiring(test.untilSlotEnd, test.untilDeadline)}, staysOpen: true}
				expectEvent(t, (&scriptedTransport{responses: []scriptedResponse{events, status}}).openSubscription(t), "1-1-1",
					test.expected)
			})
		})
	}
}

func TestTimeoutDuringTheClockRequestConsumesNoEvent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		events := scriptedResponse{chunks: []string{formatFiring(-56*time.Second, 3500*time.Millisecond)}, staysOpen: true}
		subscription := (&scriptedTransport{responses: []scriptedResponse{events, {staysOpen: true}, newStatusResponse(t, -59*time.Second)}}).openSubscription(
			t,
		)
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		expectError(ctx, t, subscription, context.DeadlineExceeded)
		expectEvent(t, subscription, "1-1-1", duty.Fired)
	})
}

func TestDeadlineThatHasPassedOnlyLocallyIsConverted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		events := scriptedResponse{chunks: []string{formatFiring(4*time.Second, -time.Minute)}, staysOpen: true}
		subscription := (&scriptedTransport{responses: []scriptedResponse{events, newStatusResponse(t, time.Second)}}).openSubscription(
			t,
		)
		if event, err := subscription.Next(t.Context()); err != nil || time.Until(event.Deadline) != 3*time.Second {
			t.Errorf("Next() = deadline in %s, %v; expected 3s", time.Until(event.Deadline), err)
		}
	})
}

func TestDeadlineIsNoLaterThanIsSafeOnThisHost(t *testing.T) {
	const latestOffset = 100 * time.Millisecond
	// The daemon's clock is read only if this host's leaves too little time.
	for untilSlotEnd, expected := range map[time.Duration]time.Duration{
		4 * time.Second:        4*time.Second - DefaultMaxDrift,
		510 * time.Millisecond: 510*time.Millisecond - latestOffset,
		400 * time.Millisecond: 400*time.Millisecond - latestOffset,
	} {
		synctest.Test(t, func(t *testing.T) {
			events := scriptedResponse{chunks: []string{formatFiring(untilSlotEnd, time.Minute)}, staysOpen: true}
			subscription := (&scriptedTransport{responses: []scriptedResponse{events, newStatusResponse(t, latestOffset)}}).openSubscription(
				t,
			)
			event, err := subscription.Next(t.Context())
			if err != nil || event.Status != duty.Fired || time.Until(event.Deadline) != expected {
				t.Errorf("Next() = %s with a deadline in %s, %v; expected fired and %s",
					event.Status, time.Until(event.Deadline), err, expected)
			}
		})
	}
}

func TestEarlierClockReadingReplacesARequestOnlyWhileItProvesTheDeadline(t *testing.T) {
	const clockLead, remaining = 300 * time.Millisecond, 600 * time.Millisecond
	for name, test := range map[string]struct {
		age, untilSlotEnd, untilDeadline time.Duration
		expected                         duty.Status
	}{
		"recent reading":                {time.Minute, remaining - clockLead, remaining, duty.Fired},
		"old reading":                   {time.Hour, remaining - clockLead, remaining, duty.Expired},
		"the daemon has found a pause":  {time.Minute, 5 * time.Second, -time.Second, duty.Expired},
		"the daemon's clock has jumped": {time.Minute, -time.Second, time.Minute, duty.Expired},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				transport := &scriptedTransport{
					responses: []scriptedResponse{newStatusResponse(t, -clockLead), {err: syscall.ECONNREFUSED}},
				}
				client, err := New("http://dutyd.test", Options{HTTPClient: &http.Client{Transport: transport}})
				require.NoError(t, err)
				expectStatus := func(untilSlotEnd, untilDeadline time.Duration, expected duty.Status) {
					slotEnd := time.Now().Add(untilSlotEnd)
					event := duty.Event{
						Status: duty.Fired, SlotStart: slotEnd.Add(-12 * time.Second), SlotEnd: slotEnd,
						Deadline: time.Now().Add(untilDeadline),
					}
					if err := client.recheckStatus(t.Context(), &event, time.Now()); err != nil || event.Status != expected {
						t.Errorf("status is %s with error %v, expected %s", event.Status, err, expected)
					}
				}
				expectStatus(remaining-clockLead, remaining, duty.Fired)
				time.Sleep(test.age)
				expectStatus(test.untilSlotEnd, test.untilDeadline, test.expected)
			})
		})
	}
}

// slowStatusTransport answers each request after 10 ms.
type slowStatusTransport struct{ requestCount atomic.Int64 }

func (s *slowStatusTransport) RoundTrip(*http.Request) (*http.Response, error) {
	s.requestCount.Add(1)
	time.Sleep(10 * time.Millisecond)
	body, err := json.Marshal(duty.NodeStatus{Clock: duty.ClockStatus{Confirmed: true, Latest: time.Now()}})
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(body))}, err
}

func TestSubscriptionsShareAClockRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var transport slowStatusTransport
		client, err := New("http://dutyd.test", Options{HTTPClient: &http.Client{Transport: &transport}})
		require.NoError(t, err)
		var checks sync.WaitGroup
		for range 100 {
			checks.Go(func() {
				event := duty.Event{
					Status: duty.Fired, SlotStart: time.Now(), SlotEnd: time.Now().Add(time.Second), Deadline: time.Now(),
				}
				if err := client.recheckStatus(t.Context(), &event, time.Now()); err != nil || event.Status != duty.Fired {
					t.Errorf("status is %s with error %v, expected fired", event.Status, err)
				}
			})
		}
		if checks.Wait(); transport.requestCount.Load() != 1 {
			t.Errorf("%d status requests, expected 1", transport.requestCount.Load())
		}
	})
}

func TestLostClockRequestDoesNotExpireAnotherEvent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		transport := &scriptedTransport{responses: []scriptedResponse{{staysOpen: true}, newStatusResponse(t, 0)}}
		client, err := New("http://dutyd.test", Options{HTTPClient: &http.Client{Transport: transport}})
		require.NoError(t, err)
		first := duty.Event{
			Status: duty.Fired, SlotStart: time.Now(), SlotEnd: time.Now().Add(2 * time.Second), Deadline: time.Now(),
		}
		second := first
		second.SlotEnd = time.Now().Add(time.Second)
		go func() { _ = client.recheckStatus(t.Context(), &first, time.Now()) }()
		synctest.Wait()
		if err := client.recheckStatus(t.Context(), &second, time.Now()); err != nil || second.Status != duty.Fired {
			t.Errorf("status is %s with error %v, expected fired", second.Status, err)
		}
	})
}

func TestLostClockRequestIsRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		events := scriptedResponse{chunks: []string{formatFiring(2*time.Second, 0)}, staysOpen: true}
		transport := &scriptedTransport{responses: []scriptedResponse{events, {staysOpen: true}, newStatusResponse(t, 0)}}
		expectEvent(t, transport.openSubscription(t), "1-1-1", duty.Fired)
	})
}
