package deterministic

import (
	"maps"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/checker"
	"bifrost.internal/dutyd/test/require"
)

// singleFaultFormat is a plan with 12 s slots and exact clocks. Its arguments are the number of slots and the faults.
const singleFaultFormat = `{first_slot: 76, slot_count: %d, warmup: 60s, queries: {rate: 0}, request_bound: 1s,
	chain: {slot_duration: 12s, slots_per_epoch: 8, sync_committee_size: 1, empty_slot_probability: 0},
	topology: {validator_count: 32, cluster_count: 1}, clocks: {operator_errors: [0s, 0s, 0s, 0s]},
	upstreams: {count: 1, per_operator: 1, latency_p50: 5ms, latency_p99: 30ms}, faults: [%s]}`

// slotAndType identifies the duties of one operator that fire together.
type slotAndType struct {
	slot     duty.Slot
	dutyType duty.Type
}

// finishAndListLosses checks the run, and returns the duties from firstSlot on that operator 0 has not fired.
func (s *simulation) finishAndListLosses(t *testing.T, firstSlot duty.Slot) map[slotAndType]bool {
	t.Helper()
	losses := map[slotAndType]bool{}
	result, err := s.runAndCheck(checker.WithFiringObserver(func(firing checker.Firing) {
		if firing.Operator == 0 && firing.Slot >= firstSlot && !firing.IsFired {
			losses[slotAndType{firing.Slot, firing.Type}] = true
		}
	}))
	require.NoError(t, checkOutcome(&Outcome{s.plan.Scenario, result, err}))
	return losses
}

func (s *simulation) getStatusAt(t *testing.T, slot duty.Slot, offset time.Duration) duty.NodeStatus {
	t.Helper()
	require.NoError(t, s.runUntil(time.Duration(slot)*s.plan.Scenario.Chain.SlotDuration+offset))
	return s.operators[0].process.actor.GetStatus()
}

// The step takes the interval's end into the next epoch, and is undone before the attestations are due.
func TestBriefStepInTheLastSlotOfAnEpochCostsNoDuty(t *testing.T) {
	s := startSimulation(t, parseScenario(t, singleFaultFormat, 8,
		"{kind: clock_step, targets: [0], slot: 79, offset: 3s, duration: 300ms, step: 9s}"))
	if status := s.getStatusAt(t, 79, 3200*time.Millisecond).Clock; status.Suspect == "" {
		t.Errorf("the clock's status during the step is %+v, expected a suspect clock", status)
	}
	if losses := s.finishAndListLosses(t, 0); len(losses) > 0 {
		t.Errorf("the lost duties are %v, expected none", losses)
	}
}

// The wall clock is 9 s fast from slot 80 until 2 s into slot 85, so only a proposal is inside its slot on both clocks.
func TestRestartDuringAWrongStepKeepsTheAlertAndResumesAfterTheCorrection(t *testing.T) {
	s := startSimulation(t, parseScenario(t, singleFaultFormat, 14,
		`{kind: clock_step, targets: [0], slot: 80, offset: 9s, duration: 53s, step: 9s},
		{kind: terminate, targets: [0], slot: 82, offset: 2600ms, duration: 100ms}`))
	if status := s.getStatusAt(t, 82, 3400*time.Millisecond).Clock; status.State != "spanning" || status.Suspect == "" {
		t.Errorf("the clock's status after the restart is %+v, expected a suspect clock in state spanning", status)
	}
	if losses := s.finishAndListLosses(t, 85); len(losses) > 0 {
		t.Errorf("the lost duties after the correction are %v, expected none", losses)
	}
}

// The set of the start's epoch was not stored before the downtime, so its attestations are blocked.
func TestStartAfterThreeEpochsReportsExactlyTheFenceThatItApplies(t *testing.T) {
	s := startSimulation(t, parseScenario(t, singleFaultFormat, 44,
		"{kind: terminate, targets: [0], slot: 82, offset: 2s, duration: 288s}"))
	status := s.getStatusAt(t, 109, 0)
	if expected := status.Chain.SlotStart(112); !status.Store.FencedUntil.Equal(expected) {
		t.Errorf("FencedUntil is %s, expected the epoch's end %s", status.Store.FencedUntil, expected)
	}
	if fencedUntil := s.getStatusAt(t, 112, time.Second).Store.FencedUntil; !fencedUntil.IsZero() {
		t.Errorf("FencedUntil in the next epoch is %s, expected zero", fencedUntil)
	}
	expected := map[slotAndType]bool{}
	for slot := duty.Slot(107); slot < 112; slot++ {
		expected[slotAndType{slot, duty.Attester}] = true
	}
	if losses := s.finishAndListLosses(t, 107); !maps.Equal(losses, expected) {
		t.Errorf("the lost duties are %v, expected %v", losses, expected)
	}
}
