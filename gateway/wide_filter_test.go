package gateway_test

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/require"
)

// Each replica has the validator in one cluster. A replica without one hangs, and "old" names no cluster.
func TestQueryWithManyClustersIsAnsweredAsIfItWereFiltered(t *testing.T) {
	clusterIDs := []string{"old"}
	for index := range 20_000 {
		clusterIDs = append(clusterIDs, fmt.Sprint("own-", index))
	}
	for _, test := range []struct {
		clusters     [3]string
		clusterCount int
		expected     duty.Status
	}{
		{[3]string{"own-19999", "own-19999", ""}, len(clusterIDs), duty.Assigned},
		{[3]string{"own-1", "starting", "own-1"}, len(clusterIDs), duty.Assigned},
		{[3]string{"other", "other", ""}, 20, duty.NotAssigned},
		{[3]string{"own-1", "other", "other"}, 20, duty.NotAssigned},
		{[3]string{"own-1", "other", "own-2"}, 20, duty.Assigned},
		{[3]string{"own-1", "old", ""}, 20, duty.Assigned},
	} {
		t.Run(fmt.Sprint(test.clusters), func(t *testing.T) {
			g := startQueriedGateway(t, func(index int, writer http.ResponseWriter, request *http.Request) {
				cluster, body := test.clusters[index], `{"status":"assigned"}`
				time.Sleep(time.Duration(index) * 2 * time.Millisecond)
				writer.Header().Set(duty.ReplicaIDHeader, fmt.Sprint(index))
				switch err := request.ParseForm(); {
				case cluster == "":
					<-t.Context().Done()
				case err != nil || request.URL.Path == "/base/v1/duties": // ParseForm has a node's limit of 10,000.
					writer.WriteHeader(http.StatusBadRequest)
				case cluster == "starting":
					body = `{"status":"unresolved","reason":"starting"}`
				case len(request.Form) > 0 && !slices.Contains(request.Form["cluster"], cluster):
					body = `{"status":"not_assigned","reason":"unknown_validator"}`
				case len(request.Form) == 0 && cluster != "old" && request.Header.Get(duty.NameClusterHeader) == "true":
					body = fmt.Sprintf(`{"status":"assigned","cluster":%q}`, cluster)
				}
				_, _ = fmt.Fprintln(writer, body) // The gateway can have stopped.
			})
			var result duty.Result
			harness.WaitUntil(t, "two replicas agree", func() bool { // A loaded host can exceed the query's timeout.
				var err error
				result, err = g.ReadFilteredDuty(t.Context(), duty.Attester, slot, duty.Validator{}, clusterIDs[:test.clusterCount])
				require.NoError(t, err)
				return result.Status != duty.Unresolved
			})
			if result.Status != test.expected {
				t.Errorf("the result is %+v, expected %s", result, test.expected)
			}
		})
	}
}
