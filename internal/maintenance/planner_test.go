package maintenance

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/require"
)

// runWithFixture starts test in the epoch's third slot.
func runWithFixture(
	t *testing.T, seed uint64, listedShare int, configure func(*beacontest.Config), test func(*testing.T, *fixture),
) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, seed, listedShare, configure)
		f.startProcess()
		f.sleepUntil(firstSlot+2, second)
		test(t, f)
	})
}

func (f *fixture) fetchPlan(options Options) Plan {
	plan, err := f.newPlanner(options).FetchPlan(f.t.Context())
	require.NoError(f.t, err)
	return plan
}

func assertObstacle(t *testing.T, plan Plan, expectedParts ...string) {
	t.Helper()
	if plan.IsSafe || plan.CheckSafety() == nil {
		t.Fatalf("the plan is safe with window %+v, expected the obstacle %q", plan.Window, expectedParts)
	}
	harness.AssertContains(t, fmt.Sprint(plan.Obstacles), expectedParts...)
}

func TestNodeWithAProposalInEverySlotHasNoWindow(t *testing.T) {
	runWithFixture(t, 1, 1, nil, func(t *testing.T, f *fixture) {
		options := Options{Duration: 90 * second}
		assertObstacle(t, f.fetchPlan(options), "has 8 proposals", "--max-proposals 8")
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		plan, err := f.newPlanner(options).WaitForWindow(ctx)
		if assertObstacle(t, plan, "has 8 proposals"); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("the wait has the error %v, expected that of its context", err)
		}
		options.MaxProposals = 8
		if plan := f.fetchPlan(options); !plan.IsSafe || len(plan.Window.ProposalSlots) != 8 {
			t.Errorf("the plan is %+v with window %+v, expected a safe one with 8 proposals", plan, plan.Window)
		}
	})
}

func TestDowntimeBeyondTheKnownProposersIsNotSafe(t *testing.T) {
	runWithFixture(t, 1, chainValidatorCount, nil, func(t *testing.T, f *fixture) {
		plan := f.fetchPlan(Options{Duration: 20 * time.Minute})
		if assertObstacle(t, plan, "whose proposer is not known yet"); plan.Window.UnknownSlots[duty.Attester] == 0 {
			t.Errorf("the window is %+v, expected slots with unknown attestations", plan.Window)
		}
	})
}

func TestShortRestartCostsNothing(t *testing.T) {
	runWithFixture(t, 1, 16, nil, func(t *testing.T, f *fixture) {
		plan := f.fetchPlan(Options{Duration: 1500 * time.Millisecond, IsRestartOnly: true})
		if !plan.IsSafe || len(plan.Window.LostDuties) > 0 || plan.WaitSeconds > 2*slotDuration.Seconds() {
			t.Errorf("the plan is %+v with window %+v, expected no cost within two slots", plan, plan.Window)
		}
	})
}

func TestOnlyARestartCanCrossAnEpochsStart(t *testing.T) {
	runWithFixture(t, 1, chainValidatorCount, nil, func(t *testing.T, f *fixture) {
		f.sleepUntil(firstSlot+29, 0)
		boundary := f.getSpec().SlotStart(firstSlot + 32)
		restart := f.fetchPlan(Options{Duration: time.Minute, IsRestartOnly: true}).Window
		if !restart.StopAt.Before(boundary) || !restart.RunningBy.After(boundary) || restart.FencesEpoch {
			t.Errorf("the restart's window is %+v, expected one across %s", restart, boundary)
		}
		reboot := f.fetchPlan(Options{Duration: time.Minute}).Window
		if !reboot.StopAt.After(boundary) || !reboot.AssumesLock {
			t.Errorf("the reboot's window is %+v, expected one that needs the lock of the epoch from %s", reboot, boundary)
		}
	})
}

func TestRestartBesideAnotherBranchOrChainAvoidsAnEpochsStart(t *testing.T) {
	for _, kind := range []beacontest.FaultKind{beacontest.FaultMinorityFork, beacontest.FaultOtherChain} {
		synctest.Test(t, func(t *testing.T) {
			var upstreamConfig beacontest.Config
			f := newFixture(t, 1, 16, func(config *beacontest.Config) { upstreamConfig = *config })
			faulty, err := beacontest.New(upstreamConfig)
			require.NoError(t, err)
			require.NoError(t, faulty.AddFault(beacontest.Fault{Kind: kind, Start: faulty.Now() - 5*time.Minute}))
			f.config.HTTPClient.Transport.(beacontest.Transport)["faulty.test"] = faulty
			f.config.BeaconNodes = append(f.config.BeaconNodes, "http://faulty.test")
			f.startProcess()
			f.sleepUntil(firstSlot+29, 0)
			plan := f.fetchPlan(Options{Duration: time.Minute, IsRestartOnly: true, MaxProposals: 8})
			if !plan.IsSafe {
				t.Fatalf("%s: the plan has the obstacles %q, expected a safe one", kind, plan.Obstacles)
			}
			time.Sleep(time.Until(plan.Window.StopAt))
			f.stopProcess()
			time.Sleep(time.Minute)
			f.startProcess()
			time.Sleep(time.Until(plan.Window.ResumesAt) + slotDuration)
			if status, _ := f.GetStatus(t.Context()); !status.Ready {
				t.Errorf("%s: after the window %+v, the node is not ready: %q", kind, plan.Window, status.NotReadyReasons)
			}
		})
	}
}

func TestBranchThatARestartWouldElectIsAnObstacle(t *testing.T) {
	inUse, forked := duty.UpstreamStatus{State: duty.UpstreamVoting}, duty.UpstreamStatus{State: duty.UpstreamVoting}
	inUse.OnWinningBranch = true
	runWithFixture(t, 1, chainValidatorCount, nil, func(t *testing.T, f *fixture) {
		for _, test := range []struct {
			upstreams []duty.UpstreamStatus
			isSafe    bool
		}{
			{[]duty.UpstreamStatus{inUse, forked}, true},
			{[]duty.UpstreamStatus{forked, inUse, inUse}, true},
			{[]duty.UpstreamStatus{{State: duty.UpstreamUnreachable}, inUse}, true},
			{[]duty.UpstreamStatus{forked, inUse}, false},
			{[]duty.UpstreamStatus{inUse, forked, forked}, false},
			{[]duty.UpstreamStatus{{State: duty.UpstreamUnreachable}, forked, inUse}, false},
			{[]duty.UpstreamStatus{{State: duty.UpstreamUnreachable}, inUse, forked}, false},
		} {
			node := f.readNodeState()
			node.status.Upstreams = test.upstreams
			if plan := newNodePlan(node, &Options{Duration: second}); plan.IsSafe != test.isSafe {
				t.Errorf("with %+v, the obstacles are %q, expected safe to be %t", test.upstreams, plan.Obstacles, test.isSafe)
			}
		}
	})
}

func TestWaitDoesNotRelyOnAnAssumedLock(t *testing.T) {
	configure := func(config *beacontest.Config) {
		config.Chain.Periods = []beacontest.Period{
			{StartSlot: firstSlot, EndSlot: 2 * firstSlot, BlockInterval: 1, Unjustified: true},
		}
	}
	runWithFixture(t, 1, chainValidatorCount, configure, func(t *testing.T, f *fixture) {
		f.sleepUntil(firstSlot+29, 0)
		options := Options{Duration: time.Minute}
		assumed := f.fetchPlan(options).Window
		plan, err := f.newPlanner(options).WaitForWindow(t.Context())
		require.NoError(t, err)
		// Without a lock, only the epoch's end is left.
		epochEnd := f.getSpec().SlotStart(firstSlot + 64)
		if !assumed.AssumesLock || epochEnd.Sub(plan.Window.RunningBy) > slotDuration {
			t.Errorf("the windows are %+v and then %+v, expected the second to end at %s", assumed, plan.Window, epochEnd)
		}
	})
}

func TestWaitFollowsAReorgJustBeforeItsWindow(t *testing.T) {
	movedCount := 0
	for seed := range uint64(6) {
		runWithFixture(t, seed, 8, nil, func(t *testing.T, f *fixture) {
			options, chain := Options{Duration: time.Minute, IsRestartOnly: true}, f.upstream.GetChain()
			first := f.fetchPlan(options).Window
			time.AfterFunc(time.Until(first.StopAt)-300*time.Millisecond, func() {
				now := f.upstream.Now()
				depth := chain.GetReorgDepth(duty.Proposer, chain.GetEpoch(chain.GetSlot(now)), now)
				require.NoError(t, f.upstream.InjectReorg(beacontest.Reorg{At: now, Depth: depth}))
			})
			plan, err := f.newPlanner(options).WaitForWindow(t.Context())
			require.NoError(t, err)
			if !plan.Window.StopAt.Equal(first.StopAt) {
				movedCount++
			}
			spec := f.getSpec()
			for slot := spec.SlotAt(plan.Window.StopAt) + 1; spec.SlotStart(slot).Before(plan.Window.ResumesAt); slot++ {
				epoch := spec.EpochOf(slot)
				duties := f.upstream.GetChain().GetDuties(duty.Proposer, epoch,
					f.upstream.GetChain().GetCanonicalRoot(duty.Proposer, epoch, f.upstream.Now()))
				if proposers := slices.Collect(duties.GetValidators(slot)); int(proposers[0]) < len(f.config.Validators) {
					t.Errorf("seed %d: the window %+v contains the proposal of slot %d", seed, plan.Window, slot)
				}
			}
		})
	}
	if movedCount == 0 {
		t.Error("no reorg has moved a window, expected some")
	}
}

func TestFencedNodeHasNoSafeWindow(t *testing.T) {
	runWithFixture(t, 1, 16, nil, func(t *testing.T, f *fixture) {
		f.stopProcess()
		f.config.DataDir = t.TempDir()
		f.startProcess()
		time.Sleep(slotDuration)
		plan := f.fetchPlan(Options{Duration: second})
		assertObstacle(t, plan, "not ready", "history_unknown")
		if plan.Window.StopAt.Before(f.getSpec().SlotStart(firstSlot + 32)) {
			t.Errorf("the window is %+v, expected one after the fence", plan.Window)
		}
	})
}

func TestStatusThatEndangersTheNextStartIsAnObstacle(t *testing.T) {
	runWithFixture(t, 1, chainValidatorCount, nil, func(t *testing.T, f *fixture) {
		node := f.readNodeState()
		node.status.Store.Error = "disk is full"
		node.status.Clock.Suspect = "clock is slow"
		assertObstacle(t, newNodePlan(node, &Options{Duration: second}), "can lack duty sets: disk is full", "clock is slow")
		node.status.Store.HasUnsavedList = true
		assertObstacle(t, newNodePlan(node, &Options{Duration: second}), "the list is not stored yet")
		for _, kind := range []duty.WarningKind{"unlisted_validators", "poll_failed", "reload_failed"} {
			node := f.readNodeState()
			node.status.Warnings = []duty.Warning{{Kind: kind}}
			assertObstacle(t, newNodePlan(node, &Options{Duration: second}), "can fail or lack validators: "+string(kind))
		}
	})
}

// distantGateway needs longer than stopTolerance for the upcoming duties.
type distantGateway struct{ *fixture }

func (g distantGateway) GetUpcoming(ctx context.Context, clusterIDs []string) (duty.Upcoming, error) {
	time.Sleep(2 * second)
	return g.fixture.GetUpcoming(ctx, clusterIDs)
}

func TestWaitReturnsAtAGatewayWithDistantReplicas(t *testing.T) {
	runWithFixture(t, 1, chainValidatorCount, nil, func(t *testing.T, f *fixture) {
		planner := f.newPlanner(Options{Duration: second, IsRestartOnly: true})
		planner.Node = distantGateway{f}
		ctx, cancel := context.WithTimeout(t.Context(), 3*slotDuration)
		defer cancel()
		plan, err := planner.WaitForWindow(ctx)
		require.NoError(t, err)
		if delay := time.Since(plan.Window.StopAt); delay < 0 || delay > stopTolerance {
			t.Errorf("the wait has ended %s after its window opened", delay)
		}
	})
}
