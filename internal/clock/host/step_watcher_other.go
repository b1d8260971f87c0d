//go:build !linux

package host

import (
	"context"
	"time"
)

// stepPollInterval bounds how long a wall clock step goes unnoticed on systems without timerfd.
const stepPollInterval = 250 * time.Millisecond

type stepWatcher struct{}

func newStepWatcher() (stepWatcher, error) { return stepWatcher{}, nil }

// watchSteps calls notify periodically until ctx is cancelled.
func (stepWatcher) watchSteps(ctx context.Context, notify func()) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(stepPollInterval):
			notify()
		}
	}
}
