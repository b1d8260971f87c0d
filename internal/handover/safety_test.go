package handover_test

import (
	"context"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/require"
)

// Each test runs a counterexample of experiments/handovermodel, and test/mutation removes the rule that prevents it.

func TestReleaseIsNotAnsweredUntilItIsStored(t *testing.T) {
	runWithFleet(t, fleetOptions{}, func(t *testing.T, f *fleet) {
		a, b := f.nodes[0], f.nodes[1]
		time.AfterFunc(7*time.Second, func() { a.setFaults(`{"sync_latency_ms": 1500}`) })
		start := time.Now()
		getReceipt(t, a, b, "cluster-1")
		// The aggregations' sync ends after 9.5 s. The list and the commit that names it each take another.
		if elapsed := time.Since(start); elapsed < 12500*time.Millisecond {
			t.Fatalf("the answer precedes the commit: it came after %s", elapsed)
		}
		a.setFaults(`{}`)
		time.Sleep(time.Minute)
	})
}

func TestReplayedReceiptAddsNothing(t *testing.T) {
	runWithFleet(t, fleetOptions{}, func(t *testing.T, f *fleet) {
		a, b, c := f.nodes[0], f.nodes[1], f.nodes[2]
		receipt := getReceipt(t, a, b, "cluster-1")
		_, err := b.AcceptValidators(context.Background(), receipt)
		require.NoError(t, err)
		b.reloadList()
		c.addToSource("cluster-1")
		c.reloadList()
		_, err = b.AcceptValidators(context.Background(), receipt)
		require.NoError(t, err)
		f.sleepUntil(nextEpochSlot+4, 0)
		f.assertComplete(nextEpochSlot)
	})
}

// Between the release and its repetition, the operator gives the validators to a third node, and takes them away again.
func TestRepeatedAnswerCoversWhatAThirdNodeHasFired(t *testing.T) {
	for name, endSlot := range map[string]duty.Slot{
		"in the same epoch": startSlot + 12, "in the next epoch": nextEpochSlot + 6,
	} {
		t.Run(name, func(t *testing.T) {
			runWithFleet(t, fleetOptions{}, func(t *testing.T, f *fleet) {
				a, b, c := f.nodes[0], f.nodes[1], f.nodes[2]
				request := newReleaseRequest(getReceipt(t, a, b, "cluster-1").Ticket, "cluster-1")
				f.sleepUntil(startSlot+6, 0)
				c.addToSource("cluster-1")
				c.reloadList()
				f.sleepUntil(endSlot, 9*time.Second)
				c.removeFromSource("cluster-1")
				c.reloadList()
				receipt, err := a.ReleaseValidators(context.Background(), request)
				require.NoError(t, err)
				if endSlot > nextEpochSlot && len(receipt.Unfenced) > 0 {
					t.Fatalf("the receipt permits %d attestations of the next epoch", len(receipt.Unfenced))
				}
				_, err = b.AcceptValidators(context.Background(), receipt)
				require.NoError(t, err)
				f.sleepUntil(nextEpochSlot+34, 0)
				f.assertComplete(nextEpochSlot + 32)
			})
		})
	}
}

// The restored backup has the lock, and lacks the attestations that followed it.
func TestRestoredOldNodePassesOnItsLock(t *testing.T) {
	runWithFleet(t, fleetOptions{}, func(_ *testing.T, f *fleet) {
		a, b := f.nodes[0], f.nodes[1]
		backup := a.takeBackup()
		f.sleepUntil(startSlot+14, 9*time.Second)
		a.restartProcess(restore, backup)
		f.injectReorg()
		f.sleepUntil(startSlot+16, 0)
		f.moveCluster(a, b, "cluster-1")
		f.sleepUntil(nextEpochSlot+4, 0)
		f.assertComplete(nextEpochSlot)
	})
}

// The new node had no validator, and so has no lock of its own that would block the new root.
func TestNewNodeAttestsOnlyUnderTheReceiptsRoot(t *testing.T) {
	runWithFleet(t, fleetOptions{}, func(t *testing.T, f *fleet) {
		f.sleepUntil(startSlot+14, 0)
		receipt := getReceipt(t, f.nodes[0], f.nodes[1], "cluster-1")
		f.injectReorg()
		time.Sleep(time.Second)
		_, err := f.nodes[1].AcceptValidators(context.Background(), receipt)
		require.NoError(t, err)
		f.sleepUntil(nextEpochSlot+4, 0)
		f.assertComplete(nextEpochSlot)
	})
}

func TestNewNodeReportsNoMissOfTheOldNodesSlotsAfterADowntime(t *testing.T) {
	runWithFleet(t, fleetOptions{}, func(t *testing.T, f *fleet) {
		a, b := f.nodes[0], f.nodes[1]
		f.sleepUntil(startSlot+12, 0)
		firstSlot := f.moveCluster(a, b, "cluster-1").FirstSlot
		time.Sleep(time.Second)
		b.restartProcess(crash, "")
		f.sleepUntil(nextEpochSlot+1, 0)
		f.assertComplete(firstSlot - 1)
		replay, err := b.getScheduler().
			Subscribe(duty.SubscribeOptions{FromSlot: new(firstCheckedSlot), ToSlot: new(nextEpochSlot)})
		require.NoError(t, err)
		defer replay.Close()
		for event, err := replay.Next(t.Context()); err == nil; event, err = replay.Next(t.Context()) {
			if event.Kind == duty.DutyEvent && event.Status == duty.Missed {
				t.Fatalf("%s of slot %d is missed (%s) for %v", event.Type, event.Slot, event.Reason, event.Validators)
			}
		}
	})
}
