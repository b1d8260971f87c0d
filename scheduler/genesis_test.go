package scheduler_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
)

// Some servers answer duty requests before genesis, and others refuse them, or everything but the genesis and the spec.
func TestLaunchBeforeGenesisFiresFromSlotZero(t *testing.T) {
	for name, refusedPaths := range map[string][]string{
		"nothing": nil, "duties": {"/duties/"}, "the state": {"/duties/", "/states/", "/headers/", "/events"},
	} {
		for _, lead := range []time.Duration{time.Second, 11 * time.Second, 10 * time.Minute} {
			for _, clockOffsetMilliseconds := range []int{-500, 0, 500} {
				t.Run(fmt.Sprint(name, " refused, lead ", lead, ", clock ", clockOffsetMilliseconds), func(t *testing.T) {
					runWithFixture(t, 1, func(c *beacontest.Config) {
						c.Chain.GenesisTime = time.Now().Add(lead)
					}, func(t *testing.T, f *fixture) {
						f.addProxy(func(request *http.Request, _ []byte) *http.Response {
							for _, path := range refusedPaths {
								if f.getElapsed() < 0 && strings.Contains(request.URL.Path, path) {
									return newRejection(http.StatusServiceUnavailable, "before genesis")
								}
							}
							return nil
						})
						f.setFaults(fmt.Sprintf(`{"clock_offset_ms": %d}`, clockOffsetMilliseconds))
						f.startScheduler()
						if f.sleepUntil(0, -time.Millisecond); len(f.listDeliveries()) > 0 {
							t.Fatalf("event %+v precedes genesis", f.listDeliveries()[0])
						}
						f.sleepUntil(4, 0)
						f.assertFired(0, 3, defaultTypes...)
						// A start uses its clock only once it has seen a head, so without headers slot 0 can be late.
						first := f.listDeliveries()[0]
						if first.Slot != 0 || first.Status != duty.OnTime && !slices.Contains(refusedPaths, "/headers/") {
							t.Errorf("the first event is slot %d %s, expected slot 0 on_time", first.Slot, first.Status)
						}
					})
				})
			}
		}
	}
}
