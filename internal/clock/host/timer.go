package host

import (
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"bifrost.internal/dutyd/internal/clock"
)

// maxDelay limits a timer's delay, so that an injected rate error cannot overflow it.
const maxDelay = 24 * time.Hour

// Timer signals that the clock should be read again.
type Timer struct {
	clock *Clock
	// resetAt is the sample of the last Reset.
	resetAt    clock.Sample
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
	ctx, cancel := context.WithCancel(context.Background())
	t := &Timer{clock: c, resetAt: c.Now(), wakeups: make(chan struct{}, 1), alarm: alarm, cancel: cancel}
	t.expiry = time.AfterFunc(maxDelay, t.sendWakeup)
	t.expiry.Stop()
	reloaded := c.injector.GetReloadChannel()
	t.goroutines.Go(func() { t.watchReloads(ctx, reloaded) })
	return t, nil
}

// Reset replaces the pending expiry by one after delay on the clock's monotonic time. It is not safe for concurrent use.
func (t *Timer) Reset(delay time.Duration) {
	// While a time daemon slows the monotonic clock, by up to 10%, an instant on the counter comes sooner.
	settings, now := t.clock.injector.GetSettings(), t.clock.Now()
	if elapsed := now.Counter.Sub(t.resetAt.Counter); elapsed-(now.Monotonic-t.resetAt.Monotonic) > max(elapsed/1000, 2*leadResolution) {
		delay -= delay / 10
	}
	t.resetAt = now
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

// GetWakeupChannel receives a value after an expiry or a reload of the fault file.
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
			reloaded = t.clock.injector.GetReloadChannel()
			t.sendWakeup()
		}
	}
}
