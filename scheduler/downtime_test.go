package scheduler_test

import (
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/store"
	"bifrost.internal/dutyd/scheduler"
	"bifrost.internal/dutyd/test/require"
)

// readDuties returns the sorted validators of the stored events of a type and slot, and whether an event has none.
func (f *fixture) readDuties(dutyType duty.Type, slot duty.Slot) (recorded []duty.ValidatorIndex, isUnknown bool) {
	for event, err := range store.ReadRecords(f.config.DataDir, store.Filter{Slot: &slot, Type: &dutyType}) {
		require.NoError(f.t, err)
		recorded = append(recorded, event.Validators...)
		isUnknown = isUnknown || len(event.Validators) == 0
	}
	slices.Sort(recorded)
	return recorded, isUnknown
}

// assertStoredDuties requires the canonical duties of a type and slot, or with isUnknown only an event without
// validators.
func (f *fixture) assertStoredDuties(dutyType duty.Type, slot duty.Slot, isUnknown bool) {
	f.t.Helper()
	var expected []duty.ValidatorIndex
	if !isUnknown {
		expected = f.listAssigned(dutyType, slot, f.getElapsed())
	}
	if recorded, hasUnknown := f.readDuties(dutyType, slot); !slices.Equal(recorded, expected) || hasUnknown != isUnknown {
		f.t.Errorf("%s duties of slot %d: validators %v and unknown %t, expected %v and %t",
			dutyType, slot, recorded, hasUnknown, expected, isUnknown)
	}
}

// runDowntime calls changeChain during a downtime that ends in restartSlot, and checks the record of one of its slots.
func runDowntime(t *testing.T, upstreamCount int, restartSlot duty.Slot, changeChain func(*fixture), isUnknown bool) {
	runWithFixture(t, upstreamCount, preventLocks, func(_ *testing.T, f *fixture) {
		f.startScheduler()
		f.sleepUntil(startSlot+2, 0)
		f.stopScheduler()
		changeChain(f)
		f.sleepUntil(restartSlot, slotDuration/2)
		f.startScheduler()
		f.sleepUntil(restartSlot+2, 0)
		f.assertStoredDuties(duty.Attester, startSlot+4, isUnknown)
	})
}

func TestDowntimeIsRecordedUnderTheCanonicalRoot(t *testing.T) {
	runDowntime(t, 1, startSlot+6, (*fixture).injectReorg, false)
}

func TestDowntimeOfAnEarlierEpochIsUnknownAfterAReorg(t *testing.T) {
	for epochCount := range duty.Slot(3) {
		runDowntime(t, 1, boundarySlot+epochCount*32+2, (*fixture).injectReorg, true)
	}
}

func TestForkedUpstreamDoesNotReplaceTheDowntimeOfAnEarlierEpoch(t *testing.T) {
	runDowntime(t, 3, boundarySlot+2, func(f *fixture) {
		require.NoError(t,
			f.nodes[0].AddFault(beacontest.Fault{
				Kind: beacontest.FaultMinorityFork, Start: f.getElapsed(), Depth: 64, Probability: 1,
			}))
	}, false)
}

func TestDowntimeReportsProposalsThatCouldNotBeFetchedAhead(t *testing.T) {
	runWithFixture(t, 1, func(c *beacontest.Config) {
		c.Chain.FuluEpoch = duty.FarFutureEpoch
	}, func(t *testing.T, f *fixture) {
		f.startScheduler()
		f.sleepUntil(boundarySlot-2, 0)
		f.stopScheduler()
		f.sleepUntil(boundarySlot+3, slotDuration/2)
		f.startScheduler()
		f.sleepUntil(boundarySlot+5, 0)
		var recorded, expected []duty.ValidatorIndex
		for slot := boundarySlot; slot < boundarySlot+3; slot++ {
			for event, err := range store.ReadRecords(f.config.DataDir, store.Filter{Slot: &slot, Type: new(duty.Proposer)}) {
				require.NoError(t, err)
				recorded = append(recorded, event.Validators...)
			}
			expected = append(expected, f.listAssigned(duty.Proposer, slot, f.getElapsed())...)
		}
		if len(expected) == 0 || !slices.Equal(recorded, expected) {
			t.Errorf("the downtime's records have the proposers %v, expected %v and at least one", recorded, expected)
		}
	})
}

// runResumeBeforeFulu restarts the scheduler after an epoch's start, and checks the proposals that its subscriber
// receives. Each request for proposers takes proposerLatency after the restart.
func runResumeBeforeFulu(t *testing.T, proposerLatency time.Duration, losesMarker bool, expectedReason duty.Reason) {
	configure := func(c *beacontest.Config) { c.Chain.FuluEpoch = duty.FarFutureEpoch }
	runWithFixture(t, 1, configure, func(t *testing.T, f *fixture) {
		f.startScheduler()
		f.sleepUntil(boundarySlot-2, 0)
		f.stopScheduler()
		if markerPaths, _ := filepath.Glob(filepath.Join(f.config.RuntimeDir, "*.marker")); losesMarker {
			require.NoError(t, os.Remove(markerPaths[0]))
		}
		transport := f.config.HTTPClient.Transport
		f.config.HTTPClient = &http.Client{Transport: roundTripFunc(func(request *http.Request) (*http.Response, error) {
			if strings.Contains(request.URL.Path, "/proposer/") {
				select {
				case <-time.After(proposerLatency):
				case <-request.Context().Done():
				}
			}
			return transport.RoundTrip(request)
		})}
		f.sleepUntil(boundarySlot+3, 0)
		f.startScheduler()
		f.sleepUntil(boundarySlot+7, 0)
		for slot := boundarySlot; slot < boundarySlot+3; slot++ {
			f.assertMissed(duty.Proposer, slot, expectedReason, false)
			f.assertStoredDuties(duty.Proposer, slot, losesMarker)
		}
		events := f.listDutyEvents(duty.SyncContribution, boundarySlot+5)
		if len(events) != 1 || events[0].Status != duty.Fired {
			t.Errorf("the events after the fence are %v, expected a firing", listOutcomes(events))
		}
	})
}

func TestResumedStreamReportsProposalsThatResolveLateAsUnknown(t *testing.T) {
	// The first slot event comes after 1 s, and its deadline after 1.5 s. A lost marker makes the outcome unknown.
	runResumeBeforeFulu(t, 1200*time.Millisecond, true, duty.ReasonNoRecord)
	runResumeBeforeFulu(t, 1200*time.Millisecond, false, duty.ReasonDowntime)
	runResumeBeforeFulu(t, 1700*time.Millisecond, true, duty.ReasonNoRecord)
	runResumeBeforeFulu(t, 1700*time.Millisecond, false, duty.ReasonNoRecord)
}

func TestEmptySlotOfAnEarlierProcessLacksRecordsOnlyInAGap(t *testing.T) {
	for lastStartSlot, expected := range map[duty.Slot]duty.Reason{
		boundarySlot + 6: duty.ReasonDeadline, boundarySlot + 3*32 + 6: duty.ReasonNoRecord,
	} {
		runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
			isAssigned := func(v duty.Validator) bool {
				return slices.ContainsFunc(defaultTypes, func(dutyType duty.Type) bool {
					return slices.Contains(f.listAssigned(dutyType, startSlot+1, f.getElapsed()), v.Index)
				})
			}
			f.config.Validators = slices.DeleteFunc(f.config.Validators, isAssigned)[:1]
			for _, slot := range []duty.Slot{startSlot, startSlot + 10, lastStartSlot, lastStartSlot + 4} {
				f.sleepUntil(slot, 0)
				f.startScheduler()
				f.sleepUntil(slot+4, 0)
				f.stopScheduler()
			}
			f.startScheduler()
			for slot, reason := range map[duty.Slot]duty.Reason{
				startSlot - 2: duty.ReasonNoRecord, startSlot + 1: duty.ReasonDeadline, lastStartSlot - 7: expected,
			} {
				subscription, err := f.scheduler.Subscribe(scheduler.SubscribeOptions{FromSlot: &slot, ToSlot: &slot})
				require.NoError(t, err)
				if event, err := subscription.Next(t.Context()); err != nil || event.Reason != reason {
					t.Errorf("slot %d has reason %q and error %v, expected reason %q", slot, event.Reason, err, reason)
				}
				subscription.Close()
			}
		})
	}
}

// pastEpochRefuser answers the duty requests for the first epoch with status 400, and counts them.
type pastEpochRefuser struct {
	http.RoundTripper
	refusalCount atomic.Int64
}

func (r *pastEpochRefuser) RoundTrip(request *http.Request) (*http.Response, error) {
	if !strings.Contains(request.URL.Path, "/duties/") || !strings.HasSuffix(request.URL.Path, "/10") {
		return r.RoundTripper.RoundTrip(request)
	}
	r.refusalCount.Add(1)
	return &http.Response{StatusCode: http.StatusBadRequest, Body: http.NoBody, Request: request}, nil
}

func TestEarlierEpochIsNeverRequested(t *testing.T) {
	for reorgCount := range int64(2) {
		runWithFixture(t, 1, preventLocks, func(t *testing.T, f *fixture) {
			f.startScheduler()
			f.sleepUntil(startSlot+2, 0)
			if f.stopScheduler(); reorgCount > 0 {
				f.injectReorg()
			}
			f.sleepUntil(boundarySlot+2, 0)
			refuser := &pastEpochRefuser{RoundTripper: f.config.HTTPClient.Transport}
			f.config.HTTPClient = &http.Client{Transport: refuser}
			f.startScheduler()
			f.sleepUntil(boundarySlot+6, 0)
			f.assertFired(boundarySlot+3, boundarySlot+5, duty.Proposer, duty.SyncMessage, duty.SyncContribution)
			if reorgCount == 0 {
				f.assertFired(boundarySlot+3, boundarySlot+5, duty.Attester, duty.Aggregator)
			} else { // The epoch began in the downtime, and the reorg has replaced its stored set.
				f.assertMissed(duty.Attester, boundarySlot+3, duty.ReasonHistoryUnknown, false)
			}
			f.assertStoredDuties(duty.Attester, startSlot+4, reorgCount > 0)
			if count := refuser.refusalCount.Load(); count != 0 {
				t.Errorf("%d requests were refused, expected none", count)
			}
		})
	}
}

func TestResumedStreamHasAStoredMissUnderTheSameIDOrAnUnknownOne(t *testing.T) {
	const missedSlot = startSlot + 4
	runWithFixture(t, 1, preventLocks, func(t *testing.T, f *fixture) {
		f.startScheduler()
		f.sleepUntil(startSlot+2, 0)
		f.stopScheduler()
		f.injectReorg()
		f.sleepUntil(startSlot+6, slotDuration/2)
		f.startScheduler()
		f.sleepUntil(startSlot+8, 0)
		for _, dutyType := range defaultTypes {
			f.assertStoredDuties(dutyType, missedSlot, false)
			for event, err := range store.ReadRecords(f.config.DataDir, store.Filter{Slot: new(missedSlot), Type: &dutyType}) {
				require.NoError(t, err)
				delivered := f.listDutyEvents(dutyType, missedSlot)
				if len(delivered) != 1 || (delivered[0].ID == event.ID) != (len(delivered[0].Validators) > 0) {
					t.Errorf("the %s miss is stored as %s, and was delivered as %v", dutyType, event.ID, delivered)
				}
			}
		}
	})
}

func TestDowntimeReportsValidatorsThatWereUnresolvedAtTheStop(t *testing.T) {
	runStopWithUnresolvedAdditions(t, startSlot+7, func(*fixture) {})
}

func TestDowntimeOfAnEarlierEpochReportsUnresolvedValidators(t *testing.T) {
	runStopWithUnresolvedAdditions(t, boundarySlot+2, func(*fixture) {})
	runStopWithUnresolvedAdditions(t, boundarySlot+32+2, func(*fixture) {})
	runStopWithUnresolvedAdditions(t, boundarySlot+2, (*fixture).injectReorg)
}

func TestDowntimeOfAFinalizedEpochReportsUnresolvedValidators(t *testing.T) {
	runStopWithUnresolvedAdditions(t, boundarySlot+2*32+2, func(*fixture) {})
}

func TestDowntimeBesideASlowUpstreamReportsUnresolvedValidators(t *testing.T) {
	runStopWithUnresolvedAdditions(t, boundarySlot+2, func(f *fixture) {
		require.NoError(f.t,
			f.nodes[0].AddFault(beacontest.Fault{Kind: beacontest.FaultSlow, Start: f.getElapsed(), Delay: slotDuration / 2}))
	})
}

func TestDowntimeReportsUnresolvedValidatorsButNotThoseThatTheStartAdds(t *testing.T) {
	for _, restartSlot := range []duty.Slot{startSlot + 7, boundarySlot + 2} {
		runStopWithUnresolvedAdditions(t, restartSlot, func(f *fixture) { f.config.Validators = listValidators(640) })
	}
}

// runStopWithUnresolvedAdditions adds all validators but some attesters of the slot that it checks, and calls change in
// the downtime.
func runStopWithUnresolvedAdditions(t *testing.T, restartSlot duty.Slot, change func(*fixture)) {
	checkSlotAfterUnresolvedAdditions(t, startSlot+5, restartSlot, change)
}

func TestDowntimeBesideARefusedEpochReportsUnresolvedValidators(t *testing.T) {
	checkSlotAfterUnresolvedAdditions(t, boundarySlot+5, boundarySlot+2*32+2, func(f *fixture) {
		transport, refusedSuffix := f.config.HTTPClient.Transport, fmt.Sprintf("/%d", f.getChain().GetEpoch(startSlot))
		f.config.HTTPClient = &http.Client{Transport: roundTripFunc(func(request *http.Request) (*http.Response, error) {
			if strings.HasSuffix(request.URL.Path, refusedSuffix) {
				return &http.Response{StatusCode: http.StatusNotFound, Body: http.NoBody, Request: request}, nil
			}
			return transport.RoundTrip(request)
		})}
	})
}

func checkSlotAfterUnresolvedAdditions(t *testing.T, missedSlot, restartSlot duty.Slot, change func(*fixture)) {
	runWithFixture(t, 1, preventLocks, func(t *testing.T, f *fixture) {
		unlisted := f.listAssigned(duty.Attester, missedSlot, f.getElapsed())[1:4]
		validators := slices.DeleteFunc(f.config.Validators, func(v duty.Validator) bool {
			return slices.Contains(unlisted, v.Index)
		})
		f.config.Validators = validators[:1]
		f.startScheduler()
		f.sleepUntil(startSlot+2, 0)
		require.NoError(t, f.nodes[0].AddFault(beacontest.Fault{Kind: beacontest.FaultError}))
		_, err := f.scheduler.SetValidators(validators)
		require.NoError(t, err)
		f.sleepUntil(startSlot+3, 0)
		f.stopScheduler()
		f.nodes[0].ClearFaults()
		f.config.Validators = validators
		change(f)
		f.sleepUntil(restartSlot, 0)
		f.startScheduler()
		f.sleepUntil(restartSlot+2, 0)
		for _, dutyType := range defaultTypes {
			recorded, isUnknown := f.readDuties(dutyType, missedSlot)
			expected := slices.DeleteFunc(slices.Clone(f.listAssigned(dutyType, missedSlot, f.getElapsed())),
				func(index duty.ValidatorIndex) bool { return slices.Contains(unlisted, index) })
			isWrong := slices.ContainsFunc(recorded, func(index duty.ValidatorIndex) bool {
				return !slices.Contains(expected, index)
			})
			if len(expected) == 0 || isWrong || isUnknown == slices.Equal(recorded, expected) {
				t.Errorf("after a start in slot %d, the downtime has the %s duties of %v and unknown %t, expected %v or unknown",
					restartSlot, dutyType, recorded, isUnknown, expected)
			}
		}
	})
}

func TestSubscriberReceivesEachTypeOfACorrectedDowntimeThatIsNotStoredYet(t *testing.T) {
	const missedSlot = startSlot + 4
	runWithFixture(t, 1, preventLocks, func(t *testing.T, f *fixture) {
		f.startScheduler()
		f.sleepUntil(startSlot+2, 0)
		f.stopScheduler()
		f.injectReorg()
		f.sleepUntil(startSlot+6, 0)
		f.setFaults(`{"disk_full": true}`)
		f.startScheduler()
		f.sleepUntil(startSlot+8, 0)
		var received []duty.Type
		subscription := f.openSubscription(duty.SubscribeOptions{FromSlot: new(missedSlot), ToSlot: new(missedSlot)})
		for event, err := subscription.Next(t.Context()); err == nil; event, err = subscription.Next(t.Context()) {
			if event.Kind == duty.DutyEvent {
				received = append(received, event.Type)
			}
		}
		if slices.Sort(received); !slices.Equal(received, defaultTypes) {
			t.Errorf("the subscriber received misses of the types %v, expected %v", received, defaultTypes)
		}
	})
}

func TestEachAttestationOfAnEpochWithAReorgAndARestartHasARecord(t *testing.T) {
	for name, slots := range map[string][2]duty.Slot{
		"before the stop": {6, 14}, "in the downtime": {12, 14}, "after the start": {20, 14},
		"before a long downtime": {6, 34}, "in a long downtime": {12, 34},
	} {
		reorgSlot, restartSlot := boundarySlot+slots[0], boundarySlot+slots[1]
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, 1, preventLocks, func(t *testing.T, f *fixture) {
				f.startScheduler()
				isPrefetched := false // Each process draws its prefetch time, which can follow the stop.
				stopScheduler := func() {
					isPrefetched = f.queryAttesters(boundarySlot+32) == ""
					f.stopScheduler()
				}
				actions := map[duty.Slot]func(){
					reorgSlot: f.injectReorg, boundarySlot + 10: stopScheduler, restartSlot: f.startScheduler,
				}
				for _, slot := range slices.Sorted(maps.Keys(actions)) {
					f.sleepUntil(slot, 0)
					actions[slot]()
				}
				f.sleepUntil(max(boundarySlot+33, restartSlot+2), 0)
				reasons := map[duty.ValidatorIndex][]duty.Reason{}
				for event, err := range store.ReadRecords(f.config.DataDir,
					store.Filter{Epoch: new(f.getChain().GetEpoch(boundarySlot)), Type: new(duty.Attester)}) {
					require.NoError(t, err)
					for _, index := range event.Validators {
						reasons[index] = append(reasons[index], event.Reason)
					}
				}
				// Only a stored root of the next epoch that no reorg has replaced proves the set of an ended epoch
				// canonical.
				if restartSlot >= boundarySlot+32 && (!isPrefetched || reorgSlot > boundarySlot+10) {
					for slot := boundarySlot + 10; slot < boundarySlot+32; slot++ {
						f.assertStoredDuties(duty.Attester, slot, true)
					}
					return
				}
				for _, validator := range f.config.Validators {
					if own := reasons[validator.Index]; len(own) == 0 || len(own) > 1 && slices.Contains(own, duty.ReasonReorg) {
						t.Fatalf("validator %d has records with the reasons %q, expected at least one, and reorg only alone",
							validator.Index, own)
					}
				}
			})
		})
	}
}

func TestEndedEpochDoesNotDelayTheVoteAfterAReboot(t *testing.T) {
	runWithFixture(t, 1, func(c *beacontest.Config) {
		c.Chain.FuluEpoch = duty.FarFutureEpoch
	}, func(t *testing.T, f *fixture) {
		f.startScheduler()
		var durations []time.Duration
		for _, slot := range []duty.Slot{boundarySlot - 2, boundarySlot + 6} {
			f.sleepUntil(slot, 0)
			f.stopScheduler()
			require.NoError(t, os.RemoveAll(f.config.RuntimeDir))
			f.sleepUntil(slot+5, 0)
			f.startScheduler()
			startedAt := time.Now()
			for f.queryAttesters(slot+6) != "" {
				time.Sleep(time.Millisecond)
			}
			durations = append(durations, time.Since(startedAt))
		}
		if roundTrip := 20 * time.Millisecond; durations[0] >= durations[1]+roundTrip {
			t.Errorf("queries resolved after %s after an ended epoch, expected %s as without", durations[0], durations[1])
		}
	})
}

func TestDowntimeWithOnlyTheSyncSetIsNotComplete(t *testing.T) {
	const slot = boundarySlot + 34
	runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
		f.sleepUntil(boundarySlot, 0)
		f.startScheduler()
		f.sleepUntil(boundarySlot, slotDuration/2)
		f.stopScheduler()
		f.sleepUntil(slot+32, 0)
		f.startScheduler()
		f.sleepUntil(slot+35, 0)
		event, err := f.openSubscription(duty.SubscribeOptions{FromSlot: new(slot)}).Next(t.Context())
		if require.NoError(t, err); event.Reason != duty.ReasonNoRecord && len(f.listDutyEvents(duty.Attester, slot)) == 0 {
			t.Errorf("the slot has the reason %q and no attester event, expected %q or one", event.Reason, duty.ReasonNoRecord)
		}
	})
}

func TestProposalOfADiskFaultBeyondTheStoredSetsIsReportedAfterARestart(t *testing.T) {
	const slot = boundarySlot + 34
	runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
		f.startScheduler()
		f.sleepUntil(boundarySlot-2, 0)
		f.setFaults(`{"disk_full": true}`)
		f.sleepUntil(slot+1, 0)
		f.stopScheduler()
		f.setFaults(`{}`)
		recorder := f.recordTelemetry()
		f.startScheduler()
		if f.sleepUntil(slot+4, 0); !strings.Contains(recorder.readLogs(), fmt.Sprintf(`"proposal missed" slot=%d `, slot)) {
			t.Errorf("no line names the proposal of slot %d", slot)
		}
	})
}

func TestLongDowntimeReportsTheDutiesOfItsLastEpoch(t *testing.T) {
	const slot = boundarySlot + 5*32 + 1
	for _, isReboot := range []bool{false, true} {
		runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
			f.startScheduler()
			f.sleepUntil(startSlot+2, 0)
			f.stopScheduler()
			if isReboot { // A restored store looks the same, and its successor can have fired.
				require.NoError(t, os.RemoveAll(f.config.RuntimeDir))
			}
			f.sleepUntil(slot+3, 0)
			recorder := f.recordTelemetry()
			f.startScheduler()
			f.sleepUntil(slot+6, 0)
			var recorded, expected []duty.ValidatorIndex
			for event, err := range store.ReadRecords(f.config.DataDir,
				store.Filter{Slot: new(slot), Type: new(duty.Attester)}) {
				require.NoError(t, err)
				recorded = append(recorded, event.Validators...)
			}
			if !isReboot {
				expected = f.listAssigned(duty.Attester, slot, f.getElapsed())
			}
			isLogged := strings.Contains(recorder.readLogs(), fmt.Sprintf(`"proposal missed" slot=%d `, slot))
			if !slices.Equal(recorded, expected) || isLogged == isReboot {
				t.Errorf("reboot %t: the record has validators %v, expected %v; the proposal is logged: %t",
					isReboot, recorded, expected, isLogged)
			}
		})
	}
}

func TestSecondRestartBeforeFuluNamesTheUnresolvedProposals(t *testing.T) {
	runWithFixture(t, 1, func(c *beacontest.Config) {
		c.Chain.FuluEpoch = duty.FarFutureEpoch
	}, func(t *testing.T, f *fixture) {
		f.startScheduler()
		f.sleepUntil(boundarySlot-2, 0)
		f.stopScheduler()
		f.sleepUntil(boundarySlot+3, 0)
		require.NoError(t,
			f.nodes[0].AddFault(beacontest.Fault{
				Kind: beacontest.FaultError, Endpoint: "proposer", Start: f.getElapsed(), End: f.getElapsed() + slotDuration/2,
			}))
		for _, offset := range []time.Duration{slotDuration / 2, 3 * slotDuration} {
			f.startScheduler()
			f.sleepUntil(boundarySlot+3, offset)
			f.stopScheduler()
		}
		f.startScheduler()
		event, err := f.openSubscription(duty.SubscribeOptions{FromSlot: new(boundarySlot + 1)}).Next(t.Context())
		if require.NoError(t, err); event.Reason != duty.ReasonDeadline {
			t.Errorf("the slot has the reason %q, expected %q", event.Reason, duty.ReasonDeadline)
		}
		f.assertStoredDuties(duty.Proposer, boundarySlot+1, false)
		f.assertStoredDuties(duty.Attester, boundarySlot+1, false)
	})
}

func TestLongDowntimeIsUnknownForAValidatorThatIsDepositedInIt(t *testing.T) {
	const epoch, index = duty.Epoch(boundarySlot/32 + 6), 7
	configure := func(c *beacontest.Config) {
		c.Chain.Lifecycles = map[duty.ValidatorIndex]beacontest.Lifecycle{
			index: {DepositEpoch: epoch - 5, ActivationEpoch: epoch, ExitEpoch: duty.FarFutureEpoch},
		}
	}
	runWithFixture(t, 1, configure, func(t *testing.T, f *fixture) {
		f.startScheduler()
		f.sleepUntil(startSlot+2, 0)
		f.stopScheduler()
		f.sleepUntil(duty.Slot(epoch)*32+31, 0)
		f.startScheduler()
		f.sleepUntil(duty.Slot(epoch)*32+34, 0)
		for slot := duty.Slot(epoch) * 32; slot < duty.Slot(epoch)*32+31; slot++ {
			recorded, isUnknown := f.readDuties(duty.Attester, slot)
			expected := slices.DeleteFunc(slices.Clone(f.listAssigned(duty.Attester, slot, f.getElapsed())),
				func(other duty.ValidatorIndex) bool { return other == index })
			if !isUnknown || !slices.Equal(recorded, expected) {
				t.Errorf("slot %d has validators %v and unknown %t, expected %v and true", slot, recorded, isUnknown, expected)
			}
		}
	})
}

func TestRestartAcrossADeadlineReportsUnresolvedDuties(t *testing.T) {
	const slot = startSlot + 3
	runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
		require.NoError(t, f.nodes[0].AddFault(beacontest.Fault{Kind: beacontest.FaultError, Endpoint: "attester"}))
		f.startScheduler()
		f.sleepUntil(slot, slotDuration-550*time.Millisecond)
		f.stopScheduler()
		f.sleepUntil(slot, slotDuration-450*time.Millisecond)
		f.startScheduler()
		f.sleepUntil(slot+4, 0)
		replayed, err := f.openSubscription(duty.SubscribeOptions{FromSlot: new(slot)}).Next(t.Context())
		require.NoError(t, err)
		if events := f.listDutyEvents(duty.Attester, slot); len(events) != 1 {
			t.Errorf("the slot has the attester events %v and the reason %q, expected one miss",
				listOutcomes(events), replayed.Reason)
		}
	})
}
