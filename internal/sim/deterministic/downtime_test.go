package deterministic

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/checker"
	"bifrost.internal/dutyd/test/knownbug"
	"bifrost.internal/dutyd/test/require"
)

// One of four operators is down throughout. Each of the others restarts once with its store and marker, on a clock that
// is 500 ms slow, right or 500 ms fast. The starts cover an epoch, and are densest around its boundary.
func TestEveryDutyFiresFromSixSecondsAfterARestart(t *testing.T) {
	const (
		slotDuration  = 12 * time.Second
		epochDuration = 32 * slotDuration
		epochStart    = 4 * epochDuration
		recoveryTime  = 6 * time.Second
	)
	offsets := [duty.TypeCount]time.Duration{
		duty.Attester: 4 * time.Second, duty.SyncMessage: 4 * time.Second,
		duty.Aggregator: 8 * time.Second, duty.SyncContribution: 8 * time.Second,
	}
	var startTimes []time.Duration
	for offset := -2 * time.Second; offset < 7*time.Second; offset += 600 * time.Millisecond {
		startTimes = append(startTimes, epochStart+offset)
	}
	for offset := 7 * time.Second; offset < epochDuration; offset += 12700 * time.Millisecond {
		startTimes = append(startTimes, epochStart+offset)
	}
	downtimes := []time.Duration{100 * time.Millisecond, 900 * time.Millisecond, 5 * time.Second, epochDuration / 2}
	for downtimeIndex, downtime := range downtimes {
		for firstIndex := 0; firstIndex+3 <= len(startTimes); firstIndex += 3 {
			starts, seed := startTimes[firstIndex:firstIndex+3], firstIndex/3+downtimeIndex
			t.Run(fmt.Sprint(downtime, " until ", starts[0]-epochStart), func(t *testing.T) {
				t.Parallel()
				var faults strings.Builder
				for operator, start := range starts {
					stop := start - downtime
					fmt.Fprintf(&faults, ", {kind: %s, targets: [%d], slot: %d, offset: %s, duration: %s}",
						[]string{"kill", "terminate"}[(seed+operator)%2], operator, stop/slotDuration, stop%slotDuration, downtime)
				}
				scenario := parseScenario(t, `{seed: %d, first_slot: 104, slot_count: 60, warmup: 60s, queries: {rate: 0},
					chain: {slot_duration: 12s, sync_committee_size: 4}, topology: {validator_count: 64, cluster_count: 1},
					upstreams: {count: 2, per_operator: 2, latency_p50: 150ms, latency_p99: 3s},
					clocks: {operator_errors: [%s]}, faults: [{kind: kill, targets: [3], slot: 0}%s]}`,
					seed, []string{"-500ms, 0s, 500ms", "0s, 500ms, -500ms", "500ms, -500ms, 0s"}[seed%3], &faults)
				firedCount := 0
				require.NoError(t, runChecked(scenario, checker.WithFiringObserver(func(firing checker.Firing) {
					dueTime := time.Duration(firing.Slot)*slotDuration + offsets[firing.Type]
					switch {
					case firing.Operator == 3 || dueTime < starts[firing.Operator]+recoveryTime:
					case firing.IsFired:
						firedCount++
					default:
						t.Errorf("%+v is due %s after the start, expected it to fire", firing, dueTime-starts[firing.Operator])
					}
				})))
				if firedCount == 0 {
					t.Error("no duty is due after the restarts")
				}
			})
		}
	}
}

// The reorg replaces the root of the attestations from slot 128 on, and no upstream shows the justification for a lock.
func TestReorgBeforeADowntimeCostsNoLaterAttestation(t *testing.T) {
	knownbug.ExpectFailure(t, "earlier-reorg-fences-a-restart", "follows the downtimes, expected it to fire")
	const firstUnfencedSlot = 132
	scenario := parseScenario(t, `{seed: 1, first_slot: 120, slot_count: 16, queries: {rate: 0},
		chain: {slot_duration: 12s, slots_per_epoch: 8, sync_committee_size: 1, empty_slot_probability: 0},
		topology: {validator_count: 64, cluster_count: 1},
		upstreams: {count: 1, per_operator: 1, nodes: [{missing_endpoints: [finality]}]},
		faults: [{kind: reorg, slot: 126, offset: 6s, depth: 9},
			{kind: terminate, targets: [0, 1], slot: 129, offset: 5s, duration: 2s},
			{kind: kill, targets: [1], slot: 131, offset: 5s, duration: 2s}]}`)
	firedCount := 0
	require.NoError(t, runChecked(scenario, checker.WithFiringObserver(func(firing checker.Firing) {
		switch {
		case firing.Type != duty.Attester || firing.Slot < firstUnfencedSlot:
		case firing.IsFired:
			firedCount++
		default:
			t.Errorf("%+v follows the downtimes, expected it to fire", firing)
		}
	})))
	if firedCount == 0 {
		t.Error("no attestation follows the downtimes")
	}
}
