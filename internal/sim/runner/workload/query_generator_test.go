package workload

import (
	"maps"
	"slices"
	"testing"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/plan"
	"bifrost.internal/dutyd/test/require"
)

func TestQueriesHaveTheConfiguredRateAndHotKeys(t *testing.T) {
	for override, expectedCount := range map[string]int{"queries.rate=0": 0, "queries.rate=500": 21_500} {
		config, err := plan.Load("demo", override)
		require.NoError(t, err)
		p, err := plan.Expand(config)
		require.NoError(t, err)
		chain, err := beacontest.NewChain(p.NewChainConfig(time.Unix(1_000_000, 0)))
		require.NoError(t, err)
		generator := newQueryGenerator(p, chain)
		queryCount, countByValidator := 0, map[duty.ValidatorIndex]int{0: 0}
		for query, ok := generator.drawQuery(); ok; query, ok = generator.drawQuery() {
			queryCount++
			countByValidator[query.Validator]++
		}
		maxCount := slices.Max(slices.Collect(maps.Values(countByValidator)))
		if queryCount < expectedCount*95/100 || queryCount > expectedCount*105/100 || maxCount < queryCount/10 {
			t.Errorf("%s: %d queries, %d of them for the hottest key; expected %d and at least 10%%",
				override, queryCount, maxCount, expectedCount)
		}
	}
}
