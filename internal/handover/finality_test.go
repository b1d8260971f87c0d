package handover_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/scheduler"
	"bifrost.internal/dutyd/test/require"
)

func (n *node) assertListUnavailable(isExpected bool) {
	n.t.Helper()
	status := n.getScheduler().GetStatus()
	if strings.Contains(strings.Join(status.NotReadyReasons, ";"), "list_unavailable") != isExpected {
		n.t.Fatalf(
			"node %s has the reasons %q, expected list_unavailable to be %t",
			n.name,
			status.NotReadyReasons,
			isExpected,
		)
	}
}

func TestStoredListDoesNotFireAfterItsValidatorsCanHaveMoved(t *testing.T) {
	for name, moveCluster := range map[string]func(a, b *node){
		"downtime": func(a, b *node) {
			a.stop()
			a.removeFromSource("cluster-1")
			b.addToSource("cluster-1")
			b.reloadList()
			time.Sleep(2 * time.Second)
		},
		"unstored removal": func(a, b *node) {
			a.setFaults(`{"sync_error": true}`)
			a.removeFromSource("cluster-1")
			a.reloadList()
			b.addToSource("cluster-1")
			b.reloadList()
			a.stop()
			a.setFaults(`{}`)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFleet(t, fleetOptions{}, func(t *testing.T, f *fleet) {
				a, b := f.nodes[0], f.nodes[1]
				moveCluster(a, b)
				a.setSourceError(scheduler.ErrListUnavailable)
				a.startProcess()
				f.sleepUntil(startSlot+8, 0)
				a.assertListUnavailable(true)
				a.restartProcess(crash, "") // This one has no downtime.
				f.sleepUntil(nextEpochSlot+4, 9*time.Second)
				a.assertListUnavailable(true)
				if slot := a.getScheduler().GetStatus().Slot; slot != nextEpochSlot+4 {
					t.Errorf("the node is in slot %d, expected %d", slot, nextEpochSlot+4)
				}
				a.setSourceError(nil)
				a.pollList()
				f.sleepUntil(nextEpochSlot+34, 0)
				a.assertListUnavailable(false)
				f.assertComplete(nextEpochSlot + 32)
			})
		})
	}
}

func TestConfirmedListFiresFromTheNextSlots(t *testing.T) {
	for _, kind := range []fault{crash, reboot} {
		t.Run(string(kind), func(t *testing.T) {
			runWithFleet(t, fleetOptions{}, func(_ *testing.T, f *fleet) {
				a := f.nodes[0]
				a.stop()
				time.Sleep(2 * time.Second)
				a.setSourceError(scheduler.ErrListUnavailable)
				a.restartProcess(kind, "")
				f.sleepUntil(startSlot+6, 5*time.Second)
				a.setSourceError(nil)
				a.pollList()
				f.sleepUntil(nextEpochSlot+1, 0)
				f.assertComplete(startSlot + 7)
			})
		})
	}
}

func TestStartWithoutADowntimeFiresTheStoredListOfAHandover(t *testing.T) {
	runWithFleet(t, fleetOptions{}, func(_ *testing.T, f *fleet) {
		a := f.nodes[0]
		f.moveCluster(a, f.nodes[1], "cluster-1")
		f.sleepUntil(startSlot+6, 9*time.Second)
		a.setSourceError(scheduler.ErrListUnavailable)
		a.restartProcess(crash, "")
		f.sleepUntil(nextEpochSlot+1, 0)
		f.assertComplete(firstCheckedSlot)
	})
}

func TestStartWithoutAnyListAnswersUnresolved(t *testing.T) {
	runWithFleet(t, fleetOptions{}, func(t *testing.T, f *fleet) {
		a := f.nodes[0]
		a.setSourceError(scheduler.ErrListUnavailable)
		a.restartProcess(wipe, "")
		f.sleepUntil(startSlot+6, 0)
		a.assertListUnavailable(true)
		if result := a.getScheduler().QueryDuty(duty.Attester, startSlot+7, 1); result.Status != duty.Unresolved {
			t.Errorf("the query returns %s, expected unresolved", result.Status)
		}
		a.setSourceError(nil)
		a.pollList()
		f.sleepUntil(nextEpochSlot+2, 0)
		if result := a.getScheduler().QueryDuty(duty.Attester, nextEpochSlot+3, 1); result.Status == duty.Unresolved {
			t.Errorf("the query is unresolved (%s) after the poll", result.Reason)
		}
		f.assertComplete(nextEpochSlot)
	})
}

func TestRestartOnceTheStatusShowsAStoredListKeepsMovedValidators(t *testing.T) {
	runWithFleet(t, fleetOptions{}, func(_ *testing.T, f *fleet) {
		a, b := f.nodes[0], f.nodes[1]
		for _, pair := range [][2]*node{{a, b}, {b, a}} {
			from, to := pair[0], pair[1]
			to.setFaults(`{"sync_latency_ms": 300}`)
			f.moveCluster(from, to, "cluster-1")
			for to.getScheduler().GetStatus().Store.HasUnsavedList {
				time.Sleep(10 * time.Millisecond)
			}
			to.restartProcess(crash, "")
			to.setFaults(`{}`)
			firstSlot := f.getSlot() + 2
			f.sleepUntil(firstSlot+4, 0)
			f.assertComplete(firstSlot)
		}
	})
}

func TestReleasedValidatorsReturnOnlyByAReloadOrAHandover(t *testing.T) {
	runWithFleet(t, fleetOptions{}, func(t *testing.T, f *fleet) {
		a, b := f.nodes[0], f.nodes[1]
		assertState := func(expectedCount int, isWarningExpected bool) {
			t.Helper()
			time.Sleep(time.Second)
			a.assertValidatorCount(expectedCount)
			warnings := a.getScheduler().GetStatus().Warnings
			isReleased := func(warning duty.Warning) bool { return warning.Kind == duty.WarningReleasedValidators }
			if slices.ContainsFunc(warnings, isReleased) != isWarningExpected {
				t.Fatalf("the warnings are %v, expected released_validators to be %t", warnings, isWarningExpected)
			}
		}
		f.moveCluster(a, b, "cluster-0")
		f.moveCluster(a, b, "cluster-1")
		a.addToSource("cluster-0") // A cache returns the earlier list.
		a.addToSource("cluster-1")
		a.pollList()
		assertState(validatorCount-2*clusterSize, true)
		for _, kind := range []fault{crash, reboot} {
			a.restartProcess(kind, "")
			assertState(validatorCount-2*clusterSize, true)
		}
		f.sleepUntil(nextEpochSlot+2, 0)
		f.assertComplete(nextEpochSlot)

		a.removeFromSource("cluster-0")
		a.removeFromSource("cluster-1")
		a.pollList()
		assertState(validatorCount-2*clusterSize, false)
		f.moveCluster(b, a, "cluster-0")
		b.removeFromSource("cluster-1")
		b.reloadList()
		a.addToSource("cluster-1")
		a.reloadList()
		assertState(validatorCount, false)

		// They have returned, so polls can remove and add them, also across a restart.
		a.removeFromSource("cluster-0")
		a.removeFromSource("cluster-1")
		a.pollList()
		a.addToSource("cluster-0")
		a.pollList()
		assertState(validatorCount-clusterSize, false)
		a.addToSource("cluster-1")
		a.restartProcess(crash, "")
		assertState(validatorCount, false)
	})
}

func TestAcceptanceEndsTheReleaseOfBothNames(t *testing.T) {
	runWithFleet(t, fleetOptions{}, func(t *testing.T, f *fleet) {
		a, b := f.nodes[0], f.nodes[1]
		f.moveCluster(a, b, "cluster-0")
		b.removeFromSource("cluster-0")
		_, err := runCommand(b, a, "cluster-0")
		require.NoError(t, err)
		a.restartProcess(crash, "") // The list lacks the validators, so this removes them.
		for index := range duty.ValidatorIndex(clusterSize) {
			a.source = append(a.source, duty.Validator{PublicKey: beacontest.GetPublicKey(index), Cluster: "cluster-0"})
		}
		a.pollList()
		a.assertValidatorCount(validatorCount)
	})
}

func TestRemovalAfterAnAbortedCommandIsNoRelease(t *testing.T) {
	runWithFleet(t, fleetOptions{hasOverlappingCalls: true}, func(t *testing.T, f *fleet) {
		a := f.nodes[0]
		ctx, cancel := context.WithTimeout(t.Context(), 2500*time.Millisecond)
		defer cancel()
		move := newWaitingMove(a, f.nodes[1])
		_, err := move.Run(ctx)
		assertErrorContains(t, err, "interrupted, and nothing was moved")
		a.removeFromSource("cluster-1")
		a.pollList()
		a.addToSource("cluster-1")
		a.pollList()
		a.assertValidatorCount(validatorCount)
	})
}

func TestReleaseDoesNotAnswerALaterMoveOfItsCluster(t *testing.T) {
	runWithFleet(t, fleetOptions{}, func(t *testing.T, f *fleet) {
		a, b := f.nodes[0], f.nodes[1]
		request := newReleaseRequest(getReceipt(t, a, b, "cluster-1").Ticket, "cluster-1")
		_, err := a.ReleaseValidators(t.Context(), newReleaseRequest(request.Ticket, "cluster-2"))
		assertErrorContains(t, err, "another selection")

		a.source[0].Cluster = "cluster-1"
		a.reloadList()
		a.removeFromSource("cluster-1")
		_, err = a.ReleaseValidators(t.Context(), request)
		assertErrorContains(t, err, "another selection")
		f.sleepUntil(startSlot+8, 0)
		receipt, err := a.ReleaseValidators(t.Context(), request)
		require.NoError(t, err)
		if len(receipt.Validators) != 1 || *receipt.Validators[0].Index != 0 {
			t.Errorf("the receipt has %d validators, expected only validator 0", len(receipt.Validators))
		}
	})
}

func TestReleaseExpiresAfterAnEpoch(t *testing.T) {
	runWithFleet(t, fleetOptions{}, func(t *testing.T, f *fleet) {
		a := f.nodes[0]
		receipt := getReceipt(t, a, f.nodes[1], "cluster-1")
		f.sleepUntil(receipt.EndSlot+32, 0)
		_, err := a.ReleaseValidators(t.Context(), newReleaseRequest(receipt.Ticket, "cluster-1"))
		assertErrorContains(t, err, "no release is pending")
	})
}

// The handover model found this sequence.
func TestReleaseThatAStartCompletesIsFinal(t *testing.T) {
	runWithFleet(t, fleetOptions{hasOverlappingCalls: true}, func(t *testing.T, f *fleet) {
		a := f.nodes[0]
		a.removeFromSource("cluster-1")
		time.AfterFunc(2*time.Second, func() { f.nodes[1].stop() })
		if _, err := runCommand(a, f.nodes[1], "cluster-1"); err == nil {
			t.Fatal("the move to a stopped node has succeeded")
		}
		a.restartProcess(crash, "")
		a.addToSource("cluster-1")
		a.pollList()
		a.assertValidatorCount(validatorCount - clusterSize)
	})
}
