//go:build linux

package main

import (
	"bytes"
	"context"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/fatal"
	"bifrost.internal/dutyd/scheduler"
)

const (
	idleValidatorCount = 4
	// uploadSlotDuration shortens an epoch to 2 s, so that a run covers a part of a sync committee's period.
	uploadSlotDuration  = 500 * time.Millisecond
	uploadSlotsPerEpoch = 4
	memoryReloadCount   = 2
	// liveBytesPerValidator is a public key, an index, a cluster and two epochs, and three epochs' attestations.
	liveBytesPerValidator = stateBytesPerValidator + 3*12
)

// readCPUTime reads the CPU-time clock of a process, which has a resolution of nanoseconds. See clock_getcpuclockid(3).
func readCPUTime(processID int) time.Duration {
	const schedulerClock = 2
	var value unix.Timespec
	fatal.ExitOnError(unix.ClockGettime(int32(^processID<<3|schedulerClock), &value))
	return time.Duration(value.Nano())
}

// replaceSlots gives the worker a chain whose startSlot, or the same part of an epoch, starts now.
func (w *worker) replaceSlots(duration time.Duration, countPerEpoch uint64) {
	config := w.chain.GetConfig()
	config.SlotDuration, config.SlotsPerEpoch = duration, countPerEpoch
	config.GenesisTime = time.Now().Add(-startSlot * duration).Truncate(time.Second)
	w.chain = fatal.RequireValue(beacontest.NewChain(config))
}

// measureIdleCPU measures a node of four validators with 12 s slots. It measures a quarter of the usual slots.
func measureIdleCPU(w *worker) {
	if w.Divisor == 1 {
		w.replaceSlots(busySlotDuration, slotsPerEpoch)
	}
	w.ValidatorCount, w.SlotCount = idleValidatorCount, w.SlotCount/4
	w.recordCPU(noLatency, "cpu_per_8_slots_s", 8)
}

func measureEpochCPU(w *worker) { w.recordCPU(tailLatency, "cpu_per_epoch_s", slotsPerEpoch) }

// recordCPU adds the CPU time per slotCount slots of a daemon with one subscriber, and that of a floor that only
// sleeps, syncs and sends at each due time. The runtime directory is in memory, as /run is.
func (w *worker) recordCPU(latency latencyModel, metric string, slotCount int) {
	w.RuntimeDirectory = fatal.RequireValue(os.MkdirTemp("/dev/shm", "dutyd-bench-"))
	defer os.RemoveAll(w.RuntimeDirectory)
	d := w.startDaemon(latency)
	options := w.selectMeasuredSlots()
	checker := newStreamChecker(w.chain, options)
	checker.listExpected = func(dutyType duty.Type, slot duty.Slot, root duty.Root) []duty.ValidatorIndex {
		isUnmanaged := func(index duty.ValidatorIndex) bool { return int(index) >= w.ValidatorCount }
		return slices.DeleteFunc(listAssigned(w.chain, dutyType, slot, root), isUnmanaged)
	}
	floorID := w.startCPUFloor(options)
	events := d.openEvents(options, w.getStreamBufferSize(), checkDelay)
	time.Sleep(time.Until(w.chain.GetSpec().SlotStart(*options.FromSlot).Add(-w.getMaxDrift())))
	initialTime, initialFloorTime := readCPUTime(d.process.GetID()), readCPUTime(floorID)
	for event := range events {
		fatal.ExitOnError(checker.checkEvent(event))
	}
	fatal.ExitOnError(checker.checkEnd())
	scale := float64(slotCount) / float64(w.SlotCount)
	w.addValues(metric, (readCPUTime(d.process.GetID())-initialTime).Seconds()*scale)
	w.addValues("floor_"+metric, (readCPUTime(floorID)-initialFloorTime).Seconds()*scale)
	d.terminateProcess()
}

// startCPUFloor returns the ID of a process that has a firing per slot, and two more if each slot has attesters.
func (w *worker) startCPUFloor(options duty.SubscribeOptions) (processID int) {
	config, rowCount := floorConfig{Directory: w.Directory}, w.getRowsPerSlot()
	types := []duty.Type{duty.Proposer, duty.Attester, duty.Aggregator}
	if w.ValidatorCount < slotsPerEpoch {
		types = types[:1]
	}
	for slot := *options.FromSlot; slot <= *options.ToSlot+1; slot++ {
		for _, dutyType := range types {
			firing := floorFiring{w.getDueTime(dutyType, slot).Add(firingSpacing / 2), storedHeaderSize, streamHeaderSize}
			if dutyType != duty.Proposer {
				firing.StreamSize += rowCount * streamRowSize
			}
			config.Firings = append(config.Firings, firing)
		}
	}
	command := w.restrictProcessors(newRoleCommand(floorRole, config))
	lines := openDataLines("http://"+startServer(command)+"/firings", w.getStreamBufferSize(), 0)
	go lines(func(dataLine) bool { return true })
	return command.Process.Pid
}

// measureUpload adds the mean size of an epoch's request bodies. It leaves out the start, and has an epoch per usual
// slot. The floor is the body of one attester request.
func measureUpload(w *worker) {
	w.replaceSlots(uploadSlotDuration, uploadSlotsPerEpoch)
	w.Phase = scheduler.DefaultMaxDrift - uploadSlotDuration/20
	n := w.startNetwork(networkConfig{}, 1, noLatency)
	d := w.initDaemon(publicKeyList)
	offsetsIndex := slices.Index(d.arguments, "--duty-offsets")
	d.arguments = slices.Delete(d.arguments, offsetsIndex, offsetsIndex+2)
	d.startUntilReady()
	time.Sleep(uploadSlotsPerEpoch * uploadSlotDuration)
	w.addValues("requests_at_start", float64(len(n.takeRequests())))
	time.Sleep(time.Duration(w.SlotCount) * uploadSlotsPerEpoch * uploadSlotDuration)
	w.waitForAttesters(d)
	var totalBytes, attesterBytes int64
	requests := n.takeRequests()
	for _, r := range requests {
		logRequest("upload", requests[0].ReceivedAt, r)
		totalBytes += r.UploadBytes
		if strings.Contains(r.Path, attesterRoute) {
			attesterBytes = max(attesterBytes, r.UploadBytes)
		}
	}
	w.addValues("upload_per_epoch_mb", float64(totalBytes)/1e6/float64(w.SlotCount))
	w.addValues("requests_per_epoch", float64(len(requests))/float64(w.SlotCount))
	w.addValues("floor_upload_per_epoch_mb", float64(attesterBytes)/1e6)
	d.terminateProcess()
}

// measurePeakMemory adds the peak RSS after a cold start, after the start of the next epoch, and after reloads that
// remove and add a validator. The floor is the size of what the node must hold.
func measurePeakMemory(w *worker) {
	d := w.startDaemon(tailLatency)
	w.addValues("peak_rss_1_start_mib", d.getPeakResidentMiB())
	if w.Divisor == 1 {
		time.Sleep(time.Until(w.chain.GetSpec().SlotStart(startSlot + slotsPerEpoch)))
	}
	w.addValues("peak_rss_2_next_epoch_mib", d.getPeakResidentMiB())
	fullList := fatal.RequireValue(os.ReadFile(d.listPath))
	reducedList := fullList[:bytes.LastIndexByte(fullList[:len(fullList)-1], '\n')+1]
	apiClient, lastIndex := d.newClient(), duty.ValidatorIndex(w.ValidatorCount-1)
	for range max(memoryReloadCount/w.Divisor, 1) {
		for _, list := range [][]byte{reducedList, fullList} {
			fatal.ExitOnError(os.WriteFile(d.listPath, list, 0o600))
			start := time.Now()
			fatal.RequireValue(apiClient.Reload(context.Background()))
			w.addDuration("reload", time.Since(start))
			time.Sleep(slotDuration)
		}
		waitUntil("the added validator is resolved", func() bool {
			slot := w.getCurrentSlot()
			result := fatal.RequireValue(apiClient.QueryDuty(context.Background(), duty.Attester, slot, lastIndex))
			fatal.ExitOnError(checkResult(w.chain, slot, lastIndex, &result, time.Now()))
			return result.Status != duty.Unresolved
		})
	}
	w.addValues("peak_rss_3_reloads_mib", d.getPeakResidentMiB())
	w.addValues("floor_live_mib", float64(w.ValidatorCount*liveBytesPerValidator)/(1<<20))
	d.terminateProcess()
}
