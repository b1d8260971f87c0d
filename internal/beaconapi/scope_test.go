package beaconapi_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"bifrost.internal/dutyd/duty"
)

// newTenantFixture puts the even validators into cluster alpha, to which every request is limited, and the odd ones
// into beta.
func newTenantFixture(t *testing.T, hasGate bool) *fixture {
	f := newFixture(t, 1, nil)
	for index := range f.config.Validators {
		f.config.Validators[index].Cluster = []string{"alpha", "beta"}[index%2]
	}
	f.options.Gate = hasGate
	f.options.CheckAccess = func(*http.Request) ([]string, int, error) { return []string{"alpha"}, http.StatusOK, nil }
	return f.startAndResolveDuties()
}

// findProposal returns the first slot after startSlot+2 with a proposer of the cluster.
func (f *fixture) findProposal(clusterID string) duty.Slot {
	slot := startSlot + 3
	for f.scheduler.QueryClusterDuties(duty.Proposer, slot, clusterID).Status == duty.NotAssigned {
		slot++
	}
	return slot
}

func TestScopedClientCannotDistinguishAnotherClusterFromUnlistedValidators(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newTenantFixture(t, false)
		f.expectUpstreamAnswer(getAttesterPath(startEpoch), `["0","2"]`)
		f.upstreams[0].takeRequests("")
		for path, format := range map[string]string{
			getAttesterPath(startEpoch):                        `["0","%d"]`,
			"/eth/v1/validator/duties/sync/10":                 `["%d"]`,
			"/eth/v1/validator/duties/ptc/10":                  `["%d"]`,
			"/eth/v1/validator/prepare_beacon_proposer":        `[{"validator_index":"0"},{"validator_index":"%d"}]`,
			"/eth/v1/Validator/Prepare_Beacon_Proposer/":       `[{"validator_index":"0","Validator\u005fIndex":"%d"}]`,
			"/eth/v1/validator/beacon_committee_subscriptions": `[{"validator_index":%d}]`,
			"/eth/v1/validator/sync_committee_subscriptions":   `[{"validator_index":"0","validatorIndex":"%d"}]`,
		} {
			for _, index := range []int{1, listedCount} {
				f.expectResponse(f.sendRequest(path, fmt.Sprintf(format, index)), http.StatusForbidden,
					fmt.Sprintf(`"dutyd: validator %d is not in the token's clusters"`, index))
			}
		}
		const preparePath, ownSetting = "/eth/v1/validator/prepare_beacon_proposer", `[{"validator_index":"2"}]`
		f.expectResponse(f.sendRequest(preparePath, ownSetting, "Content-Type", "application/octet-stream"),
			http.StatusUnsupportedMediaType, "application/json")
		f.expectResponse(f.sendRequest(preparePath, ownSetting+`[{"validator_index":"1"}]`), http.StatusBadRequest, "follows")
		f.expectResponse(f.sendRequest(preparePath, `[{"index":"1"}]`), http.StatusBadRequest, "no validator_index")
		for _, path := range []string{
			"/eth/v1/validator/future_route", "/eth/v7/validator/duties/attester/10", "/eth/v1/lodestar/monitored_validators",
			"/eth/v1/events?topics=head,payload_attributes",
		} {
			f.expectResponse(f.sendRequest(path, ""), http.StatusForbidden, "needs a token without clusters")
		}
		f.expectResponse(f.sendRequest(fmt.Sprint("/eth/v3/validator/blocks/", f.findProposal("beta")), ""),
			http.StatusForbidden, "no validator of the token's clusters proposes")
		if requests := f.upstreams[0].takeRequests("/validator/"); len(requests) > 0 {
			t.Errorf("the upstream has received %s", requests[0].URL)
		}
		f.expectResponse(f.sendRequest(preparePath, ownSetting), http.StatusOK, "beacon0.test")
		f.expectResponse(f.sendRequest(fmt.Sprint("/eth/v3/validator/blocks/", f.findProposal("alpha")), ""),
			http.StatusOK, "beacon0.test")
	})
}

func TestUnresolvedProposerCostsAScopedClientNoBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1, nil)
		f.config.Validators[0].Cluster = "alpha"
		f.options.CheckAccess = func(*http.Request) ([]string, int, error) { return []string{"alpha"}, http.StatusOK, nil }
		f.upstreams[0].overridePath("/duties/proposer/", respondWith(http.StatusInternalServerError, ""))
		f.startAndResolveDuties().sleepUntil(startSlot+2, time.Second)
		const path = "/eth/v3/validator/blocks/"
		f.expectResponse(f.sendRequest(fmt.Sprint(path, startSlot+2), ""), http.StatusOK, "beacon0.test")
		f.expectResponse(f.sendRequest(fmt.Sprint(path, startSlot+4), ""), http.StatusServiceUnavailable, "unresolved")
	})
}

func TestGateCountsOnlyTheFiringsOfTheClientsClusters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newTenantFixture(t, true)
		slot := startSlot + 2
		f.expectResponse(f.sendRequest(getDataPath(slot), ""), http.StatusOK, "beacon0.test")
		for _, index := range f.listAssigned(duty.Attester, slot) {
			expectedCode := []int{http.StatusOK, http.StatusBadRequest}[index%2]
			f.expectResponse(f.sendRequest(poolPath, encodeAttestations(false, slot, index)), expectedCode, "")
		}
		for slot++; len(f.listAssigned(duty.PayloadAttester, slot)) == 0 ||
			f.scheduler.QueryClusterDuties(duty.PayloadAttester, slot, "alpha").Status != duty.NotAssigned; slot++ {
			f.sleepUntil(slot, 0)
		}
		f.sleepUntil(slot, 0)
		f.expectResponse(f.sendRequest(fmt.Sprint("/eth/v1/validator/payload_attestation_data/", slot), ""),
			http.StatusServiceUnavailable, "has that duty")
	})
}

func TestOnlyANarrowedTokenEndsItsEventStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, start := newFixture(t, 1, nil), time.Now()
		f.options.CheckAccess = func(*http.Request) ([]string, int, error) {
			scopes := []string{"alpha beta", "alpha beta", "alpha beta", "alpha beta gamma", "alpha gamma"}
			return strings.Fields(scopes[time.Since(start)/slotDuration]), http.StatusOK, nil
		}
		f.startAndResolveDuties().expectResponse(f.sendRequest("/eth/v1/events?topics=head", ""), http.StatusOK,
			"event: head")
		if lag := time.Since(start) - 4*slotDuration; lag < 0 || lag > 5*time.Second {
			t.Errorf("the stream has ended %s after the token lost a cluster, expected 0 to 5 s", lag)
		}
	})
}
