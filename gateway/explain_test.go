package gateway_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/require"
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

// The delay stands for the decoding of 60 MB at the lowest priority.
func TestLargeExplanationKeepsTheReplicasAnswersAfterASlowTransfer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &bulkReplicas{path: "/v1/explain", getBody: func(*http.Request) any {
			time.Sleep(20 * time.Second)
			return duty.Explanation{Duties: []duty.Outcome{{Validator: new(duty.ValidatorIndex(7))}}}
		}}
		f.validatorCount = 1_000_000
		g, _ := startGatewayWithTransport(t, &f.fakeReplicas, f)
		for _, stream := range f.streams {
			go sendHeartbeats(t.Context(), stream)
		}
		explanation, err := g.Explain(t.Context(), slot, duty.ExplainOptions{})
		require.NoError(t, err)
		if len(explanation.Duties) != 1 || len(explanation.Duties[0].Replicas) != 3 {
			t.Errorf("the duties are %+v, expected one with 3 replicas", explanation.Duties)
		}
	})
}

func TestExplanationCountsTheReplicasThatItOmits(t *testing.T) {
	for slowHosts, expected := range map[string]string{"": "0 ", "c": "1 ", "bc": "2 no_quorum"} {
		synctest.Test(t, func(t *testing.T) {
			g := startLargeExplainGateway(t, func(request *http.Request) any {
				if strings.Contains(slowHosts, request.URL.Host) {
					time.Sleep(time.Minute)
				}
				return duty.Explanation{}
			})
			explanation, err := g.Explain(t.Context(), slot, duty.ExplainOptions{})
			time.Sleep(time.Minute) // The fake's delay ignores cancellation.
			require.NoError(t, err)
			if actual := fmt.Sprint(explanation.OmittedReplicaCount, " ", explanation.Incomplete); actual != expected {
				t.Errorf("with the slow replicas %q, the count and the reason are %q, expected %q", slowHosts, actual, expected)
			}
		})
	}
}

func TestExplanationOfTheSlotInProgressHasItsDeliveries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &bulkReplicas{path: "/v1/explain", getBody: func(*http.Request) any { return duty.Explanation{} }}
		g, _ := startGatewayWithTransport(t, &f.fakeReplicas, f)
		subscription := subscribe(t, g)
		f.sendVote("a")
		f.sendVote("b")
		readEvent(t, subscription)
		explanation, err := g.Explain(t.Context(), slot, duty.ExplainOptions{})
		require.NoError(t, err)
		if len(explanation.Duties) != 1 || explanation.Duties[0].Delivery.Status != duty.InTime {
			t.Errorf("the duties are %+v, expected one that was delivered in time", explanation.Duties)
		}
	})
}
