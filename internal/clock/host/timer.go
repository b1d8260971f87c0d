package host

import (
	"context"
	"math"
	"math/rand/v2"
	"time"

	"bifrost.internal/dutyd/internal/clock"
)

const (
	// maxDelay limits a timer's delay, so that an injected rate error cannot overflow it.
	maxDelay = 24 * time.Hour
	// expiryResolution is the smallest change of the expiry for which the timer is armed again.
	expiryResolution = 10 * time.Microsecond
	// A slew is detected from 1/minSlewDivisor of the elapsed time, and is at most 1/maxSlewDivisor of it.
	minSlewDivisor, maxSlewDivisor = 1000, 10
)

// Timer signals that the clock should be read again. It is not safe for concurrent use.
type Timer struct {
	clock *Clock
	// resetAt is the sample of the last Reset.
	resetAt   clock.Sample
	expiry    *time.Timer
	expiresAt time.Time
	alarm     pollerAlarm
	reloaded  <-chan struct{}
}

// NewTimer returns a timer that is not armed. The caller must call Close.
func (c *Clock) NewTimer() (*Timer, error) {
	alarm, err := newPollerAlarm()
	if err != nil {
		return nil, err
	}
	t := &Timer{
		clock: c, resetAt: c.Now(), expiry: time.NewTimer(maxDelay), alarm: alarm, reloaded: c.injector.GetReloadChannel(),
	}
	t.expiry.Stop()
	return t, nil
}

// Reset replaces the pending expiry by one after delay on the clock's monotonic time.
func (t *Timer) Reset(delay time.Duration) {
	// While a time daemon slows the monotonic clock, by up to 10%, an instant on the counter comes sooner.
	settings, now := t.clock.injector.GetSettings(), t.clock.Now()
	elapsed := now.Counter.Sub(t.resetAt.Counter)
	if elapsed-(now.Monotonic-t.resetAt.Monotonic) > max(elapsed/minSlewDivisor, 2*leadResolution) {
		delay -= delay / maxSlewDivisor
	}
	t.resetAt = now
	if delay > 0 {
		delay = time.Duration(min(math.Ceil(float64(delay)/(1+(settings.ClockRatePPM+settings.ClockSlewPPM)/1e6)),
			float64(maxDelay)))
	}
	// A delay within EarlyWakeup is left as it is: rearming after an early wake-up must not become a busy loop.
	if delay > settings.EarlyWakeup && rand.Float64() < settings.EarlyWakeupProbability {
		delay -= settings.EarlyWakeup
	}
	// Most steps leave the deadline as it is, and arming wakes another thread.
	hostTime := time.Now()
	if remaining := t.expiresAt.Sub(hostTime); remaining > 0 && (remaining-delay).Abs() < expiryResolution {
		return
	}
	t.expiresAt = hostTime.Add(delay)
	t.expiry.Reset(delay)
	t.alarm.setDelay(delay)
}

// ReceiveInput waits for a value of inputs. ok is false after an expiry, a reload of the fault file or the end of ctx.
// Such a wake-up is only a hint: it may be early.
func ReceiveInput[T any](ctx context.Context, t *Timer, inputs <-chan T) (input T, ok bool) {
	select {
	case input = <-inputs:
		return input, true
	case <-t.expiry.C:
	case <-t.reloaded:
		t.reloaded = t.clock.injector.GetReloadChannel()
	case <-ctx.Done():
	}
	return input, false
}

// Close stops the timer.
func (t *Timer) Close() {
	t.expiry.Stop()
	t.alarm.close()
}
