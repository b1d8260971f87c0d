package gateway_test

import (
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"bifrost.internal/dutyd/duty"
)

func TestExplanationsOfAllValidatorsAreSerializedOnlyForALongList(t *testing.T) {
	for validatorCount, expected := range map[int]string{64: "1s, 0 refused", 1_000_000: "5s, 3 refused"} {
		synctest.Test(t, func(t *testing.T) {
			f := &bulkReplicas{path: "/v1/explain", getBody: func(*http.Request) any { return duty.Explanation{} }}
			f.validatorCount = validatorCount
			g, _ := startGatewayWithTransport(t, &f.fakeReplicas, f)
			start := time.Now()
			refusedCount := runConcurrently(t, 8, func(int) error {
				_, err := g.Explain(t.Context(), slot, duty.ExplainOptions{})
				return err
			})
			if actual := fmt.Sprint(time.Since(start), ", ", refusedCount, " refused"); actual != expected {
				t.Errorf("8 explanations of %d validators took %s, expected %s", validatorCount, actual, expected)
			}
		})
	}
}
