package adapter_test

import (
	"math/bits"
	"net/http"
	"slices"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/adapter"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/exchange"
)

func newFallbackRequest(t *testing.T, endpoint dutyset.Endpoint) exchange.Request {
	request := newAttesterRequest(t)
	request.Endpoint, request.Epoch, request.IsFallback = endpoint, 2, true
	return request
}

func TestRejectedIDDoesNotFailTheLookupOfTheOthers(t *testing.T) {
	client := &stubClient{rejected: []duty.ValidatorIndex{1, 500, validatorCount - 1}}
	response := executeRequest(t, client, newLookupRequest(t))
	counts := response.Registry.CountValidators(0)
	if counts.Active != validatorCount-3 || counts.Unknown != 3 || response.Progress != nil || client.callCount > 100 {
		t.Errorf("counts = %+v after %d calls with progress %v, expected 3 unknown validators after at most 100",
			counts, client.callCount, response.Progress)
	}
}

func TestRejectedValidatorDoesNotFailTheDutiesOfTheOthers(t *testing.T) {
	for _, endpoint := range []dutyset.Endpoint{dutyset.AttesterEndpoint, dutyset.SyncEndpoint} {
		// Validator 0 has exited, so the set covers it. Validator 1 is the first active one.
		request, client := newFallbackRequest(t, endpoint), &stubClient{
			root: duty.Root{1}, rejected: []duty.ValidatorIndex{0, 1, 500},
		}
		set := executeRequest(t, client, request).Set
		uncovered := set.ListUncovered(request.Registry)
		if !slices.Equal(uncovered, client.rejected[1:]) ||
			(endpoint == dutyset.AttesterEndpoint && set.GetDutyCount() != validatorCount-3) {
			t.Errorf("%s: the set has %d duties and does not cover %v, expected %v",
				endpoint, set.GetDutyCount(), uncovered, client.rejected[1:])
		}
		request.Kind = exchange.ProbeRoot
		if root := executeRequest(t, client, request).Root; root != client.root {
			t.Errorf("the probe returned the root %s, expected %s", root, client.root)
		}
	}
}

func TestOutageSkipsNoValidator(t *testing.T) {
	for exitedCount, request := range []exchange.Request{
		newLookupRequest(t), newFallbackRequest(t, dutyset.AttesterEndpoint),
	} {
		for firstCall := 1; firstCall < 20; firstCall++ {
			for _, callCount := range []int{1, 2, 5, 12, 100} {
				client := &stubClient{root: duty.Root{1}, rejected: []duty.ValidatorIndex{500}, errors: map[int]error{}}
				for call := range callCount {
					client.errors[firstCall+call] = errRejected
				}
				response := adapter.Execute(t.Context(), client, request, nil)
				if response.Err != nil {
					if response.StatusCode != http.StatusBadRequest || client.callCount > firstCall+15 {
						t.Fatalf("%s: status %d after %d calls, in an outage from call %d",
							request.Kind, response.StatusCode, client.callCount, firstCall)
					}
					resumed := request
					resumed.Progress = response.Progress
					response = executeRequest(t, &stubClient{root: client.root, rejected: client.rejected}, resumed)
				}
				if count := countResults(response); count != validatorCount-1-exitedCount {
					t.Fatalf("%s: %d results with an outage of %d calls from call %d", request.Kind, count, callCount, firstCall)
				}
			}
		}
	}
}

func TestBackendThatRefusesTheRouteSkipsNoValidator(t *testing.T) {
	for exitedCount, request := range []exchange.Request{
		newLookupRequest(t), newFallbackRequest(t, dutyset.AttesterEndpoint),
	} {
		// Each bit of refusingMask below its highest one is a backend of a round robin.
		for refusingMask := uint(4); refusingMask < 1<<7; refusingMask++ {
			client := &stubClient{root: duty.Root{1}, errors: map[int]error{}}
			for call := range 1000 {
				if refusingMask>>(call%(bits.Len(refusingMask)-1))&1 == 1 {
					client.errors[call] = errRejected
				}
			}
			response := adapter.Execute(t.Context(), client, request, nil)
			if response.Err == nil && countResults(response) != validatorCount-exitedCount {
				t.Fatalf("%s: %d results with the backends %b", request.Kind, countResults(response), refusingMask)
			}
		}
	}
}

func TestEachStepOfASearchIsReported(t *testing.T) {
	client, reportedCallCount := &stubClient{rejected: []duty.ValidatorIndex{500}}, 0
	adapter.Execute(t.Context(), client, newLookupRequest(t), func() {
		if client.callCount > reportedCallCount+2 {
			t.Errorf("calls %d to %d were not reported", reportedCallCount+1, client.callCount-1)
		}
		reportedCallCount = client.callCount
	})
	if reportedCallCount != client.callCount {
		t.Errorf("%d of %d calls were reported", reportedCallCount, client.callCount)
	}
}

func TestRejectedPendingValidatorDoesNotExcludeAnExitedOne(t *testing.T) {
	request, client := newFallbackRequest(t, dutyset.SyncEndpoint), &stubClient{rejected: []duty.ValidatorIndex{7}}
	request.Registry = executeRequest(t, &stubClient{unscheduled: client.rejected}, newLookupRequest(t)).Registry
	if executeRequest(t, client, request); !slices.Contains(client.requestedIndices, 0) {
		t.Error("no accepted request named the exited validator 0")
	}
}

func TestSearchForARejectedValidatorResumesBehindARateLimit(t *testing.T) {
	for exitedCount, request := range []exchange.Request{
		newLookupRequest(t), newFallbackRequest(t, dutyset.AttesterEndpoint),
	} {
		var negotiation exchange.Negotiation
		response, isFallback := exchange.Response{Err: errRateLimit}, request.IsFallback
		for attemptCount := 0; response.Err != nil; attemptCount++ {
			if attemptCount == 50 {
				t.Fatalf("%s: %v after %d attempts", request.Kind, response.Err, attemptCount)
			}
			// Each attempt's second request is refused.
			response = adapter.Execute(t.Context(), &stubClient{
				root: duty.Root{1}, rejected: []duty.ValidatorIndex{500}, errors: map[int]error{2: errRateLimit},
			}, request, nil)
			negotiation.ObserveResponse(&request, &response, 0)
			prepared := request
			if negotiation.PrepareRequest(&prepared, 0); isFallback {
				prepared.Progress = response.Progress // This negotiation has not selected the fallback.
			}
			request.Progress = prepared.Progress
		}
		if count := countResults(response); count != validatorCount-1-exitedCount {
			t.Errorf("%s: %d results, expected %d", request.Kind, count, validatorCount-1-exitedCount)
		}
	}
}

func TestFallbackRequestsAValidatorThatHadNoActivationEpoch(t *testing.T) {
	request := newFallbackRequest(t, dutyset.AttesterEndpoint)
	request.Registry = executeRequest(t, &stubClient{unscheduled: []duty.ValidatorIndex{7}}, newLookupRequest(t)).Registry
	if _, found := executeRequest(t, &stubClient{root: duty.Root{1}}, request).Set.FindDuty(2*32+7, 7); !found {
		t.Error("the set lacks the attestation of validator 7, which has been activated since its lookup")
	}
}
