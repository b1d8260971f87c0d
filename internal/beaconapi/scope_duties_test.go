package beaconapi_test

import (
	"fmt"
	"net/http"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/require"
)

// newLargeScopeFixture gives each validator a cluster. The token has those of the even ones, and unlistedCount others.
func newLargeScopeFixture(t *testing.T, unlistedCount int) *fixture {
	f := newGatedFixture(t)
	var clusterIDs []string
	for index := range f.config.Validators {
		f.config.Validators[index].Cluster = fmt.Sprint("cluster", index)
	}
	for index := 0; index < listedCount+2*unlistedCount; index += 2 {
		clusterIDs = append(clusterIDs, fmt.Sprint("cluster", index))
	}
	slices.Sort(clusterIDs)
	f.options.CheckAccess = func(*http.Request) ([]string, int, error) { return clusterIDs, http.StatusOK, nil }
	return f.startAndResolveDuties()
}

func isEven(index duty.ValidatorIndex) bool { return index%2 == 0 }

func TestGatedRequestDoesNoWorkForEachClusterOfItsToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slot, requestCount, maxBytesPerAttester = startSlot + 2, 20, 512 << 10
		f := newLargeScopeFixture(t, 50_000)
		attesters := f.listAssigned(duty.Attester, slot)
		body := encodeAttestations(false, slot, attesters[slices.IndexFunc(attesters, isEven)])
		var before, after runtime.MemStats
		for index := range 1 + requestCount {
			if index == 1 {
				runtime.ReadMemStats(&before)
			}
			f.expectResponse(f.sendRequest(getDataPath(slot), ""), http.StatusOK, "beacon0.test")
			f.expectResponse(f.sendRequest(poolPath, body), http.StatusOK, "beacon0.test")
		}
		runtime.ReadMemStats(&after)
		if byteCount := (after.TotalAlloc - before.TotalAlloc) / requestCount; byteCount > maxBytesPerAttester {
			t.Errorf("an attester's requests allocate %d bytes, expected at most %d", byteCount, maxBytesPerAttester)
		}
	})
}

func TestLargeScopeFollowsTheListAndExcludesOtherClusters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slot = startSlot + 2
		f := newLargeScopeFixture(t, 0)
		f.expectResponse(f.sendRequest(getDataPath(slot), ""), http.StatusOK, "beacon0.test")
		attesters := f.listAssigned(duty.Attester, slot)
		foreign := slices.DeleteFunc(slices.Clone(attesters), isEven)
		f.expectResponse(
			f.sendRequest(poolPath, encodeAttestations(false, slot, foreign[0])),
			http.StatusBadRequest,
			"no attester",
		)
		_, err := f.scheduler.SetValidators(slices.DeleteFunc(slices.Clone(f.config.Validators), func(v duty.Validator) bool {
			return isEven(v.Index) && slices.Contains(attesters, v.Index)
		}))
		require.NoError(t, err)
		time.Sleep(time.Second)
		f.expectResponse(f.sendRequest(getDataPath(slot), ""), http.StatusServiceUnavailable, "no validator of --validators")
		f.expectResponse(f.sendRequest(getDataPath(slot+1), ""), http.StatusOK, "beacon0.test")
	})
}
