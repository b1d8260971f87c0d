//go:build linux

package main

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/fatal"
)

// measureExplain measures the firings of a node with one subscriber per cluster, first alone and then beside a closed
// loop of explanations. Then it times the command. One attestation is lost, so that its whole window is read.
func measureExplain(w *worker) {
	phaseSlotCount := max(w.SlotCount/4, 8)
	lostSlot := startSlot + duty.Slot(max(phaseSlotCount/2, 6)) // It and the next are in the first phase.
	lost := listAssigned(w.chain, duty.Attester, lostSlot, getFinalRoot(w.chain, duty.Attester, lostSlot))[0]
	config := w.chain.GetConfig()
	config.LostVotes = []beacontest.LostVote{{Validator: lost, Slot: lostSlot}}
	w.chain = fatal.RequireValue(beacontest.NewChain(config))
	d := w.startDaemon(noLatency)
	for _, phase := range []string{"idle", "explained"} {
		ctx, cancel := context.WithCancel(context.Background())
		var loop sync.WaitGroup
		loop.Go(func() {
			for api := d.newClient(); phase == "explained" && ctx.Err() == nil; {
				_, err := api.Explain(context.Background(), lostSlot, duty.ExplainOptions{})
				fatal.ExitOnError(err)
			}
		})
		measured := &worker{instance: w.instance, chain: w.chain}
		measured.SlotCount = phaseSlotCount
		measured.measurePhase(d, []loadKind{subscriberLoad}, startSlot)
		cancel()
		loop.Wait()
		w.addSeries(phase+"/", measured.series)
	}
	time.Sleep(slotDuration) // The subscribers disconnect.
	for range commandRepeatCount {
		for name, arguments := range map[string][]string{
			"all_included":   {fmt.Sprint(lostSlot + 1)},
			"all_one_lost":   {fmt.Sprint(lostSlot)},
			"cluster_lost":   {fmt.Sprint(lostSlot), "--cluster", w.listValidators()[lost].Cluster},
			"validator_lost": {fmt.Sprint(lostSlot), "--validator", beacontest.GetPublicKey(lost).String()},
		} {
			var explanation duty.Explanation
			output := w.timeCommand(name, append([]string{"explain", "--json", "--url", d.getURL()}, arguments...)...)
			fatal.ExitOnError(json.Unmarshal(output, &explanation))
			fatal.ExitOnError(checkExplanation(&explanation, config.LostVotes[0]))
		}
	}
	d.terminateProcess()
}

func checkExplanation(explanation *duty.Explanation, lost beacontest.LostVote) error {
	attestations := slices.DeleteFunc(explanation.Duties, func(o duty.Outcome) bool { return o.Type != duty.Attester })
	for _, outcome := range attestations {
		expected := []duty.Status{duty.Included}
		if explanation.Slot == lost.Slot && *outcome.Validator == lost.Validator {
			expected = []duty.Status{duty.Pending, duty.NeverSeen}
		}
		if !slices.Contains(expected, outcome.Chain.Status) || len(outcome.Delivery.Subscribers) == 0 {
			return fmt.Errorf("slot %d has %+v, expected a subscriber and one of %v", explanation.Slot, outcome, expected)
		}
	}
	if len(attestations) == 0 {
		return fmt.Errorf("slot %d has no attestation", explanation.Slot)
	}
	return nil
}
