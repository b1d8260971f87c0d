package slowlink

import (
	"context"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/scheduler"
	"bifrost.internal/dutyd/test/require"
)

// fixture is a simulated node whose head does not move during a test.
type fixture struct {
	node *beacontest.Node
	ctx  context.Context
}

func newFixture(t *testing.T) *fixture {
	t.Parallel()
	const slotDuration, currentSlot, validatorCount = time.Hour, 329, 64
	chain := beacontest.NewChainConfig(1, time.Now().Add(-currentSlot*slotDuration).Truncate(time.Second), validatorCount)
	chain.SlotDuration = slotDuration
	node, err := beacontest.New(beacontest.Config{Chain: chain})
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	return &fixture{node, ctx}
}

// newProxyHandler passes the requests whose path ends in pathSuffix to handle, and all others to the node.
func (f *fixture) newProxyHandler(pathSuffix string, handle http.HandlerFunc) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if strings.HasSuffix(request.URL.Path, pathSuffix) {
			handle(writer, request)
			return
		}
		f.node.ServeHTTP(writer, request)
	}
}

// newScheduler adds a new store and keyCount public keys to config.
func newScheduler(t *testing.T, config scheduler.Config, keyCount duty.ValidatorIndex) *scheduler.Scheduler {
	config.DataDir, config.RuntimeDir = t.TempDir(), t.TempDir()
	for index := range keyCount {
		config.Validators = append(config.Validators, duty.Validator{PublicKey: beacontest.GetPublicKey(index)})
	}
	require.NoError(t, scheduler.InitStore(config))
	s, err := scheduler.New(config)
	require.NoError(t, err)
	return s
}

// runScheduler returns a function that cancels Run and waits for it.
func (f *fixture) runScheduler(t *testing.T, s *scheduler.Scheduler) (stop func()) {
	ctx, cancel := context.WithCancel(f.ctx)
	var group sync.WaitGroup
	group.Go(func() {
		if err := s.Run(ctx); err != nil {
			t.Errorf("Run returned %v, expected nil", err)
		}
	})
	return func() {
		cancel()
		group.Wait()
	}
}
