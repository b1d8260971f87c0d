//go:build linux

package main

// benchmarkCase is one workload. Its instances are independent nodes whose samples are pooled.
type benchmarkCase struct {
	name           string
	validatorCount int
	instanceCount  int
	measure        func(*worker)
}

// listSteadyCases returns the cases that last for the measured slots.
func listSteadyCases() []benchmarkCase {
	return []benchmarkCase{
		{"library-1m", 1_000_000, 1, measureLibraryLag},
		{"library-4", 4, 1, measureLibraryLag},
		{"stream-1m", 1_000_000, 1, measureStream},
		{"stream-400k", 400_000, 1, measureStream},
		{"stream-4", 4, 1, measureStream},
		{"library-40k", 40_000, 4, measureLibraryLag},
		{"stream-40k", 40_000, 4, measureStream},
		{"loaded", 40_000, 1, measureLoadedStream},
		{"subscribers", 40_000, 1, measureClusterSubscribers},
		{"stalled", 40_000, 1, measureStalledSubscribers},
		{"library-query", 40_000, 1, measureLibraryQueries},
		{"reorg-fast", 40_000, 1, func(w *worker) { measureReorgs(w, noLatency) }},
		{"reorg-slow", 40_000, 6, func(w *worker) { measureReorgs(w, tailLatency) }},
		{"link-race-400", 400, 8, func(w *worker) { measureRacedReorgs(w, 100e6) }},
		{"link-race-2k", 2_000, 8, func(w *worker) { measureRacedReorgs(w, 100e6) }},
		{"link-race-2k-10mbit", 2_000, 8, func(w *worker) { measureRacedReorgs(w, 10e6) }},
	}
}

func listBurstCases() []benchmarkCase {
	return []benchmarkCase{
		{"throughput", 40_000, 1, measureThroughput},
		{"restart-40k", 40_000, 1, measureRestarts},
		{"restart-400k", 400_000, 1, measureRestarts},
		{"restart-1m", 1_000_000, 1, measureRestarts},
		{"first-firing-40k", 40_000, 1, measureFirstFirings},
		{"first-firing-1m", 1_000_000, 1, measureFirstFirings},
		{"exit-1m", 1_000_000, 1, measureExitsDuringStart},
		{"exit-subscribers", 40_000, 1, measureExitsWithSubscribers},
		{"cli", 40_000, 1, measureCommands},
	}
}

// listExclusiveCases returns the cases that saturate processors, which run one at a time.
func listExclusiveCases() []benchmarkCase {
	return []benchmarkCase{
		{"peak-120k", 120_000, 1, measurePeak},
		{"peak-400k", 400_000, 1, measurePeak},
		{"peak-400k-tls", 400_000, 1, measurePeakWithTLS},
		{"peak-gateway-120k", 120_000, 1, measureGatewayPeak},
		{"peak-gateway-400k", 400_000, 1, measureGatewayPeak},
		{"peak-gateway-1m", 1_000_000, 1, measureGatewayPeak},
		{"peak-beacon-120k", 120_000, 1, measureBeaconAPIPeak},
		{"peak-beacon-400k", 400_000, 1, measureBeaconAPIPeak},
		{"peak-1m", 1_000_000, 1, measurePeak},
		{"overload-40k", 40_000, 1, measureOverload},
		{"overload-400k", 400_000, 1, measureOverload},
		{"overload-1m", 1_000_000, 1, measureOverload},
		{"flood-400k", 400_000, 1, measureFloods},
		{"flood-400k-tls", 400_000, 1, func(w *worker) { w.enableTLS(); measureFloods(w) }},
		{"flood-gateway-400k", 400_000, 1, func(w *worker) { w.PeakServer = gatewayServer; measureFloods(w) }},
		{"flood-replicas-120k", 120_000, 1, measureReplicaFloods},
		{"flood-40k", 40_000, 1, measureFloods},
		{"flood-1m", 1_000_000, 1, measureFloods},
		{"sets-40k", 40_000, 1, measureSetThroughput},
		{"sets-400k", 400_000, 1, measureSetThroughput},
		{"sets-1m", 1_000_000, 1, measureSetThroughput},
		{"beacon-duties", 120_000, 1, measureDutyRoutes},
		{"beacon-duties-1m", 1_000_000, 1, measureDutyRoutes},
		{"beacon-load", 120_000, 1, measureBeaconAPILoad},
		{"explain-40k", 40_000, 1, measureExplain},
		{"fleet-direct", fleetSize * meanClusterSize, 1, func(w *worker) { measureFleet(w, directFleet, noLatency) }},
		{"fleet-shared", fleetSize * meanClusterSize, 1, func(w *worker) { measureFleet(w, sharedFleet, noLatency) }},
		{"fleet-shared-slow", fleetSize * meanClusterSize, 1, func(w *worker) { measureFleet(w, sharedFleet, tailLatency) }},
		{"client-queries", 40_000, 1, measureClientQueries},
		{"storm", 40_000, 1, measureStorms},
		{"storm-tls", 40_000, 1, measureStormsWithTLS},
		{"burst", 40_000, 1, measureBursts},
		{"exit-reorg-400k", 400_000, 1, measureExitAfterReorg},
		{"exit-reorg-1m", 1_000_000, 1, measureExitAfterReorg},
		{"exit-busy-1m", 1_000_000, 1, measureBusyExits},
		{"exit-gateway", 40_000, 1, measureGatewayExits},
		{"reload-400k", 400_000, 1, measureReloads},
		{"reload-status-1m", 1_000_000, 1, measureStatusInReloads},
		{"reload-peak-400k", 400_000, 1, measureReloadsAtPeak},
		{"reload-peak-1m", 1_000_000, 1, measureReloadsAtPeak},
		{"reload-peak-gateway", 120_000, 1, measureAccessReloadsAtPeak},
		{"gateway-client", 120_000, 1, func(w *worker) { measureGateway(w, readWithClient) }},
		{"gateway-client-1m", 1_000_000, 1, func(w *worker) { measureGateway(w, readWithClient) }},
		{"gateway-lines", 120_000, 1, func(w *worker) { measureGateway(w, readLines) }},
		{"gateway-queries-120k", 120_000, 1, measureGatewayQueries},
		{"gateway-queries-120k-tls", 120_000, 1, measureGatewayQueriesWithTLS},
		{"gateway-queries-4", 4, 1, measureGatewayQueries},
		{"gateway-queries-1m", 1_000_000, 1, measureGatewayQueries},
		{"gateway-conditions-120k", 120_000, 1, measureGatewayConditions},
		{"gateway-conditions-1m", 1_000_000, 1, measureGatewayConditions},
		{"gateway-replay-40k", 40_000, 1, measureClusterReplay},
		{"gateway-replay-1m", 1_000_000, 1, measureClusterReplay},
		{"gateway-resume-120k", 120_000, 1, measureResumingStreams},
		{"gateway-lists-1m", 1_000_000, 1, measureGatewayLists},
		{"survey-4", 4, 1, measureSurvey},
		{"survey-40k", 40_000, 1, measureSurvey},
		{"survey-1m", 1_000_000, 1, measureSurvey},
	}
}
