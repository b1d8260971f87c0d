package exchange_test

import (
	"errors"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/exchange"
)

var errFailed = errors.New("failed")

// step is one attempt: what it is expected to carry, its failure, and the expected advice.
type step struct {
	isFallback                bool
	maxIDCount, progressCount int

	statusCode, failedIDCount, completedIDCount int
	advice                                      exchange.Advice
}

func newDutyRequest(endpoint dutyset.Endpoint, epoch duty.Epoch) exchange.Request {
	return exchange.Request{
		Kind: exchange.FetchDuties, Endpoint: endpoint, Epoch: epoch, Spec: &duty.ChainSpec{FuluForkEpoch: 5},
	}
}

func runSteps(
	t *testing.T, negotiation *exchange.Negotiation, request exchange.Request, now time.Duration, steps ...step,
) {
	t.Helper()
	for position, expected := range steps {
		negotiation.PrepareRequest(&request, now)
		actual := expected
		actual.isFallback, actual.maxIDCount, actual.progressCount = request.IsFallback, request.MaxIDCount, 0
		if request.Progress != nil {
			actual.progressCount = request.Progress.IDCount
		}
		response := exchange.Response{Err: errFailed, StatusCode: expected.statusCode, FailedIDCount: expected.failedIDCount}
		if expected.completedIDCount > 0 {
			response.Progress = &exchange.Progress{IDCount: expected.completedIDCount}
		}
		actual.advice = negotiation.ObserveResponse(&request, &response, now)
		if actual != expected {
			t.Fatalf("%s attempt %d = %+v, expected %+v", request.Kind, position, actual, expected)
		}
	}
}

func TestFallbackSurvivesARateLimitUntilItIsRefusedOrExpires(t *testing.T) {
	for _, request := range []exchange.Request{
		{Kind: exchange.FetchHead}, {Kind: exchange.LookUpValidators}, newDutyRequest(dutyset.ProposerEndpoint, 6),
	} {
		var negotiation exchange.Negotiation
		runSteps(t, &negotiation, request, 0,
			step{statusCode: 429}, step{statusCode: 404, advice: exchange.Continue}, step{isFallback: true, statusCode: 429},
			step{isFallback: true, statusCode: 400})
		negotiation.ObserveResponse(&exchange.Request{Kind: exchange.FetchGenesis}, &exchange.Response{}, 0)
		runSteps(t, &negotiation, request, 0, step{statusCode: 400, advice: exchange.Continue})
		runSteps(t, &negotiation, request, exchange.NegotiationLifetime-1, step{isFallback: true})
		runSteps(t, &negotiation, request, exchange.NegotiationLifetime, step{})
	}
}

func TestSyncStatusStandsInForAHeaderThatKeepsFailing(t *testing.T) {
	runSteps(t, new(exchange.Negotiation), exchange.Request{Kind: exchange.FetchHead}, 0,
		step{statusCode: 503}, step{statusCode: 429}, step{statusCode: 503}, step{statusCode: 500},
		step{isFallback: true, statusCode: 503}, step{})
}

func TestRequestWithoutAFallbackBacksOff(t *testing.T) {
	for _, request := range []exchange.Request{
		{Kind: exchange.FetchGenesis}, {Kind: exchange.FetchFinality}, newDutyRequest(dutyset.ProposerEndpoint, 5),
	} {
		runSteps(t, &exchange.Negotiation{}, request, 0, step{statusCode: 404}, step{statusCode: 404})
	}
}

func TestProxyThatRefusesEveryRouteDoesNotSelectTheGetLookup(t *testing.T) {
	var negotiation exchange.Negotiation
	lookup := exchange.Request{Kind: exchange.LookUpValidators}
	runSteps(t, &negotiation, lookup, 0, step{statusCode: 404, advice: exchange.Continue},
		step{isFallback: true, statusCode: 404}, step{statusCode: 404}, step{statusCode: 404})
	negotiation = exchange.Negotiation{}
	runSteps(t, &negotiation, lookup, 0, step{statusCode: 404, advice: exchange.Continue})
	runSteps(t, &negotiation, exchange.Request{Kind: exchange.FetchGenesis}, 0, step{statusCode: 404})
	runSteps(t, &negotiation, lookup, 0, step{statusCode: 404}, step{statusCode: 404})
}

func TestEachRefusalOfADutyRequestSelectsItsFallback(t *testing.T) {
	for _, statusCode := range []int{403, 404, 422, 501} {
		runSteps(t, &exchange.Negotiation{}, newDutyRequest(dutyset.PTCEndpoint, 6), 0, step{statusCode: statusCode},
			step{isFallback: true, statusCode: statusCode})
	}
}

func TestBatchesAreHalvedUntilTheSizeCannotBeTheCause(t *testing.T) {
	runSteps(t, &exchange.Negotiation{}, newDutyRequest(dutyset.AttesterEndpoint, 6), 0,
		step{
			statusCode: 413, failedIDCount: 61, advice: exchange.Continue,
		}, step{maxIDCount: 31, statusCode: 413, failedIDCount: 31, advice: exchange.Continue},
		step{maxIDCount: 16, statusCode: 413, failedIDCount: 16}, step{})
}

func TestLimitIsTentativeUntilALargerBatchIsRefusedAgain(t *testing.T) {
	var negotiation exchange.Negotiation
	request := newDutyRequest(dutyset.AttesterEndpoint, 6)
	for index, refusal := range []step{
		{statusCode: 413, failedIDCount: 400, advice: exchange.Continue},
		{maxIDCount: 200, statusCode: 413, failedIDCount: 200, advice: exchange.Continue},
		{maxIDCount: 100, statusCode: 413, failedIDCount: 300, completedIDCount: 100, advice: exchange.Continue},
	} {
		runSteps(t, &negotiation, request, 0, refusal)
		if negotiation.PrepareRequest(&request, 0); request.IsLimitTentative != (index < 2) {
			t.Errorf("IsLimitTentative is %t after refusal %d", request.IsLimitTentative, index)
		}
	}
	runSteps(t, &negotiation, request, 0, step{maxIDCount: 100, progressCount: 100})
}

func TestConfirmedLimitBecomesTentativeAgain(t *testing.T) {
	var negotiation exchange.Negotiation
	request := newDutyRequest(dutyset.AttesterEndpoint, 6)
	runSteps(t, &negotiation, request, 0,
		step{
			statusCode: 413, failedIDCount: 200, advice: exchange.Continue,
		}, step{maxIDCount: 100, statusCode: 413, failedIDCount: 39_900, advice: exchange.Continue})
	if negotiation.PrepareRequest(&request, 10*time.Second); !request.IsLimitTentative {
		t.Error("IsLimitTentative is false 10 s after the last refusal, expected true")
	}
	runSteps(t, &negotiation, request, time.Minute,
		step{maxIDCount: 100, statusCode: 413, failedIDCount: 39_900, advice: exchange.Continue})
	runSteps(t, &negotiation, request, exchange.NegotiationLifetime, step{})
}

func TestProgressIsRetainedOnlyForTheSameRequest(t *testing.T) {
	var negotiation exchange.Negotiation
	request := newDutyRequest(dutyset.AttesterEndpoint, 6)
	runSteps(t, &negotiation, request, 0, step{statusCode: 429, completedIDCount: 10, advice: exchange.Continue},
		step{progressCount: 10, statusCode: 429, completedIDCount: 10})
	otherList, otherSubset := request, request
	otherList.Registry, otherSubset.Indices = &dutyset.Registry{}, []duty.ValidatorIndex{1}
	for _, other := range []exchange.Request{
		otherList, otherSubset, newDutyRequest(dutyset.AttesterEndpoint, 7), newDutyRequest(dutyset.SyncEndpoint, 6),
	} {
		runSteps(t, &negotiation, other, 0, step{})
	}
	runSteps(t, &negotiation, request, 0, step{progressCount: 10, statusCode: exchange.StatusInvalidResponse}, step{})
}

func TestFailingDutyRequestExcludesValidatorsAndThenRechecksThemOncePerEpoch(t *testing.T) {
	var negotiation exchange.Negotiation
	recheck, failure := step{
		isFallback: true, statusCode: 500, advice: exchange.RecheckValidators,
	}, step{isFallback: true, statusCode: 500}
	runSteps(t, &negotiation, newDutyRequest(dutyset.AttesterEndpoint, 6), 0, step{statusCode: 500}, recheck, failure)
	runSteps(t, &negotiation, newDutyRequest(dutyset.AttesterEndpoint, 7), 0, recheck, failure)
}

func TestHeadTopicChangesOnRejectionOrOnSilenceWithoutAHead(t *testing.T) {
	var topics exchange.TopicNegotiation
	observe := func(event exchange.Event) func() { return func() { topics.ObserveEvent(&event) } }
	for position, test := range []struct {
		apply      func()
		isFallback bool
	}{
		{observe(exchange.Event{Kind: exchange.StreamClosed, StatusCode: 429}), false},
		{observe(exchange.Event{Kind: exchange.StreamClosed, StatusCode: 400}), true},
		{observe(exchange.Event{Kind: exchange.Head}), true},
		{topics.ObserveSilence, true},
		{topics.ObserveSilence, false},
		{topics.ObserveSilence, false},
		{topics.ObserveSilence, true},
	} {
		if test.apply(); topics.GetSubscription(0).IsFallback != test.isFallback {
			t.Fatalf("IsFallback after step %d is %t", position, !test.isFallback)
		}
	}
}

func TestFailingSubscriptionReturnsToTheHeadTopic(t *testing.T) {
	for _, test := range []struct {
		statusCode       int
		hasDeliveredHead bool
		// expectsReset holds the results for joined topics and for head_v2.
		expectsReset [2]bool
	}{
		{404, false, [2]bool{true, true}},
		{501, false, [2]bool{true, true}},
		{500, false, [2]bool{true, true}},
		{404, true, [2]bool{false, true}},
		{503, true, [2]bool{}},
		{0, false, [2]bool{}},
		{exchange.StatusInvalidResponse, false, [2]bool{}},
	} {
		for silenceCount := 1; silenceCount <= 2; silenceCount++ {
			var topics exchange.TopicNegotiation
			for range silenceCount {
				topics.ObserveSilence()
			}
			if test.hasDeliveredHead {
				topics.ObserveEvent(&exchange.Event{Kind: exchange.Head})
			}
			topics.ObserveEvent(&exchange.Event{Kind: exchange.StreamClosed, StatusCode: test.statusCode})
			if actual := topics.GetSubscription(0); (actual == exchange.Subscription{}) != test.expectsReset[silenceCount-1] {
				t.Errorf("%+v after %d silences: the subscription is %+v", test, silenceCount, actual)
			}
		}
	}
}

func TestLookupOfExitsPrecedesTheSearchForARejectedValidator(t *testing.T) {
	var negotiation exchange.Negotiation
	rejection := exchange.Response{StatusCode: exchange.StatusBadRequest, Err: errors.New("exited")}
	sendRequest := func(now time.Duration) (searches bool, advice exchange.Advice) {
		request := exchange.Request{Kind: exchange.FetchDuties, Endpoint: dutyset.AttesterEndpoint, Epoch: 3}
		negotiation.PrepareRequest(&request, now)
		return request.IsFallback && !request.IsRouteFailing, negotiation.ObserveResponse(&request, &rejection, now)
	}
	sendRequest(0)
	if searches, advice := sendRequest(0); searches || advice != exchange.RecheckValidators {
		t.Errorf("the first fallback searches: %t, with advice %d; expected only the advice of a lookup", searches, advice)
	}
	for _, now := range []time.Duration{time.Second, time.Minute} {
		if searches, _ := sendRequest(now); searches != (now == time.Minute) {
			t.Errorf("the fallback after %s searches: %t", now, searches)
		}
	}
}
