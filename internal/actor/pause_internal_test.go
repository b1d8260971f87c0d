package actor

import (
	"slices"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/core"
	"bifrost.internal/dutyd/test/require"
)

// newPausedHost returns a host whose process has not run for the 2,000 slots before its epoch.
func newPausedHost(t *testing.T) *host {
	h := newHost(t, enableProposals, func(h *host) { h.now, h.bootedAt = -2002*slotDuration, -2*time.Hour })
	h.runUntil(-2000 * slotDuration)
	h.assertNotReadyReason("")
	h.now = 0
	return h
}

func TestNodeIsNotReadyWhileItCatchesUpAfterAPause(t *testing.T) {
	h := newPausedHost(t)
	h.stepActor(core.Wakeup{})
	h.assertNotReadyReason("catching_up")
	h.wakeProcess()
	h.assertNotReadyReason("")
}

// A step takes 1 ms here, and about 30 µs in a real process.
func TestDutyFiresRightAfterALongPause(t *testing.T) {
	h := newPausedHost(t)
	for ; h.now < slotDuration; h.now += time.Millisecond {
		if task, ok := h.takeTask(); !ok {
			h.stepActor(core.Wakeup{})
		} else if input := task.Run(); input != nil {
			h.stepActor(input)
		}
	}
	if !slices.Contains(h.listEvents(duty.Proposer), "0 fired [1]") {
		t.Error("the slot has ended, expected the proposal of slot 0 to have fired")
	}
}

func TestSubscriberReceivesEachSlotOfLongPauses(t *testing.T) {
	const pausedEpochCount = 200
	for _, isDiskFull := range []bool{false, true} {
		h := newHost(t, enableProposals)
		if h.runUntil(3 * slotDuration); isDiskFull {
			h.fillDataDisk()
		}
		nextSlot := h.getSlot(0)
		cursor, err := h.actor.GetLog().Subscribe(duty.SubscribeOptions{
			FromSlot: new(nextSlot), Types: []duty.Type{duty.Proposer},
		})
		require.NoError(t, err)
		t.Cleanup(h.actor.GetLog().Close)
		reasons, proposalCount := map[duty.Slot]duty.Reason{}, 0
		for range 2 {
			h.now += pausedEpochCount * slotsPerEpoch * slotDuration
			h.wakeProcess()
			for event, isFound, err := cursor.Poll(); isFound || err != nil; event, isFound, err = cursor.Poll() {
				require.NoError(t, err)
				if event.Kind == duty.DutyEvent {
					proposalCount++
				} else if reasons[event.Slot], nextSlot = event.Reason, nextSlot+1; event.Slot != nextSlot-1 {
					t.Fatalf("the subscriber received slot %d, expected %d", event.Slot, nextSlot-1)
				}
			}
		}
		expected := h.getSlot(2*pausedEpochCount*slotsPerEpoch + 3)
		if nextSlot != expected || proposalCount != slotsPerEpoch {
			t.Errorf("the next slot is %d after %d proposer events, expected %d after %d",
				nextSlot, proposalCount, expected, slotsPerEpoch)
		}
		if reason := reasons[h.getSlot(100)]; reason != duty.ReasonNoRecord {
			t.Errorf("a skipped slot has the reason %q, expected %q", reason, duty.ReasonNoRecord)
		}
	}
}

func TestSkippedSlotsDoNotCountAsCompleteAfterARestart(t *testing.T) {
	h := newPausedHost(t)
	h.runUntil(2 * slotDuration)
	h.killProcess()
	if since, expected := h.loadStart().CompleteSince, h.spec.EpochStart(h.epoch-2); !since.Equal(expected) {
		t.Errorf("the records count as complete since %s, expected %s", since, expected)
	}
}

func TestRemovalRightAfterAPauseKeepsTheMissesOfThatPause(t *testing.T) {
	for _, hasWokenUp := range []bool{false, true} {
		h := newHost(t, enableProposals)
		h.script.attesterSlot = 3
		h.runUntil(slotDuration - tick/2)
		h.now = 3*slotDuration + 2*tick
		h.actor.machine.(*scriptedMachine).firer.BeginStep(h.readClock())
		h.actor.machine.(*scriptedMachine).firer.HandlePause()
		if hasWokenUp {
			h.stepActor(core.Wakeup{})
		}
		isDone := false
		h.stepActor(Reload{
			Validators: []duty.Validator{{Index: otherValidator}}, Done: func(duty.ValidatorChanges, error) { isDone = true },
		})
		h.runUntil(4 * slotDuration)
		h.assertEvents(duty.Proposer, "0 fired [1]", "1 missed deadline [1]", "2 missed deadline [1]")
		if h.assertEvents(duty.Attester, "3 fired [2]"); !isDone {
			t.Error("the reload has not returned")
		}
	}
}
