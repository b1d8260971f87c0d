package scheduler_test

import (
	"slices"
	"testing"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/store"
	"bifrost.internal/dutyd/test/require"
)

func TestMajorityReplacesAnUnconfirmedChainAndKeepsItsRecords(t *testing.T) {
	const returnSlot = startSlot + 5
	for name, restartsBefore := range map[string]bool{"in one process": false, "after a restart": true} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, 3, nil, func(t *testing.T, f *fixture) {
				require.NoError(t, f.nodes[0].AddFault(beacontest.Fault{Kind: beacontest.FaultOtherChain}))
				for _, node := range f.nodes[1:] {
					require.NoError(t,
						node.AddFault(beacontest.Fault{Kind: beacontest.FaultCutOff, End: f.getChain().GetSlotStart(returnSlot)}))
				}
				isOnMajorityChain := func() bool {
					return f.scheduler.GetStatus().Chain.GenesisValidatorsRoot == f.getChain().GetSpec().GenesisValidatorsRoot
				}
				f.startScheduler()
				if f.sleepUntil(returnSlot-1, 0); isOnMajorityChain() {
					t.Fatal("the majority's chain is in use before the majority has answered")
				}
				if restartsBefore {
					f.stopScheduler()
					f.startScheduler()
				}
				if f.sleepUntil(returnSlot+4, 0); !isOnMajorityChain() {
					t.Fatal("the first upstream's chain is in use 4 slots after the majority has returned")
				}
				f.assertQueryReason(returnSlot+4, "")

				f.stopScheduler()
				f.startScheduler()
				f.sleepUntil(boundarySlot+3, 0)
				f.stopScheduler()
				for slot := returnSlot + 4; slot < boundarySlot+3; slot++ {
					for _, dutyType := range defaultTypes {
						// The fence blocks the attestations of the replacement's epoch, and survives the restart.
						expected := f.listAssigned(dutyType, slot, f.getElapsed())
						if dutyType == duty.Attester && slot < boundarySlot {
							expected = nil
						}
						var fired []duty.ValidatorIndex
						for _, event := range f.listDutyEvents(dutyType, slot) {
							if event.Status == duty.Fired {
								fired = append(fired, event.Validators...)
							}
						}
						if !slices.Equal(fired, expected) {
							t.Errorf("%s of slot %d: fired %v, expected %v", dutyType, slot, fired, expected)
						}
					}
				}
				isStored := map[duty.EventID]bool{}
				for event, err := range store.ReadRecords(f.config.DataDir, store.Filter{}) {
					require.NoError(t, err)
					isStored[event.ID] = event.Status == duty.Fired
				}
				var slots []duty.Slot
				for _, event := range f.listDeliveries() {
					if event.Kind == duty.SlotEvent {
						slots = append(slots, event.Slot)
					} else if event.Status == duty.Fired && !isStored[event.ID] {
						t.Errorf("the store lacks the delivered %s firing of slot %d", event.Type, event.Slot)
					}
				}
				for index, slot := range slots {
					if slot != slots[0]+duty.Slot(index) {
						t.Fatalf("the subscriber has received the slots %v, expected each once and in order", slots)
					}
				}
			})
		})
	}
}
