package beaconapi_test

import (
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"bifrost.internal/dutyd/beacontest"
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
