package dispatch_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"bifrost.internal/dutyd/internal/core/dispatch"
	"bifrost.internal/dutyd/internal/exchange"
)

func TestResponseIsHedgedOnceItsRowsStop(t *testing.T) {
	for _, sources := range [][]int{{0}, {0, 1}} {
		f := newFixture(2)
		f.setTasks(newTask(1, sources...))
		for range 14 {
			f.advanceBy(200 * time.Millisecond)
			f.dispatcher.MarkStarted(f.now, f.sent[0].ID)
			f.dispatchTasks()
		}
		f.assertSentCount(t, 1)
		f.advanceBy(450 * time.Millisecond)
		if len(f.sent) < 2 || f.sent[1].Upstream != slices.Max(sources) {
			t.Errorf("sources %v: the requests are %+v, expected a second one to the last source", sources, f.sent)
		}
	}
}

func TestStalledResponseGetsOneHedgeAtItsUpstream(t *testing.T) {
	f := newFixture(1)
	f.setTasks(newTask(1, 0))
	f.dispatcher.MarkStarted(f.now, f.sent[0].ID)
	f.dispatchTasks()
	f.advanceBy(2900 * time.Millisecond)
	f.assertSentCount(t, 2)
}

func TestUnansweredRequestIsRepeatedSoonAfterItsDueTimeAdvances(t *testing.T) {
	f, task := newFixture(1), newTask(1, 0)
	task.DueAt = f.now.Add(time.Minute)
	f.setTasks(task)
	f.advanceBy(20 * time.Second)
	firstID := f.sent[0].ID
	f.setTasks(newTask(1, 0))
	for step := range 4 {
		sentCount := len(f.sent)
		f.advanceBy(400 * time.Millisecond)
		if len(f.sent) == sentCount {
			t.Errorf("no request was sent in interval %d of 400 ms", step)
		}
	}
	f.advanceBy(3 * time.Second)
	if len(f.sent) > 13 || f.inFlight[0].ID != firstID {
		t.Errorf("%d requests with %+v in flight, expected at most 13 and the first to stay", len(f.sent), f.inFlight)
	}
}

// Four processes share a limit of 20 requests/s without a burst.
func TestPollsLeaveMostOfASharedRateLimitUnused(t *testing.T) {
	const duration, tick, minSpacing = time.Minute, 10 * time.Millisecond, 50 * time.Millisecond
	poll := dispatch.Task{Request: exchange.Request{Kind: exchange.FetchHead}, Sources: []int{0}, IsPolled: true}
	var fixtures []*fixture
	for range 4 {
		f := newFixture(1)
		f.setTasks(poll)
		fixtures = append(fixtures, f)
	}
	var busyTime, busyUntil time.Duration
	for now := time.Duration(0); now < duration; now += tick {
		for _, f := range fixtures {
			for f.advanceBy(tick); len(f.inFlight) > 0; f.setTasks(poll) {
				statusCode := exchange.StatusTooManyRequests
				if now >= busyUntil {
					statusCode, busyUntil, busyTime = 200, now+minSpacing, busyTime+minSpacing
				}
				f.completeWithoutDispatch(statusCode)
			}
		}
	}
	if busyTime > duration/3 {
		t.Errorf("the polls use the limit for %s of %s, expected at most a third", busyTime, duration)
	}
}

// completeWithoutDispatch answers the oldest request, and leaves its task listed.
func (f *fixture) completeWithoutDispatch(statusCode int) {
	var response exchange.Response
	if statusCode != 200 {
		response = exchange.Response{StatusCode: statusCode, Err: errors.New("rejected")}
	}
	f.dispatcher.CompleteAttempt(f.now, f.dispatcher.FindAttempt(f.inFlight[0].ID), &response)
	f.inFlight = f.inFlight[1:]
}

func TestUploadIsRepeatedOnlyUntilASecondConnectionIsSlowToo(t *testing.T) {
	f := newFixture(1)
	f.setTasks(newTask(1, 0))
	upload := func(duration time.Duration) {
		for range duration / time.Second {
			f.advanceBy(time.Second)
			for _, request := range f.inFlight {
				f.dispatcher.MarkUploading(f.now, request.ID)
			}
			f.dispatchTasks()
		}
	}
	upload(5 * time.Second)
	sentCount := len(f.sent)
	upload(time.Minute)
	f.assertSentCount(t, sentCount)
	if len(f.inFlight) != 1 || f.inFlight[0].ID != f.sent[0].ID {
		t.Errorf("the requests in flight are %+v, expected only the first", f.inFlight)
	}
	// The connection has stopped.
	f.advanceBy(3100 * time.Millisecond)
	if len(f.sent) == sentCount {
		t.Error("an upload without progress for 3 s was not repeated")
	}
}

// The first upstream's response has a lead of ten parts when that of the second starts.
func TestTrailingResponseOfAnotherUpstreamIsCancelledUnlessItIsFaster(t *testing.T) {
	for name, test := range map[string]struct {
		hedgePartCount  int
		hasLeaderFailed bool
		expected        []int
	}{
		"shared link": {1, false, []int{0}}, "faster link": {3, false, []int{0, 1}},
		"leader has failed": {1, true, []int{0, 1}},
	} {
		f := newFixture(2)
		if test.hasLeaderFailed {
			f.setTasks(newTask(1, 0))
			f.completeRequest(0, exchange.StatusInternalError)
			f.advanceBy(dispatch.MinBackoff)
		}
		f.setTasks(newTask(1, 0, 1))
		f.advanceBy(300 * time.Millisecond)
		leader, hedge := f.inFlight[0], f.inFlight[1]
		receiveParts := func(request exchange.Request, partCount int) {
			for range partCount {
				f.dispatcher.MarkStarted(f.now, request.ID)
				f.dispatchTasks()
			}
		}
		receiveParts(leader, 10)
		for range 3 {
			f.advanceBy(10 * time.Millisecond)
			receiveParts(hedge, test.hedgePartCount)
			receiveParts(leader, 1)
		}
		var upstreams []int
		for _, request := range f.inFlight {
			upstreams = append(upstreams, request.Upstream)
		}
		if !slices.Equal(upstreams, test.expected) {
			t.Errorf("%s: the requests in flight are to upstreams %v, expected %v", name, upstreams, test.expected)
		}
	}
}

func TestOnlyTheFirstAttemptMayReadTheCommittees(t *testing.T) {
	f, task := newFixture(1), newTask(1, 0)
	task.Request.MayReadCommittees = true
	f.setTasks(task)
	f.advanceBy(300 * time.Millisecond)
	if f.assertSentCount(t, 2); !f.sent[0].MayReadCommittees || f.sent[1].MayReadCommittees {
		t.Errorf("the requests are %+v, expected MayReadCommittees only in the first", f.sent)
	}
}
