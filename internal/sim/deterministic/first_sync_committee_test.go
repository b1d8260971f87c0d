package deterministic

import (
	"testing"

	"bifrost.internal/dutyd/internal/sim/plan"
	"bifrost.internal/dutyd/test/knownbug"
	"bifrost.internal/dutyd/test/require"
)

// Few latencies reach this defect, so a change in the order of requests can make the plan pass without a fix.
func TestFirstSyncCommitteeIsResolvedInTime(t *testing.T) {
	knownbug.ExpectIntermittentFailure(t, "first-sync-committee-is-late", `failures \[P3/unresolved_without_cause\]`)
	scenario, err := plan.Load("testdata/replicas/limits/first-sync-committee-is-late.yaml")
	require.NoError(t, err)
	require.NoError(t, runChecked(scenario))
}
