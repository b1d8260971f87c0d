package plan

import (
	"testing"

	"bifrost.internal/dutyd/test/require"
)

func TestFaultOfAMachineHitsOneReplicaOfEachOperatorOfItsSite(t *testing.T) {
	scenario, err := Parse([]byte(`{topology: {operator_count: 24, site_count: 4, machine_count: 12},
faults: [{kind: kill, machines: [5], slot: 121}]}`))
	require.NoError(t, err)
	p, err := Expand(scenario)
	require.NoError(t, err)
	p.ReplicateOperators()
	for _, gateway := range p.Gateways.Operators {
		machines, affectedCount, expectedCount := map[int]bool{}, 0, 0
		for _, replica := range gateway.Replicas {
			machines[p.Operators[replica].Machine] = true
			affectedCount += len(p.ListFaults(TargetOperator, replica))
		}
		if gateway.Site == 1 {
			expectedCount = 1
		}
		if len(machines) != ReplicaCount || affectedCount != expectedCount {
			t.Errorf("%s has %d machines and %d killed replicas, expected %d and %d",
				gateway.Name, len(machines), affectedCount, ReplicaCount, expectedCount)
		}
	}
}
