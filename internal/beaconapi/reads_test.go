package beaconapi_test

import (
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/test/require"
)

func TestBlockOnAnOldParentWaitsForHalfASlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 2, nil).startAndResolveDuties()
		f.addFault(1, beacontest.Fault{Kind: beacontest.FaultFrozen, Start: f.getElapsed()})
		f.sleepUntil(startSlot+4, 0)
		path := getBlockPath(startSlot + 4)
		f.upstreams[0].overridePath(path, respondAfter(slotDuration/3, "block on the head"))
		f.expectResponse(f.sendRequest(path, ""), http.StatusOK, "block on the head")
		f.upstreams[0].overridePath(path, hangRequest)
		actual := f.sendRequest(path, "")
		if f.expectResponse(actual, http.StatusOK, "beacon1.test"); actual.duration != slotDuration/2 {
			t.Errorf("the lagging upstream's block took %s, expected %s", actual.duration, slotDuration/2)
		}
	})
}

func TestDataToSignFailsOverAfterAnyErrorStatus(t *testing.T) {
	for _, isSecondLagging := range []bool{false, true} {
		runSubtest(t, fmt.Sprint("lagging ", isSecondLagging), func(t *testing.T) {
			f := newFixture(t, 2, nil).startAndResolveDuties()
			if isSecondLagging {
				f.addFault(1, beacontest.Fault{Kind: beacontest.FaultFrozen, Start: f.getElapsed()})
			}
			f.sleepUntil(startSlot+4, 4*time.Second)
			for _, path := range []string{getBlockPath(startSlot + 4), "/eth/v1/validator/attestation_data"} {
				for _, statusCode := range []int{http.StatusBadRequest, http.StatusMethodNotAllowed} {
					f.upstreams[0].overridePath(path, respondWith(statusCode, "first refusal"))
					f.upstreams[1].overridePath(path, respondAfter(hedgeDelay*3/2, "second answer"))
					f.expectResponse(f.sendRequest(path, ""), http.StatusOK, "second answer")
				}
				for _, handle := range []http.HandlerFunc{respondWith(http.StatusBadRequest, "second refusal"), hangRequest} {
					f.upstreams[1].overridePath(path, handle)
					f.expectResponse(f.sendRequest(path, ""), http.StatusMethodNotAllowed, "first refusal")
				}
			}
		})
	}
}

func TestSecondUpstreamSuppliesDataAfterAReorgThatAHungFirstHasMissed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 2, nil).startAndResolveDuties()
		f.sleepUntil(startSlot+3, 4*time.Second)
		f.addFault(0, beacontest.Fault{Kind: beacontest.FaultHang, Start: f.getElapsed()})
		f.upstreams[0].overridePath("/eth/", hangRequest)
		for _, u := range f.upstreams {
			require.NoError(t, u.InjectReorg(beacontest.Reorg{At: f.getElapsed() + 5*time.Second, Depth: 1}))
		}
		f.sleepUntil(startSlot+4, 0)
		for _, path := range []string{getBlockPath(startSlot + 4), dataPath, rootPath} {
			f.expectResponseWithin(3*hedgeDelay, path, "", "beacon1.test")
		}
	})
}

func TestRestartedUpstreamSuppliesNoDataBeforeItsHeadIsKnown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 2, nil).startAndResolveDuties()
		f.sleepUntil(startSlot+3, 4*time.Second)
		now := f.getElapsed()
		f.addFault(0, beacontest.Fault{Kind: beacontest.FaultCutOff, Start: now, End: now + time.Second})
		f.addFault(0, beacontest.Fault{Kind: beacontest.FaultRestarted, Depth: 2, Start: now, End: now + 9*slotDuration})
		f.upstreams[0].overridePath("/headers/", hangRequest)
		for time.Sleep(time.Second); f.getElapsed() < now+6*time.Second; time.Sleep(10 * latency) {
			f.expectResponse(f.sendRequest(dataPath, ""), http.StatusOK, "beacon1.test")
		}
	})
}

func TestUpstreamThatCatchesUpAfterARestartSuppliesNoDataOrHeads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 2, nil).startAndResolveDuties()
		events := f.openEvents("head")
		f.sleepUntil(startSlot+9, 4*time.Second)
		start := f.getChain().GetSlotStart(startSlot+10) + 6*time.Second
		f.addFault(0, beacontest.Fault{Kind: beacontest.FaultCutOff, Start: start - slotDuration, End: start})
		f.addFault(
			0,
			beacontest.Fault{Kind: beacontest.FaultRestarted, Depth: 8, Start: start, End: start + 5*slotDuration/2},
		)
		for f.sleepUntil(startSlot+10, 0); f.getElapsed() < start+3*slotDuration/2; time.Sleep(time.Second) {
			f.expectResponse(f.sendRequest(dataPath, ""), http.StatusOK, "beacon1.test")
		}
		f.sleepUntil(startSlot+14, 0)
		f.expectCanonicalHeads(events, startSlot+2, startSlot+13)
	})
}

func TestMajorityThatCatchesUpDoesNotMoveTheHeadBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 3, nil).startAndResolveDuties()
		f.sleepUntil(startSlot+9, 5*time.Second)
		now := f.getElapsed()
		for index := range 2 {
			f.addFault(index, beacontest.Fault{Kind: beacontest.FaultRestarted, Depth: 5, Start: now, End: now + slotDuration})
		}
		for range 6 {
			time.Sleep(time.Second)
			f.expectResponse(f.sendRequest(dataPath, ""), http.StatusOK, "beacon2.test")
		}
	})
}

func TestHeadEventFollowsAReorgToALowerSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1, nil).startAndResolveDuties()
		events := f.openEvents("head")
		f.sleepUntil(startSlot+5, 6*time.Second)
		takeEvents(events)
		for _, reorg := range []beacontest.Reorg{{Depth: 1, LowerHead: true}, {Revert: true}, {Revert: true}} {
			reorg.At = f.getElapsed()
			require.NoError(t, f.upstreams[0].InjectReorg(reorg))
			time.Sleep(time.Second)
			f.expectCanonicalHeads(events, startSlot+5, startSlot+5)
		}
	})
}
