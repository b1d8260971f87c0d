package host

import (
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"bifrost.internal/dutyd/internal/fault"
)

// maxDelay limits a timer's delay, so that an injected rate error cannot overflow it.
const maxDelay = 24 * time.Hour

// Timer signals that the clock should be read again.
type Timer struct {
	injector   *fault.Injector
	wakeups    chan struct{}
	expiry     *time.Timer
	alarm      pollerAlarm
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

// NewTimer returns a timer that is not armed. The caller must call Close.
func (c *Clock) NewTimer() (*Timer, error) {
	alarm, err := newPollerAlarm()
	if err != nil {
		return nil, err
	}
	steps, err := newStepWatcher()
	if err != nil {
		alarm.close()
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	t := &Timer{injector: c.injector, wakeups: make(chan struct{}, 1), alarm: alarm, cancel: cancel}
	t.expiry = time.AfterFunc(maxDelay, t.sendWakeup)
	t.expiry.Stop()
	reloaded := c.injector.GetReloadChannel()
	t.goroutines.Go(func() { t.watchReloads(ctx, reloaded) })
	t.goroutines.Go(func() { steps.watchSteps(ctx, t.sendWakeup) })
	return t, nil
}

// Reset replaces the pending expiry by one after delay on the clock's monotonic time.
func (t *Timer) Reset(delay time.Duration) {
	settings := t.injector.GetSettings()
	if delay > 0 {
		delay = time.Duration(min(math.Ceil(float64(delay)/(1+(settings.ClockRatePPM+settings.ClockSlewPPM)/1e6)), float64(maxDelay)))
	}
	// A delay within EarlyWakeup is left as it is: rearming after an early wake-up must not become a busy loop.
	if delay > settings.EarlyWakeup && rand.Float64() < settings.EarlyWakeupProbability {
		delay -= settings.EarlyWakeup
	}
	t.expiry.Reset(delay)
	t.alarm.setDelay(delay)
}

// GetWakeupChannel receives a value after an expiry, a wall clock step or a reload of the fault file.
// A wake-up is only a hint: it may be early, or left over from an earlier Reset.
func (t *Timer) GetWakeupChannel() <-chan struct{} { return t.wakeups }

// Close stops the timer and joins its goroutines.
func (t *Timer) Close() {
	t.expiry.Stop()
	t.alarm.close()
	t.cancel()
	t.goroutines.Wait()
}

func (t *Timer) sendWakeup() {
	select {
	case t.wakeups <- struct{}{}:
	default:
	}
}

func (t *Timer) watchReloads(ctx context.Context, reloaded <-chan struct{}) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-reloaded:
			reloaded = t.injector.GetReloadChannel()
			t.sendWakeup()
		}
	}
}
