// Command handovertrial moves validators between three dutyd processes whose clocks are 1 s apart, and compares the
// union of their events with the simulated chain. It exits with status 1 if a duty is lost, repeated or reported as
// missed.
//
//	make build && cd experiments && go run ./handovertrial -dutyd $PWD/../bin/dutyd
package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
)

const (
	clusterSize              = 4
	smallMoveCount           = 400
	startSlot      duty.Slot = 320
)

var (
	dutydPath      = flag.String("dutyd", "", "absolute path of dutyd")
	validatorCount = flag.Int("validators", 40_000, "number of validators")
	slotDuration   = flag.Duration("slot-duration", 12*time.Second, "duration of a slot")
	latencyP99     = flag.Duration("latency-p99", 3*time.Second,
		"99th percentile of the beacon node's latency, whose median is 100 ms")
	usesReload = flag.Bool("reload", false, "make one move by reloads instead, for comparison")
)

type identity struct {
	dutyType  duty.Type
	slot      duty.Slot
	validator duty.ValidatorIndex
}

type trial struct {
	beacon *beacontest.Node
	chain  *beacontest.Chain

	mutex  sync.Mutex
	events []duty.Event
}

func main() {
	flag.Parse()
	if !runTrial() {
		os.Exit(1)
	}
}

func runTrial() (isComplete bool) {
	config := beacontest.Config{
		Chain: beacontest.NewChainConfig(1,
			time.Now().Add(-time.Duration(startSlot)**slotDuration).Truncate(time.Second), uint64(*validatorCount)),
	}
	config.Chain.SlotDuration, config.LatencyP50, config.LatencyP99 = *slotDuration, 100*time.Millisecond, *latencyP99
	beacon, err := beacontest.New(config)
	checkError(err)
	t := &trial{beacon: beacon, chain: beacon.GetChain()}
	directory, err := os.MkdirTemp("", "handovertrial")
	checkError(err)
	defer os.RemoveAll(directory)
	beaconURL := httptest.NewServer(beacon).URL
	var nodes []*node
	for index, clockOffsetMS := range []int{-490, 490, 0} {
		n := startNode(filepath.Join(directory, fmt.Sprint(index)), beaconURL, map[int]int{0: *validatorCount}[index],
			clockOffsetMS)
		defer func() { _, _ = n.process.Process.Kill(), n.process.Wait() }()
		go n.followEvents(t.addEvent)
		nodes = append(nodes, n)
	}
	firstSlot := startSlot + 3
	t.sleepUntil(firstSlot)
	a, b, c := nodes[0], nodes[1], nodes[2]
	t.moveValidators("A to B", a, b, 0, smallMoveCount)
	if !*usesReload {
		t.moveValidators("A to B", a, b, smallMoveCount, *validatorCount)
		t.moveValidators("B to C", b, c, 0, smallMoveCount)
		t.moveValidators("B to A", b, a, smallMoveCount, *validatorCount)
		t.moveValidators("C to A", c, a, 0, smallMoveCount)
		t.moveValidators("A to C", a, c, 0, *validatorCount)
		t.moveValidators("C to B", c, b, 0, *validatorCount/2)
	}
	endSlot := t.chain.GetFirstSlot(t.chain.GetEpoch(t.getSlot())+1) + 2
	t.sleepUntil(endSlot + 1)
	storedCount := 0
	for _, n := range nodes {
		for slot := firstSlot; slot < endSlot; slot++ {
			storedCount += strings.Count(n.runCommand("records", "--slot", fmt.Sprint(slot)), `"status":"missed"`)
		}
	}
	// Its exit status is 1, because one operator has no margin.
	command := a.newCommand("quorum", a.url, b.url, c.url, "--threshold", "1", "--json")
	output, _ := command.Output()
	var quorum struct {
		Duties []json.RawMessage `json:"duties_without_quorum"`
	}
	checkError(json.Unmarshal(output, &quorum))
	fmt.Printf("%d stored misses, %d rows of duties without a quorum\n", storedCount, len(quorum.Duties))
	return t.checkEvents(firstSlot, endSlot) && storedCount+len(quorum.Duties) == 0
}

func (t *trial) addEvent(event duty.Event) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.events = append(t.events, event)
}

func (t *trial) getSlot() duty.Slot { return t.chain.GetSlot(t.beacon.Now()) }

func (t *trial) sleepUntil(slot duty.Slot) { time.Sleep(t.chain.GetSlotStart(slot) - t.beacon.Now()) }

// moveValidators takes the manual's steps. A small move selects clusters, and a large one a file.
func (t *trial) moveValidators(name string, from, to *node, first, end int) {
	from.setListed(first, end, false)
	arguments := []string{"handover", "--json", "--from", from.url, "--to", to.url}
	if end-first > smallMoveCount {
		selected := make([]bool, end)
		for index := first; index < end; index++ {
			selected[index] = true
		}
		checkError(os.WriteFile(filepath.Join(from.directory, "moved.txt"), formatList(selected), 0o600))
		arguments = append(arguments, "--selection", "moved.txt")
	}
	for index := first; index < end && end-first <= smallMoveCount; index += clusterSize {
		arguments = append(arguments, "--cluster", fmt.Sprint("cluster-", index/clusterSize))
	}
	if *usesReload {
		from.runCommand("reload")
	} else {
		slot := t.getSlot()
		output := from.runCommand(arguments...)
		elapsed := t.beacon.Now() - t.chain.GetDueTime(duty.Aggregator, slot)
		t.sleepUntil(t.getSlot() + 1)
		start := time.Now()
		from.runCommand(arguments...)
		fmt.Printf("%s: done %s after the true time of the slot's last duty; a second run takes %s; %s",
			name, elapsed.Round(time.Millisecond), time.Since(start).Round(time.Millisecond), output)
	}
	to.setListed(first, end, true)
	to.runCommand("reload")
	t.sleepUntil(t.getSlot() + duty.Slot(24*time.Second / *slotDuration))
}

func (t *trial) checkEvents(firstSlot, endSlot duty.Slot) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	firingCounts := map[identity]int{}
	var dutyCount, lostCount, repeatedCount, missCount, lateCount int
	for _, event := range t.events {
		if event.Slot < firstSlot || event.Slot >= endSlot {
			continue
		}
		if event.Status != duty.Fired {
			missCount++
			continue
		}
		if event.Late {
			lateCount += len(event.Validators)
		}
		for _, validator := range event.Validators {
			firingCounts[identity{event.Type, event.Slot, validator}]++
		}
	}
	for slot := firstSlot; slot < endSlot; slot++ {
		for dutyType := range duty.TypeCount {
			epoch := t.chain.GetEpoch(slot)
			if !t.chain.IsEnabled(dutyType, epoch) {
				continue
			}
			root := t.chain.GetCanonicalRoot(dutyType, epoch, t.chain.GetDueTime(dutyType, slot))
			for validator := range t.chain.GetDuties(dutyType, epoch, root).GetValidators(slot) {
				count := firingCounts[identity{dutyType, slot, validator}]
				delete(firingCounts, identity{dutyType, slot, validator})
				dutyCount, lostCount, repeatedCount = dutyCount+1, lostCount+max(1-count, 0), repeatedCount+max(
					count-1,
					0,
				)
			}
		}
	}
	fmt.Printf("%d duties: %d lost, %d repeated, %d late; %d other firings; %d events that are not fired\n",
		dutyCount, lostCount, repeatedCount, lateCount, len(firingCounts), missCount)
	return lostCount+repeatedCount+len(firingCounts)+missCount == 0
}
