package dispatch_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core/dispatch"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/exchange"
)

// fixture lists the same needs in every step, and wakes the dispatcher only at its deadlines.
type fixture struct {
	dispatcher *dispatch.Dispatcher
	now        clock.Instant
	tasks      []dispatch.Task
	// sent holds all requests, and inFlight those that are neither answered nor cancelled.
	sent, inFlight []exchange.Request
}

func newFixture(upstreamCount int) *fixture {
	return &fixture{dispatcher: dispatch.New(upstreamCount, rand.New(rand.NewPCG(1, 2))), now: clock.Instant(time.Hour)}
}

// newTask returns an overdue need for one validator's attester duties of epoch.
func newTask(epoch duty.Epoch, sources ...int) dispatch.Task {
	request := exchange.Request{
		Kind: exchange.FetchDuties, Endpoint: dutyset.AttesterEndpoint, Epoch: epoch, Indices: []duty.ValidatorIndex{1},
	}
	return dispatch.Task{Request: request, Sources: sources}
}

func (f *fixture) dispatchTasks() {
	var changes dispatch.Changes
	f.now++
	f.dispatcher.Dispatch(f.now, slices.Clone(f.tasks), &changes)
	f.sent, f.inFlight = append(f.sent, changes.Requests...), append(f.inFlight, changes.Requests...)
	f.inFlight = slices.DeleteFunc(f.inFlight, func(r exchange.Request) bool {
		return slices.Contains(changes.CancelRequests, r.ID)
	})
}

func (f *fixture) setTasks(tasks ...dispatch.Task) {
	f.tasks, f.sent = tasks, nil
	f.dispatchTasks()
}

func (f *fixture) advanceBy(delay time.Duration) {
	target := f.now.Add(delay)
	for f.dispatcher.GetNextDeadline() <= target {
		f.now = f.dispatcher.GetNextDeadline()
		f.dispatchTasks()
	}
	f.now = max(f.now, target)
}

// completeRequest answers the request at index of inFlight. A statusCode of 200 satisfies its task.
func (f *fixture) completeRequest(index, statusCode int) {
	request, response := f.inFlight[index], exchange.Response{StatusCode: statusCode, Err: errors.New("rejected")}
	if statusCode == 200 {
		response = exchange.Response{}
		f.tasks = slices.DeleteFunc(f.tasks, func(n dispatch.Task) bool { return n.Request.Epoch == request.Epoch })
	}
	f.inFlight = slices.Delete(f.inFlight, index, index+1)
	f.dispatcher.CompleteAttempt(f.now, f.dispatcher.FindAttempt(request.ID), &response)
	f.dispatchTasks()
}

func (f *fixture) assertSentCount(t *testing.T, expected int) {
	t.Helper()
	if len(f.sent) != expected {
		t.Fatalf("%d requests were sent, expected %d", len(f.sent), expected)
	}
}

func TestHedgeFollowsTheObservedLatency(t *testing.T) {
	for _, latency := range []time.Duration{200 * time.Millisecond, 900 * time.Millisecond, 2 * time.Second} {
		f := newFixture(1)
		for epoch := range duty.Epoch(8) {
			f.setTasks(newTask(epoch, 0))
			f.advanceBy(latency)
			f.completeRequest(0, 200)
		}
		f.setTasks(newTask(100, 0))
		f.advanceBy(latency)
		f.assertSentCount(t, 1)
		f.advanceBy(latency / 2)
		f.assertSentCount(t, 2)
	}
}

func TestHedgeFollowsTheEndOfAnOverload(t *testing.T) {
	f := newFixture(1)
	latencies := slices.Concat(slices.Repeat([]time.Duration{2 * time.Second}, 8),
		slices.Repeat([]time.Duration{200 * time.Millisecond}, 4))
	for index, latency := range latencies {
		f.setTasks(newTask(duty.Epoch(index), 0))
		f.advanceBy(latency)
		f.completeRequest(0, 200)
	}
	f.setTasks(newTask(100, 0))
	f.advanceBy(300 * time.Millisecond)
	f.assertSentCount(t, 2)
}

func TestFirstHeaderCancelsItsDuplicatesAlthoughItsTaskRemains(t *testing.T) {
	f := newFixture(1)
	f.setTasks(dispatch.Task{Request: exchange.Request{Kind: exchange.FetchHead}, Sources: []int{0}})
	f.advanceBy(300 * time.Millisecond)
	f.assertSentCount(t, 2)
	f.dispatcher.CompleteAttempt(f.now, f.dispatcher.FindAttempt(f.inFlight[0].ID), &exchange.Response{})
	f.inFlight, f.tasks[0].Sources = f.inFlight[1:], nil
	if f.dispatchTasks(); len(f.inFlight) != 0 {
		t.Errorf("%d requests are in flight, expected 0", len(f.inFlight))
	}
}

func TestHedgeGoesToAnotherSourceAndIsCancelledByTheAnswer(t *testing.T) {
	f := newFixture(2)
	f.setTasks(newTask(1, 0, 1))
	if f.advanceBy(300 * time.Millisecond); len(f.sent) != 2 || f.sent[0].Upstream != 0 || f.sent[1].Upstream != 1 {
		t.Fatalf("the requests are %+v, expected one to upstream 0 and then one to upstream 1", f.sent)
	}
	if f.completeRequest(1, 200); len(f.inFlight) != 0 {
		t.Errorf("%d requests are in flight for a satisfied need", len(f.inFlight))
	}
}

func TestLargeResponseCancelsItsHedgesAndIsNotLostWhileItArrives(t *testing.T) {
	f := newFixture(1)
	f.setTasks(newTask(1, 0))
	f.advanceBy(time.Second)
	sentCount, arriving := len(f.sent), f.inFlight[1]
	for range 20 {
		f.dispatcher.MarkStarted(f.now, arriving.ID)
		f.dispatchTasks()
		f.advanceBy(time.Second)
	}
	if f.assertSentCount(t, sentCount); len(f.inFlight) != 1 || f.inFlight[0].ID != arriving.ID {
		t.Errorf("%d requests are in flight, expected only the one whose rows arrive", len(f.inFlight))
	}
}

func TestStalledAttemptAndItsRetryRunUntilTheRetryIsAhead(t *testing.T) {
	for name, test := range map[string]struct{ retryPartCount, cancelledCount int }{"slow batch": {5, 0}, "lost batch": {11, 1}} {
		f := newFixture(1)
		receiveParts := func(index, partCount int) {
			for range partCount {
				f.dispatcher.MarkStarted(f.now, f.sent[index].ID)
				f.dispatchTasks()
			}
		}
		f.setTasks(newTask(1, 0))
		receiveParts(0, 10)
		f.advanceBy(3100 * time.Millisecond)
		receiveParts(1, test.retryPartCount)
		receiveParts(0, 1)
		if len(f.inFlight) != 2-test.cancelledCount || f.inFlight[len(f.inFlight)-1].ID != f.sent[1].ID {
			t.Errorf("%s: the requests in flight are %+v, expected all but the first %d", name, f.inFlight, test.cancelledCount)
		}
	}
}

// Both attempts share one link, so the retry never catches up.
func TestRetryThatIsNoFasterThanAResumedAttemptIsCancelled(t *testing.T) {
	f := newFixture(1)
	f.setTasks(newTask(1, 0))
	f.dispatcher.MarkStarted(f.now, f.sent[0].ID)
	f.advanceBy(4 * time.Second)
	for range 20 {
		for _, request := range f.inFlight {
			f.dispatcher.MarkStarted(f.now, request.ID)
		}
		f.dispatchTasks()
		f.advanceBy(time.Second)
	}
	if len(f.inFlight) != 1 {
		t.Errorf("%d requests are in flight, expected 1", len(f.inFlight))
	}
}

func TestSlowlyArrivingResponseDoesNotHoldUpAnotherUpstream(t *testing.T) {
	for name, hedgeTime := range map[string]time.Duration{"asked before the first row": time.Second, "not asked yet": 0} {
		f := newFixture(2)
		f.setTasks(newTask(1, 0, 1))
		f.advanceBy(hedgeTime)
		arriving, earlierAttempts := f.inFlight[0], slices.Clone(f.inFlight)
		for range 5 {
			f.dispatcher.MarkStarted(f.now, arriving.ID)
			f.dispatchTasks()
			f.advanceBy(time.Second)
		}
		isOther := func(r exchange.Request) bool { return r.Upstream != arriving.Upstream }
		actual, earlier := slices.IndexFunc(f.inFlight, isOther), slices.IndexFunc(earlierAttempts, isOther)
		if actual < 0 || (earlier >= 0 && f.inFlight[actual].ID != earlierAttempts[earlier].ID) {
			t.Errorf("%s: the other upstream's first request is not in flight", name)
		}
	}
}

func TestOneTokenRemainsForTheFirstHedgeOfAnotherTask(t *testing.T) {
	for _, isPolled := range []bool{false, true} {
		f, slow := newFixture(1), newTask(1, 0)
		slow.IsPolled = isPolled
		f.setTasks(slow)
		f.advanceBy(2 * time.Second)
		f.setTasks(newTask(2, 0))
		f.advanceBy(time.Second)
		f.assertSentCount(t, 2)
	}
}

func TestRequestIsNotHedgedWhenThatIsUselessOrHarmful(t *testing.T) {
	for name, prepare := range map[string]func(*fixture, *dispatch.Task){
		"due much later":       func(f *fixture, task *dispatch.Task) { task.DueAt = f.now.Add(time.Minute) },
		"PTC on the same node": func(_ *fixture, task *dispatch.Task) { task.Request.Endpoint = dutyset.PTCEndpoint },
		"many validators": func(_ *fixture, task *dispatch.Task) {
			task.Request.Indices = make([]duty.ValidatorIndex, 2_000_000)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(1)
			f.setTasks(newTask(1, 0))
			prepare(f, &f.tasks[0])
			f.setTasks(f.tasks...)
			f.sent = slices.Clone(f.inFlight)
			f.advanceBy(2900 * time.Millisecond)
			f.assertSentCount(t, 1)
		})
	}
}

func TestLostRequestIsRepeatedWithoutBudgetAndTheOldestStays(t *testing.T) {
	f := newFixture(1)
	f.setTasks(newTask(1, 0))
	f.advanceBy(10 * time.Second)
	firstID := f.sent[0].ID
	f.sent = nil
	if f.advanceBy(30 * time.Second); len(f.sent) != 10 || len(f.inFlight) > 4 || f.inFlight[0].ID != firstID {
		t.Errorf("%d requests in 30 s with %+v in flight, expected 10, and at most 4 with the first among them",
			len(f.sent), f.inFlight)
	}
}

func TestUnresponsiveSourceIsAskedLast(t *testing.T) {
	f := newFixture(2)
	f.setTasks(newTask(1, 0))
	f.completeRequest(0, 0)
	if f.setTasks(newTask(2, 0, 1)); f.sent[0].Upstream != 1 {
		t.Errorf("the request went to upstream %d, which has refused the last connection", f.sent[0].Upstream)
	}
}

func TestRejectionsLimitConcurrencyAndTheEarliestDueTimeGoesFirst(t *testing.T) {
	f := newFixture(1)
	for epoch := range duty.Epoch(4) {
		f.setTasks(newTask(epoch, 0))
		f.completeRequest(0, []int{exchange.StatusTooManyRequests, exchange.StatusServiceUnavailable}[epoch%2])
	}
	tasks := []dispatch.Task{newTask(13, 0), newTask(11, 0), newTask(12, 0), newTask(14, 0)}
	for index := range tasks {
		tasks[index].DueAt = clock.Instant(tasks[index].Request.Epoch)
	}
	f.setTasks(tasks...)
	f.advanceBy(time.Second)
	f.assertSentCount(t, 1)
	f.completeRequest(0, 200)
	f.assertSentCount(t, 3)
	for index, request := range f.sent {
		if expected := duty.Epoch(11 + index); request.Epoch != expected {
			t.Errorf("request %d is for epoch %d, expected %d", index, request.Epoch, expected)
		}
	}
}

func TestBackoffHasFullJitterBelowADoublingLimit(t *testing.T) {
	const sampleCount, retryAfter, maxDelay = 200, time.Minute, 3 * time.Second
	random, backoffs := rand.New(rand.NewPCG(1, 2)), make([]dispatch.Backoff, sampleCount)
	for failureCount, limit := 1, dispatch.MinBackoff; failureCount < 80; failureCount, limit = failureCount+
		1, min(2*limit, maxDelay) {
		var delays []time.Duration
		for index := range backoffs {
			backoffs[index].AddFailure(0, random, retryAfter, maxDelay)
			delays = append(delays, backoffs[index].GetRetryTime().Sub(0)-retryAfter)
		}
		lowest, highest := slices.Min(delays), slices.Max(delays)
		if lowest <= 0 || lowest > limit/10 || highest < limit*9/10 || highest > limit {
			t.Fatalf("failure %d: the delays after Retry-After span %s to %s, expected 0 to %s",
				failureCount, lowest, highest, limit)
		}
	}
}

// An extra attempt is one beside an attempt of the same need that is younger than the timeout of 3 s.
func TestExtraAttemptsAreABoundedFractionOfSuccessesAndNoTaskIsForgotten(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f, successCount, hedgeCount, nextEpoch := newFixture(2), 0, 0, duty.Epoch(0)
		sentAt := map[uint64]clock.Instant{}
		t.Repeat(map[string]func(*rapid.T){
			"add a need": func(t *rapid.T) {
				nextEpoch++
				f.setTasks(append(f.tasks,
					newTask(nextEpoch, rapid.SampledFrom([][]int{{0}, {1}, {0, 1}}).Draw(t, "sources")...))...)
			},
			"wait": func(t *rapid.T) {
				f.now = max(f.now,
					min(f.dispatcher.GetNextDeadline(),
						f.now.Add(time.Duration(rapid.IntRange(1, 2000).Draw(t, "ms"))*time.Millisecond)))
				f.dispatchTasks()
			},
			"complete": func(t *rapid.T) {
				if len(f.inFlight) == 0 {
					t.Skip()
				}
				statusCode := rapid.SampledFrom([]int{200, 200, 0, 429, 503}).Draw(t, "status")
				if f.completeRequest(rapid.IntRange(0, len(f.inFlight)-1).Draw(t, "index"), statusCode); statusCode == 200 {
					successCount++
				}
			},
			"": func(t *rapid.T) {
				for _, r := range f.sent {
					if slices.ContainsFunc(f.inFlight, func(o exchange.Request) bool {
						return o.Epoch == r.Epoch && f.now.Sub(sentAt[o.ID]) < 3*time.Second
					}) {
						hedgeCount++
					}
					sentAt[r.ID] = f.now
				}
				f.sent = nil
				if hedgeCount > 6+successCount/2 {
					t.Fatalf("%d extra attempts follow %d successes", hedgeCount, successCount)
				}
				err := f.dispatcher.CheckInvariants()
				if err != nil || (len(f.tasks) > 0 && f.dispatcher.GetNextDeadline() > f.now.Add(2*time.Minute)) {
					t.Fatalf("%d needs have the deadline %d at %d, with error %v",
						len(f.tasks), f.dispatcher.GetNextDeadline(), f.now, err)
				}
			},
		})
	})
}

func TestHeaderEndsTheBackoffOfTheIdentityButNotOfDuties(t *testing.T) {
	f := newFixture(1)
	genesis, duties := dispatch.Task{
		Request: exchange.Request{Kind: exchange.FetchGenesis}, Sources: []int{0},
	}, newTask(1, 0)
	f.setTasks(genesis, duties)
	for range 200 {
		f.advanceBy(50 * time.Millisecond)
		for len(f.inFlight) > 0 {
			f.completeRequest(0, 500)
		}
	}
	f.setTasks(genesis, duties,
		dispatch.Task{Request: exchange.Request{Kind: exchange.FetchHead, Epoch: 2}, Sources: []int{0}})
	f.assertSentCount(t, 1)
	f.completeRequest(0, 200)
	if f.assertSentCount(t, 2); f.sent[1].Kind != exchange.FetchGenesis {
		t.Errorf("a %s request follows the header, expected genesis", f.sent[1].Kind)
	}
}

// answerWithOtherRoot answers the first request in flight with a valid set that does not satisfy its task.
func (f *fixture) answerWithOtherRoot() {
	response := exchange.Response{Set: &dutyset.Set{DependentRoot: duty.Root{2}}}
	f.dispatcher.CompleteAttempt(f.now, f.dispatcher.FindAttempt(f.inFlight[0].ID), &response)
	f.inFlight = f.inFlight[1:]
	f.dispatchTasks()
}

// waitForRequest returns how long it takes until a request is in flight.
func (f *fixture) waitForRequest() time.Duration {
	start := f.now
	for len(f.inFlight) == 0 {
		f.advanceBy(10 * time.Millisecond)
	}
	return f.now.Sub(start)
}

func TestJitterOfAFutureDueTimeRepeatsNoRequest(t *testing.T) {
	f, task := newFixture(1), newTask(1, 0)
	task.DueAt = f.now.Add(time.Minute)
	f.setTasks(task)
	for range 20 {
		f.tasks[0].DueAt -= clock.Instant(time.Microsecond)
		f.dispatchTasks()
		f.advanceBy(100 * time.Millisecond)
	}
	f.assertSentCount(t, 1)
}

func TestStartOfTheEpochEndsTheBackoffOfItsPrefetch(t *testing.T) {
	f, task := newFixture(1), newTask(1, 0)
	task.Root, task.DueAt = duty.Root{1}, f.now.Add(time.Hour)
	f.setTasks(task)
	for range 10 {
		f.waitForRequest()
		f.answerWithOtherRoot()
	}
	task.DueAt = 1
	f.setTasks(task)
	f.assertSentCount(t, 1)
}

func TestSetIsPolledWhileItsRouteMayLag(t *testing.T) {
	f, task := newFixture(1), newTask(1, 0)
	task.Root, task.MayLagUntil = duty.Root{1}, f.now.Add(time.Minute)
	f.setTasks(task)
	for range 40 {
		f.answerWithOtherRoot()
		if delay := f.waitForRequest(); delay > 800*time.Millisecond {
			t.Fatalf("the retry follows after %s, expected at most 800ms", delay)
		}
	}
	f.advanceBy(time.Minute)
	start := f.now
	for range 40 {
		f.answerWithOtherRoot()
		f.waitForRequest()
	}
	if duration := f.now.Sub(start); duration < 40*time.Second {
		t.Errorf("40 retries after MayLagUntil take %s, expected at least 40s", duration)
	}
}

func TestTasksOfARateLimitedUpstreamShareOneBackoff(t *testing.T) {
	f := newFixture(1)
	f.setTasks(newTask(1, 0), newTask(2, 0), newTask(3, 0), newTask(4, 0))
	rejectRequests := func(duration time.Duration) {
		for end := f.now.Add(duration); f.now < end; {
			f.waitForRequest()
			f.completeRequest(0, exchange.StatusTooManyRequests)
		}
	}
	rejectRequests(10 * time.Second)
	f.sent = nil
	rejectRequests(100 * time.Second)
	if len(f.sent) > 80 {
		t.Errorf("%d requests were sent in 100 s, expected at most 80", len(f.sent))
	}
	for start := f.now; len(f.tasks) > 0; f.completeRequest(0, 200) {
		if f.waitForRequest(); f.now.Sub(start) > 3100*time.Millisecond {
			t.Fatalf("%d tasks remain 3 s after the last rejection, expected 0", len(f.tasks))
		}
	}
}

func TestRateLimitedRouteDelaysNoOtherRoute(t *testing.T) {
	f := newFixture(1)
	syncTask := newTask(1, 0)
	syncTask.Request.Endpoint = dutyset.SyncEndpoint
	f.setTasks(syncTask)
	for range 20 {
		f.waitForRequest()
		f.completeRequest(0, exchange.StatusTooManyRequests)
	}
	f.setTasks(syncTask, newTask(2, 0))
	f.assertSentCount(t, 1)
}
