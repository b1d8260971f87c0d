package httpapi

import (
	"encoding/json"
	"net/http"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/require"
)

func TestMinimalStatusHasTheClockAndNoSubscribers(t *testing.T) {
	f := newFixture(t).startServer()
	subscription := f.openSubscription(duty.SubscribeOptions{})
	defer subscription.Close()
	event := f.expectEvent(subscription, 100, duty.OnTime)
	var status duty.NodeStatus
	require.NoError(t,
		json.NewDecoder(f.sendRequest(http.MethodGet, "/v1/status", "Prefer", "return=minimal").Body).Decode(&status))
	clock := status.Clock
	if !clock.Confirmed || clock.Latest.Before(event.SlotStart) || !clock.Latest.Before(event.SlotEnd) ||
		status.Subscribers != nil {
		t.Errorf("clock %+v and subscribers %v, expected a confirmed time in slot 100 and no subscribers",
			clock, status.Subscribers)
	}
}
