//go:build linux

package main

import (
	"errors"
	"fmt"
	"os"
	"time"

	"bifrost.internal/dutyd/internal/sim/plan"
)

// The least requests of a start are the genesis, the spec and the head, and then the attesters, the proposers and the
// sync committee. After a reorg's event, one response holds the attesters.
var startRoundSizes, reorgRoundSizes = []int{3, 3}, []int{1}

func printReport(directory string) error {
	r, err := readRun(directory)
	if err != nil {
		return err
	}
	output, scenario := os.Stdout, r.nodes.Scenario
	fmt.Fprintf(output, "%d validators, %d operators, %d nodes, %d shards, %d slots of %v\n",
		scenario.Topology.ValidatorCount,
		len(r.servers.Operators), len(r.nodes.Operators), len(r.shards), scenario.SlotCount, scenario.Chain.SlotDuration)
	result := computeOutcomes(r)
	result.print(output)
	r.printFetchPhase(output, "Start, from init until ready", scenario.GetLaunchTime(), startRoundSizes,
		func(shard *recordedShard) map[int][]time.Time { return shard.ReadyTimes })
	for _, fault := range r.nodes.Faults {
		if fault.Kind == plan.FaultReorg {
			r.printFetchPhase(output, fmt.Sprintf("Reorg in slot %d, until the new attesters", scenario.GetSlotAt(fault.Start)),
				fault.Start,
				reorgRoundSizes, func(shard *recordedShard) map[int][]time.Time { return shard.RefetchTimes })
		}
	}
	r.printFirings(output)
	fmt.Fprintf(output, "\nQueries: %s; %d failed\n", formatRequests(r.queryTimes), r.failedQueryCount)
	r.printAnswers(output)
	fmt.Fprintf(output, "Exits: %s\n", formatRequests(r.exitTimes))
	fmt.Fprintf(output, "Mean of a node's upstream requests: %s\n",
		formatRequests(r.listMeans("dutyd_upstream_request_duration_seconds")))
	fmt.Fprintf(output, "Lateness of the clients' own timers, worst per second: %s\nUncertainty of true time: %s\n",
		formatRequests(r.lateness), formatRequests(r.clockUncertainties))
	return errors.Join(result.getError(), r.answers.getError())
}
