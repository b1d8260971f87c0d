package beaconapi_test

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/require"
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
			"/eth/v1/node/identity", "/eth/v1/node/peers", "/eth/v1/events?topics=head,payload_attributes",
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

func TestScopedClientGetsOnlyItsOwnBlockWhileProposersAreUnresolved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1, nil)
		f.config.Validators[0].Cluster = "alpha"
		f.options.CheckAccess = func(*http.Request) ([]string, int, error) { return []string{"alpha"}, http.StatusOK, nil }
		f.upstreams[0].overridePath("/duties/proposer/", respondWith(http.StatusInternalServerError, ""))
		f.startAndResolveDuties().sleepUntil(startSlot+2, time.Second)
		const path = "/eth/v3/validator/blocks/"
		failDuties := *f.upstreams[0].override.Load()
		envelopePath := fmt.Sprintf("/eth/v1/validator/execution_payload_envelopes/%d/0x01", startSlot+2)
		f.expectResponse(f.sendRequest(envelopePath, ""), http.StatusServiceUnavailable, "unresolved")
		sszBlock := func(proposer uint64) []byte {
			return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, uint64(startSlot+2)), proposer)
		}
		for _, proposer := range []uint64{1, 0} {
			for block, contentType := range map[string]string{
				fmt.Sprintf(`{"data":{"proposer_index":"%d"}}`, proposer):           "application/json",
				fmt.Sprintf(`{"data":{"block":{"proposer_index":"%d"}}}`, proposer): "application/json",
				string(sszBlock(proposer)):                                          "application/octet-stream",
				"\x0c\x00\x00\x00offsets!" + string(sszBlock(proposer)):             "application/octet-stream",
			} {
				f.upstreams[0].override.Store(new(func(writer http.ResponseWriter, request *http.Request) bool {
					if !strings.HasPrefix(request.URL.Path, path) {
						return failDuties(writer, request)
					}
					writer.Header().Set("Content-Type", contentType)
					fmt.Fprint(writer, block)
					return true
				}))
				actual, envelope := f.sendRequest(fmt.Sprint(path, startSlot+2), ""), f.sendRequest(envelopePath, "")
				if proposer == 0 {
					f.expectResponse(actual, http.StatusOK, block)
					f.expectResponse(envelope, http.StatusOK, "beacon0.test")
				} else {
					f.expectResponse(actual, http.StatusForbidden, "no validator of the token's clusters proposes")
					f.expectResponse(envelope, http.StatusServiceUnavailable, "unresolved")
				}
			}
		}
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

func (f *fixture) fetchPublicKey(index duty.ValidatorIndex) duty.PublicKey {
	var document struct {
		Data []struct {
			Validator struct{ Pubkey duty.PublicKey }
		}
	}
	actual := f.sendTo("http://beacon0.test/eth/v1/beacon/states/head/validators", fmt.Sprintf(`{"ids":["%d"]}`, index))
	require.NoError(f.t, json.Unmarshal([]byte(actual.body), &document))
	return document.Data[0].Validator.Pubkey
}

func TestScopedClientSendsSettingsOnlyForItsOwnKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newTenantFixture(t, false)
		const registrationPath = "/eth/v1/validator/register_validator"
		for index, statusCode := range []int{http.StatusOK, http.StatusForbidden} {
			key := f.fetchPublicKey(duty.ValidatorIndex(index))
			f.expectResponse(f.sendRequest(registrationPath, fmt.Sprintf(`[{"message":{"pubkey":"%s"}}]`, key)), statusCode, "")
			encoded := slices.Concat(make([]byte, 36), key[:], make([]byte, 96))
			f.expectResponse(f.sendRequest(registrationPath, string(encoded), "Content-Type", "application/octet-stream"),
				statusCode, "")
			preference := fmt.Sprintf(`[{"proposer_pubkey":"%s"}]`, key)
			f.expectResponse(f.sendRequest("/eth/v1/validator/builder_preferences", preference), statusCode, "")
		}
		ambiguous := fmt.Sprintf(`[{"message":{"pubkey":"%s","Pubkey":"%s"}}]`, f.fetchPublicKey(0), f.fetchPublicKey(1))
		f.expectResponse(f.sendRequest(registrationPath, ambiguous), http.StatusBadRequest, "found 2")
		if statusCode := f.sendWithTimeout(time.Minute, http.MethodGet,
			"/eth/v1/events?topics=head,attester_slashing,proposer_slashing"); statusCode == http.StatusForbidden {
			t.Error("the topics of slashings are forbidden")
		}
	})
}

func TestScopedClientCanUseAnIndexBeforeTheSchedulersLookup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1, nil)
		f.config.Validators = []duty.Validator{
			{Index: 1, Cluster: "alpha"}, {PublicKey: f.fetchPublicKey(2), Cluster: "alpha"},
			{PublicKey: f.fetchPublicKey(3), Cluster: "beta"},
		}
		f.options.CheckAccess = func(*http.Request) ([]string, int, error) { return []string{"alpha"}, http.StatusOK, nil }
		u := f.upstreams[0]
		u.overridePath("/head/validators", func(writer http.ResponseWriter, request *http.Request) {
			request.Body = io.NopCloser(strings.NewReader(`{"ids":["1"]}`)) // The other deposits are not on the chain yet.
			request.ContentLength = -1
			u.Node.ServeHTTP(writer, request)
		})
		f.startAndResolveDuties()
		u.override.Store(nil)
		f.expectResponse(
			f.sendRequest(preparationPath, `[{"validator_index":"1"},{"validator_index":"2"}]`),
			http.StatusOK,
			"",
		)
		for _, index := range []int{3, 4} {
			f.expectResponse(f.sendRequest(getAttesterPath(startEpoch), fmt.Sprintf(`["2","%d"]`, index)), http.StatusForbidden,
				fmt.Sprint("validator ", index))
		}
	})
}

func TestLargeRequestOfAScopedClientHasNoForeignValidator(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1, nil)
		for index := range f.config.Validators {
			f.config.Validators[index].Cluster = []string{"alpha", "beta", ""}[index%3]
		}
		f.options.CheckAccess = func(*http.Request) ([]string, int, error) { return []string{"", "alpha"}, http.StatusOK, nil }
		f.startAndResolveDuties()
		own := strings.Repeat(`"3","0",`, 1000)
		f.expectUpstreamAnswer(getAttesterPath(startEpoch), "["+own+`"6"]`)
		for _, index := range []int{1, 2, listedCount, listedCount + 3, 1 << 40} {
			f.expectResponse(f.sendRequest(getAttesterPath(startEpoch), fmt.Sprintf(`[%s"%d","0"]`, own, index)),
				http.StatusForbidden, fmt.Sprintf("validator %d is not", index))
		}
	})
}

func TestGateChecksTheTokenAgainAfterItsWait(t *testing.T) {
	for name, c := range map[string]struct {
		clusterIDs                           []string
		err                                  error
		dataStatusCode, submissionStatusCode int
	}{
		"revoked":             {nil, errors.New("revoked"), http.StatusUnauthorized, http.StatusUnauthorized},
		"without the cluster": {[]string{"beta"}, nil, http.StatusOK, http.StatusBadRequest},
		"without another one": {[]string{"alpha"}, nil, http.StatusOK, http.StatusOK},
	} {
		runSubtest(t, name, func(t *testing.T) {
			f := newTenantFixture(t, true)
			var isChanged atomic.Bool
			f.options.CheckAccess = func(*http.Request) ([]string, int, error) {
				if isChanged.Load() {
					return c.clusterIDs, http.StatusUnauthorized, c.err
				}
				return []string{"alpha", "beta"}, http.StatusOK, nil
			}
			const slot = startSlot + 4
			f.restartScheduler()
			f.sleepUntil(slot, 0)
			attesters := f.listAssigned(duty.Attester, slot)
			body := encodeAttestations(false, slot, attesters[slices.IndexFunc(attesters, isEven)])
			time.AfterFunc(time.Second, func() { isChanged.Store(true) })
			var requests sync.WaitGroup
			requests.Go(func() {
				path := fmt.Sprint("/eth/v1/validator/attestation_data?slot=", slot)
				f.expectResponse(f.sendRequest(path, ""), c.dataStatusCode, "")
			})
			f.expectResponse(f.sendRequest(poolPath, body), c.submissionStatusCode, "")
			requests.Wait()
		})
	}
}

func TestScopedClientCanPublishABid(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newTenantFixture(t, false)
		f.expectResponse(f.sendRequest("/eth/v1/beacon/execution_payload_bids", "bid"), http.StatusOK, "beacon0.test")
	})
}
