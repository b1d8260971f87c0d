package deterministic

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/history"
	"bifrost.internal/dutyd/test/require"
)

// dutyBatch identifies the events of one type and slot.
type dutyBatch struct {
	dutyType duty.Type
	slot     duty.Slot
}

type outcomesByBatch map[dutyBatch][]history.Outcome

func (o outcomesByBatch) addOutcome(outcome history.Outcome) {
	batch := dutyBatch{outcome.Type, outcome.Slot}
	o[batch] = append(o[batch], outcome)
}

// mayReport is true if an event of batch has validator, or has no validators.
func (o outcomesByBatch) mayReport(batch dutyBatch, validator duty.ValidatorIndex) bool {
	return slices.ContainsFunc(o[batch], func(outcome history.Outcome) bool {
		return len(outcome.Validators) == 0 || slices.Contains(outcome.Validators, validator)
	})
}

// collectOutcomes returns the duty events that an operator's primary subscriber has received, and those that its store
// lists.
func collectOutcomes(t *testing.T, s *simulation, operator int) (delivered, stored outcomesByBatch) {
	delivered, stored = outcomesByBatch{}, outcomesByBatch{}
	require.NoError(t, s.history.ReadRecords(func(r history.Record) error {
		switch r := r.(type) {
		case *history.Event:
			subscriber := &s.plan.Subscribers[r.Subscriber]
			if subscriber.Operator == operator && subscriber.Primary && r.Kind == duty.DutyEvent {
				delivered.addOutcome(r.Outcome)
			}
		case *history.Stored:
			if r.Operator == operator && r.ReadAt == s.now {
				stored.addOutcome(r.Outcome)
			}
		}
		return nil
	}))
	return delivered, stored
}

// Three operators have random faults. The fourth has none, so its firings are the assigned duties.
func TestStreamAndStoreReportEachDutyAndNoOther(t *testing.T) {
	const firstSlot, slotCount, slotDuration = 72, 120, 2 * time.Second
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			var faults []string
			for operator := range 3 {
				for slot := firstSlot + 4 + random.IntN(8); slot < firstSlot+slotCount-30; slot += 2 + random.IntN(12) {
					kind := []string{"kill", "terminate", "pause", "full_disk", "reboot"}[random.IntN(5)]
					duration := time.Duration(random.IntN([]int{1000, 6000, 40_000}[random.IntN(3)])+50) * time.Millisecond
					faults = append(faults, fmt.Sprintf("{kind: %s, targets: [%d], slot: %d, offset: %dms, duration: %s}",
						kind, operator, slot, random.IntN(2000), duration))
					slot += int(duration/slotDuration) + 1
					if kind == "full_disk" && random.IntN(2) == 0 {
						faults = append(faults, fmt.Sprintf("{kind: kill, targets: [%d], slot: %d, duration: 2s}", operator, slot-1))
						slot += 2
					}
				}
			}
			s, err := newSimulation(parseScenario(t, `{seed: %d, first_slot: %d, slot_count: %d, queries: {rate: 0},
				chain: {slot_duration: 2s, slots_per_epoch: 8, sync_committee_size: 4}, topology: {validator_count: 32, cluster_count: 1},
				faults: [%s]}`, seed, firstSlot, slotCount, strings.Join(faults, ", ")), Trace{})
			require.NoError(t, err)
			defer s.stopCoroutines()
			_, err = s.runAndCheck()
			require.NoError(t, err)
			_, assigned := collectOutcomes(t, s, 3)
			if len(assigned) < slotCount {
				t.Fatalf("the healthy operator has %d batches, expected one for each of %d slots", len(assigned), slotCount)
			}
			for operator := range 3 {
				delivered, stored := collectOutcomes(t, s, operator)
				for slot := duty.Slot(firstSlot + 1); slot < firstSlot+slotCount-1; slot++ {
					for dutyType := range duty.TypeCount {
						if err := compareOutcomes(dutyBatch{dutyType, slot}, assigned, delivered, stored); err != nil {
							t.Fatalf("operator %d, %s duties of slot %d: %v; the faults are %s", operator, dutyType, slot, err, faults)
						}
					}
				}
			}
		})
	}
}

func compareOutcomes(batch dutyBatch, assigned, delivered, stored outcomesByBatch) error {
	var validators []duty.ValidatorIndex
	for _, outcome := range assigned[batch] {
		validators = append(validators, outcome.Validators...)
	}
	for name, outcomes := range map[string]outcomesByBatch{"stream": delivered, "store": stored} {
		var named []duty.ValidatorIndex
		for _, outcome := range outcomes[batch] {
			if outcome.Status == duty.Missed {
				named = append(named, outcome.Validators...)
			}
		}
		for index, validator := range named {
			if !slices.Contains(validators, validator) || slices.Contains(named[:index], validator) && name == "store" {
				return fmt.Errorf("the %s has %+v, expected each of %v at most once", name, outcomes[batch], validators)
			}
		}
		for _, validator := range validators {
			if !outcomes.mayReport(batch, validator) {
				return fmt.Errorf("the %s has %+v, expected an event for validator %d", name, outcomes[batch], validator)
			}
		}
	}
	// A stored miss with validators was delivered as it is, unless a gap has replaced the live one or was still
	// unknown.
	for _, outcome := range stored[batch] {
		isDelivered := slices.ContainsFunc(delivered[batch], func(other history.Outcome) bool {
			return other.Reason == outcome.Reason && slices.Equal(other.Validators, outcome.Validators)
		})
		isOfGap := outcome.Reason == duty.ReasonDowntime || outcome.Reason == duty.ReasonNoRecord
		if outcome.Status == duty.Missed && !isDelivered && !isOfGap {
			return fmt.Errorf("the store has %+v, and the stream %+v", outcome, delivered[batch])
		}
	}
	return nil
}
