package plan

import (
	"reflect"
	"testing"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/test/require"
)

// expandThroughFile requires the file of scenario to expand to the same plan, and returns that.
func expandThroughFile(t *testing.T, scenario *Scenario) *Plan {
	t.Helper()
	expected, err := Expand(scenario)
	require.NoError(t, err)
	document, err := scenario.Marshal()
	require.NoError(t, err)
	parsed, err := Parse(document)
	require.NoError(t, err)
	actual, err := Expand(parsed)
	require.NoError(t, err)
	if !reflect.DeepEqual(actual, expected) {
		t.Fatalf("seed %d: the file expands to another plan:\n%s", scenario.Seed, document)
	}
	return actual
}

func TestGeneratedScenariosAreValidFilesWithEveryKindAndMode(t *testing.T) {
	kinds, modes, upstreamCounts := map[FaultKind]bool{
		FaultPartition: true,
	}, map[beacontest.FaultKind]bool{}, map[int]int{}
	for seed := range uint64(400) {
		scenario, err := GenerateScenario(seed, 200)
		require.NoError(t, err)
		actual := expandThroughFile(t, scenario)
		upstreamCounts[len(actual.Upstreams)]++
		for _, fault := range actual.Faults {
			kinds[fault.Kind], modes[fault.Mode] = true, true
		}
	}
	for _, kind := range ListFaultKinds() {
		if kinds[kind] == kind.NeedsReplicas() {
			t.Errorf("fault kind %s is drawn: %t, expected the opposite", kind, kinds[kind])
		}
	}
	for _, mode := range beacontest.ListFaultKinds() {
		if !modes[mode] {
			t.Errorf("no seed has the upstream mode %s", mode)
		}
	}
	if expected := map[int]int{1: 100, 2: 100, 3: 100, 4: 100}; !reflect.DeepEqual(upstreamCounts, expected) {
		t.Errorf("seeds by upstream count are %v, expected %v", upstreamCounts, expected)
	}
}
