package handover_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/handover"
	"bifrost.internal/dutyd/test/require"
)

// firstCheckedSlot follows the fence of the first start.
const firstCheckedSlot = startSlot + 3

func assertErrorContains(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("the error is %v, expected one with %q", err, expected)
	}
}

func TestChainsOfMovesLoseNoDuty(t *testing.T) {
	for name, options := range map[string]fleetOptions{
		"equal clocks":         {},
		"clocks 1 s apart":     {clockOffsetsMS: [3]int{-499, 499, -499}},
		"2 s slots":            {slotDuration: 2 * time.Second},
		"2 s slots, 1 s apart": {slotDuration: 2 * time.Second, clockOffsetsMS: [3]int{-499, 499, -499}},
		"commit lead":          {commitLead: time.Second, clockOffsetsMS: [3]int{499, -499, 0}},
		"Gloas from the next epoch": {clockOffsetsMS: [3]int{-499, 499, 0}, configureBeacon: func(config *beacontest.Config) {
			config.Chain.GloasEpoch, config.Chain.PayloadCommitteeSize = 11, 4
		}},
		"p99 latency of 3 s": {configureBeacon: func(config *beacontest.Config) {
			config.LatencyP50, config.LatencyP99 = 200*time.Millisecond, 3*time.Second
		}},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFleet(t, options, func(t *testing.T, f *fleet) {
				a, b, c := f.nodes[0], f.nodes[1], f.nodes[2]
				f.moveCluster(a, b, "cluster-7") // The new node then has a lock that lacks the next validators.
				for f.getSlot() < nextEpochSlot+4 {
					for _, pair := range [][2]*node{{a, b}, {b, c}, {c, b}, {b, a}} {
						f.sleepUntil(f.getSlot()+2, 0)
						result := f.moveCluster(pair[0], pair[1], "cluster-1")
						expected := handover.Result{
							ValidatorCount: clusterSize,
							FirstSlot:      result.FirstSlot,
							UnlistedCount:  clusterSize,
						}
						if result != expected {
							t.Fatalf("the result is %+v, expected %+v", result, expected)
						}
					}
				}
				f.sleepUntil(nextEpochSlot+33, 0)
				f.assertComplete(firstCheckedSlot)
			})
		})
	}
}

func TestMoveAtEachInstantAroundAnEpochStart(t *testing.T) {
	for offset := time.Duration(0); offset < 36*time.Second; offset += 3900 * time.Millisecond {
		t.Run(offset.String(), func(t *testing.T) {
			runWithFleet(t, fleetOptions{clockOffsetsMS: [3]int{400, -400}}, func(_ *testing.T, f *fleet) {
				f.sleepUntil(nextEpochSlot-2, offset)
				f.moveCluster(f.nodes[0], f.nodes[1], "cluster-1")
				f.sleepUntil(nextEpochSlot+12, 0)
				f.assertComplete(firstCheckedSlot)
			})
		})
	}
}

func TestMovesInALoopLoseNoDuty(t *testing.T) {
	runWithFleet(t, fleetOptions{}, func(_ *testing.T, f *fleet) {
		for cluster := range validatorCount / clusterSize {
			f.moveCluster(f.nodes[0], f.nodes[1], getClusterID(cluster))
		}
		f.sleepUntil(nextEpochSlot+1, 0)
		f.assertComplete(firstCheckedSlot)
	})
}

// Both lists are edited first, and the new one, which has public keys, is reloaded before any lookup.
// One validator is unknown to the chain.
func TestMoveOfASelectionByPublicKey(t *testing.T) {
	runWithFleet(t, fleetOptions{}, func(t *testing.T, f *fleet) {
		a, b := f.nodes[0], f.nodes[1]
		moved := []duty.Validator{{PublicKey: beacontest.GetPublicKey(validatorCount + 1), Cluster: "cluster-0"}}
		a.source = append(a.source, moved...)
		a.reloadList()
		f.sleepUntil(nextEpochSlot+2, 0)
		for index := range duty.ValidatorIndex(clusterSize) {
			moved = append(moved, duty.Validator{PublicKey: beacontest.GetPublicKey(index), Cluster: "cluster-0"})
		}
		a.removeFromSource("cluster-0")
		b.source = moved
		move := handover.Move{From: a, To: b, Selection: duty.Selection{Validators: moved}}
		result, err := move.Run(t.Context())
		require.NoError(t, err)
		if expected := (handover.Result{ValidatorCount: len(moved), FirstSlot: nextEpochSlot + 3}); result != expected {
			t.Fatalf("the result is %+v, expected %+v", result, expected)
		}
		b.reloadList()
		f.sleepUntil(nextEpochSlot+33, 0)
		f.assertComplete(nextEpochSlot)
	})
}

func TestBothNodesStayReadyAndWarnUntilTheListsAgree(t *testing.T) {
	runWithFleet(t, fleetOptions{hasOverlappingCalls: true}, func(t *testing.T, f *fleet) {
		a, b := f.nodes[0], f.nodes[1]
		assertStatus := func(n *node, expectedCount int, expectedWarnings ...duty.WarningKind) {
			t.Helper()
			status := n.getScheduler().GetStatus()
			var warnings []duty.WarningKind
			for _, warning := range status.Warnings {
				warnings = append(warnings, warning.Kind)
			}
			isFenced := slices.ContainsFunc(slices.Collect(n.getScheduler().ListValidators()),
				func(v duty.ValidatorStatus) bool { return v.Fenced })
			if !status.Ready || isFenced || status.Validators.Total != expectedCount ||
				!slices.Equal(warnings, expectedWarnings) {
				t.Fatalf("node %s has reasons %q, fences %t, %d validators and warnings %q, expected %d and %q", n.name,
					status.NotReadyReasons, isFenced, status.Validators.Total, warnings, expectedCount,
					expectedWarnings)
			}
		}
		// The first move must not apply the removal of the second.
		a.removeFromSource("cluster-1")
		a.removeFromSource("cluster-2")
		_, err := runCommand(a, b, "cluster-1")
		require.NoError(t, err)
		time.Sleep(time.Second)
		assertStatus(a, validatorCount-clusterSize, duty.WarningUnlistedValidators)
		assertStatus(b, clusterSize, duty.WarningUnlistedValidators)
		b.addToSource("cluster-1")
		b.reloadList()
		f.moveCluster(a, b, "cluster-2")
		repeatUntil := time.Now().Add(time.Second)
		// The new node fetches the duties meanwhile.
		for ; time.Now().Before(repeatUntil); time.Sleep(10 * time.Millisecond) {
			assertStatus(b, 2*clusterSize)
		}
		assertStatus(a, validatorCount-2*clusterSize)
		f.sleepUntil(nextEpochSlot+1, 0)
		f.assertComplete(firstCheckedSlot)
	})
}

func TestNewNodeKeepsTheHistoryAcrossARestart(t *testing.T) {
	for _, kind := range []fault{crash, reboot} {
		t.Run(string(kind), func(t *testing.T) {
			runWithFleet(t, fleetOptions{}, func(_ *testing.T, f *fleet) {
				f.moveCluster(f.nodes[0], f.nodes[1], "cluster-7")
				f.sleepUntil(startSlot+8, 0)
				f.moveCluster(f.nodes[0], f.nodes[1], "cluster-1")
				f.sleepUntil(startSlot+11, 9*time.Second)
				f.nodes[1].restartProcess(kind, "")
				f.sleepUntil(nextEpochSlot+1, 0)
				f.assertComplete(startSlot + 12)
			})
		})
	}
}

func TestOldNodeWaitsForItsPolledList(t *testing.T) {
	runWithFleet(t, fleetOptions{hasOverlappingCalls: true}, func(t *testing.T, f *fleet) {
		a, b := f.nodes[0], f.nodes[1]
		time.AfterFunc(time.Minute, func() { a.removeFromSource("cluster-1") })
		move := handover.Move{
			From:      a,
			To:        b,
			Selection: duty.Selection{Clusters: []string{"cluster-1"}},
			Wait:      2 * time.Minute,
		}
		_, err := move.Run(context.Background())
		require.NoError(t, err)
		f.sleepUntil(nextEpochSlot+1, 0)
		f.assertComplete(firstCheckedSlot)
	})
}

func TestPollKeepsAcceptedValidatorsUntilTheListHasNamedThem(t *testing.T) {
	runWithFleet(t, fleetOptions{}, func(t *testing.T, f *fleet) {
		a, b := f.nodes[0], f.nodes[1]
		assertPolledCount := func(expected int) {
			t.Helper()
			_, err := b.getScheduler().
				PollValidators(func() ([]duty.Validator, [32]byte, error) { return b.loadSource([32]byte{}) })
			require.NoError(t, err)
			if count := b.getScheduler().GetStatus().Validators.Total; count != expected {
				t.Fatalf("the new node has %d validators after a poll, expected %d", count, expected)
			}
		}
		for _, clusterID := range []string{"cluster-1", "cluster-2"} {
			a.removeFromSource(clusterID)
			_, err := runCommand(a, b, clusterID)
			require.NoError(t, err)
			time.Sleep(time.Second)
		}
		assertPolledCount(2 * clusterSize)
		b.addToSource("cluster-1")
		assertPolledCount(2 * clusterSize)
		f.sleepUntil(nextEpochSlot+1, 0)
		f.assertComplete(firstCheckedSlot)
		b.removeFromSource("cluster-1")
		assertPolledCount(clusterSize)
		b.reloadList()
		assertPolledCount(0)
	})
}

func TestOldNodeKeepsFiringIfTheNewOneStopsDuringTheWait(t *testing.T) {
	runWithFleet(t, fleetOptions{hasOverlappingCalls: true}, func(t *testing.T, f *fleet) {
		a, b := f.nodes[0], f.nodes[1]
		a.removeFromSource("cluster-1")
		time.AfterFunc(2*time.Second, b.stop)
		_, err := runCommand(a, b, "cluster-1")
		assertErrorContains(t, err, "new node: connection reset")
		f.sleepUntil(nextEpochSlot+1, 0)
		f.assertComplete(firstCheckedSlot)
	})
}

func TestLostRequestOrResponseCostsNoDuty(t *testing.T) {
	for _, step := range []string{"before release", "after release", "before accept", "after accept"} {
		t.Run(step, func(t *testing.T) {
			runWithFleet(t, fleetOptions{}, func(_ *testing.T, f *fleet) {
				var once sync.Once
				f.nodes[0].intercept = func(current string) (err error) {
					if current == step {
						once.Do(func() { err = errConnection })
					}
					return err
				}
				f.nodes[1].intercept = f.nodes[0].intercept
				f.moveCluster(f.nodes[0], f.nodes[1], "cluster-1")
				f.sleepUntil(nextEpochSlot+1, 0)
				f.assertComplete(firstCheckedSlot)
			})
		})
	}
}

func TestInterruptionAtAnyStepAfterTheChecksCostsNoDuty(t *testing.T) {
	for _, step := range []string{"after ticket", "before release", "after release", "before accept"} {
		for _, wait := range []time.Duration{0, time.Minute} {
			t.Run(fmt.Sprint(step, " with a wait of ", wait), func(t *testing.T) {
				runWithFleet(t, fleetOptions{hasOverlappingCalls: true}, func(t *testing.T, f *fleet) {
					a, b := f.nodes[0], f.nodes[1]
					ctx, interrupt := context.WithCancel(t.Context())
					defer interrupt()
					a.intercept = func(current string) error {
						if current == step {
							interrupt()
						}
						return nil
					}
					b.intercept = a.intercept
					a.removeFromSource("cluster-1")
					move := handover.Move{From: a, To: b, Wait: wait}
					move.Selection.Clusters = []string{"cluster-1"}
					_, err := move.Run(ctx)
					require.NoError(t, err)
					f.sleepUntil(firstCheckedSlot+4, 0)
					f.assertComplete(firstCheckedSlot)
				})
			})
		}
	}
}

func TestInterruptionBeforeTheEditEndsTheWaitForTheList(t *testing.T) {
	runWithFleet(t, fleetOptions{hasOverlappingCalls: true}, func(t *testing.T, f *fleet) {
		const timeout = 2500 * time.Millisecond
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		move, start := handover.Move{From: f.nodes[0], To: f.nodes[1], Wait: time.Hour}, time.Now()
		move.Selection.Clusters = []string{"cluster-1"}
		_, err := move.Run(ctx)
		assertErrorContains(t, err, "interrupted, and nothing was moved")
		if duration := time.Since(start); duration != timeout {
			t.Errorf("the command has ended after %s, expected %s", duration, timeout)
		}
		f.nodes[0].reloadList()
		f.sleepUntil(firstCheckedSlot+4, 0)
		f.assertComplete(firstCheckedSlot)
	})
}

func TestOutageOfTheNewNodeAfterTheReleaseCostsOnlyItsSlots(t *testing.T) {
	runWithFleet(t, fleetOptions{}, func(t *testing.T, f *fleet) {
		f.nodes[1].intercept = func(step string) error {
			if step == "before accept" && f.getSlot() < firstCheckedSlot+2 {
				return errConnection
			}
			return nil
		}
		result := f.moveCluster(f.nodes[0], f.nodes[1], "cluster-1")
		if result.LostSlotCount != 2 || result.FencedCount != 0 {
			t.Errorf("the result is %+v, expected 2 lost slots and no fence", result)
		}
		f.sleepUntil(nextEpochSlot+1, 0)
		f.assertComplete(result.FirstSlot)
	})
}

func TestInterruptedCommandIsCompletedByTheNextRun(t *testing.T) {
	for name, test := range map[string]struct {
		rerunSlot           duty.Slot
		expectedFencedCount int
	}{"in the same epoch": {startSlot + 8, 0}, "in the next epoch": {nextEpochSlot + 2, clusterSize}} {
		t.Run(name, func(t *testing.T) {
			runWithFleet(t, fleetOptions{}, func(t *testing.T, f *fleet) {
				a, b := f.nodes[0], f.nodes[1]
				b.intercept = func(step string) error {
					if step == "before accept" {
						return errConnection
					}
					return nil
				}
				a.removeFromSource("cluster-1")
				_, err := runCommand(a, b, "cluster-1")
				assertErrorContains(t, err, "run this command again")
				b.intercept = nil
				f.sleepUntil(test.rerunSlot, time.Second)
				result := f.moveCluster(a, b, "cluster-1")
				if result.FirstSlot != test.rerunSlot+1 ||
					result.LostSlotCount != uint64(test.rerunSlot-firstCheckedSlot) ||
					result.FencedCount != test.expectedFencedCount {
					t.Fatalf("the result is %+v, expected the slots until %d to be lost, and %d fenced validators",
						result, test.rerunSlot, test.expectedFencedCount)
				}
				if result, err = runCommand(a, b, "cluster-1"); !errors.Is(err, handover.ErrNothingToMove) {
					t.Fatalf("a third run returns %+v and %v, expected nothing to move", result, err)
				}
				f.sleepUntil(nextEpochSlot+34, 0)
				if test.expectedFencedCount == 0 {
					f.assertComplete(test.rerunSlot + 1)
				}
				f.assertComplete(nextEpochSlot + 32)
			})
		})
	}
}

// getReceipt releases a cluster for a new ticket of to.
func getReceipt(t *testing.T, from, to *node, clusterID string) duty.HandoverReceipt {
	t.Helper()
	ticket, err := to.IssueHandoverTicket(context.Background(), clusterID)
	require.NoError(t, err)
	from.removeFromSource(clusterID)
	receipt, err := from.ReleaseValidators(context.Background(),
		duty.ReleaseRequest{Ticket: ticket, Selection: duty.Selection{Clusters: []string{clusterID}}})
	require.NoError(t, err)
	return receipt
}

func TestOnlyALiveReceiptLiftsTheFence(t *testing.T) {
	runWithFleet(t, fleetOptions{}, func(t *testing.T, f *fleet) {
		a, b, c, ctx := f.nodes[0], f.nodes[1], f.nodes[2], context.Background()
		assertRefused := func(to *node, receipt duty.HandoverReceipt, expected string) {
			t.Helper()
			_, err := to.AcceptValidators(ctx, receipt)
			assertErrorContains(t, err, expected)
		}
		first := getReceipt(t, a, b, "cluster-1")
		assertRefused(c, first, "has not issued")
		otherChain := first
		otherChain.Ticket.GenesisUnixSeconds++
		assertRefused(b, otherChain, "is of genesis")
		_, err := runCommand(a, c, "cluster-1")
		assertErrorContains(t, err, `no validator of cluster "cluster-1" is in use`)
		_, err = b.AcceptValidators(ctx, first)
		require.NoError(t, err)
		b.reloadList() // Its list lacks them.
		_, err = b.AcceptValidators(ctx, first)
		require.NoError(t, err)

		second := getReceipt(t, a, b, "cluster-2")
		f.sleepUntil(second.FirstSlot+1, 0)
		assertRefused(b, second, "has expired")
		a.addToSource("cluster-2")
		request := newReleaseRequest(second.Ticket, "cluster-2")
		_, err = a.ReleaseValidators(ctx, request)
		assertErrorContains(t, err, "still names")
		a.reloadList()
		a.removeFromSource("cluster-2")
		_, err = a.ReleaseValidators(ctx, duty.ReleaseRequest{Ticket: second.Ticket})
		assertErrorContains(t, err, "the selection has") // The release is forgotten.

		third := getReceipt(t, a, b, "cluster-3")
		b.restartProcess(crash, "")
		time.Sleep(time.Second)
		assertRefused(b, third, "has not issued")
		if count := b.getScheduler().GetStatus().Validators.Total; count != 0 {
			t.Fatalf("the new node has %d validators, expected 0", count)
		}
	})
}

func TestOnlyOneOfTwoConcurrentMovesSucceeds(t *testing.T) {
	runWithFleet(t, fleetOptions{hasOverlappingCalls: true}, func(t *testing.T, f *fleet) {
		f.nodes[0].removeFromSource("cluster-1")
		errs := make(chan error)
		for _, to := range f.nodes[1:] {
			go func() {
				_, err := runCommand(f.nodes[0], to, "cluster-1")
				errs <- err
			}()
		}
		if first, second := <-errs, <-errs; (first == nil) == (second == nil) ||
			!errors.Is(errors.Join(first, second), duty.ErrRejected) {
			t.Fatalf("the errors are %v and %v, expected one refusal", first, second)
		}
		f.sleepUntil(nextEpochSlot+1, 0)
		f.assertComplete(firstCheckedSlot)
	})
}

// After the reorg, the old node's set assigns later slots to validators that have attested.
func TestNoAttestationRepeatsAcrossAReorg(t *testing.T) {
	for _, test := range []struct {
		name                  string
		beforeMove, afterMove func(*fleet)
	}{
		{"reorg before the move", (*fleet).injectReorg, func(*fleet) {}},
		{"reorg after the move", func(*fleet) {}, (*fleet).injectReorg},
		{"reorg after a restart of the new node", func(*fleet) {}, func(f *fleet) {
			f.nodes[1].restartProcess(crash, "")
			f.injectReorg()
		}},
		{"reorg after a lost disk of the old node", func(f *fleet) {
			f.nodes[0].restartProcess(wipe, "")
			f.injectReorg()
		}, func(*fleet) {}},
	} {
		t.Run(test.name, func(t *testing.T) {
			runWithFleet(t, fleetOptions{}, func(_ *testing.T, f *fleet) {
				f.sleepUntil(startSlot+12, 0)
				test.beforeMove(f)
				f.sleepUntil(startSlot+14, 0)
				f.moveCluster(f.nodes[0], f.nodes[1], "cluster-1")
				f.sleepUntil(startSlot+16, 0)
				test.afterMove(f)
				f.sleepUntil(nextEpochSlot+8, 0)
				f.assertComplete(nextEpochSlot)
			})
		})
	}
}

func TestRefusedMoveChangesNothing(t *testing.T) {
	for expected, prepare := range map[string]func(a, b *node) (to *node, clusterID string){
		"still names 32 of the validators": func(_, b *node) (*node, string) { return b, "cluster-2" },
		`cluster "cluster-9" is in use`:    func(_, b *node) (*node, string) { return b, "cluster-9" },
		"non-empty cluster IDs":            func(_, b *node) (*node, string) { return b, "" },
		"they are the same node":           func(a, _ *node) (*node, string) { return a, "cluster-1" },
		"new node: it is not ready: history_unknown": func(_, b *node) (*node, string) {
			b.restartProcess(wipe, "")
			return b, "cluster-1"
		},
		"it is a replica of a gateway": func(a, b *node) (*node, string) {
			subscription, err := a.getScheduler().Subscribe(duty.SubscribeOptions{Name: duty.GatewaySubscriber})
			require.NoError(a.t, err)
			a.t.Cleanup(func() { subscription.Close() })
			return b, "cluster-1"
		},
	} {
		t.Run(expected, func(t *testing.T) {
			runWithFleet(t, fleetOptions{}, func(t *testing.T, f *fleet) {
				a := f.nodes[0]
				a.removeFromSource("cluster-1")
				to, clusterID := prepare(a, f.nodes[1])
				f.sleepUntil(startSlot+5, 0)
				_, err := runCommand(a, to, clusterID)
				assertErrorContains(t, err, expected)
				f.sleepUntil(startSlot+10, 0)
				f.assertComplete(startSlot + 5)
			})
		})
	}
}

func TestOldNodeWhoseDiskFillsBeforeTheLastDutyKeepsItsValidators(t *testing.T) {
	runWithFleet(t, fleetOptions{}, func(t *testing.T, f *fleet) {
		a := f.nodes[0]
		time.AfterFunc(time.Second, func() { a.setFaults(`{"disk_full": true}`) })
		a.removeFromSource("cluster-1")
		_, err := runCommand(a, f.nodes[1], "cluster-1")
		assertErrorContains(t, err, "no instant without outstanding duties")
		a.assertValidatorCount(validatorCount)
	})
}

func TestOldNodeWithoutAnIdleInstantKeepsItsValidators(t *testing.T) {
	for name, options := range map[string]fleetOptions{
		"full disk": {}, "long commit lead": {commitLead: 11 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFleet(t, options, func(t *testing.T, f *fleet) {
				a := f.nodes[0]
				a.setFaults(fmt.Sprintf(`{"disk_full": %t}`, options.commitLead == 0))
				a.removeFromSource("cluster-1")
				_, err := runCommand(a, f.nodes[1], "cluster-1")
				assertErrorContains(t, err, map[string]string{
					"full disk": "its disk cannot store the removal", "long commit lead": "no instant without outstanding duties",
				}[name])
				if count := a.getScheduler().GetStatus().Validators.Total; count != validatorCount {
					t.Fatalf("the old node has %d validators, expected %d", count, validatorCount)
				}
			})
		})
	}
}
