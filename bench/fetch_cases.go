//go:build linux

package main

// listFetchCases returns the cases that measure how a node learns its duties, and what it costs.
func listFetchCases() []benchmarkCase {
	slowLink := networkConfig{BitsPerSecond: 100e6}
	compressedLink := networkConfig{BitsPerSecond: 100e6, ServesGzip: true}
	newReorgCase := func(name string, config networkConfig, latency latencyModel) benchmarkCase {
		return benchmarkCase{name, 40_000, 1, func(w *worker) { measureLinkReorgs(w, config, latency) }}
	}
	newRouteCase := func(name string, validatorCount int, config networkConfig) benchmarkCase {
		return benchmarkCase{name, 1_000_000, 1, func(w *worker) {
			w.ValidatorCount = validatorCount / w.Divisor
			measureLinkReorgs(w, config, noLatency)
		}}
	}
	newStartCase := func(name string, validatorCount int, latency latencyModel) benchmarkCase {
		return benchmarkCase{name, validatorCount, 1, func(w *worker) { measureColdStarts(w, 1, latency) }}
	}
	return []benchmarkCase{
		newReorgCase("link-plain", slowLink, noLatency),
		newReorgCase("link-gzip", compressedLink, noLatency),
		newReorgCase("link-plain-slow", slowLink, tailLatency),
		newReorgCase("link-gzip-slow", compressedLink, tailLatency),
		newReorgCase("link-unlimited", networkConfig{ServesGzip: true}, noLatency),
		newRouteCase("route-committees-120k", 120_000, networkConfig{}),
		newRouteCase("route-attesters-120k", 120_000, networkConfig{RefusesCommittees: true}),
		newRouteCase("route-committees-400k", 400_000, networkConfig{}),
		newRouteCase("route-attesters-400k", 400_000, networkConfig{RefusesCommittees: true}),
		newStartCase("cold-400k", 400_000, noLatency),
		newStartCase("cold-400k-slow", 400_000, tailLatency),
		newStartCase("cold-1m-slow", 1_000_000, tailLatency),
		{"cold-three-400k-slow", 400_000, 1, func(w *worker) { measureColdStarts(w, linkNodeCount, tailLatency) }},
		{"cpu-idle", 40_000, 1, measureIdleCPU},
		{"cpu-40k", 40_000, 1, measureEpochCPU},
		{"upload", 40_000, 1, measureUpload},
		{"memory-1m", 1_000_000, 1, measurePeakMemory},
	}
}

// measureRacedReorgs is for a list that is short enough to be requested from all beacon nodes at once.
func measureRacedReorgs(w *worker, bitsPerSecond float64) {
	measureLinkReorgs(w, networkConfig{BitsPerSecond: bitsPerSecond}, tailLatency)
}
