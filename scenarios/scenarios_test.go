package scenarios_test

import (
	"slices"
	"testing"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/internal/sim/plan"
	"bifrost.internal/dutyd/test/require"
)

func expandScenario(t *testing.T, name string, seed uint64) *plan.Plan {
	scenario, err := plan.Load(name)
	require.NoError(t, err)
	scenario.Seed = seed
	p, err := plan.Expand(scenario)
	require.NoError(t, err)
	return p
}

func TestFallbackHasEachFaultOnAFirstAndOnASecondUpstream(t *testing.T) {
	p := expandScenario(t, "fallback", 1)
	var kinds [2][]beacontest.FaultKind
	for index, operator := range p.Operators {
		for preference, upstream := range operator.Upstreams {
			for _, fault := range p.NewNodeConfig(upstream).Faults {
				if isAlive := len(p.ListFaults(plan.TargetOperator, index)) == 0; isAlive {
					kinds[preference] = append(kinds[preference], fault.Kind)
				}
			}
		}
	}
	for _, kind := range beacontest.ListFaultKinds() {
		if !slices.Contains(kinds[0], kind) || !slices.Contains(kinds[1], kind) {
			t.Errorf("fault %s is missing on a first or on a second upstream", kind)
		}
	}
}

func TestShortScenariosLastUnder50Seconds(t *testing.T) {
	for _, name := range []string{"demo", "fallback", "restarts", "replicas"} {
		if scenario := expandScenario(t, name, 1).Scenario; scenario.GetEndTime()-scenario.GetLaunchTime() > 46*time.Second {
			t.Errorf("%s lasts %s without its setup and its check, expected at most 46s",
				name, scenario.GetEndTime()-scenario.GetLaunchTime())
		}
	}
}

func TestChaosDrawsEachFaultThatProcessesSupport(t *testing.T) {
	// Suspends and partitions need another tool, a revert needs a fixed time, and chaos has no time servers.
	isDrawn := map[string]bool{
		"suspend": true, "partition": true, "revert": true, "time_server_error": true, "time_server_down": true,
	}
	for seed := range uint64(20) {
		for _, fault := range expandScenario(t, "chaos", seed).Faults {
			isDrawn[string(fault.Kind)], isDrawn[string(fault.Mode)] = true, true
		}
	}
	for _, kind := range plan.ListFaultKinds() {
		if !isDrawn[string(kind)] && !kind.NeedsReplicas() {
			t.Errorf("no seed draws fault %s", kind)
		}
	}
	for _, kind := range beacontest.ListFaultKinds() {
		if !isDrawn[string(kind)] {
			t.Errorf("no seed draws upstream fault %s", kind)
		}
	}
}
