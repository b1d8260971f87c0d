//go:build linux

package main

import (
	"context"
	"sync"
	"time"

	"bifrost.internal/dutyd/client"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/fatal"
)

const clientRoundCount = 20

// measureClientQueries asks for each attester of a slot at once, through one Go client with default options. A sample
// is the time until the last answer. The floor is the same client on a trivial handler.
func measureClientQueries(w *worker) {
	node := w.startDaemon(noLatency).newClient()
	floor := fatal.RequireValue(client.New("http://"+w.startFloorServer(floorConfig{}), client.Options{}))
	var counts queryCounts
	for round := range max(1, clientRoundCount/w.Divisor) {
		slot, start := w.getCurrentSlot()+duty.Slot(round), time.Now()
		validators := listAssigned(w.chain, duty.Attester, slot, getFinalRoot(w.chain, duty.Attester, slot))
		for index, result := range w.queryConcurrently("last_answer", node, slot, validators) {
			fatal.ExitOnError(checkResult(w.chain, slot, validators[index], &result, start))
			counts.countStatus(result.Status)
		}
		time.Sleep(slotDuration / 8)
		w.queryConcurrently("floor_last_answer", floor, slot, validators)
		time.Sleep(slotDuration / 8)
	}
	w.addValues("unresolved_percent", counts.getUnresolvedPercent())
}

func (w *worker) queryConcurrently(
	metric string, apiClient *client.Client, slot duty.Slot, validators []duty.ValidatorIndex,
) []duty.Result {
	results, start := make([]duty.Result, len(validators)), time.Now()
	var group sync.WaitGroup
	for index, validator := range validators {
		group.Go(func() {
			results[index] = fatal.RequireValue(apiClient.QueryDuty(context.Background(), duty.Attester, slot, validator))
		})
	}
	group.Wait()
	w.addDuration(metric, time.Since(start))
	return results
}
