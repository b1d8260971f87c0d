package plan

import (
	"slices"
	"strings"
	"testing"
	"time"

	"bifrost.internal/dutyd/test/require"
)

func TestReplicasShareOneSeatAndHaveTheirOwnUpstreams(t *testing.T) {
	scenario, err := Parse([]byte(`{replicas: {enabled: true}, upstreams: {count: 6}}`))
	require.NoError(t, err)
	p, err := Expand(scenario)
	require.NoError(t, err)
	for index, operator := range p.Operators {
		if operator.ValidatorCount != 400 || !slices.Equal(operator.Upstreams, []int{index}) {
			t.Errorf("%s has %d validators and upstreams %v, expected 400 and [%d]",
				operator.Name, operator.ValidatorCount, operator.Upstreams, index)
		}
	}
	for _, cluster := range p.Clusters {
		seats, nodes := slices.Sorted(slices.Values(cluster.Operators[:])), slices.Sorted(slices.Values(cluster.Nodes))
		if !slices.Equal(seats, []int{0, 3, 4, 5}) || !slices.Equal(nodes, []int{0, 1, 2, 3, 4, 5}) {
			t.Fatalf("%s has seats %v and nodes %v, expected [0 3 4 5] and all six", cluster.Name, seats, nodes)
		}
	}
}

func TestOverlapAddsAGatewayThatRunsOnlyDuringTheFault(t *testing.T) {
	scenario, err := Parse([]byte(`{replicas: {enabled: true}, faults: [
		{kind: gateway_overlap, targets: [0], slot: 122, duration: 4s},
		{kind: gateway_kill, targets: [0], slot: 123, duration: 4s}]}`))
	require.NoError(t, err)
	p, err := Expand(scenario)
	require.NoError(t, err)
	for instant, expected := range map[time.Duration][2]bool{
		243 * time.Second: {true, false}, 245 * time.Second: {true, true},
		247 * time.Second: {false, true}, 251 * time.Second: {true, false},
	} {
		for gateway, isExpected := range expected {
			isDown := slices.ContainsFunc(p.Gateways.ListFaults(TargetOperator, gateway), func(fault Fault) bool {
				return fault.IsActive(instant) && fault.Kind.GetTraits().StopsProcess
			})
			if isDown == isExpected {
				t.Errorf("gateway %d runs at %s: %t, expected %t", gateway, instant, !isDown, isExpected)
			}
		}
	}
}

func TestInvalidReplicaScenariosAreRefused(t *testing.T) {
	const enabled = "replicas: {enabled: true}\n"
	for expected, document := range map[string]string{
		"operator_count is 5, expected 4":  enabled + "topology: {operator_count: 5}",
		"targets contains 3":               enabled + "faults: [{kind: link_down, targets: [3], slot: 120}]",
		"require replicas.enabled":         "replicas: {gateway_errors: [0s]}",
		"gateway_errors[0] is 1s":          "replicas: {enabled: true, gateway_errors: [1s]}",
		"subscribers[0].delay is required": "replicas: {enabled: true, subscribers: [{behavior: slow, count: 1}]}",
		"requires replicas.enabled":        "faults: [{kind: gateway_kill, targets: [0], slot: 120}]",
	} {
		if _, err := Parse([]byte(document)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Parse(%q) returned %v, expected an error with %q", document, err, expected)
		}
	}
}

func TestGeneratedReplicaScenariosAreValidFilesWithEveryKind(t *testing.T) {
	// A partition needs another tool, and replicas replace a standby.
	kinds := map[FaultKind]bool{FaultPartition: true, FaultStandby: true}
	for seed := range uint64(200) {
		scenario, err := GenerateReplicaScenario(seed, 200)
		require.NoError(t, err)
		actual := expandThroughFile(t, scenario)
		for _, fault := range actual.Faults {
			kinds[fault.Kind] = true
		}
	}
	for _, kind := range ListFaultKinds() {
		if !kinds[kind] && (kind.GetTargetClass() == TargetOperator || kind.NeedsReplicas()) {
			t.Errorf("no seed has the fault kind %s", kind)
		}
	}
}
