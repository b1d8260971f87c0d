package beaconapi_test

import (
	"fmt"
	"io"
	"net/http"
	"testing"
	"testing/synctest"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/require"
)

// expectClients takes "all", or the cluster IDs, of each subscriber in the status.
func (f *fixture) expectClients(expected string) {
	f.t.Helper()
	synctest.Wait()
	var actual []any
	for _, subscriber := range f.scheduler.GetStatus().Subscribers {
		if subscriber.Filter == nil {
			actual = append(actual, "all")
		} else {
			actual = append(actual, subscriber.Filter.Clusters)
		}
	}
	if fmt.Sprint(actual) != expected {
		f.t.Fatalf("the subscribers are %v, expected %s", actual, expected)
	}
}

func TestClientIsASubscriberOfTheClustersThatItRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1, nil)
		for index := range f.config.Validators {
			f.config.Validators[index].Cluster = fmt.Sprint("c", index/4)
		}
		f.startAndResolveDuties()
		f.expectResponse(f.sendRequest("/eth/v1/node/syncing", ""), http.StatusOK, "")
		f.expectClients("[]")
		// The client can have fetched its other duties from an earlier process.
		f.expectResponse(f.sendRequest(getAttesterPath(startEpoch), `["0"]`), http.StatusOK, "")
		f.expectClients("[all]")
		f.sleepUntil(startSlot+5, 0)
		f.expectClients("[]")

		const epoch = startEpoch + 3
		getFirstSlot := func(epoch duty.Epoch) duty.Slot { return f.getChain().GetFirstSlot(epoch) }
		f.sleepUntil(getFirstSlot(epoch)+16, 0)
		stream, err := f.openResponse(apiURL+"/eth/v1/events?topics=head", "") //nolint:bodyclose // It is closed below.
		require.NoError(t, err)
		defer stream.Body.Close()
		go func() { _, _ = io.Copy(io.Discard, stream.Body) }()
		f.expectClients("[]")
		f.expectResponse(f.sendRequest(getAttesterPath(epoch), `["0","1","9"]`), http.StatusOK, "")
		f.expectResponse(f.sendRequest(getAttesterPath(epoch+1), `["4","9"]`), http.StatusOK, "")
		f.expectClients("[[c0 c1 c2]]")
		f.sleepUntil(getFirstSlot(epoch+1)+1, 0)
		f.expectClients("[[c1 c2]]")
		require.NoError(t, stream.Body.Close())
		f.sleepUntil(getFirstSlot(epoch+1)+4, 0)
		f.expectClients("[]")
	})
}

func TestHandoverCountsAClientForTheValidatorsThatItHasRequested(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1, nil)
		listed := f.config.Validators[:4]
		f.config.Validators = nil
		f.config.LoadValidators = func([32]byte) ([]duty.Validator, [32]byte, error) { return listed, [32]byte{}, nil }
		f.startAndResolveDuties()
		const epoch = startEpoch + 3
		f.sleepUntil(f.getChain().GetFirstSlot(epoch)+16, 0)
		f.expectResponse(f.sendRequest(getAttesterPath(epoch), `["9"]`), http.StatusOK, "")
		ticket, err := f.scheduler.IssueHandoverTicket(t.Context(), "move")
		require.NoError(t, err)
		require.NoError(t, f.scheduler.CheckAcceptance(t.Context(), duty.HandoverReceipt{
			Ticket: ticket,
			Validators: []duty.ValidatorStatus{
				{Index: new(duty.ValidatorIndex(9)), Cluster: "requested"},
				{Index: new(duty.ValidatorIndex(10)), Cluster: "other"},
			},
		}))
		f.expectClients("[[requested]]")
	})
}
