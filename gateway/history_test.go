package gateway_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/replicas"
	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/require"
)

// readUntilLiveDuty returns the statuses of the events with validators, up to the first duty event of slot.
func readUntilLiveDuty(t *testing.T, subscription duty.Subscription) (statuses []duty.Status) {
	for {
		event, err := subscription.Next(t.Context())
		require.NoError(t, err)
		if len(event.Validators) > 0 {
			statuses = append(statuses, event.Status)
		}
		if event.Slot == slot && event.Kind == duty.DutyEvent {
			return statuses
		}
	}
}

// Host c has a slow clock, and has not ended the previous slot. Host a returns during the rebuild of that slot.
func TestRebuildUsesAReplicaThatReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &fakeReplicas{downHost: "a"}
		g, _ := startGateway(t, f)
		history := []duty.Event{f.newVote(slot - 1)}
		f.update(func() { f.histories = map[string][]duty.Event{"a": history, "b": history} })
		subscription, err := g.OpenSubscription(t.Context(), duty.SubscribeOptions{FromSlot: new(slot - 1)})
		require.NoError(t, err)
		defer subscription.Close()
		start := time.Now()
		go func() {
			time.Sleep(replicas.RetryDelay / 2)
			f.update(func() { f.downHost = "" })
			time.Sleep(replicas.RetryDelay)
			f.sendVote("a")
			f.sendVote("b")
		}()
		statuses := readUntilLiveDuty(t, subscription)
		harness.AssertContains(t, fmt.Sprint(statuses), "[expired fired]")
		if elapsed := time.Since(start) - replicas.RetryDelay; elapsed >= 100*time.Millisecond {
			t.Errorf("the live duty arrived %s after host a reconnected, expected less than 100ms", elapsed)
		}
	})
}

// Host c has not ended the previous slot, and host a fails after its vote.
func TestLiveDutyDoesNotWaitForTheHistoryOfAFailedVoter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &fakeReplicas{}
		g, _ := startGateway(t, f)
		f.sendVote("a")
		f.sendVote("b")
		f.update(func() { f.downHost, f.histories = "a", map[string][]duty.Event{"b": {f.newVote(slot - 1)}} })
		subscription, err := g.OpenSubscription(t.Context(), duty.SubscribeOptions{FromSlot: new(slot - 1)})
		require.NoError(t, err)
		defer subscription.Close()
		start := time.Now()
		readUntilLiveDuty(t, subscription)
		if elapsed := time.Since(start); elapsed >= 100*time.Millisecond {
			t.Errorf("the live duty arrived %s after its second vote, expected less than 100ms", elapsed)
		}
	})
}

// Hosts a and b vote 10 s into the slot, during the rebuild. Host a then stalls, and host c has not ended the slot.
func TestStalledVoterGetsHalfOfTheRemainingWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &fakeReplicas{}
		g, _ := startGateway(t, f)
		f.update(func() { f.histories = map[string][]duty.Event{"b": {f.newVote(slot - 1)}} })
		time.Sleep(8900 * time.Millisecond)
		subscription, err := g.OpenSubscription(t.Context(), duty.SubscribeOptions{FromSlot: new(slot - 1)})
		require.NoError(t, err)
		defer subscription.Close()
		slotEvent := record.NewHeader(&f.spec, duty.SlotEvent, duty.EventID{Slot: slot, Incarnation: 1})
		slotEvent.Status = duty.Late
		go func() {
			time.Sleep(100 * time.Millisecond)
			for _, host := range []string{"a", "b"} {
				f.sendEvent(host, slotEvent)
				f.sendVote(host)
			}
		}()
		harness.AssertContains(t, fmt.Sprint(readUntilLiveDuty(t, subscription)), "[unconfirmed fired]")
		window := g.GetStatus().Clock.Latest.Sub(f.spec.SlotStart(slot + 1)).Abs()
		if waited := time.Since(f.spec.SlotStart(slot)) - 10*time.Second; waited != window {
			t.Errorf("the live duty waited %s, expected as long as its remaining window of %s", waited, window)
		}
	})
}

// Before the gateway started, all replicas attested under root 3 until a reorg, and host b then under root 2.
func TestNewGatewayFindsAReplicaThatHasAttestedOnAFork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &fakeReplicas{spec: newSpec()}
		newAttestation := func(slot duty.Slot, root byte) duty.Event {
			event := f.newVote(slot)
			event.Type, event.DependentRoot = duty.Attester, duty.Root{root}
			return event
		}
		canonical := []duty.Event{newAttestation(slot-3, 3), newAttestation(slot-2, 1)}
		f.histories = map[string][]duty.Event{
			"a": canonical, "b": {newAttestation(slot-3, 3), newAttestation(slot-2, 2)}, "c": canonical,
		}
		g, _ := startGateway(t, f)
		notice := newAttestation(f.spec.FirstSlot(f.spec.EpochOf(slot)), 1)
		notice.Kind, notice.Status = duty.EpochNotice, duty.Resolved
		for host := range f.histories {
			f.sendEvent(host, notice)
		}
		var states []duty.ReplicaState
		for _, replica := range g.GetStatus().Replicas {
			states = append(states, replica.State)
		}
		harness.AssertContains(t, fmt.Sprint(states), "[voting conflicting voting]")
	})
}
