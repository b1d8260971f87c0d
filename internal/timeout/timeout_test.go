package timeout

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestTimerExpiresAfterItsDuration(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start, expired := time.Now(), make(chan time.Time, 2)
		timer := AfterFunc(10*time.Second, func() { expired <- time.Now() })
		time.Sleep(7 * time.Second)
		timer.Stop()
		time.Sleep(time.Minute)
		timer.Restart()
		if elapsed := (<-expired).Sub(start); elapsed != 77*time.Second {
			t.Errorf("the timer expired after %s, expected 1m17s", elapsed)
		}
	})
}

// Virtual time has no pause, so the test delays the runtime's timer as a pause would.
func TestPauseLeavesHalfOfTheDuration(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start, expired := time.Now(), make(chan time.Time, 1)
		AfterFunc(10*time.Second, func() { expired <- time.Now() }).timer.Reset(time.Minute)
		if elapsed := (<-expired).Sub(start); elapsed != 65*time.Second {
			t.Errorf("the timer expired after %s, expected 5s after the pause of 1m", elapsed)
		}
	})
}
