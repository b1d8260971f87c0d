package beaconapi_test

import (
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"bifrost.internal/dutyd/beacontest"
)

func TestSlowSettingRepeatsOnlyLaterSettingsOfItsValidators(t *testing.T) {
	const indexFormat, keyFormat = `[{"validator_index":"%d","version":%d}]`, `[{"message":{"pubkey":"0xa%095d","gas":%d}}]`
	for resource, c := range map[string]struct {
		bodyFormat              string
		expectedCorrectionCount int
	}{
		"prepare_beacon_proposer": {indexFormat, 2}, "register_validator": {keyFormat, 2},
		"beacon_committee_subscriptions": {indexFormat, 1}, "proposer_preferences": {indexFormat, 1},
	} {
		runSubtest(t, resource, func(t *testing.T) {
			f := newFixture(t, 2, nil).startAndResolveDuties()
			path := "/eth/v1/validator/" + resource
			slow, unrelated := fmt.Sprintf(c.bodyFormat, 1, 1), fmt.Sprintf(c.bodyFormat, 2, 1)
			correction := fmt.Sprintf(c.bodyFormat, 1, 2)
			f.upstreams[0].overridePath(path, func(_ http.ResponseWriter, request *http.Request) {
				if body, _ := io.ReadAll(request.Body); string(body) == slow {
					time.Sleep(hedgeDelay)
				}
			})
			for _, body := range []string{slow, unrelated, correction} {
				f.expectResponse(f.sendRequest(path, body), http.StatusOK, "")
			}
			time.Sleep(slotDuration)
			counts := map[string]int{}
			for _, request := range f.upstreams[0].takeRequests(path) {
				counts[request.body]++
			}
			if counts[slow] != 1 || counts[unrelated] != 1 || counts[correction] != c.expectedCorrectionCount {
				t.Errorf("the request counts are %v, expected %d for %s and otherwise 1", counts, c.expectedCorrectionCount,
					correction)
			}
		})
	}
}

func TestEarlierFeeRecipientDoesNotOverrideAConfirmedOne(t *testing.T) {
	for name, sendEarlier := range map[string]func(*fixture, *feeStore){
		"failed repetition": func(f *fixture, store *feeStore) {
			f.expectResponse(f.sendRequest(preparationPath, "old"), http.StatusOK, "")
			store.statusCode.Store(http.StatusServiceUnavailable)
			f.expectResponse(f.sendRequest(preparationPath, "old"), http.StatusServiceUnavailable, "")
			store.statusCode.Store(http.StatusOK)
		},
		"unanswered request": func(f *fixture, _ *feeStore) { f.startRequests(1, preparationPath, "slow") },
	} {
		runSubtest(t, name, func(t *testing.T) {
			f := newFixture(t, 1, nil).startAndResolveDuties()
			sendEarlier(f, f.upstreams[0].storeFeeRecipients(3*time.Second))
			f.expectResponse(f.sendRequest(preparationPath, "new"), http.StatusOK, "")
			f.sleepUntil(startSlot+3, 0)
			f.expectResponse(f.sendRequest(getBlockPath(startSlot+3), ""), http.StatusOK, "pays new")
		})
	}
}

func TestClientLearnsThatOneUpstreamRefusesSSZ(t *testing.T) {
	const path, sszType = "/eth/v1/validator/register_validator", "application/octet-stream"
	runSubtest(t, "two upstreams", func(t *testing.T) {
		f := newFixture(t, 2, nil).startAndResolveDuties()
		f.expectResponse(f.sendRequest(path, "first", "Content-Type", sszType), http.StatusOK, "")
		f.upstreams[0].overridePath(path, func(writer http.ResponseWriter, _ *http.Request) {
			time.Sleep(hedgeDelay / 2)
			writer.WriteHeader(http.StatusUnsupportedMediaType)
		})
		f.expectResponse(f.sendRequest(path, "second", "Content-Type", sszType), http.StatusUnsupportedMediaType, "")
		f.upstreams[0].overridePath(path, hangRequest)
		actual := f.sendRequest(path, "third", "Content-Type", sszType)
		if f.expectResponse(actual, http.StatusOK, "beacon1.test"); actual.duration != hedgeDelay {
			t.Errorf("the response beside a hung upstream took %s, expected %s", actual.duration, hedgeDelay)
		}
	})
}

func TestSettingIsRepeatedAfterARefusalDuringARestart(t *testing.T) {
	for path, statusCode := range map[string]int{
		preparationPath: http.StatusNotFound, "/eth/v1/validator/register_validator": http.StatusNotFound,
		"/eth/v1/validator/proposer_preferences": http.StatusBadRequest,
	} {
		runSubtest(t, path, func(t *testing.T) {
			f := newFixture(t, 2, nil).startAndResolveDuties()
			f.expectResponse(f.sendRequest(path, "setting"), http.StatusOK, "")
			time.Sleep(time.Second)
			f.upstreams[0].overridePath(path, respondWith(statusCode, ""))
			now := f.getElapsed()
			f.addFault(0, beacontest.Fault{Kind: beacontest.FaultCutOff, Start: now, End: now + 3*time.Second})
			f.addFault(0, beacontest.Fault{Kind: beacontest.FaultRestarted, Depth: 4, Start: now, End: now + slotDuration})
			time.Sleep(slotDuration / 2)
			f.upstreams[0].override.Store(nil)
			f.upstreams[0].takeRequests("")
			time.Sleep(3 * slotDuration)
			if count := len(f.upstreams[0].takeRequests(path)); count != 1 {
				t.Errorf("the upstream has received the setting %d times after its refusals, expected once", count)
			}
		})
	}
}

func TestSettingInProgressIsRepeatedAfterAnEarlierOneEnds(t *testing.T) {
	for _, earlierStatusCode := range []int{http.StatusOK, http.StatusInternalServerError} {
		runSubtest(t, fmt.Sprint(earlierStatusCode), func(t *testing.T) {
			f := newFixture(t, 1, nil).startAndResolveDuties()
			var recipient atomic.Value
			f.upstreams[0].overridePath(preparationPath, func(writer http.ResponseWriter, request *http.Request) {
				if body, _ := io.ReadAll(request.Body); string(body) == "old" {
					time.Sleep(time.Second)
					recipient.Store("old")
					writer.WriteHeader(earlierStatusCode)
					return
				}
				recipient.Store("new")
				time.Sleep(2 * time.Second)
			})
			go f.sendRequest(preparationPath, "old")
			time.Sleep(time.Second / 2)
			f.expectResponse(f.sendRequest(preparationPath, "new"), http.StatusOK, "")
			time.Sleep(3 * slotDuration)
			if count := len(f.upstreams[0].takeRequests(preparationPath)); count != 3 || recipient.Load() != "new" {
				t.Errorf("the recipient is %v after %d requests, expected new after 3", recipient.Load(), count)
			}
		})
	}
}

func TestHungRepetitionCountsAsTakenUnlessItWasOverridden(t *testing.T) {
	const first = `[{"validator_index":"1","version":1}]`
	const changed, unrelated = `[{"validator_index":"1","version":2}]`, `[{"validator_index":"2","version":1}]`
	for name, c := range map[string]struct {
		bodies          []string
		expectedBuilder string
	}{
		"unchanged":         {[]string{first, unrelated}, "beacon0.test"},
		"changed":           {[]string{first, changed}, "beacon1.test"},
		"changed twice":     {[]string{changed, first, changed}, "beacon1.test"},
		"change repeated":   {[]string{first, changed, changed}, "beacon1.test"},
		"changed and reset": {[]string{first, changed, first}, "beacon0.test"},
	} {
		runSubtest(t, name, func(t *testing.T) {
			f := newFixture(t, 2, nil).startAndResolveDuties()
			for _, body := range c.bodies {
				f.expectResponse(f.sendRequest(preparationPath, body), http.StatusOK, "")
				time.Sleep(time.Second)
			}
			f.upstreams[0].overridePath(preparationPath, hangRequest)
			f.expectResponse(f.sendRequest(preparationPath, first), http.StatusOK, "")
			f.sleepUntil(startSlot+3, 0)
			f.expectResponse(f.sendRequest(getBlockPath(startSlot+3), ""), http.StatusOK, c.expectedBuilder)
		})
	}
}

func TestSoleUpstreamGetsARefusedSettingOnceItHasCaughtUp(t *testing.T) {
	const path, lag = "/eth/v1/validator/proposer_preferences", 8 * slotDuration
	runSubtest(t, "restart", func(t *testing.T) {
		f := newFixture(t, 1, nil).startAndResolveDuties()
		f.expectResponse(f.sendRequest(path, "setting"), http.StatusOK, "")
		var acceptedCount atomic.Int32
		now := f.getElapsed()
		f.addFault(0, beacontest.Fault{Kind: beacontest.FaultCutOff, Start: now, End: now + 3*time.Second})
		f.addFault(0, beacontest.Fault{Kind: beacontest.FaultRestarted, Depth: 8, Start: now, End: now + lag})
		f.upstreams[0].overridePath(path, func(writer http.ResponseWriter, _ *http.Request) {
			if f.getElapsed() < now+lag-2*slotDuration { // The head is over two slots old.
				writer.WriteHeader(http.StatusBadRequest)
			} else {
				acceptedCount.Add(1)
			}
		})
		time.Sleep(lag + slotDuration/2)
		if count := acceptedCount.Load(); count != 1 {
			t.Errorf("the upstream has accepted the setting %d times, expected once", count)
		}
	})
}
