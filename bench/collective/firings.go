//go:build linux

package main

import (
	"fmt"
	"io"
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/history"
)

// receipt describes the attestations of one slot at one subscriber.
type receipt struct {
	// nodeFiredAt is on the node's clock. lastAt is the receipt of the last duty.
	nodeFiredAt, lastAt time.Duration
}

func indexReceipts(events [][]history.Event) (receipts []map[duty.Slot]receipt) {
	for _, operatorEvents := range events {
		bySlot := map[duty.Slot]receipt{}
		for _, event := range operatorEvents {
			if event.Type == duty.Attester && event.Status == duty.Fired {
				bySlot[event.Slot] = receipt{event.NodeFiredAt, event.ReceivedAt}
			}
		}
		receipts = append(receipts, bySlot)
	}
	return receipts
}

// findTrigger returns the node whose due time starts an operator's attestations, and that time. Among replicas, it is
// the second one that has fired. It reports false if there is none.
func (r *recordedRun) findTrigger(
	operator int, slot duty.Slot, nodeReceipts []map[duty.Slot]receipt,
) (completion, bool) {
	nodes, rank := r.servers.Operators[operator].Replicas, 1
	if nodes == nil {
		nodes, rank = []int{operator}, 0
	}
	var dueTimes []completion
	for _, node := range nodes {
		if _, hasFired := nodeReceipts[node][slot]; hasFired {
			idealTime := r.chain.GetDueTime(duty.Attester, slot)
			dueTimes = append(dueTimes, completion{node, idealTime - r.nodes.GetClockError(node, idealTime)})
		}
	}
	if sortCompletions(dueTimes); len(dueTimes) <= rank {
		return completion{}, false
	}
	return dueTimes[rank], true
}

// printFirings treats the attestations of each slot as a phase, from an operator's due time to its signer's receipt.
func (r *recordedRun) printFirings(output io.Writer) {
	nodeReceipts, signerReceipts := indexReceipts(r.nodeEvents), indexReceipts(r.signerEvents)
	var medianReceipts, p90Receipts, lastReceipts, all, wakeTimes, nodeTimes, gatewayTimes []time.Duration
	lastCounts := make([]int, len(r.servers.Operators))
	slotLines := ""
	for _, slot := range r.listSlots() {
		var completions []completion
		for operator, receipts := range signerReceipts {
			received, hasReceived := receipts[slot]
			if trigger, hasTrigger := r.findTrigger(operator, slot, nodeReceipts); hasReceived && hasTrigger {
				direct := nodeReceipts[trigger.operator][slot]
				wakeTime := direct.nodeFiredAt - r.chain.GetDueTime(duty.Attester, slot)
				completions = append(completions, completion{operator, received.lastAt - trigger.duration})
				wakeTimes, nodeTimes = append(wakeTimes, wakeTime), append(nodeTimes, direct.lastAt-trigger.duration-wakeTime)
				gatewayTimes = append(gatewayTimes, received.lastAt-direct.lastAt)
			}
		}
		if durations := sortCompletions(completions); len(durations) > 0 {
			medianReceipts, p90Receipts = append(medianReceipts, getQuantile(durations, 0.5)), append(p90Receipts,
				getQuantile(durations, 0.9))
			lastReceipts, all = append(lastReceipts, getQuantile(durations, 1)), append(all, durations...)
			lastCounts[completions[len(completions)-1].operator]++
			slotLines += fmt.Sprintf("  slot %d: %s\n", slot, formatPhase(durations))
		}
	}
	fmt.Fprintf(output, "\nAttestations, from the due time to the signer (%d slots)\n%s", len(lastReceipts), slotLines)
	for _, row := range []struct {
		name     string
		fraction float64
	}{{"median slot", 0.5}, {"worst slot ", 1}} {
		fmt.Fprintf(output, "  %s: half %s, 90%% %s, last %s ms\n",
			row.name, formatMilliseconds(getQuantile(medianReceipts, row.fraction)),
			formatMilliseconds(getQuantile(p90Receipts, row.fraction)),
			formatMilliseconds(getQuantile(lastReceipts, row.fraction)))
	}
	fmt.Fprintf(output, "  all: %s\n  due to fired_at: %s\n  fired_at to the node's subscriber: %s\n",
		formatRequests(all), formatRequests(wakeTimes), formatRequests(nodeTimes))
	if r.servers != r.nodes {
		fmt.Fprintf(output, "  added by the gateway: %s\n", formatRequests(gatewayTimes))
	}
	fmt.Fprintf(output, "  mean of a node's sync: %s\n", formatRequests(r.listMeans("dutyd_store_sync_duration_seconds")))
	r.printUsage(output, r.nodes.Scenario.GetStartTime(), r.nodes.Scenario.GetEndTime())
	for range lastCount {
		if operator := slices.Index(lastCounts, slices.Max(lastCounts)); lastCounts[operator] > 0 {
			fmt.Fprintf(output, "  last in %d slots: %s\n",
				lastCounts[operator], describeOperator(&r.servers.Operators[operator]))
			lastCounts[operator] = 0
		}
	}
}

// listMeans returns each node's mean of a histogram of seconds.
func (r *recordedRun) listMeans(histogram string) (means []time.Duration) {
	for _, shard := range r.shards {
		for _, metrics := range shard.Metrics {
			if count := metrics[histogram+"_count"]; count > 0 {
				means = append(means, time.Duration(metrics[histogram+"_sum"]/count*float64(time.Second)))
			}
		}
	}
	return means
}
