package scheduler_test

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"go.uber.org/goleak"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/history"
	"bifrost.internal/dutyd/scheduler"
	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/require"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

const (
	slotDuration = 2 * time.Second
	// startSlot is in progress when a test starts. It is the 21st slot of epoch 10.
	startSlot duty.Slot = 340
	// boundarySlot is the first slot of epoch 11.
	boundarySlot duty.Slot = 352
	// The default fixture has one proposer, 20 attesters and 16 sync committee members in a slot. The last two have two
	// duties each.
	attestersPerSlot, dutiesPerSlot = 20, 73
)

// defaultTypes are the types that fire before the Gloas fork.
var defaultTypes = []duty.Type{duty.Proposer, duty.Attester, duty.Aggregator, duty.SyncMessage, duty.SyncContribution}

// fixture is one operator with simulated upstreams, in virtual time. The operator manages every validator.
type fixture struct {
	t      *testing.T
	nodes  []*beacontest.Node
	config scheduler.Config
	// lossBudget is the number of firings that may be lost by faults or settings of which the checker is not told.
	lossBudget int

	scheduler     *scheduler.Scheduler
	stopScheduler func()

	mutex      sync.Mutex
	deliveries []delivery
	run        recordedRun
}

// delivery is an event and the true time at which the subscriber received it.
type delivery struct {
	duty.Event
	receivedAt time.Time
}

// runWithFixture runs test in virtual time. configure can be nil.
func runWithFixture(
	t *testing.T, upstreamCount int, configure func(*beacontest.Config), test func(*testing.T, *fixture),
) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		harness.SleepUntilAfterBoot()
		nodeConfig := beacontest.Config{
			Chain: beacontest.NewChainConfig(1, time.Now().Add(-time.Duration(startSlot)*slotDuration), 640),
		}
		nodeConfig.LatencyP50 = 20 * time.Millisecond
		nodeConfig.Chain.SlotDuration, nodeConfig.Chain.SyncCommitteeSize, nodeConfig.Chain.PayloadCommitteeSize = slotDuration, 16, 4
		if configure != nil {
			configure(&nodeConfig)
		}
		transport := beacontest.Transport{}
		f := &fixture{t: t, config: scheduler.Config{
			DataDir: t.TempDir(), RuntimeDir: t.TempDir(), FaultFile: filepath.Join(t.TempDir(), "faults.json"),
			HTTPClient: &http.Client{Transport: transport}, Validators: listValidators(int(nodeConfig.Chain.ValidatorCount)),
		}}
		for index := range upstreamCount {
			nodeConfig.Seed = uint64(index)
			node, err := beacontest.New(nodeConfig)
			require.NoError(t, err)
			host := fmt.Sprintf("beacon%d.test", index)
			transport[host], f.nodes, f.config.BeaconNodes = node, append(f.nodes, node), append(f.config.BeaconNodes,
				"http://"+host)
		}
		f.setFaults(`{}`)
		require.NoError(t, scheduler.InitStore(f.config))
		test(t, f)
	})
}

func listValidators(count int) []duty.Validator {
	validators := make([]duty.Validator, count)
	for index := range validators {
		validators[index] = duty.Validator{Index: duty.ValidatorIndex(index), Cluster: fmt.Sprintf("cluster-%d", index/4)}
	}
	return validators
}

// startScheduler starts a scheduler and a subscriber that resumes after the last delivery.
func (f *fixture) startScheduler() {
	s, err := scheduler.New(f.config)
	require.NoError(f.t, err)
	var options scheduler.SubscribeOptions
	if deliveries := f.listDeliveries(); len(deliveries) > 0 {
		options.Cursor = deliveries[len(deliveries)-1].ID
	}
	subscription, err := s.Subscribe(options)
	require.NoError(f.t, err)
	ctx, cancel := context.WithCancel(context.Background())
	f.recordProcess(history.ProcessStarted)
	var group sync.WaitGroup
	group.Go(func() {
		if err := s.Run(ctx); err != nil {
			f.t.Errorf("Run: %v", err)
		}
	})
	group.Go(func() {
		defer subscription.Close()
		for {
			event, err := subscription.Next(context.Background())
			if err != nil {
				return
			}
			f.mutex.Lock()
			f.deliveries = append(f.deliveries, delivery{event, time.Now()})
			f.mutex.Unlock()
		}
	})
	f.scheduler, f.stopScheduler = s, sync.OnceFunc(func() {
		f.recordProcess(history.ProcessTerminated)
		cancel()
		group.Wait()
		f.recordProcess(history.ProcessExited)
		f.recordStore()
	})
	f.t.Cleanup(f.stopScheduler)
}

func (f *fixture) setFaults(content string) {
	require.NoError(f.t, os.WriteFile(f.config.FaultFile, []byte(content), 0o600))
	f.recordFaults(content)
	if f.scheduler != nil {
		require.NoError(f.t, f.scheduler.ReloadFaults())
	}
}

func (f *fixture) getChain() *beacontest.Chain { return f.nodes[len(f.nodes)-1].GetChain() }

// getElapsed returns the true time since genesis.
func (f *fixture) getElapsed() time.Duration { return f.nodes[0].Now() }

// sleepUntil advances virtual time to offset into slot, and lets every goroutine finish its work.
func (f *fixture) sleepUntil(slot duty.Slot, offset time.Duration) {
	time.Sleep(f.getChain().GetSlotStart(slot) + offset - f.getElapsed())
	synctest.Wait()
}

// injectReorg changes the attester duties of the current epoch on all upstreams.
func (f *fixture) injectReorg() {
	truth, now := f.getChain(), f.getElapsed()
	reorg := beacontest.Reorg{At: now, Depth: truth.GetReorgDepth(duty.Attester, truth.GetEpoch(truth.GetSlot(now)), now)}
	for _, node := range f.nodes {
		require.NoError(f.t, node.InjectReorg(reorg))
	}
	synctest.Wait()
}

func (f *fixture) countRequests(endpoint beacontest.Endpoint) (requestCount uint64) {
	for _, node := range f.nodes {
		requestCount += node.CountRequests(endpoint)
	}
	return requestCount
}

func (f *fixture) listDeliveries() []delivery {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.Clone(f.deliveries)
}

func (f *fixture) listDutyEvents(dutyType duty.Type, slot duty.Slot) []delivery {
	return slices.DeleteFunc(f.listDeliveries(), func(d delivery) bool {
		return d.Kind != duty.DutyEvent || d.Type != dutyType || d.Slot != slot
	})
}

func (f *fixture) listAssigned(dutyType duty.Type, slot duty.Slot, instant time.Duration) []duty.ValidatorIndex {
	truth := f.getChain()
	epoch := truth.GetEpoch(slot)
	return slices.Sorted(truth.GetDuties(dutyType, epoch,
		truth.GetCanonicalRoot(dutyType, epoch, instant)).GetValidators(slot))
}

// assertFired checks that exactly the canonical duties of the types fired in each slot of [firstSlot, lastSlot].
func (f *fixture) assertFired(firstSlot, lastSlot duty.Slot, types ...duty.Type) {
	f.t.Helper()
	for slot := firstSlot; slot <= lastSlot; slot++ {
		for _, dutyType := range types {
			var fired []duty.ValidatorIndex
			events := f.listDutyEvents(dutyType, slot)
			for _, event := range events {
				if event.Status == duty.Fired {
					fired = append(fired, event.Validators...)
				}
			}
			slices.Sort(fired)
			expected := f.listAssigned(dutyType, slot, f.getChain().GetDueTime(dutyType, slot))
			if !slices.Equal(fired, expected) {
				f.t.Fatalf("%s of slot %d: fired %v, expected %v; outcomes %v",
					dutyType, slot, fired, expected, listOutcomes(events))
			}
		}
	}
	f.assertSafety()
}

func listOutcomes(events []delivery) []string {
	var outcomes []string
	for _, event := range events {
		outcomes = append(outcomes, fmt.Sprintf("%s/%s/voided=%t", event.Status, event.Reason, event.Voided))
	}
	return outcomes
}

func (f *fixture) assertMissed(dutyType duty.Type, slot duty.Slot, reason duty.Reason, isVoided bool) {
	f.t.Helper()
	events := f.listDutyEvents(dutyType, slot)
	if len(events) != 1 || events[0].Status != duty.Missed || events[0].Reason != reason || events[0].Voided != isVoided {
		f.t.Fatalf("%s of slot %d: outcomes %v, expected missed/%s/voided=%t",
			dutyType, slot, listOutcomes(events), reason, isVoided)
	}
}

// queryAttesters queries a slot's attesters, fails the test on a wrong answer and returns the reason for no answer.
func (f *fixture) queryAttesters(slot duty.Slot) duty.Reason {
	f.t.Helper()
	result := f.scheduler.QueryDuties(duty.Attester, slot)
	if result.Status == duty.Unresolved {
		return result.Reason
	}
	var answered []duty.ValidatorIndex
	for definition := range result.Definitions.Values() {
		answered = append(answered, definition.ValidatorIndex)
	}
	if expected := f.listAssigned(duty.Attester, slot, f.getElapsed()); !slices.Equal(answered, expected) {
		f.t.Fatalf("attesters of slot %d: answered %v, expected %v", slot, answered, expected)
	}
	return ""
}

func (f *fixture) assertQueryReason(slot duty.Slot, expected duty.Reason) {
	f.t.Helper()
	if reason := f.queryAttesters(slot); reason != expected {
		f.t.Fatalf("attesters of slot %d in slot %d: reason %q, expected %q",
			slot, f.getChain().GetSlot(f.getElapsed()), reason, expected)
	}
}

// repeatFor calls check every 50 ms of virtual time.
func repeatFor(duration time.Duration, check func()) {
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		synctest.Wait()
		check()
	}
}
