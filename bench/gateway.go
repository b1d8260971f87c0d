//go:build linux

package main

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/fatal"
)

// gatewayEventSize is the size in bytes of one validator's fired event.
const gatewayEventSize = 770

// receivedSlot holds one slot's events, and when the last event of each type was received.
type receivedSlot struct {
	events     []duty.Event
	receivedAt [duty.TypeCount]time.Time
}

// slotReader yields the slots of a subscription. It does its slow work at slot events, when no attestation is due.
type slotReader func(*daemon, duty.SubscribeOptions) iter.Seq[*receivedSlot]

// readWithClient counts an event as received once package client has returned it.
func readWithClient(d *daemon, options duty.SubscribeOptions) iter.Seq[*receivedSlot] {
	subscription := fatal.RequireValue(d.newClient().Subscribe(context.Background(), options))
	return func(yield func(*receivedSlot) bool) {
		defer subscription.Close()
		var slot receivedSlot
		for {
			event, err := subscription.Next(context.Background())
			if errors.Is(err, io.EOF) {
				yield(&slot)
				return
			}
			fatal.ExitOnError(err)
			if event.Kind == duty.DutyEvent {
				slot.receivedAt[event.Type] = time.Now()
			} else if len(slot.events) > 0 {
				yield(&slot)
				slot.events = slot.events[:0]
			}
			slot.events = append(slot.events, event)
		}
	}
}

// readLines counts an event as received once its data line has been read.
func readLines(d *daemon, options duty.SubscribeOptions) iter.Seq[*receivedSlot] {
	body := requireBody(http.MethodGet, d.getEventsURL(options), nil)
	return func(yield func(*receivedSlot) bool) {
		defer body.Close()
		var content []byte
		var times []time.Time
		yieldSlot := func() {
			var slot receivedSlot
			for line := range bytes.Lines(content) {
				event := decodeEvent(line)
				slot.receivedAt[event.Type] = times[len(slot.events)]
				slot.events = append(slot.events, *event)
			}
			yield(&slot)
			content, times = content[:0], times[:0]
		}
		scanner := bufio.NewScanner(body)
		scanner.Buffer(make([]byte, 4<<20), 4<<20)
		for scanner.Scan() {
			if data, isData := bytes.CutPrefix(scanner.Bytes(), []byte("data: ")); isData {
				times = append(times, time.Now())
				content = append(append(content, data...), '\n')
			} else if len(content) > 0 && string(scanner.Bytes()) == "event: slot" {
				yieldSlot()
			}
		}
		fatal.ExitOnError(scanner.Err())
		yieldSlot()
	}
}

// mergeEvents returns one event per type, as a node would send.
func mergeEvents(events []duty.Event) (merged []duty.Event) {
	for _, event := range events {
		index := slices.IndexFunc(merged, func(batch duty.Event) bool {
			isSameBatch := batch.Type == event.Type && batch.Status == event.Status
			return isSameBatch && batch.DependentRoot == event.DependentRoot
		})
		if index < 0 {
			merged = append(merged, event)
			continue
		}
		merged[index].Validators = append(merged[index].Validators, event.Validators...)
		merged[index].Definitions = append(merged[index].Definitions, event.Definitions...)
	}
	return merged
}

// collectLags checks every duty, and returns the lag of the last one of each instant of attestations and aggregations.
func (w *worker) collectLags(slots iter.Seq[*receivedSlot], options duty.SubscribeOptions) (lags []time.Duration) {
	checker := newStreamChecker(w.chain, options)
	for slot := range slots {
		for _, event := range mergeEvents(slot.events) {
			fatal.ExitOnError(checker.checkEvent(&event))
		}
		for _, types := range [][]duty.Type{{duty.Attester, duty.SyncMessage}, {duty.Aggregator, duty.SyncContribution}} {
			dueAt := w.getDueTime(types[0], slot.events[0].Slot)
			lags = append(lags, max(slot.receivedAt[types[0]].Sub(dueAt), slot.receivedAt[types[1]].Sub(dueAt)))
		}
	}
	fatal.ExitOnError(checker.checkEnd())
	return lags
}

// newNodeWorker returns a worker on the same chain and upstream, with a directory of its own.
func (w *worker) newNodeWorker(name string) *worker {
	node := &worker{instance: w.instance, chain: w.chain, upstreamAddress: w.upstreamAddress}
	node.Directory = filepath.Join(w.Directory, name)
	fatal.ExitOnError(os.Mkdir(node.Directory, 0o700))
	return node
}

// startGatewayFloor sends the bytes of a gateway's events once per slot, while nothing is due. That transfer is the
// least that a gateway adds, because the one from the replicas replaces that from a single node.
func (w *worker) startGatewayFloor(options duty.SubscribeOptions) (wait func()) {
	config, size := floorConfig{Directory: w.Directory}, w.getRowsPerSlot()*gatewayEventSize
	for slot := *options.FromSlot; slot <= *options.ToSlot; slot++ {
		dueAt := w.getFloorDueTime(duty.Attester, slot)
		config.Firings = append(config.Firings, floorFiring{dueAt, storedHeaderSize, size})
	}
	lines := openDataLines("http://"+w.startFloorServer(config)+"/firings", 2*size, checkDelay)
	var group sync.WaitGroup
	group.Go(func() {
		for line := range lines {
			var dueAt, wokenAt, syncedAt int64
			fatal.RequireValue(fmt.Fscan(bytes.NewReader(line.data), &dueAt, &wokenAt, &syncedAt))
			w.addDuration("floor_added", line.receivedAt.Sub(time.Unix(0, syncedAt)))
		}
	})
	return group.Wait
}

// measureGateway compares a subscriber of a gateway with one of a fourth node, at the same instants. One replica is
// killed at a due time in the middle of the run.
func measureGateway(w *worker, read slotReader) {
	w.startUpstream(noLatency)
	var nodes []*daemon
	for index := range replicaCount + 1 {
		nodes = append(nodes, w.newNodeWorker(fmt.Sprint("node-", index)).initDaemon(indexList))
		nodes[index].startUntilReady()
	}
	gateway := w.startGateway(nodes[:replicaCount])
	options := w.selectMeasuredSlots()
	defer w.startGatewayFloor(options)()
	killAt := w.getDueTime(duty.Attester, *options.FromSlot+duty.Slot(w.SlotCount/2))
	time.AfterFunc(time.Until(killAt), nodes[0].killProcess)
	initialCPUSeconds := gateway.readCPUSeconds()
	nodeLags := make(chan []time.Duration)
	go func() { nodeLags <- w.collectLags(read(nodes[replicaCount], options), options) }()
	gatewayLags := w.collectLags(read(gateway, options), options)
	for index, nodeLag := range <-nodeLags {
		w.addDuration("node_lag", nodeLag)
		w.addDuration("lag", gatewayLags[index])
		w.addDuration("added", gatewayLags[index]-nodeLag)
	}
	w.addValues("cpu_per_slot_ms", (gateway.readCPUSeconds()-initialCPUSeconds)*1000/float64(w.SlotCount))
	w.addValues("peak_rss_mib", gateway.getPeakResidentMiB())
	w.addDuration("exit", gateway.terminateProcess())
}
