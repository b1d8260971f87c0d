package dispatch_test

import (
	"testing"
	"time"
)

func TestStartOfTheEpochGivesAFailingRouteOneImmediateAttempt(t *testing.T) {
	f, task := newFixture(1), newTask(1, 0)
	task.DueAt = f.now.Add(time.Hour)
	f.setTasks(task)
	for range 10 {
		f.waitForRequest()
		f.completeRequest(0, 500)
	}
	task.DueAt = 1
	f.setTasks(task)
	f.assertSentCount(t, 1)
	var totalDelay time.Duration
	for range 4 {
		f.completeRequest(0, 500)
		totalDelay += f.waitForRequest()
	}
	if totalDelay <= 1500*time.Millisecond {
		t.Errorf("four retries follow within %s, expected more than the 1.5 s of a new backoff", totalDelay)
	}
}
