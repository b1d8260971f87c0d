package scheduler_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/scheduler"
	"bifrost.internal/dutyd/test/knownbug"
	"bifrost.internal/dutyd/test/require"
)

// runUntilError returns the error of a scheduler that is cancelled after a second.
func runUntilError(t *testing.T, config scheduler.Config) error {
	s, err := scheduler.New(config)
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	return s.Run(ctx)
}

// On NFS, the only lock of another host that this host sees is that of a regular file.
func TestLockOfAnotherHostRefusesTheStart(t *testing.T) {
	runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
		file, err := os.OpenFile(filepath.Join(f.config.DataDir, "lock"), os.O_RDWR|os.O_CREATE, 0o600)
		require.NoError(t, err)
		defer file.Close()
		require.NoError(t, syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB))
		if err := runUntilError(t, f.config); !strings.Contains(fmt.Sprint(err), "locked by another dutyd process") {
			t.Errorf("Run = %v, expected a lock error", err)
		}
		require.NoError(t, syscall.Flock(int(file.Fd()), syscall.LOCK_UN))
		require.NoError(t, runUntilError(t, f.config))
	})
}

func TestReadErrorAtAStartCausesNoFence(t *testing.T) {
	runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
		f.startScheduler()
		f.sleepUntil(startSlot+2, 0)
		f.stopScheduler()
		failingConfig := f.config
		failingConfig.RuntimeDir = t.TempDir() // Without a marker, the first read is that of a log.
		f.setFaults(`{"read_error": true}`)
		if err := runUntilError(t, failingConfig); !errors.Is(err, syscall.EIO) {
			t.Errorf("Run = %v, expected EIO", err)
		}
		f.setFaults(`{}`)
		f.startScheduler()
		f.sleepUntil(startSlot+5, 0)
		f.assertFired(startSlot+3, startSlot+4, defaultTypes...)
	})
}

func TestSlotsGoOnAtAStartOnAnUnwritableDisk(t *testing.T) {
	for _, faults := range []string{`{"sync_error": true}`, `{"sync_stalled": true}`, `{"disk_full": true}`} {
		runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
			f.lossBudget = 2 * dutiesPerSlot // The disk fails.
			f.startScheduler()
			f.sleepUntil(startSlot+2, 0)
			f.stopScheduler()
			f.setFaults(faults)
			f.startScheduler()
			f.sleepUntil(startSlot+4, slotDuration/2)
			f.assertQueryReason(startSlot+4, "")
			if deliveries := f.listDeliveries(); deliveries[len(deliveries)-1].Slot != startSlot+4 {
				t.Errorf("%s: the last event is of slot %d, expected %d", faults, deliveries[len(deliveries)-1].Slot, startSlot+4)
			}
			f.setFaults(`{}`)
			f.sleepUntil(startSlot+7, 0)
			f.assertFired(startSlot+5, startSlot+6, defaultTypes...)
		})
	}
}

func TestSlotsGoOnAtAStartOnAnUnreadableDisk(t *testing.T) {
	knownbug.ExpectFailure(t, "start-exits-on-read-error", "Run: open store: .*input/output error")
	runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
		f.setFaults(`{"read_error": true}`)
		f.startScheduler()
		f.sleepUntil(startSlot+3, 0)
		if len(f.listDeliveries()) == 0 {
			t.Error("no slot was delivered")
		}
	})
}

func TestDeletedRuntimeDirectoryNamesTheSystemdSetting(t *testing.T) {
	runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
		require.NoError(t, os.RemoveAll(f.config.RuntimeDir))
		f.startScheduler()
		f.sleepUntil(startSlot+2, 0)
		reasons := fmt.Sprint(f.scheduler.GetStatus().NotReadyReasons)
		if !strings.Contains(reasons, "RuntimeDirectoryPreserve=yes") {
			t.Errorf("not ready because of %s, expected a reason that names RuntimeDirectoryPreserve=yes", reasons)
		}
	})
}

func TestProcessThatRegainsItsDirectoryRepeatsNothingOfTheOtherHolder(t *testing.T) {
	runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
		const slot = boundarySlot + 2
		f.startScheduler()
		f.sleepUntil(startSlot+2, slotDuration*9/10)
		require.NoError(t, os.Rename(f.config.DataDir, filepath.Join(t.TempDir(), "moved")))
		other, err := scheduler.New(f.config)
		require.NoError(t, err)
		subscription, err := other.Subscribe(scheduler.SubscribeOptions{
			FromSlot: new(slot), ToSlot: new(slot), Types: []duty.Type{duty.Attester},
		})
		require.NoError(t, err)
		ctx, cancel := context.WithCancel(t.Context())
		result := make(chan error)
		go func() { result <- other.Run(ctx) }()
		for event := (duty.Event{}); event.Status != duty.Fired; {
			event, err = subscription.Next(ctx)
			require.NoError(t, err)
		}
		cancel()
		require.NoError(t, <-result)
		f.sleepUntil(slot+4, 0)
		for _, delivered := range f.listDeliveries() {
			isFenced := delivered.Slot > startSlot+2 && (delivered.Slot <= slot || delivered.Type == duty.Attester)
			if isFenced && delivered.Status == duty.Fired {
				t.Errorf("the first process has fired the %s duties of slot %d", delivered.Type, delivered.Slot)
			}
		}
		if events := f.listDutyEvents(duty.Proposer, slot+2); len(events) != 1 || events[0].Status != duty.Fired {
			t.Errorf("the proposer events of slot %d are %v, expected a fired one", slot+2, events)
		}
	})
}

func TestRebootIsNotSafeInTheEpochOfADeletedDirectory(t *testing.T) {
	runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
		assertRebootIsSafe := func(slot duty.Slot, expected bool) {
			f.sleepUntil(slot, 0)
			status := f.scheduler.GetStatus().Store
			if (status.RebootCost == "") != expected || status.RebootSafeUntil.IsZero() == expected {
				t.Errorf("slot %d: reboot cost %q, safe until %s; expected safe = %t",
					slot, status.RebootCost, status.RebootSafeUntil, expected)
			}
		}
		f.startScheduler()
		assertRebootIsSafe(startSlot+4, true)
		require.NoError(t, os.RemoveAll(f.config.DataDir))
		assertRebootIsSafe(startSlot+7, false)
		assertRebootIsSafe(boundarySlot+4, true)
	})
}
