package deterministic

import (
	"path/filepath"
	"testing"

	"bifrost.internal/dutyd/internal/sim/plan"
	"bifrost.internal/dutyd/test/require"
)

// The plans run one after another, because a mutant in test/mutation counts the gateway processes in a global variable.
func TestReplicaPlans(t *testing.T) {
	paths, _ := filepath.Glob("testdata/replicas/*.yaml")
	for _, path := range paths {
		scenario, err := plan.Load(path)
		require.NoError(t, err)
		t.Run(scenario.Name, func(t *testing.T) { require.NoError(t, runChecked(scenario)) })
	}
}
