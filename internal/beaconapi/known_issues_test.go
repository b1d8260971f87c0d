package beaconapi_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/knownbug"
)

func TestSlowClientGetsEveryEventAfterAReconnect(t *testing.T) {
	knownbug.ExpectFailure(t, "slow-beacon-api-client-loses-events", `the client has received \d+ of 5000 events`)
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1, nil).startAndResolveDuties()
		payloads, events := f.upstreams[0].serveTopic("attestation"), f.openEvents("attestation")
		fast := f.openEvents("attestation")
		const eventCount = 5000
		for index := range eventCount {
			payloads <- fmt.Sprint(index)
			<-fast
		}
		receivedCount := 0
		for range events {
			receivedCount++
		}
		events = f.openEvents("attestation")
		synctest.Wait()
		if receivedCount += len(events); receivedCount < eventCount {
			t.Errorf("the client has received %d of %d events", receivedCount, eventCount)
		}
	})
}

func TestGateDeliversAnAggregateThatWasRequestedInTime(t *testing.T) {
	knownbug.ExpectFailure(t, "gate-drops-a-late-answer", `response is 503 .*deadline has passed.*expected 200`)
	synctest.Test(t, func(t *testing.T) {
		f := newGatedFixture(t).startAndResolveDuties()
		const path = "/eth/v2/validator/aggregate_attestation"
		f.upstreams[0].overridePath(path, respondAfter(3*hedgeDelay-hedgeDelay/4, "aggregate"))
		f.sleepUntil(startSlot+2, slotDuration-3*hedgeDelay)
		f.expectResponse(f.sendRequest(fmt.Sprint(path, "?slot=", startSlot+2), ""), http.StatusOK, "aggregate")
	})
}

func TestGatePublishesTheCorrectionOfARefusedSignature(t *testing.T) {
	knownbug.ExpectFailure(t, "gate-keeps-a-refused-signature", `response is 400 .*has signed another.*expected 200`)
	synctest.Test(t, func(t *testing.T) {
		f := newGatedFixture(t).startAndResolveDuties()
		const slot = startSlot + 2
		body := encodeAttestations(false, slot, f.listAssigned(duty.Attester, slot)[0])
		f.upstreams[0].overridePath(poolPath, respondWith(http.StatusBadRequest, "invalid signature"))
		f.expectResponse(f.sendRequest(poolPath, strings.Replace(body, "0x00", "0x01", 1)), http.StatusBadRequest, "invalid")
		f.upstreams[0].override.Store(nil)
		f.expectResponse(f.sendRequest(poolPath, body), http.StatusOK, "beacon0.test")
	})
}

func TestDutyRequestInAReorgIsAnsweredWithin50Milliseconds(t *testing.T) {
	knownbug.ExpectFailure(t, "beacon-api-duties-wait-in-a-reorg", `took \d+(\.\d+)?ms, expected at most 50ms`)
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1, nil).startAndResolveDuties()
		f.upstreams[0].overridePath("/duties/", func(writer http.ResponseWriter, request *http.Request) {
			time.Sleep(300 * time.Millisecond)
			f.upstreams[0].Node.ServeHTTP(writer, request)
		})
		f.injectReorg()
		time.Sleep(latency)
		f.expectResponseWithin(50*time.Millisecond, getAttesterPath(startEpoch), `["1"]`, "pubkey")
	})
}

// Each of these settings makes Lodestar's beacon node join every attestation subnet before the validator's proposal,
// and its peers penalize a leave and a join that a partition delivers together. Lodestar's client sends them only to
// its first node, so the second keeps its peers. This test checks dutyd's part of that cause, and models no peers.
// It conflicts with TestSettingsReachEveryUpstream; see journal/settings-and-partitions.md.
func TestUnusedUpstreamGetsNoSettings(t *testing.T) {
	knownbug.ExpectFailure(t, "settings-reach-an-unused-upstream", `upstream 1 has received 1 requests for .*, expected 0`)
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 2, nil).startAndResolveDuties()
		for _, name := range []string{"prepare_beacon_proposer", "beacon_committee_subscriptions", "proposer_preferences"} {
			path := "/eth/v1/validator/" + name
			f.expectResponse(f.sendRequest(path, "[]"), http.StatusOK, "")
			time.Sleep(slotDuration)
			for index, expectedCount := range []int{1, 0} {
				if count := len(f.upstreams[index].takeRequests(path)); count != expectedCount {
					t.Errorf("upstream %d has received %d requests for %s, expected %d", index, count, name, expectedCount)
				}
			}
		}
	})
}
