package beaconapi_test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/require"
)

const (
	preparationPath = "/eth/v1/validator/prepare_beacon_proposer"
	envelopePath    = "/eth/v1/beacon/execution_payload_envelopes"
)

func getBlockPath(slot duty.Slot) string { return fmt.Sprint("/eth/v3/validator/blocks/", slot) }

func respondAfter(delay time.Duration, body string) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		time.Sleep(delay)
		fmt.Fprint(writer, body)
	}
}

// sendWithTimeout returns status 0 after timeout.
func (f *fixture) sendWithTimeout(timeout time.Duration, method, path string) (statusCode int) {
	ctx, cancel := context.WithTimeout(f.t.Context(), timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, apiURL+path, nil)
	require.NoError(f.t, err)
	received, err := f.client.Do(request)
	if err != nil {
		return 0
	}
	defer received.Body.Close()
	return received.StatusCode
}

func TestWorseUpstreamAnswersOnlyAfterTheBetterOne(t *testing.T) {
	for _, kind := range []beacontest.FaultKind{beacontest.FaultFrozen, beacontest.FaultOptimistic} {
		runSubtest(t, string(kind), func(t *testing.T) {
			f := newFixture(t, 2, nil).startAndResolveDuties()
			f.addFault(1, beacontest.Fault{Kind: kind, Start: f.getElapsed()})
			f.sleepUntil(startSlot+5, 4*time.Second)
			for _, path := range []string{
				getBlockPath(startSlot + 5), "/eth/v1/validator/attestation_data", "/eth/v1/beacon/blocks/head/root",
				"/eth/v1/validator/payload_attestation_data", "/eth/v2/validator/aggregate_attestation",
			} {
				f.upstreams[0].overridePath(path, respondAfter(2*hedgeDelay, "slow"))
				f.expectResponse(f.sendRequest(path, ""), http.StatusOK, "slow")
			}
			if kind == beacontest.FaultFrozen {
				f.upstreams[0].overridePath("attestation_data", hangRequest)
				actual := f.sendRequest(dataPath, "")
				if f.expectResponse(actual, http.StatusOK, "beacon1.test"); actual.duration != 3*hedgeDelay {
					t.Errorf("the fallback's answer took %s, expected %s", actual.duration, 3*hedgeDelay)
				}
			}
		})
	}
}

func TestMissingRouteDoesNotCancelASlowAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 3, nil).startAndResolveDuties()
		for _, path := range []string{getBlockPath(startSlot + 2), "/eth/v1/validator/payload_attestation_data"} {
			f.upstreams[0].overridePath(path, respondWith(http.StatusNotFound, "unknown route"))
			f.upstreams[1].overridePath(path, hangRequest)
			f.upstreams[2].overridePath(path, respondAfter(hedgeDelay*3/2, "slow"))
			f.expectResponse(f.sendRequest(path, ""), http.StatusOK, "slow")
		}
	})
}

func TestRetryAfterAShortTimeoutReachesTheNextUpstream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 2, nil).startAndResolveDuties()
		f.upstreams[0].overridePath("attestation_data", hangRequest)
		for index, expected := range []int{0, http.StatusOK, http.StatusOK} {
			if actual := f.sendWithTimeout(hedgeDelay/2, http.MethodGet, dataPath); actual != expected {
				t.Errorf("request %d has status %d, expected %d", index, actual, expected)
			}
			synctest.Wait()
		}
		for _, delay := range []time.Duration{latency, hedgeDelay / 2} { // The first answer restores the full hedge delay.
			f.upstreams[0].overridePath("attestation_data", respondAfter(delay, "recovered"))
			f.expectResponse(f.sendRequest(dataPath, ""), http.StatusOK, "recovered")
		}
	})
}

func TestSpecIsThatOfTheMajority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 3, func(chain *beacontest.ChainConfig) { chain.GloasEpoch = startEpoch + 5 })
		outdated := f.upstreams[0]
		outdated.overridePath("/config/spec", func(writer http.ResponseWriter, request *http.Request) {
			recorder := httptest.NewRecorder()
			outdated.Node.ServeHTTP(recorder, request)
			fmt.Fprint(writer, strings.Replace(recorder.Body.String(), "GLOAS_FORK_EPOCH", "UNKNOWN_FORK_EPOCH", 1))
		})
		f.startAndResolveDuties().expectUpstreamAnswer("/eth/v1/config/spec", "")
		f.expectResponse(f.sendRequest("/eth/v1/config/fork_schedule", ""), http.StatusOK, "beacon1.test")
	})
}

func TestUpstreamWithoutDutiesServesTheStartupRoutes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1, nil)
		f.addFault(0, beacontest.Fault{Kind: beacontest.FaultSyncing})
		f.startAndResolveDuties()
		for _, path := range []string{"/eth/v1/beacon/genesis", "/eth/v1/config/spec", "/eth/v1/node/syncing"} {
			f.expectResponse(f.sendRequest(path, ""), http.StatusOK, "data")
		}
	})
}

func TestReorgAbortsAForwardedDutyResponse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1, nil).startAndResolveDuties()
		received, err := f.openResponse(apiURL+getAttesterPath(startEpoch), formatIndices(0, validatorCount))
		require.NoError(t, err)
		defer received.Body.Close()
		f.injectReorg()
		time.Sleep(time.Second)
		if body, err := io.ReadAll(received.Body); err == nil {
			t.Errorf("all %d bytes of the orphaned duties have arrived", len(body))
		}
	})
}

func TestNothingCancelsAPublication(t *testing.T) {
	for name, c := range map[string]struct {
		secondStatusCode, expectedStatusCode int
		timeout                              time.Duration
	}{
		"second accepts": {http.StatusOK, http.StatusOK, time.Minute},
		"second refuses": {http.StatusBadRequest, http.StatusAccepted, time.Minute},
		"client leaves":  {http.StatusBadRequest, 0, hedgeDelay / 2},
	} {
		runSubtest(t, name, func(t *testing.T) {
			f := newFixture(t, 2, nil)
			f.addFault(1, beacontest.Fault{Kind: beacontest.FaultMinorityFork})
			f.startAndResolveDuties()
			for _, path := range []string{publishPath, envelopePath, poolPath, "/eth/v1/beacon/execution_payload_bids"} {
				isCancelled := make(chan bool, 1)
				f.upstreams[0].overridePath(path, func(writer http.ResponseWriter, request *http.Request) {
					time.Sleep(5 * hedgeDelay)
					isCancelled <- request.Context().Err() != nil
					writer.WriteHeader(http.StatusAccepted)
				})
				f.upstreams[1].overridePath(path, respondWith(c.secondStatusCode, ""))
				if actual := f.sendWithTimeout(c.timeout, http.MethodPost, path); actual != c.expectedStatusCode {
					t.Errorf("%s has status %d, expected %d", path, actual, c.expectedStatusCode)
				}
				if <-isCancelled || len(f.upstreams[1].takeRequests(path)) != 1 {
					t.Errorf("%s was cancelled at the first upstream, or has not reached the second", path)
				}
			}
		})
	}
}

func TestRefusalCountsOnlyWithoutAnEqualOrBetterUpstream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 2, nil).startAndResolveDuties()
		f.upstreams[0].overridePath(poolPath, respondWith(http.StatusBadRequest, "unknown block"))
		f.expectResponse(f.sendRequest(poolPath, "[]"), http.StatusOK, "beacon1.test")
		f.upstreams[1].overridePath(poolPath, hangRequest)
		f.expectResponse(f.sendRequest(poolPath, "[]"), http.StatusBadRequest, "unknown block")
		f.upstreams[1].override.Store(nil)
		f.addFault(1, beacontest.Fault{Kind: beacontest.FaultFrozen, Start: f.getElapsed()})
		time.Sleep(2 * slotDuration)
		f.expectResponse(f.sendRequest(poolPath, "[]"), http.StatusBadRequest, "unknown block")
	})
}

func TestEnvelopeReachesEachBuilderOfItsSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 3, nil).startAndResolveDuties()
		path := getBlockPath(startSlot + 2)
		f.upstreams[0].overridePath(path, respondWith(http.StatusServiceUnavailable, ""))
		f.expectResponse(f.sendRequest(path, ""), http.StatusOK, "beacon1.test")
		f.upstreams[1].overridePath(path, respondWith(http.StatusServiceUnavailable, ""))
		f.expectResponse(f.sendRequest(path, ""), http.StatusOK, "beacon2.test")
		for _, builderIndex := range []int{1, 2} {
			for _, u := range f.upstreams {
				u.overridePath("envelopes", respondWith(http.StatusBadRequest, "no blobs"))
			}
			f.upstreams[builderIndex].overridePath("envelopes", respondAfter(2*hedgeDelay, "builder"))
			f.expectResponse(f.sendRequest(envelopePath, "envelope"), http.StatusOK, "builder")
			f.expectResponse(f.sendRequest("/eth/v1/validator/execution_payload_envelopes/342/0x01", ""), http.StatusOK,
				"builder")
		}
	})
}

func TestBlockComesFromThePreferredUpstreamAndReachesAll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 2, nil).startAndResolveDuties()
		path := getBlockPath(startSlot + 2)
		f.upstreams[0].overridePath(path, hangRequest)
		actual := f.sendRequest(path, "")
		if f.expectResponse(actual, http.StatusOK, "beacon1.test"); actual.duration != 2*hedgeDelay {
			t.Errorf("the second upstream's block took %s, expected %s", actual.duration, 2*hedgeDelay)
		}
		for _, path := range []string{publishPath, envelopePath} {
			f.expectResponse(f.sendRequest(path, "signed"), http.StatusOK, "beacon1.test")
			synctest.Wait()
			if requests := f.upstreams[0].takeRequests(path); len(requests) != 1 {
				t.Errorf("the first upstream has received %d requests for %s, expected 1", len(requests), path)
			}
		}
		f.upstreams[0].overridePath(path, respondAfter(hedgeDelay*3/2, "with a bid"))
		f.expectResponse(f.sendRequest(path, ""), http.StatusOK, "with a bid")
	})
}

// feeStore is an upstream's fee recipient. Its blocks consist of the host and that recipient.
type feeStore struct {
	recipient atomic.Value
	// statusCode is that of a preparation, and delay precedes one whose recipient is "slow".
	statusCode atomic.Int32
	delay      time.Duration
}

func (u *upstream) storeFeeRecipients(delay time.Duration) *feeStore {
	store := &feeStore{delay: delay}
	store.recipient.Store("zero")
	store.statusCode.Store(http.StatusOK)
	u.override.Store(new(func(writer http.ResponseWriter, request *http.Request) bool {
		if strings.Contains(request.URL.Path, "/validator/blocks/") {
			fmt.Fprint(writer, u.host, " pays ", store.recipient.Load())
			return true
		} else if request.URL.Path != preparationPath {
			return false
		}
		recipient, _ := io.ReadAll(request.Body)
		if string(recipient) == "slow" {
			time.Sleep(store.delay)
		}
		statusCode := store.statusCode.Load()
		if statusCode == http.StatusOK {
			store.recipient.Store(string(recipient))
		}
		writer.WriteHeader(int(statusCode))
		return true
	}))
	return store
}

func TestRestartedUpstreamGetsTheSettingsAgainInOrder(t *testing.T) {
	for _, upstreamCount := range []int{1, 2} {
		runSubtest(t, fmt.Sprint(upstreamCount, " upstreams"), func(t *testing.T) {
			f := newFixture(t, upstreamCount, nil).startAndResolveDuties()
			store := f.upstreams[0].storeFeeRecipients(0)
			for _, recipient := range []string{"a", "b", "c", "b"} {
				f.expectResponse(f.sendRequest(preparationPath, recipient), http.StatusOK, "")
			}
			f.sendRequest("/eth/v1/validator/register_validator", "registration")
			synctest.Wait()
			now := f.getElapsed()
			f.addFault(0, beacontest.Fault{Kind: beacontest.FaultCutOff, Start: now, End: now + time.Second})
			time.Sleep(time.Second / 2)
			store.recipient.Store("zero")
			f.sleepUntil(startSlot+3, 0)
			f.expectResponse(f.sendRequest(getBlockPath(startSlot+3), ""), http.StatusOK, "beacon0.test pays b")
			if requests := f.upstreams[0].takeRequests("register_validator"); len(requests) < 2 {
				t.Errorf("the upstream has received %d registrations, expected a repetition", len(requests))
			}
			f.sleepUntil(startSlot+10, 0)
			if requests := f.upstreams[0].takeRequests("/validator/prepare"); len(requests) > 0 {
				t.Errorf("the upstream has received %d further preparations, expected none", len(requests))
			}
		})
	}
}

func TestUpstreamWithoutTheFeeRecipientBuildsNoBlock(t *testing.T) {
	for _, statusCode := range []int32{http.StatusInternalServerError, http.StatusRequestEntityTooLarge} {
		runSubtest(t, fmt.Sprint(statusCode), func(t *testing.T) {
			f := newFixture(t, 2, nil).startAndResolveDuties()
			first := f.upstreams[0].storeFeeRecipients(0)
			f.upstreams[1].storeFeeRecipients(0)
			first.statusCode.Store(statusCode)
			f.expectResponse(f.sendRequest(preparationPath, "a"), http.StatusOK, "")
			f.sleepUntil(startSlot+6, 0)
			f.expectResponse(f.sendRequest(getBlockPath(startSlot+6), ""), http.StatusOK, "beacon1.test pays a")
			first.statusCode.Store(http.StatusOK)
			f.upstreams[1].overridePath("/validator/blocks/", respondWith(http.StatusServiceUnavailable, ""))
			f.expectResponse(f.sendRequest(getBlockPath(startSlot+6), ""), http.StatusOK, "beacon0.test pays a")
		})
	}
}

func TestSlowSettingDoesNotOverrideItsCorrection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 2, nil).startAndResolveDuties()
		f.upstreams[0].storeFeeRecipients(3 * time.Second)
		f.sendRequest(preparationPath, "slow")
		f.sendRequest(preparationPath, "corrected")
		f.sleepUntil(startSlot+3, 0)
		f.expectResponse(f.sendRequest(getBlockPath(startSlot+3), ""), http.StatusOK, "beacon0.test pays corrected")
	})
}

func TestRequestsFailAfterTheSchedulersStop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1, nil).startAndResolveDuties()
		events := f.openEvents("head")
		f.upstreams[0].overridePath(publishPath, hangRequest)
		var clients sync.WaitGroup
		clients.Go(func() {
			actual := f.sendRequest(publishPath, "block")
			if f.expectResponse(actual, http.StatusServiceUnavailable, "stopped"); actual.duration > 100*time.Millisecond {
				t.Errorf("the publication has ended after %s", actual.duration)
			}
		})
		synctest.Wait()
		f.stop()
		clients.Wait()
		if requests := f.upstreams[0].takeRequests(publishPath); len(requests) != 1 {
			t.Errorf("the upstream has received %d publications, expected 1", len(requests))
		}
		for _, path := range []string{dataPath, getBlockPath(startSlot + 2), poolPath, preparationPath} {
			f.expectResponse(f.sendRequest(path, "[]"), http.StatusServiceUnavailable, "stopped")
		}
		if event, isOpen := <-events; isOpen {
			t.Errorf("the stream has delivered %v after the stop", event)
		}
	})
}

func TestRefusedMessageReachesALaggingUpstream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 2, nil).startAndResolveDuties()
		f.addFault(1, beacontest.Fault{Kind: beacontest.FaultFrozen, Start: f.getElapsed()})
		time.Sleep(2 * slotDuration)
		for _, path := range []string{poolPath, publishPath} {
			f.upstreams[0].overridePath(path, respondWith(http.StatusBadRequest, "unsupported version"))
			f.expectResponse(f.sendRequest(path, "[]"), http.StatusBadRequest, "unsupported version")
			synctest.Wait()
			if count := len(f.upstreams[1].takeRequests(path)); count != 1 {
				t.Errorf("the lagging upstream has received %d requests for %s, expected 1", count, path)
			}
		}
	})
}

func TestLargeErrorResponseStaysValidJSON(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1, nil).startAndResolveDuties()
		const failure = `{"index":0,"message":"beacon0.test has no peers"},`
		for _, c := range []struct {
			path, body, expectedPart string
			failureCount             int
		}{
			{poolPath, "[]", `{"index":1}]}`, 20_000},
			{poolPath, "[]", "exceeds 16384 KiB", 400_000},
			{rootPath, "", "exceeds 256 KiB", 20_000},
		} {
			refusal := `{"code":400,"failures":[` + strings.Repeat(failure, c.failureCount) + `{"index":1}]}`
			f.upstreams[0].overridePath(c.path, respondWith(http.StatusBadRequest, refusal))
			actual := f.sendRequest(c.path, c.body)
			f.expectResponse(actual, http.StatusBadRequest, c.expectedPart)
			if !json.Valid([]byte(actual.body)) || strings.Contains(actual.body, "beacon0.test") {
				t.Errorf("the response of %s is no valid JSON, or names the upstream: %.200s", c.path, actual.body)
			}
		}
	})
}

func TestForwardedRequestsLeaveTheHostsConnectionsToTheScheduler(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1, nil)
		const connectionLimit, path = 16, "/eth/v2/debug/beacon/states/head"
		f.config.HTTPClient = &http.Client{
			Transport: &http.Transport{DialContext: f.dialHost, DisableKeepAlives: true, MaxConnsPerHost: connectionLimit},
		}
		f.startAndResolveDuties().upstreams[0].overridePath(path, hangRequest)
		f.startRequests(2*connectionLimit, path, "")
		f.injectReorg()
		time.Sleep(time.Second)
		if result := f.scheduler.QueryDuties(duty.Attester, startSlot+3); result.Status != duty.Assigned {
			t.Errorf("the duties are %s 1 s after a reorg, expected assigned", result.Status)
		}
	})
}
