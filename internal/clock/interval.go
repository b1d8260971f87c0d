package clock

import "time"

// maxRateError bounds the frequency error of the counter: twice that of a 100 ppm oscillator.
const maxRateError = 200e-6

// maxUnixTime limits the times that upstreams and sources report, so that arithmetic on offsets cannot overflow.
const maxUnixTime = 200 * 365 * 24 * time.Hour

// interval is a closed range of offsets. An offset is a time since the Unix epoch minus the counter, so the offset of a
// correct clock is constant except for rate error. The interval is empty if lower > upper or if it is
// the zero value.
type interval struct {
	lower, upper time.Duration
}

func newInterval(center, radius time.Duration) interval {
	return interval{center, center}.widen(radius)
}

func (i interval) isEmpty() bool { return i.lower > i.upper || i == interval{} }

func (i interval) getWidth() time.Duration { return i.upper - i.lower }

func (i interval) getMidpoint() time.Duration { return i.lower + i.getWidth()/2 }

func (i interval) clamp(offset time.Duration) time.Duration {
	return min(max(offset, i.lower), i.upper)
}

func (i interval) contains(offset time.Duration) bool { return i.lower <= offset && offset <= i.upper }

func (i interval) widen(margin time.Duration) interval {
	return interval{i.lower - margin, i.upper + margin}
}

func (i interval) intersect(other interval) interval {
	return interval{max(i.lower, other.lower), min(i.upper, other.upper)}
}

func (i interval) overlaps(other interval) bool { return !i.intersect(other).isEmpty() }

// union returns the smallest interval that contains i and other, which is not empty.
func (i interval) union(other interval) interval {
	if i.isEmpty() {
		return other
	}
	return interval{min(i.lower, other.lower), max(i.upper, other.upper)}
}

// timedBounds bounds an offset at one value of the counter.
type timedBounds struct {
	interval
	measuredAt Counter
}

// extrapolate returns the bounds at now for an offset whose rate of change is from minRate to maxRate.
func (b timedBounds) extrapolate(now Counter, minRate, maxRate float64) interval {
	if b.isEmpty() {
		return b.interval
	}
	age := max(now.Sub(b.measuredAt), 0)
	return interval{b.lower + scaleDuration(age, minRate), b.upper + scaleDuration(age, maxRate)}
}

// widenByAge returns the bounds at now for any rate error.
func (b timedBounds) widenByAge(now Counter) interval {
	return b.extrapolate(now, -maxRateError, maxRateError)
}

// computeOffset returns the offset of a clock that shows instant at the counter value now.
func computeOffset(instant time.Time, now Counter) time.Duration {
	return interval{0, maxUnixTime}.clamp(instant.Sub(time.Unix(0, 0))) - time.Duration(now)
}

func scaleDuration(duration time.Duration, factor float64) time.Duration {
	return time.Duration(float64(duration) * factor)
}

func isMajority(voteCount, voterCount int) bool { return 2*voteCount > voterCount }
