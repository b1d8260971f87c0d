package gateway

import (
	"errors"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/replicas"
	"bifrost.internal/dutyd/test/require"
)

type refusingTransport struct{}

func (refusingTransport) RoundTrip(*http.Request) (*http.Response, error) {
	return nil, errors.New("connection refused")
}

// stepMachine wakes the subscribers before it stores the status, so the test restores the status without a chain.
func TestReplayCanPrecedeTheFirstStatusWithAChain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, err := New(Config{
			Replicas: []string{"http://a", "http://b", "http://c"}, HTTPClient: &http.Client{Transport: refusingTransport{}},
		})
		require.NoError(t, err)
		defer g.log.Close()
		spec := &duty.ChainSpec{GenesisTime: time.Now().Add(-time.Hour - time.Second), SlotDuration: 12 * time.Second}
		spec.SlotsPerEpoch = 32
		initialStatus := g.status.Load()
		for index, id := range []string{"a", "b"} {
			g.stepMachine(replicas.StatusReport{Index: index, ID: id, Status: &duty.NodeStatus{Chain: spec}})
		}
		g.status.Store(initialStatus)
		subscription, err := g.OpenSubscription(t.Context(), duty.SubscribeOptions{FromSlot: new(duty.Slot(7))})
		require.NoError(t, err)
		defer subscription.Close()
		if event, err := subscription.Next(t.Context()); err != nil || event.Reason != duty.ReasonNoRecord {
			t.Errorf("the first event is %+v with error %v, expected a slot with reason no_record", event, err)
		}
	})
}
