package deterministic

import (
	"fmt"
	"path/filepath"
	"testing"

	"bifrost.internal/dutyd/internal/sim/plan"
	"bifrost.internal/dutyd/test/knownbug"
	"bifrost.internal/dutyd/test/require"
)

// The last fault of both scenarios stops two replicas.
func TestSignerLosesDutiesOnlyWhileTwoReplicasAreDown(t *testing.T) {
	for _, name := range []string{"replicas", "replicas-large"} {
		for seed, maxError := range []string{"0s", "500ms", "500ms"} {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				t.Parallel()
				scenario, err := plan.Load(name, fmt.Sprint("seed=", seed), "clocks.max_error="+maxError, "queries.rate=4",
					"topology={validator_count: 64, cluster_count: 4}", "chain.sync_committee_size=4")
				require.NoError(t, err)
				result, err := Run(scenario, Options{})
				require.NoError(t, checkOutcome(&Outcome{scenario, result, err}))
				gateway := result.Gateway
				for index, fault := range gateway.Faults {
					if isLast := index == len(gateway.Faults)-1; isLast != (fault.LostDutyCount == gateway.LostDutyCount) {
						t.Errorf("%s cost %d of %d lost duties", fault.Description, fault.LostDutyCount, gateway.LostDutyCount)
					}
				}
				if gateway.NotReadyCount == 0 {
					t.Error("the gateway was always ready, expected it to report the loss of two replicas")
				}
				if lag := gateway.AddedLagMS; maxError == "0s" && (lag.Count == 0 || lag.Max > 5) {
					t.Errorf("with equal clocks the gateway added up to %v ms to %d instants, expected at most 5 ms",
						lag.Max, lag.Count)
				}
			})
		}
	}
}

// Each case has the clock errors of the three replicas, and that of the gateway.
func TestGatewayLosesNoDutyWithShortSlotsAndExtremeClocks(t *testing.T) {
	for seed, c := range [][2]string{
		{"-500ms, -500ms, -500ms", "500ms"}, {"-500ms, 500ms, -500ms", "500ms"}, {"-500ms, 0s, 500ms", "500ms"},
		{"500ms, 500ms, 500ms", "-500ms"}, {"-500ms, -300ms, -100ms", "0s"}, {"-500ms, -500ms, 500ms", "200ms"},
	} {
		scenario, err := plan.Load("testdata/replicas/short-slots-with-a-fast-gateway.yaml", fmt.Sprint("seed=", seed),
			"clocks.operator_errors=["+c[0]+"]", "replicas.gateway_errors=["+c[1]+"]")
		require.NoError(t, err)
		result, err := Run(scenario, Options{})
		require.NoError(t, checkOutcome(&Outcome{scenario, result, err}))
		if gateway := result.Gateway; gateway.LostDutyCount > 0 || gateway.PerformedDutyCount == 0 {
			t.Errorf("with the clock errors %q, the signer has lost %d duties and performed %d, expected no loss",
				c, gateway.LostDutyCount, gateway.PerformedDutyCount)
		}
	}
}

func TestGatewayLosesNoDutyWithShortSlotsBesideAStoppedReplica(t *testing.T) {
	knownbug.ExpectFailure(t, "short-slots-beside-a-stopped-replica", "the signer has lost")
	scenario, err := plan.Load("testdata/replicas/short-slots-with-a-fast-gateway.yaml",
		"clocks.operator_errors=[-500ms, 500ms, -500ms]", "faults=[{kind: kill, slot: 8000170, duration: 40s, targets: [0]}]")
	require.NoError(t, err)
	result, err := Run(scenario, Options{})
	require.NoError(t, checkOutcome(&Outcome{scenario, result, err}))
	if lostCount := result.Gateway.LostDutyCount; lostCount > 0 {
		t.Errorf("the signer has lost %d duties, expected none", lostCount)
	}
}

// The totals show that the seeds lose duties for each cause, and that most duties are required of the gateway.
func TestReplicaSeeds(t *testing.T) {
	var performedCount, requiredCount int
	lostCounts := map[string]int{}
	generate := func(index int) (*plan.Scenario, error) { return plan.GenerateReplicaScenario(uint64(index), 100) }
	RunBatch(24, generate, func(_ int, outcome *Outcome) bool {
		if err := checkOutcome(outcome); err != nil {
			t.Error(err)
			return false
		}
		performedCount += outcome.Report.Gateway.PerformedDutyCount
		requiredCount += outcome.Report.Gateway.RequiredDutyCount
		for class, count := range outcome.Report.Gateway.LostDuties {
			lostCounts[class] += count
		}
		return true
	})
	if 10*requiredCount < 9*performedCount {
		t.Errorf("%d of %d performed duties are required, expected at least nine tenths", requiredCount, performedCount)
	}
	for _, class := range []string{"gateway_down", "replica_unreachable", "operator_down", "no_window"} {
		if lostCounts[class] == 0 && !t.Failed() {
			t.Errorf("no seed loses a duty of class %s", class)
		}
	}
}

// The plans run one after another, because a mutant in test/mutation counts the gateway processes in a global variable.
func TestReplicaPlans(t *testing.T) {
	paths, _ := filepath.Glob("testdata/replicas/*.yaml")
	for _, path := range paths {
		scenario, err := plan.Load(path)
		require.NoError(t, err)
		t.Run(scenario.Name, func(t *testing.T) { require.NoError(t, runChecked(scenario)) })
	}
}
