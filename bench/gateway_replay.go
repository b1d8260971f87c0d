//go:build linux

package main

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/fatal"
	"bifrost.internal/dutyd/internal/sim/runner/workload"
)

// inMemorySlotCount exceeds the number of ended slots that a daemon serves without its archive.
const inMemorySlotCount = 4

// replayTargets is a gateway with SlotCount stored slots, and a fourth node as the reference.
type replayTargets struct {
	*worker
	replicas      []*daemon
	node, gateway *daemon
	validators    []duty.Validator
	firstSlot     duty.Slot
	// expected holds each cluster's duties in the stored slots, in the order of a replay.
	expected map[string][]replayedDuty
}

type replayedDuty struct {
	slot      duty.Slot
	dutyType  duty.Type
	validator duty.ValidatorIndex
	root      duty.Root
}

// startReplayTargets pins only the gateway and the reference to the node's processors.
func (w *worker) startReplayTargets() *replayTargets {
	w.startUpstream(noLatency)
	r := &replayTargets{worker: w, validators: w.listValidators(), expected: map[string][]replayedDuty{}}
	for index := range replicaCount + 1 {
		node := w.newNodeWorker(fmt.Sprint("node-", index))
		if index < replicaCount {
			node.NodeCPUs = ""
		}
		r.replicas = append(r.replicas, node.initDaemon(indexList))
		r.replicas[index].startUntilListening()
	}
	for _, replica := range r.replicas {
		replica.waitUntilReady(0)
	}
	r.node = r.replicas[replicaCount]
	r.gateway = w.startGateway(r.replicas[:replicaCount])
	r.firstSlot = w.getCurrentSlot() + 1
	return r
}

func (r *replayTargets) getEndSlot() duty.Slot { return r.firstSlot + duty.Slot(r.SlotCount) }

func (r *replayTargets) waitForStoredSlots() {
	for slot := r.firstSlot; slot < r.getEndSlot(); slot++ {
		time.Sleep(time.Until(r.chain.GetSpec().SlotStart(slot + 1)))
		for dutyType := range duty.PayloadAttester {
			root := getFinalRoot(r.chain, dutyType, slot)
			for _, index := range listAssigned(r.chain, dutyType, slot, root) {
				cluster := r.validators[index].Cluster
				r.expected[cluster] = append(r.expected[cluster], replayedDuty{slot, dutyType, index, root})
			}
		}
	}
	time.Sleep(time.Until(r.chain.GetSpec().SlotStart(r.getEndSlot() + inMemorySlotCount)))
}

// replayCluster requires each slot of [firstSlot, endSlot), and exactly the cluster's duties in them. If isResumed is
// true, the stream starts with a cursor inside the slot before, whose events can repeat.
func (r *replayTargets) replayCluster(d *daemon, cluster string, firstSlot, endSlot duty.Slot, isResumed bool) {
	start := fmt.Sprint("from_slot=", firstSlot)
	if isResumed {
		start = fmt.Sprintf("lastEventId=%d-1-%d", firstSlot-1, duty.Attester+1)
	}
	body := requireBody(http.MethodGet,
		fmt.Sprintf("%s/v1/events?cluster=%s&to_slot=%d&%s", d.getURL(), cluster, endSlot-1, start), nil)
	defer body.Close()
	remaining, nextSlot := map[replayedDuty]bool{}, firstSlot
	for _, expected := range r.expected[cluster] {
		if firstSlot <= expected.slot && expected.slot < endSlot {
			remaining[expected] = true
		}
	}
	lines, releaseData := workload.ReadEventData(body, smallBufferSize)
	for data := range lines {
		event := decodeEvent(data)
		releaseData(data)
		if event.Kind == duty.SlotEvent {
			nextSlot++
		}
		if event.Slot+1 != nextSlot || (event.Kind == duty.DutyEvent && event.Status != duty.Expired) {
			fatal.ExitOnError(
				fmt.Errorf("cluster %s received %s event %s in slot %d", cluster, event.Status, event.ID, nextSlot-1),
			)
		}
		for _, index := range event.Validators {
			received := replayedDuty{event.Slot, event.Type, index, event.DependentRoot}
			if event.Slot >= firstSlot && !remaining[received] {
				fatal.ExitOnError(fmt.Errorf("cluster %s received the unexpected or repeated duty %+v", cluster, received))
			}
			delete(remaining, received)
		}
	}
	if len(remaining) > 0 || nextSlot != endSlot {
		fatal.ExitOnError(fmt.Errorf("cluster %s lacks %d duties and %d slots", cluster, len(remaining), endSlot-nextSlot))
	}
}

// measurePhaseCost records the duration and the processor time of run, divided by unitCount.
func (r *replayTargets) measurePhaseCost(name string, unitCount int, run func()) {
	readCPUSeconds := func() (gateway, replica float64) {
		return r.gateway.readCPUSeconds(), r.replicas[0].readCPUSeconds()
	}
	start := time.Now()
	initialGateway, initialReplica := readCPUSeconds()
	run()
	r.addDuration(name, time.Since(start)/time.Duration(unitCount))
	gateway, replica := readCPUSeconds()
	r.addValues(name+"_gateway_cpu_ms", (gateway-initialGateway)*1000/float64(unitCount))
	r.addValues(name+"_replica_cpu_ms", (replica-initialReplica)*1000/float64(unitCount))
}

// measureClusterReplay times one cluster's replay per slot. No daemon has a slot in its cache.
func measureClusterReplay(w *worker) {
	r := w.startReplayTargets()
	r.waitForStoredSlots()
	cluster := getClusterID(w.ValidatorCount / meanClusterSize / 1000)
	for index, d := range []*daemon{r.node, r.gateway} {
		r.measurePhaseCost([]string{"node_slot", "gateway_slot"}[index], w.SlotCount, func() {
			r.replayCluster(d, cluster, r.firstSlot, r.getEndSlot(), false)
		})
	}
	w.addRatio("gateway_to_node", "gateway_slot_ms", "node_slot_ms", 50)
	w.addValues("peak_rss_mib", r.gateway.getPeakResidentMiB())
}

// measureResumingStreams times one stream for each of the largest clusters. They resume together, in the older half of
// the stored slots. Then the last replica is killed, and they resume in one slot, at a constant rate for 2 s.
func measureResumingStreams(w *worker) {
	r := w.startReplayTargets()
	r.waitForStoredSlots()
	streamCount := min(maxClusterStreamCount/w.Divisor, w.ValidatorCount/meanClusterSize)
	resumeStreams := func(name string, d *daemon, firstSlot duty.Slot, slotCount int, arrivalPeriod time.Duration) {
		r.measurePhaseCost(name, 1, func() {
			var group sync.WaitGroup
			for index := range streamCount {
				group.Go(func() {
					time.Sleep(arrivalPeriod * time.Duration(index) / time.Duration(streamCount))
					r.replayCluster(d, getClusterID(index), firstSlot+duty.Slot(index%slotCount), r.getEndSlot(), d == r.gateway)
				})
			}
			group.Wait()
		})
	}
	resumeStreams("node_storm", r.node, r.firstSlot+1, w.SlotCount/2, 0)
	resumeStreams("gateway_storm", r.gateway, r.firstSlot+1, w.SlotCount/2, 0)
	w.addRatio("gateway_to_node", "gateway_storm_ms", "node_storm_ms", 50)
	resumeStreams("three_replicas", r.gateway, r.getEndSlot()-1, 1, slotDuration)
	r.replicas[replicaCount-1].killProcess()
	time.Sleep(slotDuration)
	resumeStreams("two_replicas", r.gateway, r.getEndSlot()-1, 1, slotDuration)
	w.addValues("peak_rss_mib", r.gateway.getPeakResidentMiB())
}

// measureGatewayLists times the routes that concern all validators, at a node and at a gateway.
func measureGatewayLists(w *worker) {
	const readerCount = 8
	r := w.startReplayTargets()
	time.Sleep(time.Until(w.chain.GetSpec().SlotStart(r.firstSlot + 1)))
	w.addValues("idle_rss_mib", r.gateway.getPeakResidentMiB())
	for index, d := range []*daemon{r.node, r.gateway} {
		prefix := []string{"node_", "gateway_"}[index]
		r.measurePhaseCost(prefix+"upcoming", 1, func() { w.addValues(prefix+"unresolved", r.countUnresolved(d)) })
		r.measurePhaseCost(prefix+"list", 1, func() { r.checkValidators(d) })
		r.measurePhaseCost(prefix+"concurrent_lists", 1, func() {
			var group sync.WaitGroup
			for range readerCount {
				group.Go(func() { r.checkValidators(d) })
			}
			group.Wait()
		})
		w.addValues(prefix+"peak_rss_mib", d.getPeakResidentMiB())
	}
}

// countUnresolved checks /v1/upcoming, and returns the number of the current epoch's slots with unresolved attesters.
func (r *replayTargets) countUnresolved(d *daemon) (count float64) {
	upcoming := fatal.RequireValue(d.newClient().GetUpcoming(context.Background(), nil))
	for _, summary := range upcoming.Slots {
		actual, isResolved := summary.Counts[duty.Attester]
		if r.chain.GetEpoch(summary.Slot) != r.chain.GetEpoch(upcoming.Slots[0].Slot) {
			break
		} else if !isResolved {
			count++
			continue
		}
		root := getFinalRoot(r.chain, duty.Attester, summary.Slot)
		assigned := r.chain.GetDuties(duty.Attester, r.chain.GetEpoch(summary.Slot), root).GetValidators(summary.Slot)
		if expected := len(slices.Collect(assigned)); actual != expected {
			fatal.ExitOnError(fmt.Errorf("slot %d has %d upcoming attesters, expected %d", summary.Slot, actual, expected))
		}
	}
	return count
}

func (r *replayTargets) checkValidators(d *daemon) {
	body, count := requireBody(http.MethodGet, d.getURL()+"/v1/validators", nil), 0
	defer body.Close()
	fatal.ExitOnError(duty.DecodeValidators(body, func(status *duty.ValidatorStatus) {
		if expected := r.validators[count]; *status.Index != expected.Index || status.Cluster != expected.Cluster {
			fatal.ExitOnError(fmt.Errorf("element %d of the list is %+v, expected %+v", count, status, expected))
		}
		count++
	}))
	if count != len(r.validators) {
		fatal.ExitOnError(fmt.Errorf("the list has %d validators, expected %d", count, len(r.validators)))
	}
}
