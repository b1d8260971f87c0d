package daemon

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/scheduler"
	"bifrost.internal/dutyd/test/require"
)

func TestQueriesAreUnresolvedUntilTheListIsRead(t *testing.T) {
	s := &startingScheduler{ctx: t.Context(), created: make(chan struct{})}
	for _, status := range []duty.Status{
		s.QueryFilteredDuty(duty.Attester, 1, duty.Validator{Index: 1}, nil).Status,
		s.QueryFilteredDuties(duty.Attester, 1, nil).Status,
		s.QueryFilteredDuties(duty.Attester, 1, []string{"alpha"}).Status,
	} {
		if status != duty.Unresolved {
			t.Errorf("status is %s, expected unresolved", status)
		}
	}
	if status := s.GetStatus(); status.Ready || len(status.NotReadyReasons) == 0 {
		t.Errorf("status is %+v, expected a reason for not being ready", status)
	}
}

func TestSubscribeWaitsForTheSchedulerOrACancellation(t *testing.T) {
	for _, expected := range []error{nil, scheduler.ErrStopped} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			s, result := &startingScheduler{ctx: ctx, created: make(chan struct{})}, make(chan error)
			go func() {
				_, err := s.Subscribe(duty.SubscribeOptions{})
				result <- err
			}()
			synctest.Wait()
			if expected == nil {
				created, err := scheduler.New(scheduler.Config{BeaconNodes: []string{"http://beacon.test"}, DataDir: t.TempDir()})
				require.NoError(t, err)
				s.setScheduler(created)
			} else {
				cancel()
			}
			if err := <-result; !errors.Is(err, expected) {
				t.Errorf("Subscribe() error = %v, expected %v", err, expected)
			}
		})
	}
}

func TestCancelledStartDoesNotWaitForTheList(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const parseDuration, timeout = time.Second, 100 * time.Millisecond
		created, err := scheduler.New(scheduler.Config{BeaconNodes: []string{"http://beacon.test"}, DataDir: t.TempDir(),
			RuntimeDir: t.TempDir(),
			LoadValidators: func([32]byte) ([]duty.Validator, [32]byte, error) {
				time.Sleep(parseDuration)
				return nil, [32]byte{}, nil
			}})
		require.NoError(t, err)
		defer time.Sleep(parseDuration)
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		start := time.Now()
		if err := runUnlessStartIsCancelled(ctx, created); err != nil || time.Since(start) != timeout {
			t.Errorf("the run returned %v after %s, expected nil after %s", err, time.Since(start), timeout)
		}
	})
}
