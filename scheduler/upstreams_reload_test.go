package scheduler_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/require"
)

func (f *fixture) assertVotingUpstreams(expected ...string) {
	f.t.Helper()
	var voting []string
	for _, upstream := range f.scheduler.GetStatus().Upstreams {
		if upstream.State == duty.UpstreamVoting && upstream.StreamOpen {
			voting = append(voting, strings.TrimSuffix(upstream.Name, ":80"))
		}
	}
	if !slices.Equal(voting, expected) {
		f.t.Fatalf("upstreams are %+v, expected %v to vote", f.scheduler.GetStatus().Upstreams, expected)
	}
}

// The period of 780 ms moves the reloads through the slot, and they span an epoch boundary.
func TestChangingTheBeaconNodesLosesNoDuty(t *testing.T) {
	for _, latency := range []time.Duration{time.Millisecond, 20 * time.Millisecond, 150 * time.Millisecond} {
		t.Run(fmt.Sprint(latency), func(t *testing.T) {
			runWithFixture(t, 4, func(config *beacontest.Config) {
				config.LatencyP50 = latency
			}, func(t *testing.T, f *fixture) {
				urls := f.config.BeaconNodes
				f.config.BeaconNodes = urls[:1]
				f.startScheduler()
				f.sleepUntil(boundarySlot-7, 0)
				lists := [][]string{urls, urls[3:], {urls[2], urls[0]}}
				for step := 0; f.getChain().GetSlot(f.getElapsed()) < boundarySlot+7; step++ {
					require.NoError(t, f.scheduler.SetBeaconNodes(lists[step%len(lists)], nil))
					repeatFor(750*time.Millisecond, func() { f.queryAttesters(boundarySlot) })
					time.Sleep(30 * time.Millisecond)
				}
				require.NoError(t, f.scheduler.SetBeaconNodes(urls[1:3], nil))
				f.sleepUntil(boundarySlot+10, 0)
				f.assertFired(boundarySlot-7, boundarySlot+9, defaultTypes...)
				f.assertVotingUpstreams(urls[1:3]...)

				removedCount := f.nodes[0].CountRequests("header") + f.nodes[3].CountRequests("header")
				f.injectReorg()
				f.sleepUntil(boundarySlot+14, 0)
				f.assertQueryReason(boundarySlot+14, "")
				if count := f.nodes[0].CountRequests("header") + f.nodes[3].CountRequests("header"); count != removedCount {
					t.Errorf("the removed nodes received %d more probes", count-removedCount)
				}
			})
		})
	}
}

func TestKnownDutiesFireWhileTheNewBeaconNodesAreUnusable(t *testing.T) {
	for _, kind := range []beacontest.FaultKind{beacontest.FaultHang, beacontest.FaultOtherChain} {
		runWithFixture(t, 2, nil, func(t *testing.T, f *fixture) {
			urls := f.config.BeaconNodes
			f.config.BeaconNodes = urls[1:]
			require.NoError(t, f.nodes[0].AddFault(beacontest.Fault{Kind: kind}))
			f.startScheduler()
			f.sleepUntil(startSlot+3, 400*time.Millisecond)
			require.NoError(t, f.scheduler.SetBeaconNodes(urls[:1], nil))
			f.sleepUntil(startSlot+8, 0)
			f.assertQueryReason(startSlot+8, duty.ReasonUnverified)
			require.NoError(t, f.scheduler.SetBeaconNodes(urls[1:], nil))
			f.sleepUntil(startSlot+10, 0)
			f.assertFired(startSlot+1, startSlot+9, defaultTypes...)
			f.assertVotingUpstreams(urls[1])
		})
	}
}

func TestReloadCorrectsAWrongURLOfTheFirstStart(t *testing.T) {
	runWithFixture(t, 2, nil, func(t *testing.T, f *fixture) {
		urls := f.config.BeaconNodes
		f.config.BeaconNodes = urls[:1]
		require.NoError(t, f.nodes[0].AddFault(beacontest.Fault{Kind: beacontest.FaultHang}))
		f.startScheduler()
		f.sleepUntil(startSlot+3, 0)
		require.NoError(t, f.scheduler.SetBeaconNodes(urls[1:], nil))
		f.sleepUntil(startSlot+6, 0)
		f.assertFired(startSlot+4, startSlot+5, defaultTypes...)
	})
}

func TestInvalidOrUnchangedBeaconNodesHaveNoEffect(t *testing.T) {
	runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
		f.startScheduler()
		f.sleepUntil(startSlot+2, 0)
		url := f.config.BeaconNodes[0]
		for _, urls := range [][]string{nil, {url, url}, {"ftp://beacon0.test"}} {
			if f.scheduler.SetBeaconNodes(urls, nil) == nil {
				t.Errorf("SetBeaconNodes(%q) succeeded", urls)
			}
		}
		require.NoError(t, f.scheduler.SetBeaconNodes([]string{url}, nil))
		synctest.Wait()
		f.assertQueryReason(startSlot+2, "")
		f.assertVotingUpstreams(url)
	})
}

func TestSetBeaconNodesAppliesAURLThatTheHostChangedInPlace(t *testing.T) {
	runWithFixture(t, 2, nil, func(t *testing.T, f *fixture) {
		urls := slices.Clone(f.config.BeaconNodes)
		f.config.BeaconNodes = f.config.BeaconNodes[:1]
		f.startScheduler()
		f.sleepUntil(startSlot+1, 0)
		f.config.BeaconNodes[0] = urls[1]
		require.NoError(t, f.scheduler.SetBeaconNodes(f.config.BeaconNodes, nil))
		f.sleepUntil(startSlot+3, 0)
		f.assertVotingUpstreams(urls[1])
	})
}
