package scheduler_test

import (
	"errors"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"bifrost.internal/dutyd/scheduler"
	"bifrost.internal/dutyd/test/require"
)

func TestErrorsOfTheStoreCanBeMatched(t *testing.T) {
	runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
		assertError := func(err, expected error) {
			t.Helper()
			if !errors.Is(err, expected) {
				t.Errorf("the error is %v, expected it to wrap %q", err, expected)
			}
		}
		runScheduler := func() error {
			s, err := scheduler.New(f.config)
			require.NoError(t, err)
			return s.Run(t.Context())
		}
		f.startScheduler()
		f.sleepUntil(startSlot+1, 0)
		assertError(runScheduler(), scheduler.ErrStoreLocked)
		f.stopScheduler()
		assertError(scheduler.InitStore(f.config), scheduler.ErrStoreExists)
		f.config.Network = "hoodi"
		assertError(runScheduler(), scheduler.ErrWrongChain)
	})
}

func TestSchedulerThatIsNeverRunRegistersNoMetric(t *testing.T) {
	runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
		registry := prometheus.NewRegistry()
		f.config.Registerer = registry
		_, err := scheduler.New(f.config)
		require.NoError(t, err)
		assertRegistration := func(expected bool) {
			t.Helper()
			if families, err := registry.Gather(); err != nil || (len(families) > 0) != expected {
				t.Errorf("Gather returned %d metrics and error %v, expected registration %t", len(families), err, expected)
			}
		}
		assertRegistration(false)
		f.startScheduler()
		f.sleepUntil(startSlot+1, 0)
		assertRegistration(true)
		f.stopScheduler()
		assertRegistration(false)
	})
}
