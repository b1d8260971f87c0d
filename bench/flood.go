//go:build linux

package main

import (
	"regexp"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/fatal"
)

const (
	// A phase has floodSlotCount slots of load, and then one for the recovery.
	floodSlotCount      = 2
	floodPhaseSlotCount = floodSlotCount + 1
)

type floodPhase struct {
	name  string
	kinds []floodKind
}

// listFloodPhases returns the selected phases. A smoke run has only the one with all loads.
func (w *worker) listFloodPhases() []floodPhase {
	phases := []floodPhase{
		{"idle", nil},
		{"queries", []floodKind{queryFlood}},
		{"pipelined", []floodKind{pipelinedFlood}},
		{"clusters", []floodKind{clusterFlood}},
		{"tenant", []floodKind{tenantFlood}},
		{"slots", []floodKind{slotFlood}},
		{"reports", []floodKind{listFlood, explainFlood, upcomingFlood}},
		{"monitoring", []floodKind{statusFlood, scrapeFlood}},
		{"connections", []floodKind{connectionFlood}},
		{"stalled", []floodKind{stalledFlood}},
		{"replays", []floodKind{replayFlood}},
	}
	all := floodPhase{name: "all"}
	for _, phase := range phases {
		all.kinds = append(all.kinds, phase.kinds...)
	}
	pattern := regexp.MustCompile(w.PhasePattern)
	return slices.DeleteFunc(append(phases, all), func(phase floodPhase) bool {
		return !pattern.MatchString(phase.name) || (w.Divisor > 1 && phase.name != all.name)
	})
}

// measureFloods saturates a node or a gateway with one closed-loop load after another, beside the streams of the peak
// load and 500 queries a second. The phase "idle" is the reference.
func measureFloods(w *worker) { w.applyFloods(false) }

// measureReplicaFloods sends the loads to two of the replicas, and the streams and queries to their gateway.
func measureReplicaFloods(w *worker) {
	w.PeakServer = gatewayServer
	w.applyFloods(true)
}

func (w *worker) applyFloods(isAimedAtReplicas bool) {
	phases := w.listFloodPhases()
	w.SlotCount = len(phases) * floodPhaseSlotCount
	w.restartChain(6*time.Second + time.Duration(w.ValidatorCount)*15*time.Microsecond)
	w.startUpstream(noLatency)
	d, address := w.startPeakServer()
	config := peakConfig{Instance: w.instance, Chain: w.chain.GetConfig(), Address: address}
	floodAddresses := []string{address}
	if isAimedAtReplicas {
		floodAddresses = nil
		for _, url := range d.replicaURLs[1:] {
			floodAddresses = append(floodAddresses, strings.TrimPrefix(url, "http://"))
		}
	}
	streams := w.listPeakStreams()
	for index := range streams {
		streams[index].reserveMemory(w.SlotCount, w.PeakServer)
	}
	var dialers errgroup.Group
	var group sync.WaitGroup
	dialers.SetLimit(queryConnectionCount)
	for index := range streams {
		dialers.Go(func() error {
			streams[index].startRecording(w, &config, &group)
			return nil
		})
	}
	fatal.ExitOnError(dialers.Wait())
	gcPercent := debug.SetGCPercent(-1)
	for index, phase := range phases {
		w.applyFlood(d, &config, floodAddresses, phase, peakFirstSlot+duty.Slot(index*floodPhaseSlotCount), &group)
	}
	group.Wait()
	debug.SetGCPercent(gcPercent)
	w.countLostDuties(streams, phases)
	d.terminateProcess()
}

// applyFlood returns at the end of the phase's load, and adds its processes to group.
func (w *worker) applyFlood(
	d *daemon, config *peakConfig, addresses []string, phase floodPhase, firstSlot duty.Slot, group *sync.WaitGroup,
) {
	start, end := w.chain.GetSpec().SlotStart(firstSlot), w.chain.GetSpec().SlotStart(firstSlot+floodSlotCount)
	prefix := phase.name + "/"
	time.Sleep(time.Until(start.Add(-slotDuration / 4)))
	probe := openLoopConfig{
		Instance: w.instance, Chain: config.Chain, Address: config.Address, EndTime: end,
		QueriesPerSecond: probeQueriesPerSecond,
	}
	group.Go(func() { fatal.ExitOnError(w.collectSamples(prefix+"probe_", queryRole, probe)) })
	for _, address := range addresses {
		flood := floodConfig{*config, phase.kinds, start, end}
		flood.Address = address
		group.Go(func() { fatal.ExitOnError(w.collectSamples(prefix, floodRole, flood)) })
	}
	process, peakBytes := fatal.RequireValue(procfs.NewProc(d.process.GetID())), uint64(0)
	for ; time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		peakBytes = max(peakBytes, fatal.RequireValue(process.NewStatus()).VmRSS)
	}
	w.addValues(prefix+"peak_rss_mib", float64(peakBytes)/(1<<20))
}

// countLostDuties checks every firing, and adds for each phase the duties that did not arrive as fired by their
// deadline, and the lag of each broadcast's last event.
func (w *worker) countLostDuties(streams []recordedStream, phases []floodPhase) {
	checker := &peakChecker{worker: w, attestations: map[attestationKey]bool{}}
	dutyCounts, firedCounts := make([]int, len(phases)), make([]int, len(phases))
	getPhaseIndex := func(slot duty.Slot) int { return int(slot-peakFirstSlot) / floodPhaseSlotCount }
	lastLags := map[broadcast]time.Duration{}
	for index := range streams {
		options := duty.SubscribeOptions{FromSlot: new(duty.Slot), ToSlot: new(duty.Slot)}
		listExpected := w.newClusterChecker(options, streams[index].members).listExpected
		var expected [duty.TypeCount][]duty.ValidatorIndex
		for data, receivedAt := range streams[index].listDataLines {
			event := decodeEvent(data)
			key, dueAt := broadcast{"slot", event.Slot}, w.getDueTime(duty.Proposer, event.Slot)
			if event.Kind == duty.SlotEvent {
				for dutyType := range duty.PayloadAttester {
					expected[dutyType] = listExpected(dutyType, event.Slot, getFinalRoot(w.chain, dutyType, event.Slot))
					dutyCounts[getPhaseIndex(event.Slot)] += len(expected[dutyType])
				}
			} else {
				key.kind, dueAt = "duty", w.getDueTime(event.Type, event.Slot)
				fatal.ExitOnError(checker.checkAfterReorg(event, expected[event.Type], receivedAt))
				fatal.ExitOnError(checker.checkNoRepeat(event))
			}
			if event.Status == duty.Fired && !receivedAt.After(event.Deadline) {
				firedCounts[getPhaseIndex(event.Slot)] += len(event.Validators)
			}
			lastLags[key] = max(lastLags[key], receivedAt.Sub(dueAt))
		}
	}
	for key, lag := range lastLags {
		w.addDuration(phases[getPhaseIndex(key.slot)].name+"/last_"+key.kind, lag)
	}
	for index, phase := range phases {
		w.addValues(phase.name+"/duties", float64(dutyCounts[index]))
		w.addValues(phase.name+"/lost_duties", float64(dutyCounts[index]-firedCounts[index]))
	}
}
