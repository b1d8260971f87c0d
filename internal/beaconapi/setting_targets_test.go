package beaconapi_test

import (
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"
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
