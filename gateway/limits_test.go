package gateway_test

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/gateway"
	"bifrost.internal/dutyd/internal/lowpriority"
	"bifrost.internal/dutyd/test/knownbug"
	"bifrost.internal/dutyd/test/require"
)

// startLargeExplainGateway has replicas with 1,000,000 validators, so each unfiltered explanation counts as large.
func startLargeExplainGateway(t *testing.T, getBody func(*http.Request) any) *gateway.Gateway {
	f := &bulkReplicas{path: "/v1/explain", getBody: getBody}
	f.validatorCount = 1_000_000
	g, _ := startGatewayWithTransport(t, &f.fakeReplicas, f)
	for _, stream := range f.streams {
		go sendHeartbeats(t.Context(), stream)
	}
	return g
}

// The replicas' delay represents the time in which a saturated gateway reads and decodes their answers.
func TestSlowExplanationIsCompleteOrFails(t *testing.T) {
	for _, delay := range []time.Duration{20 * time.Second, 26 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			g := startLargeExplainGateway(t, func(*http.Request) any {
				time.Sleep(delay)
				return duty.Explanation{Duties: []duty.Outcome{{Type: duty.Attester, Validator: new(duty.ValidatorIndex(1))}}}
			})
			explanation, err := g.Explain(t.Context(), slot, duty.ExplainOptions{})
			time.Sleep(delay) // The fake's delay ignores cancellation.
			if err == nil && len(explanation.Duties) != 1 {
				t.Errorf(
					"with a delay of %s, the explanation has %d duties and no error, expected 1",
					delay,
					len(explanation.Duties),
				)
			}
		})
	}
}

// Five requests of an unscoped token precede the only one of a scoped token, whose response has over 1 MiB.
func TestLargeExplanationsOfOneTenantDoNotRefuseAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := startLargeExplainGateway(t, func(request *http.Request) any {
			if !request.URL.Query().Has("cluster") {
				return duty.Explanation{}
			}
			return duty.Explanation{Duties: []duty.Outcome{{Cluster: strings.Repeat("x", 1<<20)}}}
		})
		selections := [][]string{nil, nil, nil, nil, nil, {"second"}}
		runConcurrently(t, len(selections), func(index int) error {
			ctx, start := lowpriority.WithFlow(t.Context(), lowpriority.Flow{Tenant: len(selections[index])}), time.Now()
			_, err := g.Explain(ctx, slot, duty.ExplainOptions{Clusters: selections[index]})
			if elapsed := time.Since(start); selections[index] != nil && elapsed > 3*time.Second {
				t.Errorf("the second tenant's explanation took %s, expected it to wait for at most two others", elapsed)
			}
			if selections[index] != nil && errors.Is(err, duty.ErrUnavailable) {
				t.Errorf("the second tenant's explanation is refused, expected it to wait: %v", err)
			}
			return err
		})
	})
}

func TestSlotQueryWithOver10000ClustersIsResolved(t *testing.T) {
	knownbug.ExpectFailure(t, "over-10000-clusters-are-unresolved", "the query for 10001 clusters is unresolved")
	for _, clusterCount := range []int{10_000, 10_001} {
		synctest.Test(t, func(t *testing.T) {
			servers := &setServers{transferCounts: map[duty.Slot]int{}}
			g, _ := startGateway(t, &fakeReplicas{serveSet: func(request *http.Request, response *http.Response) {
				servers.serveSet(request, response)
				if request.Clone(request.Context()).ParseForm() != nil { // ParseForm has a node's limit of 10,000.
					response.StatusCode, response.Body = http.StatusBadRequest, http.NoBody
				}
			}})
			clusterIDs := make([]string, clusterCount)
			for index := range clusterIDs {
				clusterIDs[index] = fmt.Sprint("cluster-", index)
			}
			result, err := g.ReadFilteredDuties(t.Context(), duty.Attester, slot, clusterIDs)
			require.NoError(t, err)
			if result.Status != duty.Assigned {
				t.Fatalf("the query for %d clusters is %s, expected assigned", clusterCount, result.Status)
			}
		})
	}
}

func TestFirstQueryForASlotWithASlowTransferIsResolved(t *testing.T) {
	knownbug.ExpectFailure(t, "first-whole-slot-is-unresolved", `has 0 rows in .*no_quorum`)
	synctest.Test(t, func(t *testing.T) {
		server := setServer{bodyDelay: 40 * time.Millisecond}
		g, _, _ := startSetGateway(t, server, server, server)
		assertSet(t, g, slot, &server)
	})
}
