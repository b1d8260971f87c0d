//go:build linux

package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/fatal"
)

const (
	restartDuration = 10 * time.Second
)

// measureReorgs measures the time from a reorg until a query returns the new attesters of the epoch in progress.
func measureReorgs(w *worker, latency latencyModel) {
	w.scheduleReorgs(0)
	d := w.startDaemon(latency)
	end := time.Now().Add(w.getMeasuredDuration())
	for _, reorg := range w.chain.GetConfig().Reorgs {
		reorgTime := w.chain.GetTime(reorg.At)
		if reorgTime.Before(end.Add(-w.getMeasuredDuration())) || reorgTime.After(end) {
			continue
		}
		time.Sleep(time.Until(reorgTime))
		waitUntil("a query has the new root", func() bool { return w.hasCanonicalAnswer(d) })
		w.addDuration("fresh", time.Since(reorgTime))
		if latency == noLatency {
			time.Sleep(slotDuration / 4)
			w.addDuration("floor_upstream", w.measureAttesterRequest())
		}
	}
	if latency == tailLatency {
		body := requireBody(http.MethodGet, "http://"+w.upstreamAddress+"/requests-per-fetch", nil)
		defer body.Close()
		var ratio float64
		fatal.RequireValue(fmt.Fscan(body, &ratio))
		w.addValues("requests_per_fetch", ratio)
	}
}

// hasCanonicalAnswer queries one attester of the current slot.
func (w *worker) hasCanonicalAnswer(d *daemon) bool {
	now := time.Now()
	slot := w.chain.GetSlot(w.chain.GetElapsed(now))
	root := w.chain.GetCanonicalRoot(duty.Attester, w.chain.GetEpoch(slot), w.chain.GetElapsed(now))
	var index duty.ValidatorIndex
	for index = range w.chain.GetDuties(duty.Attester, w.chain.GetEpoch(slot), root).GetValidators(slot) {
		if int(index) < w.ValidatorCount {
			break
		}
	}
	result := fatal.RequireValue(d.newClient().QueryDuty(context.Background(), duty.Attester, slot, index))
	fatal.ExitOnError(checkResult(w.chain, slot, index, &result, now))
	return result.Status == duty.Assigned && result.DependentRoot == root
}

// measureAttesterRequest returns the upstream's own time for the current attester set, without decoding it.
func (w *worker) measureAttesterRequest() time.Duration {
	indices := make([]duty.ValidatorIndex, w.ValidatorCount)
	for index := range indices {
		indices[index] = duty.ValidatorIndex(index)
	}
	url := fmt.Sprintf("http://%s/eth/v1/validator/duties/attester/%d",
		w.upstreamAddress, w.chain.GetEpoch(w.getCurrentSlot()))
	content := fatal.RequireValue(json.Marshal(indices))
	start := time.Now()
	body := requireBody(http.MethodPost, url, bytes.NewReader(content))
	defer body.Close()
	fatal.RequireValue(io.Copy(io.Discard, body))
	return time.Since(start)
}

// measureRestarts restarts a daemon after SIGKILL, with a list of indices and with a list of public keys.
func measureRestarts(w *worker) {
	w.startUpstream(noLatency)
	for _, format := range []listFormat{indexList, publicKeyList} {
		d := w.initDaemon(format)
		w.addDuration("first_ready_"+string(format), d.startUntilReady())
		time.Sleep(slotDuration)
		for end := time.Now().Add(restartDuration / time.Duration(w.Divisor)); time.Now().Before(end); {
			d.killProcess()
			w.addDuration("ready_"+string(format), d.startUntilReady())
			waitUntil("a query has the canonical root", func() bool { return w.hasCanonicalAnswer(d) })
		}
		d.terminateProcess()
	}
}
