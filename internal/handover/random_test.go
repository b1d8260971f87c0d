package handover_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
)

var (
	seedCount = flag.Int("seeds", 6, "number of random chains of moves")
	firstSeed = flag.Int("first-seed", 1, "seed of the first random chain of moves")
)

var (
	faults = []fault{crash, reboot, wipe, restore}
	steps  = []string{
		"before ticket",
		"after ticket",
		"before release",
		"after release",
		"before accept",
		"after accept",
	}
)

// finishMove is what the manual says after an error: run the command again, and otherwise use the lists alone.
func (f *fleet) finishMove(from, to *node, clusterID string) {
	if _, err := runCommand(from, to, clusterID); err != nil {
		from.reloadList()
	}
	to.addToSource(clusterID)
	to.reloadList()
}

// injectAt calls restart the first time that a command reaches step. With isCommandKilled, no request arrives after
// that.
func (f *fleet) injectAt(step string, restart func(), isCommandKilled bool) (remove func()) {
	hasFired := false
	for _, n := range f.nodes {
		n.intercept = func(current string) error {
			f.mutex.Lock()
			isFirst := current == step && !hasFired
			hasFired = hasFired || isFirst
			isKilled := hasFired && isCommandKilled
			f.mutex.Unlock()
			if isFirst {
				restart()
			}
			if isKilled {
				return errConnection
			}
			return nil
		}
	}
	return func() {
		for _, n := range f.nodes {
			n.intercept = nil
		}
	}
}

// The reorg would let a node without the history attest again.
func TestFaultAtEachStepRepeatsNoDuty(t *testing.T) {
	for _, step := range steps {
		for _, kind := range faults {
			for failedNode := range 2 {
				t.Run(fmt.Sprintf("%s of node %d %s", kind, failedNode, step), func(t *testing.T) {
					runWithFleet(t, fleetOptions{slotDuration: 4 * time.Second}, func(_ *testing.T, f *fleet) {
						a, b := f.nodes[0], f.nodes[1]
						backup := f.nodes[failedNode].takeBackup()
						f.sleepUntil(startSlot+12, 0)
						a.removeFromSource("cluster-1")
						removeFault := f.injectAt(step, func() { f.nodes[failedNode].restartProcess(kind, backup) }, false)
						_, _ = runCommand(a, b, "cluster-1") // finishMove completes a failed run.
						removeFault()
						f.finishMove(a, b, "cluster-1")
						f.sleepUntil(startSlot+18, 0)
						f.injectReorg()
						f.sleepUntil(nextEpochSlot+4, 0)
						f.assertComplete(nextEpochSlot)
					})
				})
			}
		}
	}
}

func TestRandomChainsOfMovesRepeatNoDuty(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(uint64(seed), 0))
			options := fleetOptions{
				slotDuration: 4 * time.Second,
				commitLead:   time.Duration(random.IntN(2)) * time.Second,
			}
			for index := range options.clockOffsetsMS {
				options.clockOffsetsMS[index] = random.IntN(999) - 499
			}
			runWithFleet(t, options, func(t *testing.T, f *fleet) { f.runRandomMoves(t, random, seed%3 != 0) })
		})
	}
}

// runRandomMoves moves three clusters for two epochs. Without faults no duty may be lost, and with them none after they
// end.
func (f *fleet) runRandomMoves(t *testing.T, random *rand.Rand, hasFaults bool) {
	owners, backups := []*node{f.nodes[0], f.nodes[0], f.nodes[0]}, map[*node]string{}
	for _, n := range f.nodes {
		backups[n] = n.takeBackup()
	}
	moveCount := 0
	for f.getSlot() < nextEpochSlot+28 {
		time.Sleep(time.Duration(random.Int64N(int64(6 * time.Second))))
		cluster, failedNode, kind := random.IntN(len(owners)), f.nodes[random.IntN(3)], faults[random.IntN(len(faults))]
		from, clusterID := owners[cluster], getClusterID(cluster)
		to := f.nodes[(slices.Index(f.nodes[:], from)+1+random.IntN(2))%3]
		restart, removeFault := func() { failedNode.restartProcess(kind, backups[failedNode]) }, func() {}
		switch event := random.IntN(16); {
		case !hasFaults:
		case event == 0:
			f.injectReorg()
		case event == 1:
			restart()
		case event == 2:
			removeFault = f.injectAt(steps[random.IntN(len(steps))], restart, false)
		case event == 3:
			removeFault = f.injectAt(steps[random.IntN(len(steps))], func() {}, true)
		case event < 10:
			backups[failedNode] = failedNode.takeBackup()
		}
		from.removeFromSource(clusterID)
		result, err := runCommand(from, to, clusterID)
		removeFault()
		if err != nil && !hasFaults {
			t.Fatalf("move %s from %s to %s: %v", clusterID, from.name, to.name, err)
		}
		if err == nil && result.FencedCount == 0 {
			moveCount++
		}
		f.finishMove(from, to, clusterID)
		owners[cluster] = to
	}
	firstSlot := firstCheckedSlot
	if hasFaults {
		firstSlot = (f.getSlot()+2)/32*32 + 32
	}
	f.sleepUntil(max(firstSlot, f.getSlot())+duty.Slot(8), 0)
	f.assertComplete(firstSlot)
	t.Logf("%d moves without a fence, %d fired duties", moveCount, len(f.collectFirings()))
}
