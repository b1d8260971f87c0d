package handover_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/handover"
	"bifrost.internal/dutyd/test/require"
)

func newWaitingMove(from, to *node) handover.Move {
	selection := duty.Selection{Clusters: []string{"cluster-1"}}
	return handover.Move{From: from, To: to, Selection: selection, Wait: 10 * time.Minute}
}

// addAndRemove leaves n with the fence of an addition, and without the cluster.
func (n *node) addAndRemove(clusterID string) {
	n.addToSource(clusterID)
	n.reloadList()
	n.removeFromSource(clusterID)
	n.reloadList()
}

func TestNewNodeWithAFenceOfTheValidatorsIsRefused(t *testing.T) {
	runWithFleet(t, fleetOptions{}, func(t *testing.T, f *fleet) {
		a, b := f.nodes[0], f.nodes[1]
		b.addAndRemove("cluster-1")
		f.sleepUntil(startSlot+6, 0)
		a.removeFromSource("cluster-1")
		_, err := runCommand(a, b, "cluster-1")
		assertErrorContains(t, err, "a fence of this node blocks 32 of the validators")
		f.moveCluster(a, b, "cluster-2")
		f.sleepUntil(nextEpochSlot, 0)
		f.moveCluster(a, b, "cluster-1")
		f.sleepUntil(nextEpochSlot+33, 0)
		f.assertComplete(startSlot + 6)
	})
}

func TestNewNodeWhoseUpstreamSendsOnlyEventsIsRefused(t *testing.T) {
	for _, kind := range []beacontest.FaultKind{beacontest.FaultError, beacontest.FaultHang} {
		t.Run(fmt.Sprint(kind), func(t *testing.T) {
			runWithFleet(t, fleetOptions{}, func(t *testing.T, f *fleet) {
				a, b := f.nodes[0], f.nodes[1]
				fault := beacontest.Fault{Kind: kind, Start: f.beacon.Now(), Endpoint: beacontest.EndpointAttester}
				require.NoError(t, f.beacon.AddFault(fault))
				f.sleepUntil(startSlot+6, 0)
				a.removeFromSource("cluster-1")
				_, err := runCommand(a, b, "cluster-1")
				assertErrorContains(t, err, "none of its beacon nodes has served a duty")
				f.sleepUntil(startSlot+10, 0)
				f.assertComplete(startSlot + 3)
			})
		})
	}
}

func TestResultCountsAFenceThatArisesAfterTheCheck(t *testing.T) {
	for name, addFence := range map[string]func(*fleet){
		"addition": func(f *fleet) { f.nodes[1].addAndRemove("cluster-1") },
		"reorg": func(f *fleet) {
			f.injectReorg()
			time.Sleep(time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFleet(t, fleetOptions{}, func(t *testing.T, f *fleet) {
				a, b := f.nodes[0], f.nodes[1]
				f.moveCluster(a, b, "cluster-7")
				f.sleepUntil(startSlot+6, 0)
				b.intercept = func(step string) error {
					if step == "before accept" {
						addFence(f)
					}
					return nil
				}
				if result := f.moveCluster(a, b, "cluster-1"); result.FencedCount != clusterSize {
					t.Errorf("the result is %+v, expected %d fenced validators", result, clusterSize)
				}
			})
		})
	}
}

func TestSecondRunContinuesAMoveOfAClusterThatTheNewNodeHasInPart(t *testing.T) {
	runWithFleet(t, fleetOptions{}, func(t *testing.T, f *fleet) {
		a, b := f.nodes[0], f.nodes[1]
		trial := a.source[:1]
		a.source = a.source[1:]
		move := handover.Move{From: a, To: b, Selection: duty.Selection{Validators: trial}}
		_, err := move.Run(t.Context())
		require.NoError(t, err)
		b.intercept = func(step string) error {
			if step == "before accept" {
				return duty.ErrRejected // The command ends at once, as after a kill.
			}
			return nil
		}
		a.removeFromSource("cluster-0")
		_, err = runCommand(a, b, "cluster-0")
		assertErrorContains(t, err, "run this command again")
		b.intercept = nil
		if result := f.moveCluster(a, b, "cluster-0"); result.ValidatorCount != clusterSize-1 {
			t.Errorf("the result is %+v, expected %d validators", result, clusterSize-1)
		}
		f.sleepUntil(nextEpochSlot+1, 0)
		f.assertComplete(firstCheckedSlot)
	})
}

func TestWaitOutlastsOutagesOfTheListAndOfTheNewNode(t *testing.T) {
	runWithFleet(t, fleetOptions{hasOverlappingCalls: true}, func(t *testing.T, f *fleet) {
		a, b, start := f.nodes[0], f.nodes[1], time.Now()
		b.intercept = func(string) error {
			if elapsed := time.Since(start); elapsed > time.Minute && elapsed%time.Minute < 3*time.Second {
				return errConnection
			}
			return nil
		}
		time.AfterFunc(10*time.Second, func() { a.setSourceError(errors.New("status 503")) })
		time.AfterFunc(150*time.Second, func() {
			a.removeFromSource("cluster-1")
			a.setSourceError(nil)
		})
		move := newWaitingMove(a, b)
		_, err := move.Run(t.Context())
		require.NoError(t, err)
		f.sleepUntil(nextEpochSlot+1, 0)
		f.assertComplete(firstCheckedSlot)
	})
}

func TestRetriesOutlastAnUnreachableNewNodeAndAnUnreadableList(t *testing.T) {
	runWithFleet(t, fleetOptions{hasOverlappingCalls: true}, func(t *testing.T, f *fleet) {
		a, b := f.nodes[0], f.nodes[1]
		isReleased := false
		a.intercept = func(step string) error {
			if step == "before release" && isReleased {
				a.setSourceError(errors.New("status 503"))
				time.Sleep(1200 * time.Millisecond)
			}
			isReleased = isReleased || step == "after release"
			return nil
		}
		var outageEnd time.Time
		b.intercept = func(step string) error {
			if step == "before accept" && outageEnd.IsZero() {
				outageEnd = time.Now().Add(5 * time.Second)
			}
			if time.Now().Before(outageEnd) {
				return errConnection
			}
			return nil
		}
		result := f.moveCluster(a, b, "cluster-1")
		f.sleepUntil(nextEpochSlot+1, 0)
		f.assertComplete(result.FirstSlot)
		if result.LostSlotCount != 1 {
			t.Errorf("the result is %+v, expected one lost slot", result)
		}
	})
}

func TestPollReleasesTheValidatorsOfAKilledCommand(t *testing.T) {
	runWithFleet(t, fleetOptions{hasOverlappingCalls: true}, func(t *testing.T, f *fleet) {
		a, b := f.nodes[0], f.nodes[1]
		ticket, err := b.IssueHandoverTicket(t.Context(), "move")
		require.NoError(t, err)
		request := newReleaseRequest(ticket, "cluster-1")
		request.WaitSeconds = 600
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		time.AfterFunc(3*time.Second, func() { a.removeFromSource("cluster-1") })
		if _, err := a.ReleaseValidators(ctx, request); err == nil {
			t.Fatal("the release has preceded the slot's last duty")
		}
		a.pollList()
		a.assertValidatorCount(validatorCount - clusterSize)
		receipt, err := a.ReleaseValidators(t.Context(), request)
		require.NoError(t, err)
		_, err = b.AcceptValidators(t.Context(), receipt)
		require.NoError(t, err)
		f.sleepUntil(nextEpochSlot+1, 0)
		f.assertComplete(firstCheckedSlot)
	})
}

func TestMoveWhoseReceiptWouldBeLateOrRefusedChangesNothing(t *testing.T) {
	const largeCount = 1024
	for expected, intercept := range map[string]func(step string) error{
		"the transfer of 1024 validators takes 16.02s": func(step string) error {
			if step == "before check" || step == "before accept" {
				time.Sleep(16 * time.Second)
			}
			return nil
		},
		"it cannot accept the 1024 validators": func(step string) error {
			if step == "before check" || step == "before accept" {
				return duty.ErrRejected
			}
			return nil
		},
	} {
		t.Run(expected, func(t *testing.T) {
			runWithFleet(t, fleetOptions{}, func(t *testing.T, f *fleet) {
				a, b := f.nodes[0], f.nodes[1]
				for index := range duty.ValidatorIndex(largeCount - clusterSize) {
					publicKey := beacontest.GetPublicKey(validatorCount + index)
					a.source = append(a.source, duty.Validator{PublicKey: publicKey, Cluster: "cluster-1"})
				}
				a.reloadList()
				f.sleepUntil(startSlot+6, 0)
				a.removeFromSource("cluster-1")
				b.intercept = intercept
				_, err := runCommand(a, b, "cluster-1")
				assertErrorContains(t, err, expected)
				f.sleepUntil(startSlot+12, 0)
				f.assertComplete(startSlot + 6)
			})
		})
	}
}

func TestWaitDoesNotTakeAnIncompleteListForTheEdit(t *testing.T) {
	for name, test := range map[string]struct {
		listedCount int
		duration    time.Duration
	}{"file that is being written": {200, 500 * time.Millisecond}, "signer that is loading": {5, 20 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			runWithFleet(t, fleetOptions{hasOverlappingCalls: true}, func(t *testing.T, f *fleet) {
				a := f.nodes[0]
				setSource := func(validators []duty.Validator) {
					a.stateMutex.Lock()
					defer a.stateMutex.Unlock()
					a.source = validators
				}
				complete := a.source
				time.AfterFunc(1900*time.Millisecond, func() { setSource(complete[:test.listedCount]) })
				time.AfterFunc(1900*time.Millisecond+test.duration, func() { setSource(complete) })
				move := handover.Move{From: a, To: f.nodes[1], Wait: time.Minute}
				move.Selection.Clusters = []string{"cluster-7"}
				_, err := move.Run(t.Context())
				assertErrorContains(t, err, "still names")
			})
		})
	}
}

func TestStep4DoesNotDependOnTheLookup(t *testing.T) {
	runWithFleet(t, fleetOptions{}, func(t *testing.T, f *fleet) {
		a, b := f.nodes[0], f.nodes[1]
		b.intercept = func(step string) error {
			if step != "before accept" {
				return nil
			}
			now := f.beacon.Now()
			return f.beacon.AddFault(beacontest.Fault{Kind: beacontest.FaultCutOff, Start: now, End: now + 30*time.Second})
		}
		a.removeFromSource("cluster-1")
		_, err := runCommand(a, b, "cluster-1")
		require.NoError(t, err)
		for index := range duty.ValidatorIndex(clusterSize) {
			publicKey := beacontest.GetPublicKey(clusterSize + index)
			b.source = append(b.source, duty.Validator{PublicKey: publicKey, Cluster: "cluster-1"})
		}
		b.reloadList()
		f.sleepUntil(startSlot+10, 0)
		b.reloadList()
		f.sleepUntil(nextEpochSlot+1, 0)
		f.assertComplete(startSlot + 9)
	})
}

func TestEmptyNewNodeIsAcceptedAroundAnEpochStartAndAfterItsStart(t *testing.T) {
	for offset := 11 * time.Second; offset <= 13*time.Second; offset += 400 * time.Millisecond {
		for _, clockOffsetMS := range []int{-499, 499} {
			t.Run(fmt.Sprint(offset, " ", clockOffsetMS), func(t *testing.T) {
				options := fleetOptions{clockOffsetsMS: [3]int{clockOffsetMS, -clockOffsetMS}}
				runWithFleet(t, options, func(_ *testing.T, f *fleet) {
					f.sleepUntil(nextEpochSlot-1, offset)
					f.moveCluster(f.nodes[0], f.nodes[1], "cluster-1")
				})
			})
		}
	}
	t.Run("start", func(t *testing.T) {
		runWithFleet(t, fleetOptions{}, func(_ *testing.T, f *fleet) {
			f.nodes[1].restartProcess(crash, "")
			time.Sleep(5 * time.Millisecond) // An upstream's first answer takes longer.
			f.moveCluster(f.nodes[0], f.nodes[1], "cluster-1")
		})
	})
}
