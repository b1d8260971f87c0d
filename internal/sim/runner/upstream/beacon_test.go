package upstream

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"bifrost.internal/dutyd/internal/sim/beaconnode"
	"bifrost.internal/dutyd/internal/sim/scenario"
)

func TestScenarioModesEqualTheBeaconNodeFaultKinds(t *testing.T) {
	var kinds []beaconnode.FaultKind
	for _, mode := range scenario.ListUpstreamModes() {
		kinds = append(kinds, convertFault(scenario.Fault{Mode: mode}, time.Time{}).Kind)
	}
	if kinds = slices.Compact(kinds); !slices.Equal(kinds, beaconnode.ListFaultKinds()) {
		t.Errorf("the modes give kinds %v, expected %v", kinds, beaconnode.ListFaultKinds())
	}
	if fault := convertFault(scenario.Fault{Mode: "error_429"}, time.Time{}); fault.StatusCode != http.StatusTooManyRequests {
		t.Errorf("mode error_429 gives status code %d", fault.StatusCode)
	}
}
