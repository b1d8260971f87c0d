package scheduler_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/scheduler"
	"bifrost.internal/dutyd/test/require"
)

func TestNewNamesTheInvalidValue(t *testing.T) {
	urls := []string{"http://beacon.test"}
	for expected, config := range map[string]scheduler.Config{
		"beacon-nodes is required": {},
		"URL 2 repeats URL 1":      {BeaconNodes: []string{urls[0], urls[0] + "/"}},
		"max-drift -1s":            {BeaconNodes: urls, MaxDrift: -time.Second},
		"retention -1h":            {BeaconNodes: urls, Retention: -time.Hour},
		"offset -1s of attester": {
			BeaconNodes: urls, DutyOffsets: map[duty.Type]time.Duration{duty.Attester: -time.Second},
		},
		"time-sources": {BeaconNodes: urls, TimeSources: []string{"gps"}},
		"validator 7 is listed in": {
			BeaconNodes: urls, Validators: []duty.Validator{{Index: 7, Cluster: "a"}, {Index: 7, Cluster: "b"}},
		},
	} {
		if _, err := scheduler.New(config); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error %v, expected it to contain %q", err, expected)
		}
	}
}

func assertRunFails(t *testing.T, config scheduler.Config, expected string) {
	t.Helper()
	s, err := scheduler.New(config)
	require.NoError(t, err)
	if err := s.Run(t.Context()); err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("Run returned %v, expected an error that contains %q", err, expected)
	}
}

func TestRunRefusesAConfigurationWithoutAWindow(t *testing.T) {
	runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
		f.config.MaxDrift = 700 * time.Millisecond
		assertRunFails(t, f.config, "aggregator duties have no window: offset 1.333s and max-drift 700ms")
	})
}

func TestRunRefusesTheStoreOfAnotherNetwork(t *testing.T) {
	runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
		f.startScheduler()
		f.sleepUntil(startSlot+1, 0)
		f.stopScheduler()
		f.config.Network = "hoodi"
		assertRunFails(t, f.config, "data-dir belongs to another chain")
	})
}

func TestCancellationStopsEverythingWithin100Milliseconds(t *testing.T) {
	runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
		f.startScheduler()
		blocked, err := f.scheduler.Subscribe(scheduler.SubscribeOptions{})
		require.NoError(t, err)
		defer blocked.Close()
		f.sleepUntil(startSlot+1, 0)
		require.NoError(t, f.nodes[0].AddFault(beacontest.Fault{Kind: beacontest.FaultHang}))
		f.sleepUntil(startSlot+4, 600*time.Millisecond)
		f.setFaults(`{"sync_latency_ms": 400}`)
		f.sleepUntil(startSlot+4, 700*time.Millisecond)

		cancelledAt := time.Now()
		f.stopScheduler()
		if duration := time.Since(cancelledAt); duration != 0 {
			t.Errorf("Run returned after %s of virtual time, so it waited for a timeout instead of joining its goroutines",
				duration)
		}
		if events := f.listDutyEvents(duty.Attester, startSlot+4); len(events) != 0 {
			t.Errorf("outcomes %v were delivered after cancellation", listOutcomes(events))
		}
		if _, err := blocked.Next(t.Context()); !errors.Is(err, scheduler.ErrStopped) {
			t.Errorf("Next returned %v, expected ErrStopped", err)
		}
		if _, err := f.scheduler.SetValidators(nil); !errors.Is(err, scheduler.ErrStopped) {
			t.Errorf("SetValidators returned %v, expected ErrStopped", err)
		}
	})
}
