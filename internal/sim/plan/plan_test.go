package plan

import (
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/scenarios"
	"bifrost.internal/dutyd/test/require"
)

func expandBuiltIn(t *testing.T, name string, seed uint64, overrides ...string) *Plan {
	t.Helper()
	loaded, err := Load(name, overrides...)
	require.NoError(t, err)
	loaded.Seed = seed
	plan, err := Expand(loaded)
	require.NoError(t, err)
	return plan
}

func TestMarshalledScenarioExpandsToTheSamePlan(t *testing.T) {
	for _, name := range scenarios.ListNames() {
		expected := expandBuiltIn(t, name, 7)
		document, _ := expected.GetFixedScenario().Marshal()
		parsed, err := Parse(document)
		require.NoError(t, err)
		actual, err := Expand(parsed)
		require.NoError(t, err)
		actual.Scenario = expected.Scenario
		if !reflect.DeepEqual(actual, expected) {
			t.Errorf("%s: the plans differ", name)
		}
	}
}

func TestBifrostTopologyIsSkewedWithOneSeatPerSite(t *testing.T) {
	plan := expandBuiltIn(t, "bifrost", 1)
	validatorCount, maxClusterSize := 0, 0
	for index, cluster := range plan.Clusters {
		for seat, operator := range cluster.Operators {
			if site := plan.Operators[operator].Site; site != seat || plan.Operators[operator].Machine%SeatCount != site {
				t.Fatalf("seat %d of cluster %d is in site %d", seat, index, site)
			}
		}
		for range cluster.ValidatorCount {
			if actual := plan.GetClusterIndex(duty.ValidatorIndex(validatorCount)); actual != index {
				t.Fatalf("validator %d is in cluster %d, expected %d", validatorCount, actual, index)
			}
			validatorCount++
		}
		maxClusterSize = max(maxClusterSize, cluster.ValidatorCount)
	}
	if largest := len(plan.Operators[0].Clusters); validatorCount != 40_000 || maxClusterSize < 100 || largest <= 5000 {
		t.Errorf("%d validators, largest cluster %d, largest operator in %d clusters",
			validatorCount, maxClusterSize, largest)
	}
}

func TestPerSeatLayoutHasFourValidatorsPerProcess(t *testing.T) {
	operators := expandBuiltIn(t, "per-seat", 1).Operators
	if len(operators) != 40_000 || slices.ContainsFunc(operators, func(o Operator) bool { return o.ValidatorCount != 4 }) {
		t.Errorf("%d operators, expected 40000 with 4 validators each", len(operators))
	}
}

func TestClockErrorsReachAndKeepTheBound(t *testing.T) {
	plan := expandBuiltIn(t, "soak", 1, "random_faults=[]")
	bound, launchTime := plan.Scenario.Clocks.MaxError, plan.Scenario.GetLaunchTime()
	if plan.GetClockError(0, launchTime) != -bound || plan.GetClockError(1, launchTime) != bound {
		t.Errorf("operators 0 and 1 do not start at ±%v", bound)
	}
	for operator := range plan.Operators {
		if clockError := plan.GetClockError(operator, plan.Scenario.GetEndTime()); clockError.Abs() > bound {
			t.Errorf("operator %d ends with error %v", operator, clockError)
		}
	}
}

func TestTriggersFollowTheTargetClock(t *testing.T) {
	// Operator 0 is 500 ms slow; slot 125 starts at 250 s and the next epoch at 256 s.
	for trigger, expected := range map[string]time.Duration{
		"firing": 251167 * time.Millisecond, "epoch_boundary": 257 * time.Second, "refetch": 260 * time.Second,
	} {
		plan := expandBuiltIn(t, "demo", 1, "clocks.max_rate_ppm=0", "upstreams={latency_p50: 0s, latency_p99: 0s}",
			"faults=[{kind: kill, targets: [0], slot: 125, offset: 1100ms, trigger: "+trigger+
				"}, {kind: reorg, slot: 130, depth: 1}]")
		if delay := plan.ListFaults(TargetOperator, 0)[0].Start - expected; delay < 0 || delay > maxTriggerJitter {
			t.Errorf("trigger %s is %v after %v", trigger, delay, expected)
		}
	}
}

func TestExpandRejectsATriggerThatNeverOccurs(t *testing.T) {
	parsed, err := Parse([]byte("faults: [{kind: kill, targets: [0], slot: 125, trigger: refetch}]"))
	require.NoError(t, err)
	if _, err := Expand(parsed); err == nil || !strings.Contains(err.Error(), "does not occur") {
		t.Fatalf("Expand returned %v", err)
	}
}

func TestSoakCoversEveryKindAndModeWithoutOverlap(t *testing.T) {
	plan := expandBuiltIn(t, "soak", 1)
	for _, config := range plan.Scenario.RandomFaults {
		for _, kind := range config.Kinds {
			if !slices.ContainsFunc(plan.Faults, func(fault Fault) bool { return fault.Kind == kind }) {
				t.Errorf("no fault of kind %s", kind)
			}
		}
	}
	for _, mode := range beacontest.ListFaultKinds() {
		if !slices.ContainsFunc(plan.Faults, func(fault Fault) bool { return fault.Mode == mode }) {
			t.Errorf("no fault with mode %s", mode)
		}
	}
	for operator := range plan.Operators {
		var previous Fault
		for _, fault := range plan.ListFaults(TargetOperator, operator) {
			if fault.Start < previous.End {
				t.Errorf("%v overlaps %v", fault, previous)
			}
			previous = fault
		}
	}
	if reflect.DeepEqual(plan.Faults, expandBuiltIn(t, "soak", 2).Faults) {
		t.Error("seeds 1 and 2 give the same faults")
	}
}

func TestDemoReorgChangesTheCurrentDuties(t *testing.T) {
	for seed := range uint64(10) {
		config := expandBuiltIn(t, "demo", seed).NewChainConfig(time.Unix(1_000_000, 0))
		groundTruth, err := beacontest.NewChain(config)
		require.NoError(t, err)
		reorgTime := config.Reorgs[0].At
		epoch := groundTruth.GetEpoch(groundTruth.GetSlot(reorgTime))
		if groundTruth.GetCanonicalRoot(duty.Attester, epoch, reorgTime-1) == groundTruth.GetCanonicalRoot(duty.Attester,
			epoch, reorgTime) {
			t.Errorf("seed %d: the attester root of epoch %d is unchanged", seed, epoch)
		}
	}
}
