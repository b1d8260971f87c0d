package dispatch_test

import (
	"testing"
	"time"

	"bifrost.internal/dutyd/internal/dutyset"
)

func TestStartOfTheEpochRestartsTheBackoffAfterErrorsOnlyForProposers(t *testing.T) {
	for endpoint, isRestarted := range map[dutyset.Endpoint]bool{
		dutyset.ProposerEndpoint: true, dutyset.AttesterEndpoint: false,
	} {
		f, task := newFixture(1), newTask(1, 0)
		task.Request.Endpoint = endpoint
		task.DueAt = f.now.Add(time.Hour)
		f.setTasks(task)
		for range 10 {
			f.waitForRequest()
			f.completeRequest(0, 500)
		}
		task.DueAt = 1
		f.setTasks(task)
		totalDelay := f.waitForRequest()
		for range 4 {
			f.completeRequest(0, 500)
			totalDelay += f.waitForRequest()
		}
		if (totalDelay <= 1500*time.Millisecond) != isRestarted {
			t.Errorf("%s: five attempts take %s, where a new backoff takes at most 1.5s", endpoint, totalDelay)
		}
	}
}
