package dispatch_test

import (
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/exchange"
)

// newMeasuredFixture returns three upstreams that have each answered with latencies, in milliseconds.
func newMeasuredFixture(latencies ...time.Duration) *fixture {
	f := newFixture(3)
	for upstream := range 3 {
		for index, latency := range latencies {
			task := newTask(duty.Epoch(index), upstream)
			task.DueAt = f.now.Add(time.Minute) // It is not hedged.
			f.setTasks(task)
			f.advanceBy(latency * time.Millisecond)
			f.completeRequest(0, 200)
		}
	}
	return f
}

func (f *fixture) setRacedTask(validatorCount int) {
	task := newTask(100, 0, 1, 2)
	task.IsRaced = true
	task.Request.Indices = make([]duty.ValidatorIndex, validatorCount)
	f.setTasks(task)
}

var variableLatencies = []time.Duration{150, 30, 900, 50, 150, 400, 40, 200, 100, 300}

func TestTaskIsRacedOnlyIfTheGainExceedsTheTransferOfADuplicate(t *testing.T) {
	for name, test := range map[string]struct {
		latencies                     []time.Duration
		validatorCount, expectedCount int
	}{
		"variable latency": {variableLatencies, 1_000, 3},
		"long list":        {variableLatencies, 10_000, 1},
		"constant latency": {[]time.Duration{900, 900, 900, 900, 900}, 1, 1},
		"short latency":    {[]time.Duration{15, 3, 90, 5, 15}, 1, 1},
		"queued requests":  {[]time.Duration{150, 2500, 900, 50, 1500}, 1, 1},
		"unknown latency":  {nil, 1, 1},
	} {
		t.Run(name, func(t *testing.T) {
			f := newMeasuredFixture(test.latencies...)
			f.setRacedTask(test.validatorCount)
			f.assertSentCount(t, test.expectedCount)
		})
	}
}

func TestRacesNeedNoHedgeBudget(t *testing.T) {
	f := newMeasuredFixture(variableLatencies...)
	for range 20 {
		f.setRacedTask(1)
		f.assertSentCount(t, 3)
		f.setTasks()
	}
}

func TestTaskIsNotRacedOnASlowLink(t *testing.T) {
	f := newMeasuredFixture(variableLatencies...)
	f.setTasks(newTask(50, 0))
	f.dispatcher.MarkStarted(f.now, f.sent[0].ID)
	f.advanceBy(100 * time.Millisecond)
	f.completeRequest(0, 200)
	f.setRacedTask(1)
	f.assertSentCount(t, 1)
}

func TestOtherTasksAreNotRaced(t *testing.T) {
	f := newMeasuredFixture(variableLatencies...)
	f.setTasks(newTask(100, 0, 1, 2))
	f.assertSentCount(t, 1)
}

func TestRaceOmitsAnUpstreamThatHasRejectedARequest(t *testing.T) {
	f := newMeasuredFixture(variableLatencies...)
	f.setTasks(newTask(50, 2))
	f.completeRequest(0, exchange.StatusTooManyRequests)
	f.setRacedTask(1)
	f.assertSentCount(t, 2)
}

func TestRaceIsNotRepeatedWhileResponsesNameAnotherRoot(t *testing.T) {
	f := newMeasuredFixture(variableLatencies...)
	f.setRacedTask(1)
	for range 3 {
		f.completeWithoutDispatch(200)
	}
	f.setRacedTask(1)
	f.advanceBy(100 * time.Millisecond)
	f.assertSentCount(t, 1)
}
