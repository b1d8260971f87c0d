package beaconapi_test

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/require"
)

const poolPath = "/eth/v2/beacon/pool/attestations"

func newGatedFixture(t *testing.T) *fixture {
	f := newFixture(t, 1, nil)
	f.options.Gate = true
	return f
}

func getDataPath(slot duty.Slot) string {
	return fmt.Sprint("/eth/v1/validator/attestation_data?slot=", slot)
}

func (f *fixture) listAssigned(dutyType duty.Type, slot duty.Slot) (indices []duty.ValidatorIndex) {
	for definition := range f.scheduler.QueryDuties(dutyType, slot).Definitions.Values() {
		indices = append(indices, definition.ValidatorIndex)
	}
	return indices
}

func TestGateHoldsEachRequestUntilItsFiring(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newGatedFixture(t).startAndResolveDuties()
		const slot = startSlot + 3
		f.sleepUntil(slot, -time.Second)
		var clients sync.WaitGroup
		for format, offset := range map[string]time.Duration{
			"/eth/v3/validator/blocks/%d?randao_reveal=0x":          500 * time.Millisecond,
			"/eth/v1/validator/blinded_blocks/%d":                   500 * time.Millisecond,
			"/eth/v9/Validator/Blocks/%d/":                          500 * time.Millisecond,
			"/eth/v1/validator/attestation_data?slot=%d":            3 * time.Second,
			"/eth/v2/validator/aggregate_attestation?slot=%d":       6 * time.Second,
			"/eth/v1/validator/sync_committee_contribution?slot=%d": 6 * time.Second,
			"/eth/v1/validator/payload_attestation_data?slot=%d":    9 * time.Second,
			"/eth/v1/validator/payload_attestation_data/%d":         9 * time.Second,
		} {
			clients.Go(func() {
				actual := f.sendRequest(fmt.Sprintf(format, slot), "")
				f.expectResponse(actual, http.StatusOK, "beacon0.test")
				if lag := actual.duration - time.Second - offset; lag < 0 || lag > 5*time.Millisecond {
					t.Errorf("%s has passed %s after its due time", format, lag)
				}
			})
		}
		clients.Wait()
		f.expectResponse(f.sendRequest(getDataPath(slot), ""), http.StatusOK, "beacon0.test")
		f.sleepUntil(slot+1, -400*time.Millisecond)
		f.expectResponse(f.sendRequest(getDataPath(slot), ""), http.StatusServiceUnavailable, "deadline has passed")
		f.expectResponse(f.sendRequest(getDataPath(slot+2), ""), http.StatusServiceUnavailable, "later than the next slot")
		f.expectResponse(f.sendRequest(getDataPath(slot+1)+"&slot=9", ""), http.StatusBadRequest, "one slot")
		f.expectResponse(f.sendRequest("/eth/v1/validator/attestation_data", ""), http.StatusBadRequest, "one slot")
	})
}

func TestGateRefusesADutyThatDoesNotFire(t *testing.T) {
	for name, c := range map[string]struct {
		configure func(*fixture)
		cause     string
	}{
		"lost disk": {
			func(f *fixture) { f.config.DataDir, f.config.RuntimeDir = f.t.TempDir(), f.t.TempDir() }, "history_unknown",
		},
		"full disk": {func(f *fixture) {
			f.config.FaultFile = harness.WriteFile(f.t, f.t.TempDir(), "faults.json", "{}")
			time.AfterFunc(2*slotDuration-time.Second, func() {
				require.NoError(f.t, os.WriteFile(f.config.FaultFile, []byte(`{"disk_full": true}`), 0o600))
				require.NoError(f.t, f.scheduler.ReloadFaults())
			})
		}, "store_error"},
		"unresolved": {
			func(f *fixture) { f.upstreams[0].overridePath("/duties/attester/", respondWith(500, "")) }, "deadline",
		},
		"unlisted": {func(f *fixture) { f.config.Validators = f.config.Validators[:1] }, "no validator of --validators"},
	} {
		runSubtest(t, name, func(t *testing.T) {
			f := newGatedFixture(t)
			c.configure(f)
			f.startAndResolveDuties()
			f.expectResponse(f.sendRequest(getDataPath(startSlot+2), ""), http.StatusServiceUnavailable, c.cause)
			if requests := f.upstreams[0].takeRequests("attestation_data"); len(requests) > 0 {
				t.Errorf("the upstream has received %s", requests[0].URL)
			}
		})
	}
}

func encodeAttestations(isSSZ bool, slot duty.Slot, attesters ...duty.ValidatorIndex) string {
	var elements []string
	for _, index := range attesters {
		element := fmt.Sprintf(`{"committee_index":"0","attester_index":"%d","data":{"slot":"%d"},"signature":"0x%0192d"}`,
			index, slot, 0)
		if isSSZ {
			encoded := make([]byte, 240)
			binary.LittleEndian.PutUint64(encoded[8:], uint64(index))
			binary.LittleEndian.PutUint64(encoded[16:], uint64(slot))
			element = string(encoded)
		}
		elements = append(elements, element)
	}
	if isSSZ {
		return strings.Join(elements, "")
	}
	return "[" + strings.Join(elements, ",") + "]"
}

func TestGatePublishesNoSecondAttestationAfterAReorg(t *testing.T) {
	for contentType, isSSZ := range map[string]bool{"application/json": false, "application/octet-stream": true} {
		runSubtest(t, contentType, func(t *testing.T) {
			f := newGatedFixture(t).startAndResolveDuties()
			var attested []duty.ValidatorIndex
			for slot := startSlot + 2; slot < startSlot+8; slot++ {
				attested = append(attested, f.listAssigned(duty.Attester, slot)...)
			}
			const slot = startSlot + 8
			f.sleepUntil(slot, -2*time.Second)
			f.injectReorg()
			f.sleepUntil(slot, 0)
			assigned := f.listAssigned(duty.Attester, slot)
			repeatedIndex := slices.IndexFunc(assigned, func(index duty.ValidatorIndex) bool {
				return slices.Contains(attested, index)
			})
			f.expectResponse(f.sendRequest(getDataPath(slot), ""), http.StatusOK, "beacon0.test")
			subscription, err := f.scheduler.Subscribe(duty.SubscribeOptions{Types: []duty.Type{duty.Attester}})
			require.NoError(t, err)
			defer subscription.Close()
			var firing duty.Event
			for firing.Status != duty.Fired {
				firing, err = subscription.Next(t.Context())
				require.NoError(t, err)
			}

			actual := f.sendRequest(poolPath, encodeAttestations(isSSZ, slot, append(assigned, listedCount)...), "Content-Type",
				contentType)
			f.expectResponse(actual, http.StatusBadRequest, fmt.Sprintf(`{"index":%d,`, repeatedIndex))
			f.expectResponse(actual, http.StatusBadRequest, fmt.Sprint("validator ", listedCount))
			expected := encodeAttestations(isSSZ, slot, firing.Validators...)
			if requests := f.upstreams[0].takeRequests(poolPath); len(requests) != 1 || requests[0].body != expected {
				t.Errorf("the upstream has received %v, expected the attestations of %v", requests, firing.Validators)
			}
			for _, path := range []string{poolPath, "/eth/v1/beacon/pool/attestations"} {
				unlisted := encodeAttestations(isSSZ, slot, listedCount)
				actual := f.sendRequest(path, unlisted, "Content-Type", contentType, "Eth-Consensus-Version", "deneb")
				f.expectResponse(actual, http.StatusBadRequest, "the gate refuses")
			}
			f.sleepUntil(slot+1, time.Second)
			f.expectResponse(f.sendRequest(poolPath, expected, "Content-Type", contentType), http.StatusOK, "beacon0.test")
			for _, invalid := range []string{expected[1:], strings.Replace(expected, `{"slot"`, `{"slot":"1","slot"`, 1) + "x"} {
				f.expectResponse(f.sendRequest(poolPath, invalid, "Content-Type", contentType), http.StatusBadRequest,
					"SingleAttestation")
			}
		})
	}
}

func TestGateForwardsAndAnswersNothingAfterTheDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 2, nil)
		f.options.Gate = true
		f.startAndResolveDuties().sleepUntil(startSlot+3, -700*time.Millisecond)
		f.upstreams[0].overridePath("attestation_data", hangRequest)
		f.expectResponse(f.sendRequest(getDataPath(startSlot+2), ""), http.StatusServiceUnavailable, "deadline has passed")
		time.Sleep(2 * hedgeDelay)
		if requests := f.upstreams[1].takeRequests("attestation_data"); len(requests) > 0 {
			t.Error("the failover has followed the deadline")
		}
		for _, u := range f.upstreams {
			u.overridePath("attestation_data", respondAfter(slotDuration, "late"))
		}
		f.expectResponse(f.sendRequest(getDataPath(startSlot+3), ""), http.StatusServiceUnavailable, "deadline has passed")
	})
}

func TestGateWithholdsABlockWhoseProposerAReorgHasReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newGatedFixture(t)
		const slot = startSlot + 2
		f.startAndResolveDuties()
		proposers := f.listAssigned(duty.Proposer, slot)
		_, err := f.scheduler.SetValidators([]duty.Validator{{Index: proposers[0]}})
		require.NoError(t, err)
		f.upstreams[0].overridePath("/validator/blocks/", respondAfter(3*time.Second, "orphaned block"))
		time.AfterFunc(time.Second, func() {
			now := f.getElapsed()
			reorg := beacontest.Reorg{At: now, Depth: f.getChain().GetReorgDepth(duty.Attester, startEpoch, now)}
			require.NoError(t, f.upstreams[0].InjectReorg(reorg))
		})
		f.expectResponse(f.sendRequest(getBlockPath(slot), ""), http.StatusServiceUnavailable, "no longer have it")
	})
}

func TestGateWaitsForTheRecordsAfterARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newGatedFixture(t).startAndResolveDuties()
		const slot = startSlot + 2
		f.expectResponse(f.sendRequest(getDataPath(slot), ""), http.StatusOK, "beacon0.test")
		attestations := encodeAttestations(false, slot, f.listAssigned(duty.Attester, slot)...)
		f.stop()
		f.startScheduler()
		f.expectResponse(f.sendRequest(poolPath, attestations), http.StatusOK, "beacon0.test")
	})
}

func TestFailuresHaveTheIndicesOfTheClientsRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newGatedFixture(t).startAndResolveDuties()
		const slot = startSlot + 2
		f.sleepUntil(slot, 5*time.Second)
		assigned := f.listAssigned(duty.Attester, slot)
		body := encodeAttestations(false, slot, listedCount, assigned[0], assigned[1])
		for refusal, expected := range map[string][]int{
			`{"failures":[{"index":1,"message":"unknown"}]}`: {0, 2}, `{"failures":[{"index":"0"}]}`: {0, 1}, "invalid": {0, 1, 2},
		} {
			f.upstreams[0].overridePath(poolPath, respondWith(http.StatusBadRequest, refusal))
			var document struct{ Failures []struct{ Index int } }
			require.NoError(t, json.Unmarshal([]byte(f.sendRequest(poolPath, body).body), &document))
			var actual []int
			for _, failure := range document.Failures {
				actual = append(actual, failure.Index)
			}
			if !slices.Equal(actual, expected) {
				t.Errorf("after %s, the failures are %v, expected %v", refusal, actual, expected)
			}
		}
	})
}

func TestGateRefusesASecondSpellingOfAMember(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newGatedFixture(t).startAndResolveDuties()
		const slot = startSlot + 2
		f.sleepUntil(slot, 5*time.Second)
		valid := encodeAttestations(false, slot, f.listAssigned(duty.Attester, slot)[0])
		for _, member := range []string{`"Attester_Index":"639"`, `"attesterIndex":"639"`, `"DATA":{"slot":"1"}`} {
			ambiguous := strings.Replace(valid, `"signature"`, member+`,"signature"`, 1)
			f.expectResponse(f.sendRequest(poolPath, ambiguous), http.StatusBadRequest, "found 2")
		}
	})
}

// encodeSSZ returns size bytes with validator and slot at their offsets, after prefix.
func encodeSSZ(prefix string, size, validatorOffset, slotOffset int) func(duty.ValidatorIndex, duty.Slot) string {
	return func(validator duty.ValidatorIndex, slot duty.Slot) string {
		encoded := make([]byte, size)
		copy(encoded, prefix)
		binary.LittleEndian.PutUint64(encoded[validatorOffset:], uint64(validator))
		binary.LittleEndian.PutUint64(encoded[slotOffset:], uint64(slot))
		return string(encoded)
	}
}

func encodeJSON(format string) func(duty.ValidatorIndex, duty.Slot) string {
	return func(validator duty.ValidatorIndex, slot duty.Slot) string {
		return fmt.Sprintf(format, validator, slot, fmt.Sprintf(`"signature":"0x%0192d"`, 0))
	}
}

func TestGatePublishesOnlyTheMessagesOfFiredDuties(t *testing.T) {
	const aggregatePath, payloadPath = "v2/validator/aggregate_and_proofs", "v1/beacon/pool/payload_attestations"
	const jsonBlock = `{"message":{"proposer_index":"%d","slot":"%d"},%s}`
	for index, c := range []struct {
		path     string
		dutyType duty.Type
		encode   func(duty.ValidatorIndex, duty.Slot) string
	}{
		{"v2/beacon/blocks", duty.Proposer, encodeJSON(jsonBlock)},
		{"v2/beacon/blocks", duty.Proposer, encodeJSON(`{"signed_block":` + jsonBlock + `,"blobs":[]}`)},
		{"v2/beacon/blinded_blocks", duty.Proposer, encodeSSZ("\x64", 400, 108, 100)},
		{"v2/beacon/blocks", duty.Proposer, encodeSSZ("\x0c", 400, 120, 112)},
		{"v1/beacon/pool/sync_committees", duty.SyncMessage, encodeJSON(`[{"validator_index":"%d","slot":"%d",%s}]`)},
		{payloadPath, duty.PayloadAttester, encodeJSON(`[{"validator_index":"%d","data":{"slot":"%d"},%s}]`)},
		{payloadPath, duty.PayloadAttester, encodeSSZ("", 146, 0, 40)},
		{aggregatePath, duty.Aggregator, encodeSSZ("\x04", 460, 104, 216)},
		{
			aggregatePath, duty.Aggregator,
			encodeJSON(`[{"message":{"aggregator_index":"%d","aggregate":{"data":{"slot":"%d"}}},%s}]`),
		},
		{
			"v1/validator/contribution_and_proofs", duty.SyncContribution,
			encodeJSON(`[{"message":{"aggregator_index":"%d","contribution":{"slot":"%d"}},%s}]`),
		},
	} {
		runSubtest(t, fmt.Sprint(index, " ", c.dutyType), func(t *testing.T) {
			f := newGatedFixture(t).startAndResolveDuties()
			const slot = startSlot + 2
			path, body, contentType := "/eth/"+c.path, c.encode(f.listAssigned(c.dutyType, slot)[0], slot), "application/json"
			if !json.Valid([]byte(body)) {
				contentType = "application/octet-stream"
			}
			actual := f.sendRequest(path, body, "Content-Type", contentType)
			if f.expectResponse(actual, http.StatusOK, "beacon0.test"); actual.duration == 0 {
				t.Error("the message has passed before its duty fired")
			}
			f.expectResponse(f.sendRequest(path, c.encode(listedCount, slot), "Content-Type", contentType),
				http.StatusBadRequest, fmt.Sprintf("no %s duty of validator %d", c.dutyType, listedCount))
			for length := 1; length < len(body); length += 7 {
				f.sendRequest(path, body[:length], "Content-Type", contentType)
			}
			f.expectResponse(f.sendRequest(path, body, "Content-Type", contentType), http.StatusOK, "beacon0.test")
		})
	}
}

func TestGateFiltersAListOfVariableSize(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newGatedFixture(t).startAndResolveDuties()
		const slot, path = startSlot + 2, "/eth/v2/validator/aggregate_and_proofs"
		assigned := f.listAssigned(duty.Aggregator, slot)
		first, second := encodeSSZ("", 450, 100, 212)(assigned[0], slot), encodeSSZ("", 460, 100, 212)(assigned[1], slot)
		unlisted := encodeSSZ("", 470, 100, 212)(listedCount, slot)
		encodeList := func(elements ...string) string {
			var offsets []byte
			for index := range elements {
				offset := 4*len(elements) + len(strings.Join(elements[:index], ""))
				offsets = binary.LittleEndian.AppendUint32(offsets, uint32(offset))
			}
			return string(offsets) + strings.Join(elements, "")
		}
		f.expectResponse(f.sendRequest(path, encodeList(first, unlisted, second), "Content-Type", "application/octet-stream"),
			http.StatusBadRequest, `"failures":[{"index":1,`)
		if requests := f.upstreams[0].takeRequests(
			path,
		); len(requests) != 1 ||
			requests[0].body != encodeList(first, second) {
			t.Errorf("the upstream has received %v, expected the first and the last aggregate", requests)
		}
	})
}

func TestGatePublishesOneSignatureForASlashableDuty(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newGatedFixture(t).startAndResolveDuties()
		const slot = startSlot + 2
		attester := f.listAssigned(duty.Attester, slot)[0]
		block := encodeJSON(
			`{"message":{"proposer_index":"%d","slot":"%d"},%s}`,
		)(
			f.listAssigned(duty.Proposer, slot)[0],
			slot,
		)
		for path, body := range map[string]string{poolPath: encodeAttestations(false, slot, attester), publishPath: block} {
			f.expectResponse(f.sendRequest(path, body), http.StatusOK, "beacon0.test")
			f.expectResponse(f.sendRequest(path, strings.Replace(body, "0x00", "0x01", 1)), http.StatusBadRequest,
				"has signed another")
		}
		f.expectResponse(f.sendRequest(poolPath, encodeAttestations(true, slot, attester), "Content-Type",
			"application/octet-stream"), http.StatusOK, "beacon0.test")
	})
}

func TestExplainShowsSyncMessagesThatPassedTheGate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newGatedFixture(t).startAndResolveDuties()
		const slot = startSlot + 2
		body := encodeJSON(`[{"validator_index":"%d","slot":"%d",%s}]`)(f.listAssigned(duty.SyncMessage, slot)[0], slot)
		f.expectResponse(f.sendRequest("/eth/v1/beacon/pool/sync_committees", body), http.StatusOK, "beacon0.test")
		if !slices.ContainsFunc(f.explainSlot(slot).Duties, func(outcome duty.Outcome) bool {
			return outcome.Type == duty.SyncMessage && outcome.Delivery.Status == duty.Released
		}) {
			t.Error("no sync message is released")
		}
	})
}
