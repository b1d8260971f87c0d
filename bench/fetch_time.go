//go:build linux

package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/fatal"
	"bifrost.internal/dutyd/internal/validatorfile"
)

const (
	linkNodeCount = 3
	// linkReorgIntervalSlots leaves time for both epochs' attesters and for the floor, one after the other.
	linkReorgIntervalSlots = 4
	// floorLookupBatchSize public keys take 4 MiB.
	floorLookupBatchSize = 41_000
	slotsPerColdStart    = 4
	// pollInterval keeps the queries from counting as much of the daemon's computing.
	pollInterval = 4 * time.Millisecond
)

// measureLinkReorgs measures the time from a reorg until a query returns the new attesters, with three beacon nodes
// behind one link. The floor is the transfer of one response on the idle link, from a node without latency.
func measureLinkReorgs(w *worker, config networkConfig, latency latencyModel) {
	firstSlot := startSlot + duty.Slot(2*linkReorgIntervalSlots/min(w.Divisor, linkReorgIntervalSlots))
	for slot := firstSlot; slot < firstSlot+duty.Slot(w.SlotCount); slot += linkReorgIntervalSlots {
		instant := w.chain.GetSlotStart(slot+1) + slotDuration/2
		depth := w.chain.GetReorgDepth(duty.Attester, w.chain.GetEpoch(slot), instant)
		w.chain = fatal.RequireValue(w.chain.AddReorg(beacontest.Reorg{At: instant, Depth: depth}))
	}
	floorConfig := config
	floorConfig.ServesGzip = config.ServesGzip && config.BitsPerSecond > 0 // Compression only slows an unlimited link.
	floorNetwork := w.startNetwork(floorConfig, 1, noLatency)
	n := w.startNetwork(config, linkNodeCount, latency)
	d := w.initDaemon(publicKeyList)
	d.replaceBeaconNodes(n)
	w.addDuration("cold_start", d.startUntilReady())
	w.upstreamAddress = floorNetwork.nodeAddresses[0]
	for _, reorg := range w.chain.GetConfig().Reorgs {
		start := w.chain.GetTime(reorg.At)
		if time.Until(start) < 0 {
			continue
		}
		time.Sleep(time.Until(start))
		initialCPUTime := readCPUTime(d.process.GetID())
		end, samples := w.waitForAttesters(d)
		w.addDuration("reorg_cpu", readCPUTime(d.process.GetID())-initialCPUTime)
		time.Sleep(slotDuration / 4) // A cancelled request is traced when it ends.
		w.addDuration("reorg", end.Sub(start))
		w.recordTimeShares("reorg", start, end, samples, n.takeRequests())
		floor := w.measureAttesterRequest()
		w.addDuration("floor_transfer", floor)
		w.addValues("reorg_over_floor", float64(end.Sub(start))/float64(floor))
	}
	d.terminateProcess()
}

// replaceBeaconNodes makes the daemon use all nodes of n.
func (d *daemon) replaceBeaconNodes(n network) {
	index := slices.Index(d.arguments, "--beacon-nodes")
	d.arguments = slices.Replace(d.arguments, index, index+2, n.getBeaconNodesFlag())
}

// waitForAttesters returns when a query has the canonical attesters, and the states of the daemon's threads until then.
func (w *worker) waitForAttesters(d *daemon) (time.Time, []threadSample) {
	stopSampling := sampleThreads(d.process.GetID())
	waitUntil("a query has the canonical attesters", func() bool {
		time.Sleep(pollInterval)
		return w.hasCanonicalAnswer(d)
	})
	return time.Now(), stopSampling()
}

// measureColdStarts starts daemons on new stores, with a list of public keys, and measures the time until they are
// ready. The floor parses the list, and then downloads the lookups, all at once, and the attesters, from a node without
// latency. It decodes nothing.
func measureColdStarts(w *worker, nodeCount int, latency latencyModel) {
	floorNetwork := w.startNetwork(networkConfig{}, 1, noLatency)
	lookupBodies := w.encodeLookupBodies()
	for range max(w.SlotCount/slotsPerColdStart/w.Divisor, 1) {
		w.Directory = fatal.RequireValue(os.MkdirTemp(w.Directory, "start"))
		n := w.startNetwork(networkConfig{}, nodeCount, latency)
		w.measureAttesterRequest() // The node computes its shuffling.
		d := w.initDaemon(publicKeyList)
		d.replaceBeaconNodes(n)
		n.takeRequests()
		start := time.Now()
		d.startUntilListening()
		stopSampling := sampleThreads(d.process.GetID())
		d.waitUntilReady(pollInterval)
		end, samples := time.Now(), stopSampling()
		w.addDuration("cold_start", end.Sub(start))
		w.addValues("cold_start_cpu_s", readCPUTime(d.process.GetID()).Seconds())
		w.waitForAttesters(d)
		w.addValues("peak_rss_mib", d.getPeakResidentMiB())
		d.terminateProcess()
		w.recordTimeShares("cold_start", start, end, samples, n.takeRequests())

		w.upstreamAddress = floorNetwork.nodeAddresses[0]
		w.addDuration("floor", w.measureLookupFloor(d.listPath, lookupBodies)+w.measureAttesterRequest())
		fatal.ExitOnError(os.Remove(d.listPath))
	}
}

func (w *worker) encodeLookupBodies() (bodies [][]byte) {
	for batch := range slices.Chunk(w.listValidators(), floorLookupBatchSize) {
		var keys []duty.PublicKey
		for _, validator := range batch {
			keys = append(keys, beacontest.GetPublicKey(validator.Index))
		}
		bodies = append(bodies, fatal.RequireValue(json.Marshal(map[string]any{"ids": keys})))
	}
	return bodies
}

func (w *worker) measureLookupFloor(listPath string, bodies [][]byte) time.Duration {
	start := time.Now()
	fatal.RequireValue(validatorfile.Load(listPath, slog.New(slog.DiscardHandler)))
	url := fmt.Sprintf("http://%s/eth/v1/beacon/states/head/validators", w.upstreamAddress)
	var group sync.WaitGroup
	for _, content := range bodies {
		group.Go(func() {
			body := requireBody(http.MethodPost, url, bytes.NewReader(content))
			defer body.Close()
			fatal.RequireValue(io.Copy(io.Discard, body))
		})
	}
	group.Wait()
	return time.Since(start)
}
