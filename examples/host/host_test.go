package host_test

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/examples/host"
	"bifrost.internal/dutyd/scheduler"
	"bifrost.internal/dutyd/test/require"
)

const (
	slotDuration             = 12 * time.Second
	startSlot      duty.Slot = 330
	validatorCount           = 64
)

// fixture is a scheduler of all validators of a simulated chain, in virtual time.
type fixture struct {
	t      *testing.T
	node   *beacontest.Node
	source *scheduler.Scheduler
}

func runWithFixture(t *testing.T, offsets map[duty.Type]time.Duration, test func(*fixture)) {
	synctest.Test(t, func(t *testing.T) {
		chain := beacontest.NewChainConfig(1, time.Now().Add(-time.Duration(startSlot)*slotDuration), validatorCount)
		chain.SyncCommitteeSize, chain.PayloadCommitteeSize = 16, 4
		node, err := beacontest.New(beacontest.Config{Chain: chain})
		require.NoError(t, err)
		config := scheduler.Config{
			Upstreams: []scheduler.Upstream{{Name: "simulated", Client: node.NewClient()}},
			DataDir:   t.TempDir(), RuntimeDir: t.TempDir(), DutyOffsets: offsets,
		}
		for index := range duty.ValidatorIndex(validatorCount) {
			config.Validators = append(config.Validators, duty.Validator{Index: index, Cluster: "alpha"})
		}
		require.NoError(t, scheduler.InitStore(config))
		source, err := scheduler.New(config)
		require.NoError(t, err)
		f := &fixture{t, node, source}
		f.startTask(source.Run)
		test(f)
	})
}

// startTask runs task until the test ends.
func (f *fixture) startTask(task func(context.Context) error) {
	var running sync.WaitGroup
	running.Go(func() {
		if err := task(f.t.Context()); f.t.Context().Err() == nil {
			f.t.Errorf("task ended early: %v", err)
		}
	})
	f.t.Cleanup(running.Wait)
}

func (f *fixture) sleepUntil(slot duty.Slot, offset time.Duration) {
	time.Sleep(f.node.GetChain().GetSlotStart(slot) + offset - f.node.Now())
	synctest.Wait()
}

// injectReorg changes the current epoch's duties of dutyType.
func (f *fixture) injectReorg(dutyType duty.Type) {
	chain, now := f.node.GetChain(), f.node.Now()
	require.NoError(f.t,
		f.node.InjectReorg(beacontest.Reorg{
			At: now, Depth: chain.GetReorgDepth(dutyType, chain.GetEpoch(chain.GetSlot(now)), now),
		}))
}

func (f *fixture) listAssigned(dutyType duty.Type, slot duty.Slot) []duty.ValidatorIndex {
	chain := f.node.GetChain()
	epoch := chain.GetEpoch(slot)
	return slices.Sorted(chain.GetDuties(dutyType, epoch,
		chain.GetCanonicalRoot(dutyType, epoch, f.node.Now())).GetValidators(slot))
}

func (f *fixture) assertAssigned(dutyType duty.Type, slot duty.Slot, definitions []duty.Definition) {
	f.t.Helper()
	var actual []duty.ValidatorIndex
	for _, definition := range definitions {
		actual = append(actual, definition.ValidatorIndex)
	}
	if expected := f.listAssigned(dutyType, slot); len(expected) == 0 || !slices.Equal(actual, expected) {
		f.t.Errorf("%s of slot %d: validators %v, expected %v", dutyType, slot, actual, expected)
	}
}

// call is the argument of a callback, and the time since genesis at which it was passed.
type call[T any] struct {
	argument T
	at       time.Duration
}

// recordCalls runs task until the test ends. The returned function removes and returns the calls of its callback.
func recordCalls[T any](f *fixture, task func(context.Context, func(T)) error) (takeCalls func() []call[T]) {
	calls := make(chan call[T], 1000)
	f.startTask(func(ctx context.Context) error {
		return task(ctx, func(argument T) { calls <- call[T]{argument, f.node.Now()} })
	})
	return func() (taken []call[T]) {
		for len(calls) > 0 {
			taken = append(taken, <-calls)
		}
		return taken
	}
}

func TestWaitEndsWhenDutiesResolveOrArePruned(t *testing.T) {
	runWithFixture(t, nil, func(f *fixture) {
		store := host.NewDutyStore(f.source)
		recordCalls(f, store.Run)
		const slotOfNextEpoch = startSlot + 32
		definitions, err := store.WaitForDefinitions(f.t.Context(), duty.Attester, slotOfNextEpoch)
		require.NoError(f.t, err)
		f.assertAssigned(duty.Attester, slotOfNextEpoch, definitions)
		if _, err := store.WaitForDefinitions(f.t.Context(), duty.Attester, 1); !errors.Is(err, host.ErrPruned) {
			f.t.Errorf("duties of slot 1: error %v, expected %v", err, host.ErrPruned)
		}
	})
}

func TestFiredDutyIsFoundWhileItsQueryIsUnresolved(t *testing.T) {
	runWithFixture(t, nil, func(f *fixture) {
		store := host.NewDutyStore(f.source)
		recordCalls(f, store.Run)
		f.sleepUntil(startSlot+1, 0)
		require.NoError(f.t,
			f.node.AddFault(beacontest.Fault{Kind: beacontest.FaultHang, Start: f.node.Now(), End: f.node.Now() + time.Hour}))
		const slot = startSlot + 5
		f.sleepUntil(slot, 0)
		definitions, err := store.WaitForDefinitions(f.t.Context(), duty.Attester, slot)
		require.NoError(f.t, err)
		f.assertAssigned(duty.Attester, slot, definitions)
		if result := f.source.QueryDuties(duty.Attester, slot); result.Status != duty.Unresolved {
			f.t.Errorf("query is %s, expected unresolved", result.Status)
		}
	})
}

func TestSecondProposalOfASlotStartsNoInstance(t *testing.T) {
	runWithFixture(t, nil, func(f *fixture) {
		takeStarted := recordCalls(f, host.NewDutyStore(f.source).Run)
		const slot = startSlot + 2
		f.sleepUntil(slot, 0)
		takeStarted()
		subscription, err := f.source.Subscribe(duty.SubscribeOptions{FromSlot: new(slot), Types: []duty.Type{duty.Proposer}})
		require.NoError(f.t, err)
		defer subscription.Close()
		f.sleepUntil(slot, time.Second)
		f.injectReorg(duty.Proposer)
		f.sleepUntil(slot, 3*time.Second)
		for _, expected := range []duty.Status{duty.Late, duty.Fired, duty.Fired} {
			if event, err := subscription.Next(f.t.Context()); err != nil || event.Slot != slot || event.Status != expected {
				f.t.Fatalf("event %+v with error %v, expected status %s in slot %d", event, err, expected, slot)
			}
		}
		if started := takeStarted(); len(started) != 1 || started[0].argument.Type != duty.Proposer {
			f.t.Errorf("started %+v, expected one proposal", started)
		}
	})
}

func TestCommitteeAttestsOncePerSlotAtItsBlockOrAtAThird(t *testing.T) {
	runWithFixture(t, host.NewZeroOffsets(), func(f *fixture) {
		takeBatches := recordCalls(f, func(ctx context.Context, attest func([]duty.Event)) error {
			return host.AttestOnBlock(ctx, f.source, "alpha", attest)
		})
		f.sleepUntil(startSlot+1, 0)
		takeBatches()
		chain := f.node.GetChain()
		assertBatch := func(slot duty.Slot, expectedTime time.Duration) {
			f.sleepUntil(slot+1, 0)
			batches := takeBatches()
			if len(batches) != 1 || len(batches[0].argument) != 2 || (batches[0].at-expectedTime).Abs() > 50*time.Millisecond {
				f.t.Fatalf("slot %d: batches %+v, expected one of two events at %s", slot, batches, expectedTime)
			}
			for _, event := range batches[0].argument {
				f.assertAssigned(event.Type, slot, event.Definitions)
			}
		}
		blockTime := chain.GetNextHeadTime(f.node.Now())
		if offset := blockTime - f.node.Now(); offset >= slotDuration/3-100*time.Millisecond {
			f.t.Fatalf("the block arrives %s into its slot, expected well before a third of it", offset)
		}
		assertBatch(startSlot+1, max(blockTime, f.node.Now()+scheduler.DefaultMaxDrift))
		require.NoError(f.t,
			f.node.AddFault(beacontest.Fault{Kind: beacontest.FaultHang, Start: f.node.Now(), End: f.node.Now() + time.Hour}))
		assertBatch(startSlot+2, f.node.Now()+slotDuration/3)
	})
}

func TestSubnetsFollowTheNextEpochAndAReorg(t *testing.T) {
	runWithFixture(t, nil, func(f *fixture) {
		takeCalls := recordCalls(f, func(ctx context.Context, subscribe func([]duty.Definition)) error {
			return host.FollowCommittees(ctx, f.source, subscribe)
		})
		assertSubscribed := func(firstSlot, lastSlot duty.Slot) {
			latest := map[duty.Slot][]duty.Definition{}
			for _, call := range takeCalls() {
				latest[call.argument[0].Slot] = call.argument
			}
			for slot := firstSlot; slot <= lastSlot; slot++ {
				f.assertAssigned(duty.Attester, slot, latest[slot])
			}
		}
		f.sleepUntil(345, 6*time.Second)
		assertSubscribed(320, 383)
		f.injectReorg(duty.Attester)
		f.sleepUntil(346, 0)
		assertSubscribed(320, 351)
	})
}

func TestProofsBeginASecondBeforeTheirSlot(t *testing.T) {
	runWithFixture(t, nil, func(f *fixture) {
		takeNotices := recordCalls(f, func(ctx context.Context, beginProof func(duty.Event)) error {
			return host.PrepareProofs(ctx, f.source, beginProof)
		})
		f.sleepUntil(startSlot, 6*time.Second)
		takeNotices()
		for slot := startSlot + 1; slot < startSlot+40; slot++ {
			f.sleepUntil(slot, 6*time.Second)
			notices, expectedTime := takeNotices(), f.node.GetChain().GetSlotStart(slot)-time.Second
			if len(notices) != 2 {
				f.t.Fatalf("slot %d: notices %+v, expected those of the proposer and the aggregators", slot, notices)
			}
			for _, notice := range notices {
				event := notice.argument
				if event.Slot != slot || event.Status != duty.Assigned || !event.ID.IsZero() || notice.at != expectedTime {
					f.t.Errorf("notice %+v at %s, expected slot %d as assigned, without an ID, at %s",
						event, notice.at, slot, expectedTime)
				}
				f.assertAssigned(notice.argument.Type, slot, notice.argument.Definitions)
			}
		}
	})
}
