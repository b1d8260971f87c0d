package gateway_test

import (
	"testing"
	"testing/synctest"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/replicas"
	"bifrost.internal/dutyd/test/require"
)

// Hosts a and b have ended the previous slot and have voted. Host a then fails, and host c has not ended that slot.
func TestFailedVoterGetsNoShareOfTheRemainingWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &fakeReplicas{}
		g, _ := startGateway(t, f)
		slotEvent := record.NewHeader(&f.spec, duty.SlotEvent, duty.EventID{Slot: slot, Incarnation: 1})
		slotEvent.Status = duty.Late
		for _, host := range []string{"a", "b"} {
			f.sendEvent(host, slotEvent)
			f.sendVote(host)
		}
		f.update(func() { f.downHost, f.histories = "a", map[string][]duty.Event{"b": {f.newVote(slot - 1)}} })
		subscription, err := g.OpenSubscription(t.Context(), duty.SubscribeOptions{FromSlot: new(slot - 1)})
		require.NoError(t, err)
		defer subscription.Close()
		start := time.Now()
		readUntilLiveDuty(t, subscription)
		if elapsed := time.Since(start); elapsed > replicas.LastHistoryTimeout {
			t.Errorf("the live duty waited %s, expected at most %s", elapsed, replicas.LastHistoryTimeout)
		}
	})
}
