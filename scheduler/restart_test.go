package scheduler_test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/require"
)

// preventLocks hides the justified checkpoint, so that no epoch is locked.
func preventLocks(config *beacontest.Config) {
	config.MissingEndpoints = []beacontest.Endpoint{beacontest.EndpointFinality}
}

// runUntilStop runs a scheduler until the end of slot's window.
func (f *fixture) runUntilStop(slot duty.Slot) {
	f.startScheduler()
	f.sleepUntil(slot, 1600*time.Millisecond)
	f.stopScheduler()
}

func TestRestartFiresStoredDutiesWhileTheUpstreamIsUnusable(t *testing.T) {
	for _, fault := range []beacontest.Fault{
		{Kind: beacontest.FaultCutOff}, {Kind: beacontest.FaultHang}, {Kind: beacontest.FaultSlow, Delay: 3 * time.Second},
	} {
		t.Run(string(fault.Kind), func(t *testing.T) {
			runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
				f.runUntilStop(startSlot + 3)
				require.NoError(t, f.nodes[0].AddFault(fault))
				f.runUntilStop(boundarySlot + 2)
				f.assertFired(startSlot+1, boundarySlot+2, defaultTypes...)
			})
		})
	}
}

// restartAfterReorg stops the scheduler at stopOffset of an epoch's last slot, and runs the next slot from 700 ms on.
func (f *fixture) restartAfterReorg(stopOffset time.Duration) {
	f.startScheduler()
	f.sleepUntil(boundarySlot-1, stopOffset)
	f.stopScheduler()
	f.sleepUntil(boundarySlot, 700*time.Millisecond)
	f.injectReorg()
	f.runUntilStop(boundarySlot)
}

func TestSetThatWasOrphanedDuringTheDowntimeDoesNotFire(t *testing.T) {
	// A downtime of 1.1 s has a fence, so neither set fires.
	runWithFixture(t, 1, nil, func(_ *testing.T, f *fixture) {
		f.restartAfterReorg(1600 * time.Millisecond)
		f.assertMissed(duty.Attester, boundarySlot, duty.ReasonHistoryUnknown, false)
	})
	// One of 0.8 s has none, so the new set fires.
	runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
		f.restartAfterReorg(1900 * time.Millisecond)
		var fired []duty.ValidatorIndex
		for _, event := range f.listDutyEvents(duty.Attester, boundarySlot) {
			if event.Status == duty.Fired {
				fired = append(fired, event.Validators...)
			}
		}
		if expected := f.listAssigned(duty.Attester, boundarySlot, f.getElapsed()); !slices.Equal(fired, expected) {
			t.Errorf("validators %v attested, expected %v", fired, expected)
		}
	})
}

func TestLostMarkerCostsNoAttestationOfALockedEpoch(t *testing.T) {
	runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
		f.runUntilStop(startSlot + 2)
		if status := f.scheduler.GetStatus().Store; status.RebootCost != "" || status.RebootSafeUntil.IsZero() {
			t.Fatalf("RebootCost is %q and RebootSafeUntil is %s, expected a locked epoch",
				status.RebootCost, status.RebootSafeUntil)
		}
		require.NoError(t, os.RemoveAll(f.config.RuntimeDir))
		f.sleepUntil(startSlot+5, 0)
		f.runUntilStop(startSlot + 8)
		f.assertMissed(duty.Attester, startSlot+4, duty.ReasonNoRecord, false)
		f.assertMissed(duty.Attester, startSlot+5, duty.ReasonHistoryUnknown, false)
		f.assertFired(startSlot+6, startSlot+8, defaultTypes...)
	})
}

func TestRestartInsideASlotLogsItsProposalOnce(t *testing.T) {
	runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
		var counts []int
		for _, stopOffset := range []time.Duration{time.Second, 2 * slotDuration} {
			recorder := f.recordTelemetry()
			f.startScheduler()
			f.sleepUntil(startSlot+2, stopOffset)
			f.stopScheduler()
			counts = append(counts, strings.Count(recorder.readLogs(), fmt.Sprintf(`"proposal fired" slot=%d `, startSlot+2)))
		}
		if counts[0] != 1 || counts[1] != 0 {
			t.Errorf("the two processes log the proposal %v times, expected [1 0]", counts)
		}
	})
}

func TestSubscriberThatResumesReceivesTheDutiesOfTheDowntime(t *testing.T) {
	runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
		f.runUntilStop(startSlot + 2)
		f.sleepUntil(boundarySlot+3, 0)
		recorder := f.recordTelemetry()
		f.startScheduler()
		f.sleepUntil(boundarySlot+4, 1600*time.Millisecond)
		const downtimeSlotCount = int(boundarySlot - startSlot)
		if count := strings.Count(recorder.readLogs(), "reason=downtime"); count != downtimeSlotCount {
			t.Errorf("%d proposals of the downtime are logged, expected %d", count, downtimeSlotCount)
		}
		if expected := fmt.Sprintf(`{reason="downtime",type="proposer"} %d`,
			downtimeSlotCount); !strings.Contains(recorder.readMetrics(), expected) {
			t.Errorf("the metrics lack %s", expected)
		}
		for slot := startSlot + 3; slot < boundarySlot+3; slot++ {
			f.assertMissed(duty.Attester, slot, duty.ReasonDowntime, false)
			actual, expected := f.listDutyEvents(duty.Attester, slot)[0].Validators, f.listAssigned(duty.Attester, slot,
				f.getElapsed())
			if !slices.Equal(actual, expected) {
				t.Errorf("slot %d: validators %v are missed, expected %v", slot, actual, expected)
			}
		}
		f.assertFired(boundarySlot+4, boundarySlot+4, defaultTypes...)
	})
}

func TestListWithTheStoredDigestIsNotParsed(t *testing.T) {
	runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
		validators, parseCount := f.config.Validators, 0
		f.config.Validators = nil
		f.config.LoadValidators = func(storedDigest [32]byte) ([]duty.Validator, [32]byte, error) {
			digest := [32]byte{byte(len(validators))}
			if digest == storedDigest {
				return nil, digest, nil
			}
			parseCount++
			return validators, digest, nil
		}
		f.runUntilStop(startSlot + 1)
		f.runUntilStop(startSlot + 3)
		f.assertFired(startSlot+1, startSlot+3, defaultTypes...)
		validators = validators[1:]
		f.runUntilStop(startSlot + 4)
		if total := f.scheduler.GetStatus().Validators.Total; parseCount != 2 || total != len(validators) {
			t.Errorf("the list was parsed %d times and has %d validators, expected 2 and %d", parseCount, total, len(validators))
		}
	})
}

func TestCommitLeadHidesASlowSync(t *testing.T) {
	runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
		f.config.CommitLead = time.Second
		f.setFaults(`{"sync_latency_ms": 250}`)
		f.runUntilStop(boundarySlot + 2)
		f.assertFired(startSlot+3, boundarySlot+2, defaultTypes...)
		for _, event := range f.listDeliveries() {
			if event.Status == duty.Fired && event.Slot >= startSlot+3 && !event.receivedAt.Equal(event.DueAt) {
				t.Errorf("%s of slot %d arrived %s after its due time", event.Type, event.Slot, event.receivedAt.Sub(event.DueAt))
			}
		}
	})
}
