package maintenance

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/scheduler"
	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/require"
)

const (
	second       = time.Second
	slotDuration = 12 * second
	// firstSlot starts epoch 10, in which each fixture starts.
	firstSlot           duty.Slot = 320
	chainValidatorCount int       = 1280
)

type dutyKey struct {
	dutyType  duty.Type
	slot      duty.Slot
	validator duty.ValidatorIndex
}

// fixture is a real scheduler on a simulated chain, in virtual time. It implements Node.
type fixture struct {
	*scheduler.Scheduler
	t           *testing.T
	upstream    *beacontest.Node
	config      scheduler.Config
	stopProcess func()
	// isTimely holds the duties that a subscriber has received as fired and not late. It is read only after stopProcess.
	isTimely map[dutyKey]bool
}

// newFixture lists one in listedShare of the chain's validators. It does not start the scheduler.
func newFixture(t *testing.T, seed uint64, listedShare int, configure func(*beacontest.Config)) *fixture {
	harness.SleepUntilAfterBoot()
	genesis := time.Now().Add(-time.Duration(firstSlot) * slotDuration)
	config := beacontest.Config{Chain: beacontest.NewChainConfig(seed, genesis, uint64(chainValidatorCount))}
	config.LatencyP50 = 50 * time.Millisecond
	config.Chain.SyncCommitteeSize = 64
	config.Chain.PayloadCommitteeSize = 32
	if configure != nil {
		configure(&config)
	}
	upstream, err := beacontest.New(config)
	require.NoError(t, err)
	f := &fixture{t: t, upstream: upstream, isTimely: map[dutyKey]bool{}, config: scheduler.Config{
		DataDir: t.TempDir(), RuntimeDir: t.TempDir(), FaultFile: filepath.Join(t.TempDir(), "faults.json"),
		BeaconNodes: []string{"http://beacon.test"},
		HTTPClient:  &http.Client{Transport: beacontest.Transport{"beacon.test": upstream}},
	}}
	for index := range duty.ValidatorIndex(chainValidatorCount / listedShare) {
		f.config.Validators = append(f.config.Validators, duty.Validator{Index: index})
	}
	f.setClockError(0)
	require.NoError(t, scheduler.InitStore(f.config))
	return f
}

// setClockError applies to the next process.
func (f *fixture) setClockError(offset time.Duration) {
	content := fmt.Sprintf(`{"clock_offset_ms": %d}`, offset.Milliseconds())
	require.NoError(f.t, os.WriteFile(f.config.FaultFile, []byte(content), 0o600))
}

func (f *fixture) startProcess() {
	s, err := scheduler.New(f.config)
	require.NoError(f.t, err)
	subscription, err := s.Subscribe(duty.SubscribeOptions{})
	require.NoError(f.t, err)
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() {
		if err := s.Run(ctx); err != nil {
			f.t.Errorf("Run: %v", err)
		}
	})
	group.Go(func() {
		defer subscription.Close()
		for event, err := subscription.Next(ctx); err == nil; event, err = subscription.Next(ctx) {
			// Before Fulu, an epoch's first proposer is fetched in its slot, so it can be late without any downtime.
			spec := f.getSpec()
			isFetchedInSlot := event.Type == duty.Proposer && event.Epoch <= spec.FuluForkEpoch &&
				event.Slot == spec.FirstSlot(event.Epoch)
			for _, index := range event.Validators {
				if event.Status == duty.Fired && (!event.Late || isFetchedInSlot) {
					f.isTimely[dutyKey{event.Type, event.Slot, index}] = true
				}
			}
		}
	})
	f.Scheduler = s
	f.stopProcess = sync.OnceFunc(func() {
		cancel()
		group.Wait()
	})
	f.t.Cleanup(f.stopProcess)
}

func (f *fixture) GetStatus(context.Context) (duty.NodeStatus, error) {
	synctest.Wait()
	return f.Scheduler.GetStatus(), nil
}

func (f *fixture) GetUpcoming(ctx context.Context, _ []string) (duty.Upcoming, error) {
	status, _ := f.GetStatus(ctx)
	return duty.SummarizeUpcoming(status.Chain, status.Slot, f.QueryDuties), nil
}

func (f *fixture) readNodeState() *nodeState {
	status, _ := f.GetStatus(f.t.Context())
	upcoming, _ := f.GetUpcoming(f.t.Context(), nil)
	return &nodeState{status: status, upcoming: upcoming}
}

func (f *fixture) newPlanner(options Options) *Planner {
	planner, err := NewPlanner(f.t.Context(), Config{Options: options, Node: f, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(f.t, err)
	return planner
}

func (f *fixture) getSpec() *duty.ChainSpec { return f.upstream.GetChain().GetSpec() }

func (f *fixture) sleepUntil(slot duty.Slot, offset time.Duration) {
	time.Sleep(time.Until(f.getSpec().SlotStart(slot).Add(offset)))
}

// losses holds the duties that were lost or late.
type losses struct {
	counts map[duty.Type]int
	// lastDueAt is the latest due time among them.
	lastDueAt time.Time
}

// measureLosses stops the process at endSlot, and compares its firings from fromSlot on with the chain's duties.
func (f *fixture) measureLosses(fromSlot, endSlot duty.Slot) losses {
	spec, chain := f.getSpec(), f.upstream.GetChain()
	f.sleepUntil(endSlot, 0)
	f.stopProcess()
	lost := losses{counts: map[duty.Type]int{}}
	for slot := fromSlot; slot < endSlot; slot++ {
		epoch := spec.EpochOf(slot)
		for dutyType := range duty.TypeCount {
			if dutyType == duty.PayloadAttester && epoch < spec.GloasForkEpoch {
				continue
			}
			duties := chain.GetDuties(dutyType, epoch, chain.GetCanonicalRoot(dutyType, epoch, f.upstream.Now()))
			for index := range duties.GetValidators(slot) {
				if int(index) < len(f.config.Validators) && !f.isTimely[dutyKey{dutyType, slot, index}] {
					lost.counts[dutyType]++
					lost.lastDueAt = getLater(lost.lastDueAt, spec.SlotStart(slot).Add(spec.Offset(dutyType, epoch)))
				}
			}
		}
	}
	return lost
}
