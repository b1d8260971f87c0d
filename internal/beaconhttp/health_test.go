package beaconhttp_test

import (
	"fmt"
	"math"
	"net/http"
	"testing"
	"time"

	"bifrost.internal/dutyd/internal/exchange"
)

func fetchHealth(t *testing.T, syncDistance uint64, isExecutionOffline bool) exchange.Health {
	t.Helper()
	body := fmt.Sprintf(`{"data":{"head_slot":"71","sync_distance":"%d","is_syncing":false,"is_optimistic":false,"el_offline":%t}}`, syncDistance, isExecutionOffline)
	return executeRequest(t, newBodyClient(t, body), exchange.Request{Kind: exchange.FetchHealth}).Health
}

func TestLaggingNodeWithoutExecutionClientIsSyncing(t *testing.T) {
	for _, test := range []struct {
		syncDistance                  uint64
		isExecutionOffline, isSyncing bool
	}{{0, true, false}, {2, true, false}, {3, true, true}, {30, false, false}} {
		if health := fetchHealth(t, test.syncDistance, test.isExecutionOffline); health.Syncing != test.isSyncing {
			t.Errorf("%+v: health = %+v", test, health)
		}
	}
}

// Prysm subtracts unsigned slots, so a head that is ahead of its clock has a distance of 2^64-1.
func TestWrappedSyncDistanceIsNegative(t *testing.T) {
	for _, isExecutionOffline := range []bool{false, true} {
		if health, expected := fetchHealth(t, math.MaxUint64, isExecutionOffline), (exchange.Health{HeadSlot: 71, CurrentSlot: 70, ExecutionOffline: isExecutionOffline}); health != expected {
			t.Errorf("health = %+v, expected %+v", health, expected)
		}
	}
}

func TestHealthHasTheDateHeaderUnlessItIsMalformed(t *testing.T) {
	for header, expected := range map[string]time.Time{"Tue, 01 Dec 2020 12:00:23 GMT": time.Unix(1606824023, 0), "": {}, "1606824023": {}} {
		client := newHandlerClient(t, func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Date", header)
			fmt.Fprint(w, healthBody)
		})
		if health := executeRequest(t, client, exchange.Request{Kind: exchange.FetchHealth}).Health; !health.Date.Equal(expected) || health.HeadSlot != 71 {
			t.Errorf("Date %q: health = %+v, expected head slot 71 and date %s", header, health, expected)
		}
	}
}
