package scheduler_test

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/scheduler"
	"bifrost.internal/dutyd/test/require"
)

func TestValidatorsActivateAndExitWithoutARestart(t *testing.T) {
	configure := func(c *beacontest.Config) {
		c.Chain.Lifecycles = map[duty.ValidatorIndex]beacontest.Lifecycle{
			0: {ActivationEpoch: 12, ExitEpoch: duty.FarFutureEpoch},
			1: {DepositEpoch: 11, ActivationEpoch: 16, ExitEpoch: duty.FarFutureEpoch},
			2: {ExitEpoch: 17},
			3: {DepositEpoch: duty.FarFutureEpoch, ActivationEpoch: duty.FarFutureEpoch, ExitEpoch: duty.FarFutureEpoch},
		}
	}
	runWithFixture(t, 1, configure, func(t *testing.T, f *fixture) {
		f.config.Validators[1] = duty.Validator{PublicKey: beacontest.GetPublicKey(1)}
		f.startScheduler()
		f.sleepUntil(18*32, 0)
		f.assertFired(startSlot, 18*32-1, duty.Proposer, duty.Attester)
		status := f.scheduler.GetStatus()
		expected := (duty.ValidatorCounts{Total: 640, Active: 638, Exited: 1, Unknown: 1})
		if status.Validators != expected || !status.Ready {
			t.Errorf("counts %+v and reasons %v, expected %+v and none", status.Validators, status.NotReadyReasons, expected)
		}
	})
}

func TestAddedValidatorsAreFencedAndRemovedOnesStop(t *testing.T) {
	runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
		all := f.config.Validators
		f.config.Validators = all[:400]
		f.startScheduler()
		f.sleepUntil(startSlot+2, 0)
		f.config.Validators = all[100:]
		changes, err := f.scheduler.SetValidators(f.config.Validators)
		if err != nil || len(changes.Added) != 240 || len(changes.Removed) != 100 {
			t.Fatalf("added %d and removed %d with error %v, expected 240 and 100",
				len(changes.Added), len(changes.Removed), err)
		}
		added, removed := f.scheduler.QueryDuty(duty.Attester, startSlot, 500), f.scheduler.QueryDuty(duty.Attester,
			startSlot, 5)
		if added.Status != duty.Unresolved || removed.Reason != duty.ReasonUnknownValidator {
			t.Errorf("added validator: %+v, removed validator: %+v", added, removed)
		}
		f.sleepUntil(startSlot+5, 0)
		f.stopScheduler()
		f.startScheduler()
		f.sleepUntil(boundarySlot+1, 0)
		for slot, endIndex := range map[duty.Slot]duty.ValidatorIndex{
			startSlot + 2: 400, boundarySlot - 1: 400, boundarySlot: 640,
		} {
			expected := slices.DeleteFunc(f.listAssigned(duty.Attester, slot, f.getElapsed()),
				func(index duty.ValidatorIndex) bool { return index < 100 || index >= endIndex })
			events := f.listDutyEvents(duty.Attester, slot)
			if fired := events[0]; fired.Status != duty.Fired || !slices.Equal(fired.Validators, expected) {
				t.Errorf("slot %d: %s %v, expected fired %v", slot, fired.Status, fired.Validators, expected)
			}
		}
	})
}

func TestSetValidatorsReturnsWhenRunIsCancelled(t *testing.T) {
	runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
		f.config.Validators = f.config.Validators[:1]
		for range 200 { // The cancellation must coincide with the receipt of an update.
			f.startScheduler()
			synctest.Wait()
			results := make(chan error)
			go func() {
				_, err := f.scheduler.SetValidators(f.config.Validators)
				for results <- err; err == nil; {
					_, err = f.scheduler.SetValidators(f.config.Validators)
				}
				results <- err
			}()
			require.NoError(t, <-results)
			f.stopScheduler()
			if err := <-results; !errors.Is(err, scheduler.ErrStopped) {
				t.Fatalf("SetValidators returned %v, expected ErrStopped", err)
			}
		}
	})
}

func TestAddedValidatorsAreFencedAfterARestart(t *testing.T) {
	reload := func(f *fixture, delay time.Duration) {
		_, err := f.scheduler.SetValidators(f.config.Validators)
		require.NoError(f.t, err)
		time.Sleep(delay)
	}
	for name, beforeRestart := range map[string]func(f *fixture){
		"no reload": func(*fixture) {},
		"reload on a full disk": func(f *fixture) {
			f.setFaults(`{"disk_full": true}`)
			reload(f, 900*time.Millisecond)
		},
		"reload on a disk that is full for longer than the takeover delay": func(f *fixture) {
			f.lossBudget += 95 // The marker is not refreshed for 1.1 s, so the next start has the fence of a downtime.
			f.setFaults(`{"disk_full": true}`)
			reload(f, 1100*time.Millisecond)
		},
		"start without upstreams": func(f *fixture) {
			f.stopScheduler()
			require.NoError(f.t, f.nodes[0].AddFault(beacontest.Fault{Kind: beacontest.FaultCutOff}))
			f.startScheduler()
			time.Sleep(time.Second)
			reload(f, time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
				f.lossBudget = 136 // 240 validators are unlisted, and then fenced.
				all := f.config.Validators
				for index := 200; index < 500; index++ {
					all[index] = duty.Validator{PublicKey: beacontest.GetPublicKey(all[index].Index)}
				}
				f.config.Validators = all[:400]
				f.startScheduler()
				f.sleepUntil(startSlot+2, 0)
				f.config.Validators = all
				beforeRestart(f)
				f.stopScheduler()
				synctest.Wait() // The stop's last refresh of the marker precedes the end of the faults.
				f.setFaults(`{}`)
				f.nodes[0].ClearFaults()
				f.startScheduler()
				f.sleepUntil(boundarySlot+1, 0)
				expected := slices.DeleteFunc(f.listAssigned(duty.Attester, boundarySlot-1, f.getElapsed()),
					func(index duty.ValidatorIndex) bool { return index >= 400 })
				events := f.listDutyEvents(duty.Attester, boundarySlot-1)
				if len(events) != 2 || events[1].Reason != duty.ReasonHistoryUnknown ||
					!slices.Equal(events[0].Validators, expected) {
					t.Fatalf("outcomes %v, expected history_unknown and the firing of %v", listOutcomes(events), expected)
				}
				f.stopScheduler()
				f.startScheduler() // The list is now recorded, so nothing is fenced again.
				f.sleepUntil(boundarySlot+3, 0)
				f.assertFired(boundarySlot, boundarySlot+2, duty.Attester)
			})
		})
	}
}

func TestRemovedValidatorsAreFencedWhenTheyReturnAcrossARestart(t *testing.T) {
	reload := func(f *fixture) {
		_, err := f.scheduler.SetValidators(f.config.Validators)
		require.NoError(f.t, err)
	}
	restart := func(f *fixture) {
		f.stopScheduler()
		require.NoError(f.t, f.nodes[0].AddFault(beacontest.Fault{Kind: beacontest.FaultCutOff}))
		f.startScheduler()
		synctest.Wait()
	}
	for name, test := range map[string]struct {
		faults     string
		addedCount int
		applyList  func(*fixture)
		// firstExempt is the first of the validators that are not fenced.
		firstExempt duty.ValidatorIndex
	}{
		"reload":                                {`{}`, 0, reload, 300},
		"reload on a full disk":                 {`{"disk_full": true}`, 0, reload, 600},
		"reload with an addition, disk full":    {`{"disk_full": true}`, 1, reload, 600},
		"reload with an addition, sync stalled": {`{"sync_stalled": true}`, 1, reload, 300},
		"start with an addition":                {`{}`, 1, restart, 300},
		"start on a full disk":                  {`{"disk_full": true}`, 0, restart, 600},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
				all := f.config.Validators
				f.config.Validators = all[:600]
				f.startScheduler()
				f.sleepUntil(startSlot+2, 0)
				f.setFaults(test.faults)
				f.config.Validators = all[300 : 600+test.addedCount]
				test.applyList(f)
				f.stopScheduler()
				f.setFaults(`{}`)
				f.nodes[0].ClearFaults()
				f.config.Validators = all[:600]
				f.startScheduler()
				f.sleepUntil(boundarySlot, 0)
				var fired []duty.ValidatorIndex
				for _, event := range f.listDutyEvents(duty.Attester, boundarySlot-1) {
					if event.Status == duty.Fired {
						fired = append(fired, event.Validators...)
					}
				}
				expected := slices.DeleteFunc(f.listAssigned(duty.Attester, boundarySlot-1, f.getElapsed()),
					func(index duty.ValidatorIndex) bool { return index < test.firstExempt || index >= 600 })
				if !slices.Equal(fired, expected) {
					t.Errorf("fired %v, expected %v", fired, expected)
				}
			})
		})
	}
}

func TestListIsRecordedOnceTheDiskHasSpaceAgain(t *testing.T) {
	runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
		f.startScheduler()
		f.sleepUntil(startSlot+2, 0)
		f.setFaults(`{"disk_full": true}`)
		f.config.Validators = f.config.Validators[300:]
		_, err := f.scheduler.SetValidators(f.config.Validators)
		require.NoError(t, err)
		f.setFaults(`{}`)
		f.sleepUntil(startSlot+4, 0)
		f.stopScheduler()
		f.startScheduler()
		if f.sleepUntil(startSlot+5, 0); !f.scheduler.GetStatus().Store.FencedUntil.IsZero() {
			t.Error("the restart has set a fence")
		}
	})
}

func TestRemovalThatCannotBeRecordedIsRefused(t *testing.T) {
	runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
		f.startScheduler()
		f.sleepUntil(startSlot+2, 0)
		paths, err := filepath.Glob(filepath.Join(f.config.RuntimeDir, "*.marker"))
		removalsPath := strings.TrimSuffix(paths[0], ".marker") + ".removed"
		require.NoError(t, errors.Join(err, os.Remove(paths[0]), os.Mkdir(paths[0], 0o700), os.Mkdir(removalsPath, 0o700)))
		if _, err := f.scheduler.SetValidators(f.config.Validators[300:]); err == nil ||
			!strings.Contains(err.Error(), "marker") {
			t.Errorf("SetValidators returned %v, expected an error that names the marker", err)
		}
		// The scheduler deletes removalsPath itself once it can write the marker.
		require.NoError(t, errors.Join(os.Remove(removalsPath), os.Remove(paths[0])))
		f.sleepUntil(startSlot+5, 0)
		f.assertFired(startSlot+2, startSlot+4, duty.Attester)
	})
}

func TestClusterConflictIsLoggedOnce(t *testing.T) {
	runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
		var logs strings.Builder
		f.config.Logger = slog.New(slog.NewTextHandler(&logs, nil))
		f.config.Validators = append(f.config.Validators, duty.Validator{
			PublicKey: beacontest.GetPublicKey(1), Cluster: "other",
		}, duty.Validator{PublicKey: beacontest.GetPublicKey(2)})
		f.startScheduler()
		time.Sleep(slotDuration)
		_, err := f.scheduler.SetValidators(f.config.Validators)
		require.NoError(t, err)
		time.Sleep(slotDuration)
		f.stopScheduler()
		const expected = "validator=1 key_cluster=other index_cluster=cluster-0 conflict_count=1"
		if count := strings.Count(logs.String(), expected); count != 1 {
			t.Errorf("logs contain %q %d times, expected once:\n%s", expected, count, &logs)
		}
	})
}
