package deterministic

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/checker"
	"bifrost.internal/dutyd/internal/sim/plan"
	"bifrost.internal/dutyd/test/require"
)

// checkOutcome returns an error if the run broke a promise or an assertion, or required no firing.
func checkOutcome(outcome *Outcome) error {
	switch failures := outcome.ListFailures(); {
	case outcome.Err != nil:
		return outcome.Err
	case len(failures) > 0:
		return fmt.Errorf("%s has the failures %v, the first of which is %+v",
			outcome.Scenario.Name, failures, outcome.Report.Violations[0])
	case outcome.Report.FiringCount == 0:
		return fmt.Errorf("%s fired nothing", outcome.Scenario.Name)
	}
	return nil
}

func runChecked(scenario *plan.Scenario, options ...checker.Option) error {
	result, err := Run(scenario, Options{Checker: options})
	return checkOutcome(&Outcome{scenario, result, err})
}

func parseScenario(t *testing.T, format string, arguments ...any) *plan.Scenario {
	t.Helper()
	scenario, err := plan.Parse(fmt.Appendf(nil, format, arguments...))
	require.NoError(t, err)
	return scenario
}

// startSimulation returns a simulation at its launch time, for a test that observes it between calls of runUntil.
func startSimulation(t *testing.T, scenario *plan.Scenario) *simulation {
	t.Helper()
	s, err := newSimulation(scenario, Trace{})
	require.NoError(t, err)
	t.Cleanup(s.stopCoroutines)
	return s
}

func TestPlans(t *testing.T) {
	written, _ := filepath.Glob("testdata/*.yaml")
	drawn, _ := filepath.Glob("testdata/drawn/*.yaml")
	for _, path := range append(written, drawn...) {
		scenario, err := plan.Load(path)
		require.NoError(t, err)
		t.Run(scenario.Name, func(t *testing.T) {
			t.Parallel()
			result, err := Run(scenario, Options{})
			require.NoError(t, checkOutcome(&Outcome{scenario, result, err}))
			if count := result.UnannouncedStandbyRepeatCount; count > 0 {
				t.Errorf("%d attestations are repeated after an unannounced standby, expected 0", count)
			}
		})
	}
}

// The totals show that the seeds reach each cause of a miss, and that the checker's exemptions leave most firings
// required.
func TestSeeds(t *testing.T) {
	var firingCount, requiredCount int
	missCounts := map[string]int{}
	outcomes := make([]*Outcome, 48)
	RunBatch(len(outcomes), func(index int) (*plan.Scenario, error) {
		return plan.GenerateScenario(uint64(index), 200)
	}, func(index int, outcome *Outcome) bool {
		outcomes[index] = outcome
		return checkOutcome(outcome) == nil // A mutant needs only its first failure.
	})
	for _, outcome := range outcomes {
		require.NoError(t, checkOutcome(outcome))
		firingCount, requiredCount = firingCount+outcome.Report.FiringCount, requiredCount+outcome.Report.RequiredFiringCount
		for class, count := range outcome.Report.MissedFirings {
			missCounts[class] += count
		}
	}
	if 4*requiredCount < 3*firingCount {
		t.Errorf("%d of %d firings are required, expected at least three quarters", requiredCount, firingCount)
	}
	for _, class := range []string{
		"operator_down", "operator_paused", "validator_unlisted", "disk_fault", "clock_fault", "history_unknown",
		"moved_attestation", "moved_after_lock",
		"unsettled_after_reorg", "unsettled_after_start", "unsettled_upstream_fault",
	} {
		if missCounts[class] == 0 {
			t.Errorf("no seed has a miss of class %s", class)
		}
	}
}

func TestThreeOperatorsFireEveryDutyAtEveryClockCombination(t *testing.T) {
	clockErrors := [...]string{"-500ms", "0s", "500ms"}
	for _, slotDuration := range []time.Duration{2 * time.Second, 12 * time.Second} {
		for combination := range 27 {
			name := strings.Join([]string{clockErrors[combination%3], clockErrors[combination/3%3], clockErrors[combination/9]},
				",")
			t.Run(fmt.Sprint(slotDuration, " ", name), func(t *testing.T) {
				t.Parallel()
				var firedCounts [duty.TypeCount]int
				err := runChecked(parseScenario(t,
					`{seed: %d, slot_count: 24, topology: {validator_count: 32, cluster_count: 1}, queries: {rate: 0},
					chain: {slot_duration: %s, gloas_epoch: 4, sync_committee_size: 4, payload_committee_size: 1},
					clocks: {operator_errors: [%s]}, faults: [{kind: kill, targets: [3], slot: 0}]}`, combination, slotDuration, name),
					checker.WithFiringObserver(func(firing checker.Firing) {
						// At 2 s slots a payload attestation is due 500 ms before the slot's end, so it has no window.
						isExpected := firing.Operator < 3 && (firing.Type != duty.PayloadAttester || slotDuration > 2*time.Second)
						if firing.IsFired != isExpected {
							t.Errorf("%+v: expected IsFired %t", firing, isExpected)
						}
						firedCounts[firing.Type]++
					}))
				require.NoError(t, err)
				if firedCounts[duty.Proposer] != 4*24 {
					t.Errorf("the checker observed %v duties by type, expected %d proposals", firedCounts, 4*24)
				}
			})
		}
	}
}

func TestEqualSeedsGiveEqualTraces(t *testing.T) {
	for seed := range uint64(8) {
		var traces [2]strings.Builder
		for index := range traces {
			scenario, err := plan.GenerateScenario(seed, 100)
			require.NoError(t, err)
			result, err := Run(scenario,
				Options{Trace: Trace{Output: &traces[index], Operator: int(seed % 4), HasQueries: true}})
			fmt.Fprintln(&traces[index], err)
			if result != nil {
				fmt.Fprintln(&traces[index], result.Violations, result.MissedFirings)
			}
		}
		if traces[0].Len() < 1000 || traces[0].String() != traces[1].String() {
			t.Errorf("seed %d: traces of %d and %d bytes are too short or differ", seed, traces[0].Len(), traces[1].Len())
		}
	}
}

// The request bound is false for the upstream, which the checker takes for healthy, so firings are lost after the
// reorg.
func TestShrinkKeepsOnlyTheFaultThatCausesTheFailure(t *testing.T) {
	scenario := parseScenario(t,
		`{slot_count: 40, request_bound: 1ms, topology: {validator_count: 32, cluster_count: 1}, queries: {rate: 0},
		upstreams: {capacity: 2}, warmup: 60s, chain: {sync_committee_size: 4},
		faults: [{kind: slow_disk, targets: [1], slot: 122, latency: 5ms, duration: 1s}, {kind: reorg, slot: 130, depth: 70},
			{kind: kill, targets: [0, 2], slot: 150, duration: 1s}]}`)
	shrunk := Shrink(scenario, "P5/not_fired")
	if len(shrunk.Faults) != 1 || shrunk.Faults[0].Kind != plan.FaultReorg || shrunk.SlotCount > 15 {
		t.Errorf("the result has %d slots and the faults %+v, expected at most 15 slots and the reorg",
			shrunk.SlotCount, shrunk.Faults)
	}
}

// These plans reach the rules against incorrect dependent roots only with some latencies (journal/ablations.md).
func TestIncorrectRootsWithOtherLatencies(t *testing.T) {
	for _, name := range []string{
		"earlier_roots_do_not_replace_a_stored_root", "earlier_roots_follow_an_evidence_conflict_across_a_restart",
		"incorrect_roots_follow_a_silent_reorg",
	} {
		for seed := 201; seed <= 206; seed++ {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				t.Parallel()
				scenario, err := plan.Load("testdata/drawn/"+name+".yaml", fmt.Sprint("seed=", seed))
				require.NoError(t, err)
				require.NoError(t, runChecked(scenario))
			})
		}
	}
}

// The balancer's backends are drawn. With each seed, the checker permits a repeat only if no response has shown the
// standby's root to the primary. That must stay the exception, or the plan would test nothing.
func TestPrimaryThatSeesTheRootOfItsStandbyRepeatsNothing(t *testing.T) {
	const seedCount = 20
	unannouncedCount := 0
	RunBatch(seedCount, func(index int) (*plan.Scenario, error) {
		return plan.Load("testdata/seeded/standby_attests_under_the_root_of_a_forked_backend.yaml",
			fmt.Sprint("seed=", 10025+index))
	}, func(_ int, outcome *Outcome) bool {
		if err := checkOutcome(outcome); err != nil {
			t.Error(err)
			return false
		}
		unannouncedCount += min(outcome.Report.UnannouncedStandbyRepeatCount, 1)
		return true
	})
	if unannouncedCount > seedCount/10 {
		t.Errorf("%d of %d seeds repeat an attestation after an unannounced standby, expected at most a tenth",
			unannouncedCount, seedCount)
	}
}

// These plans were wrong with only some seeds.
func TestDrawnPlansUseNoOrphanWithOtherSeeds(t *testing.T) {
	for planName, firstSeed := range map[string]uint64{
		"buffered_event_opposes_the_leases_of_unreachable_upstreams": 303,
		"buffered_reorg_event_renews_a_lease":                        15972,
	} {
		t.Run(planName, func(t *testing.T) {
			t.Parallel()
			scenario, err := plan.Load("testdata/drawn/" + planName + ".yaml")
			require.NoError(t, err)
			for offset := range uint64(maxLimitSeedCount) {
				scenario.Seed = firstSeed + offset
				require.NoError(t, runChecked(scenario))
			}
		})
	}
}
