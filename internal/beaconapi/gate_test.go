package beaconapi_test

import (
	"encoding/binary"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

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
