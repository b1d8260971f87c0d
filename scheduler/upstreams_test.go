package scheduler_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/require"
)

func TestOneFaultyUpstreamOfThreeCostsNothing(t *testing.T) {
	const latestBlockDelay = slotDuration*3/10 + time.Millisecond
	// These faults begin with another root, which can be a reorg that the other upstreams have yet to see.
	conflictingKinds := []beacontest.FaultKind{
		beacontest.FaultOptimisticFork, beacontest.FaultRestarted, beacontest.FaultFutureHead,
		beacontest.FaultWrongDependentRoot,
	}
	for _, kind := range beacontest.ListFaultKinds() {
		for _, faultSlot := range []duty.Slot{startSlot, startSlot + 3} {
			t.Run(fmt.Sprintf("%s from slot %d", kind, faultSlot), func(t *testing.T) {
				runWithFixture(t, 3, nil, func(t *testing.T, f *fixture) {
					require.NoError(t, f.nodes[0].AddFault(beacontest.Fault{Kind: kind, Start: f.getChain().GetSlotStart(faultSlot)}))
					f.startScheduler()
					repeatFor(3*slotDuration+50*time.Millisecond, func() { f.queryAttesters(boundarySlot) })
					if kind == beacontest.FaultMinorityFork && faultSlot > startSlot {
						// Until the others have a block of a later slot, the fork looks like a reorg that they have yet
						// to see.
						f.sleepUntil(faultSlot, 390*time.Millisecond)
						f.assertQueryReason(boundarySlot, duty.ReasonUnverified)
						f.sleepUntil(faultSlot+1, latestBlockDelay)
					}
					if slices.Contains(conflictingKinds, kind) {
						f.sleepUntil(faultSlot+1, latestBlockDelay)
					}
					repeatFor(20*slotDuration, func() { f.assertQueryReason(boundarySlot, "") })
					f.sleepUntil(boundarySlot+34, 0)
					f.assertFired(startSlot+1, boundarySlot+33, defaultTypes...)
				})
			})
		}
	}
}

func TestKnownDutiesFireThroughAnEpochWithoutUpstreams(t *testing.T) {
	for _, kind := range []beacontest.FaultKind{beacontest.FaultCutOff, beacontest.FaultHang} {
		runWithFixture(t, 2, nil, func(t *testing.T, f *fixture) {
			for _, node := range f.nodes {
				require.NoError(t,
					node.AddFault(beacontest.Fault{
						Kind: kind, Start: f.getChain().GetSlotStart(boundarySlot - 3), End: f.getChain().GetSlotStart(boundarySlot + 33),
					}))
			}
			f.startScheduler()
			f.sleepUntil(boundarySlot, 0)
			repeatFor(31*slotDuration, func() { f.assertQueryReason(boundarySlot+31, duty.ReasonUnverified) })
			f.sleepUntil(boundarySlot+40, 0)
			f.assertFired(startSlot, boundarySlot+31, defaultTypes...)
			if f.listDutyEvents(duty.Attester, boundarySlot)[0].Verified {
				t.Error("a duty fired during the outage is marked verified")
			}
			f.assertMissed(duty.Attester, boundarySlot+32, duty.ReasonUnresolved, false)
			f.assertFired(boundarySlot+36, boundarySlot+39, defaultTypes...)
			f.assertQueryReason(boundarySlot+40, "")
		})
	}
}

func TestFailingEndpointDoesNotHoldUpOtherTypes(t *testing.T) {
	for endpoint, types := range map[beacontest.Endpoint][2]duty.Type{
		beacontest.EndpointAttester: {duty.Attester, duty.Proposer},
		beacontest.EndpointProposer: {duty.Proposer, duty.Attester},
	} {
		for _, statusCode := range []int{400, 429, 500, 503} {
			runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
				require.NoError(t,
					f.nodes[0].AddFault(beacontest.Fault{Kind: beacontest.FaultError, Endpoint: endpoint, StatusCode: statusCode}))
				f.startScheduler()
				f.sleepUntil(startSlot+30, 0)
				f.assertMissed(types[0], boundarySlot, duty.ReasonUnresolved, false)
				f.assertFired(startSlot+1, startSlot+29, types[1], duty.SyncMessage)
				if requestCount := f.countRequests(endpoint); requestCount > 120 {
					t.Errorf("%s with status %d received %d requests in 60 s, expected at most 120",
						endpoint, statusCode, requestCount)
				}
			})
		}
	}
}

// The backoff is random, so one run could pass by chance.
func TestProposalFiresInTheFirstSlotAfterAnOutage(t *testing.T) {
	const endSlot = startSlot + 6
	for range 20 {
		runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
			require.NoError(t, f.nodes[0].AddFault(beacontest.Fault{
				Kind: beacontest.FaultError, Endpoint: "proposer", End: f.getChain().GetSlotStart(endSlot),
			}))
			f.startScheduler()
			f.sleepUntil(endSlot+1, 0)
			f.assertFired(endSlot, endSlot, duty.Proposer)
		})
	}
}

// An upstream that freezes in the slot of the reorg has missed no block of its own branch, so it looks like a chain
// with empty slots until it is 8 slots behind. One that has missed a block looks like one that lags beside a fork.
func TestFrozenUpstreamLosesItsVote(t *testing.T) {
	for _, test := range []struct {
		reorgSlot, firstSlot duty.Slot
		reason               duty.Reason
	}{{startSlot + 3, startSlot + 10, duty.ReasonUnverified}, {startSlot + 2, startSlot + 10, duty.ReasonUnverified}} {
		runWithFixture(t, 2, nil, func(t *testing.T, f *fixture) {
			f.startScheduler()
			f.sleepUntil(startSlot+2, 0)
			require.NoError(t, f.nodes[0].AddFault(beacontest.Fault{Kind: beacontest.FaultFrozen}))
			f.sleepUntil(test.reorgSlot, time.Millisecond)
			f.injectReorg()
			f.sleepUntil(test.reorgSlot, 2*time.Millisecond)
			f.assertQueryReason(startSlot, duty.ReasonUnverified)
			f.sleepUntil(test.reorgSlot,
				72*time.Millisecond) // The probe of the frozen upstream waits for 50 ms, and takes 20 ms.
			f.assertQueryReason(startSlot, test.reason)
			f.sleepUntil(startSlot+11, 0)
			f.assertQueryReason(startSlot, "")
			f.assertFired(test.firstSlot, startSlot+10, duty.Aggregator)
			if state := f.scheduler.GetStatus().Upstreams[0].State; state != duty.UpstreamFrozen {
				t.Errorf("upstream state %q, expected frozen", state)
			}
		})
	}
}

func TestLeaseDoesNotExpireWhileBlocksAreRare(t *testing.T) {
	configure := func(c *beacontest.Config) {
		c.Chain.EmptySlotProbability, c.Chain.LateBlockProbability = 0.8, 0.5
		c.LatencyP50, c.LatencyP99 = 150*time.Millisecond, 3*time.Second
	}
	runWithFixture(t, 1, configure, func(_ *testing.T, f *fixture) {
		f.startScheduler()
		f.sleepUntil(startSlot+3, 0)
		repeatFor(100*slotDuration, func() { f.assertQueryReason(f.getChain().GetSlot(f.getElapsed()), "") })
	})
}
