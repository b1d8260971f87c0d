package core

import (
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
)

func TestFenceCoversADelayedProposalFromItsSlotStart(t *testing.T) {
	f := newFixture(t, 1, 0)
	config := f.machine.config
	config.Firing.HistoryLoss, config.DutyOffsets = "wiped", map[duty.Type]time.Duration{duty.Proposer: 6 * time.Second}
	config.Registry = f.machine.validators.registry
	f.machine, f.firedRoots = New(config), nil
	f.sendInput(Wakeup{})
	f.advanceTo(testSlot, 7*time.Second)
	f.assertFiredRoots()
	f.advanceTo(testSlot+1, 7*time.Second)
	f.assertFiredRoots(duty.Root{9})
}
