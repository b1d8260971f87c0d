package scheduler_test

import (
	"math"
	"testing"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/require"
)

func TestQueryResults(t *testing.T) {
	runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
		f.startScheduler()
		f.assertQueryReason(startSlot, duty.ReasonStarting)
		f.sleepUntil(boundarySlot+17, 0)
		for slot, reason := range map[duty.Slot]duty.Reason{
			0: duty.ReasonPruned, startSlot: "", boundarySlot: "", boundarySlot + 63: "",
			boundarySlot + 64: duty.ReasonBeyondLookahead, math.MaxUint64: duty.ReasonBeyondLookahead,
		} {
			f.assertQueryReason(slot, reason)
		}

		s, index := f.scheduler, f.listAssigned(duty.Attester, boundarySlot, f.getElapsed())[0]
		root := f.getChain().GetCanonicalRoot(duty.Attester, 11, f.getElapsed())
		committee, _ := f.getChain().GetDuties(duty.Attester, 11, root).GetCommittee(index)
		result := s.QueryDutyByPublicKey(duty.Aggregator, boundarySlot, beacontest.GetPublicKey(index))
		d := result.Definition
		if result.Status != duty.Assigned || result.DependentRoot != root || d.ValidatorIndex != index ||
			d.Slot != boundarySlot ||
			d.CommitteeLength != committee.CommitteeLength || d.ValidatorCommitteeIndex != committee.ValidatorCommitteeIndex {
			t.Errorf("assigned validator: %+v, expected committee %+v", result, committee)
		}
		if result := s.QueryDuty(duty.Attester, boundarySlot+1, index); result.Status != duty.NotAssigned ||
			result.DependentRoot != root {
			t.Errorf("other slot: %+v, expected not_assigned with root %s", result, root)
		}
		if result := s.QueryDuty(duty.Attester, boundarySlot, 9999); result.Reason != duty.ReasonUnknownValidator {
			t.Errorf("unmanaged validator: %+v, expected unknown_validator", result)
		}
		if result := s.QueryClusterDuties(duty.Attester, boundarySlot, "misspelled"); result.Status != duty.NotAssigned ||
			result.Reason != duty.ReasonUnknownValidator {
			t.Errorf("unmanaged cluster: %+v, expected not_assigned with unknown_validator", result)
		}
		cluster := s.QueryClusterDuties(duty.Attester, boundarySlot, f.config.Validators[index].Cluster).Definitions
		if cluster.Len() == 0 || cluster.At(0).ValidatorIndex != index ||
			cluster.At(cluster.Len()-1).ValidatorIndex/4 != index/4 {
			t.Errorf("cluster query returned %d definitions, expected those of validator %d's cluster", cluster.Len(), index)
		}
		count := testing.AllocsPerRun(100, func() {
			s.QueryDuty(duty.Attester, boundarySlot, index)
			s.QueryDuties(duty.Attester, boundarySlot)
		})
		if count != 0 {
			t.Errorf("queries made %v allocations, expected 0", count)
		}
	})
}

func TestQueriesDoNotWaitForASlowFetch(t *testing.T) {
	configure := func(c *beacontest.Config) { c.Chain.ValidatorCount, c.LatencyP50 = 40_000, 3*time.Second }
	runWithFixture(t, 1, configure, func(t *testing.T, f *fixture) {
		f.lossBudget = 5 * 2 * 40_000 / 32 // The start takes five slots at this latency.
		f.startScheduler()
		f.sleepUntil(boundarySlot, 0)
		reasonCounts := map[duty.Reason]int{}
		repeatFor(20*slotDuration, func() {
			startedAt := time.Now()
			f.assertQueryReason(boundarySlot+31, "")
			reasonCounts[f.queryAttesters(boundarySlot+32)]++
			if duration := time.Since(startedAt); duration != 0 {
				t.Fatalf("queries took %s of virtual time, expected 0", duration)
			}
		})
		if len(reasonCounts) != 2 || reasonCounts[duty.ReasonFetching] < 60 || reasonCounts[""] == 0 {
			t.Errorf("next epoch's reasons %v, expected at least 3 s of fetching and then answers", reasonCounts)
		}
		f.assertFired(boundarySlot, boundarySlot+19, defaultTypes...)
	})
}

func TestReorgNeverYieldsAStaleAnswer(t *testing.T) {
	for name, faults := range map[string][]beacontest.Fault{
		"healthy":            nil,
		"old branch answers": {{Kind: beacontest.FaultOldBranch, Delay: 3 * time.Second}},
		"chain_reorg only":   {{Kind: beacontest.FaultReorgWithoutHead}},
		"chain_reorg, old branch": {
			{Kind: beacontest.FaultReorgWithoutHead}, {Kind: beacontest.FaultOldBranch, Delay: 3 * time.Second},
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
				for _, fault := range faults {
					require.NoError(t, f.nodes[0].AddFault(fault))
				}
				f.startScheduler()
				f.sleepUntil(boundarySlot+20, 900*time.Millisecond)
				version := f.scheduler.GetStatus().SnapshotVersion
				f.injectReorg()
				if changed, err := f.scheduler.WaitForChange(t.Context(), version); err != nil || changed <= version {
					t.Fatalf("WaitForChange(%d) returned %d, %v", version, changed, err)
				}
				repeatFor(4*slotDuration, func() {
					for _, slot := range []duty.Slot{startSlot, boundarySlot, boundarySlot + 32} {
						f.queryAttesters(slot)
					}
				})
				f.assertQueryReason(boundarySlot, "")
				f.assertQueryReason(boundarySlot+32, "")
			})
		})
	}
}

func TestReorgThatChangesNoRootCausesNoRefetch(t *testing.T) {
	runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
		f.startScheduler()
		f.sleepUntil(startSlot+4, time.Second)
		requestCount := f.countRequests(beacontest.EndpointProposer)
		require.NoError(t, f.nodes[0].InjectReorg(beacontest.Reorg{Depth: 2}))
		repeatFor(3*slotDuration, func() { f.assertQueryReason(boundarySlot, "") })
		if added := f.countRequests(beacontest.EndpointProposer) - requestCount; added != 0 {
			t.Errorf("%d proposer requests followed the reorg, expected 0", added)
		}
	})
}

func TestUnannouncedReorgIsStaleForAtMostOneLease(t *testing.T) {
	for _, kind := range []beacontest.FaultKind{beacontest.FaultHang, beacontest.FaultStreamStalled} {
		runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
			f.startScheduler()
			f.sleepUntil(startSlot+2, time.Second)
			require.NoError(t, f.nodes[0].AddFault(beacontest.Fault{Kind: kind}))
			f.injectReorg()
			time.Sleep(slotDuration + 3*time.Second)
			repeatFor(4*slotDuration, func() { f.queryAttesters(startSlot) })
		})
	}
}

// The wall clock's step stands for a pause of the virtual machine. Nothing wakes the actor before the query.
func TestQueryThatPrecedesTheStepAfterAPauseIsUnresolved(t *testing.T) {
	runWithFixture(t, 1, nil, func(_ *testing.T, f *fixture) {
		f.startScheduler()
		f.sleepUntil(boundarySlot+2, time.Second)
		f.assertQueryReason(boundarySlot+2, "")
		f.setFaults(`{"clock_offset_ms": 1600}`)
		f.assertQueryReason(boundarySlot+2, duty.ReasonUnverified)
	})
}
