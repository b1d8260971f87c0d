package handover_test

import (
	"testing"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/knownbug"
	"bifrost.internal/dutyd/test/require"
)

// runKnownBug also runs under the race detector, because a skipped test would not fail.
func runKnownBug(t *testing.T, test func(a, b, c *node)) {
	t.Helper()
	runWithFleet(t, fleetOptions{hasOverlappingCalls: true}, func(_ *testing.T, f *fleet) {
		test(f.nodes[0], f.nodes[1], f.nodes[2])
		f.sleepUntil(nextEpochSlot+4, 0)
		f.collectFirings()
		f.assertComplete(firstCheckedSlot)
	})
}

func TestNewListIsAppliedBeforeTheCommand(t *testing.T) {
	knownbug.ExpectFailure(t, "new-list-precedes-the-handover", "has fired twice")
	runKnownBug(t, func(a, b, _ *node) {
		a.removeFromSource("cluster-1")
		b.addToSource("cluster-1")
		b.pollList()
	})
}

func TestStandbyOfTheOldNodeStillListsTheValidators(t *testing.T) {
	knownbug.ExpectFailure(t, "standby-lists-moved-validators", "has fired twice")
	runKnownBug(t, func(a, b, standby *node) {
		standby.stop()
		standby.source = append(standby.source, a.source...)
		a.moveCluster(a, b, "cluster-1")
		a.stop()
		standby.restartProcess(wipe, "")
	})
}

func TestThirdNodeGetsTheValidatorsOfAPendingRelease(t *testing.T) {
	knownbug.ExpectFailure(t, "third-node-during-a-release", "has fired twice")
	runKnownBug(t, func(a, b, c *node) {
		receipt := getReceipt(a.t, a, b, "cluster-1")
		c.addToSource("cluster-1")
		c.reloadList()
		_, err := b.AcceptValidators(a.t.Context(), receipt)
		require.NoError(a.t, err)
	})
}

func TestCommandIsKilledBetweenItsSteps(t *testing.T) {
	knownbug.ExpectFailure(t, "handover-is-killed", "have not fired")
	runKnownBug(t, func(a, b, _ *node) { getReceipt(a.t, a, b, "cluster-1") })
}

func TestNewNodeRestartsBeforeItsListIsEdited(t *testing.T) {
	knownbug.ExpectFailure(t, "restart-precedes-step-4", "have not fired")
	runKnownBug(t, func(a, b, _ *node) {
		a.removeFromSource("cluster-1")
		_, err := runCommand(a, b, "cluster-1")
		require.NoError(a.t, err)
		b.restartProcess(crash, "")
	})
}

func TestUpstreamsOfTheNewNodeFailAfterTheChecks(t *testing.T) {
	knownbug.ExpectFailure(t, "upstreams-fail-during-a-handover", "have not fired")
	runKnownBug(t, func(a, b, _ *node) {
		// The old node has this epoch's duties, and would have fired them through the outage.
		b.intercept = func(step string) error {
			if step != "before accept" {
				return nil
			}
			now := b.beacon.Now()
			return b.beacon.AddFault(beacontest.Fault{Kind: beacontest.FaultError, Start: now, End: now + time.Minute})
		}
		a.moveCluster(a, b, "cluster-1")
	})
}

func TestDeepReorgFollowsAMove(t *testing.T) {
	knownbug.ExpectFailure(t, "deep-reorg-follows-a-handover", "attestations that the old node would have fired")
	runWithFleet(t, fleetOptions{hasOverlappingCalls: true}, func(t *testing.T, f *fleet) {
		f.moveCluster(f.nodes[0], f.nodes[1], "cluster-1")
		f.sleepUntil(startSlot+6, 0)
		f.injectReorg()
		f.sleepUntil(nextEpochSlot, 0)
		var movedCount, otherCount int
		for firing, event := range f.collectFirings() {
			if firing.dutyType != duty.Attester || event.Slot <= startSlot+6 {
				continue
			}
			if firing.validator/clusterSize == 1 {
				movedCount++
			} else {
				otherCount++
			}
		}
		if otherCount > 0 && movedCount == 0 {
			t.Fatalf("the new node has lost the attestations that the old node would have fired: "+
				"none of the moved validators has attested after the reorg, and %d others have", otherCount)
		}
	})
}

func TestDiskFillsBetweenTheProbeAndTheRemoval(t *testing.T) {
	knownbug.ExpectFailure(t, "disk-fills-during-a-handover", "neither node has the validators")
	runWithFleet(t, fleetOptions{hasOverlappingCalls: true}, func(t *testing.T, f *fleet) {
		a, b := f.nodes[0], f.nodes[1]
		// The aggregations' sync ends after 9.5 s, and the removal follows. Its commit is due 1.5 s later.
		time.AfterFunc(7*time.Second, func() { a.setFaults(`{"sync_latency_ms": 1500}`) })
		time.AfterFunc(10*time.Second, func() { a.setFaults(`{"disk_full": true}`) })
		a.removeFromSource("cluster-1")
		_, err := runCommand(a, b, "cluster-1")
		a.setFaults(`{}`)
		count := a.getScheduler().GetStatus().Validators.Total + b.getScheduler().GetStatus().Validators.Total
		if count != validatorCount {
			t.Fatalf("neither node has the validators after the error %v", err)
		}
	})
}
