package clock

import "time"

// maxRateError bounds the frequency error of a monotonic clock: twice that of a 100 ppm oscillator.
const maxRateError = 200e-6

// unboundedOffset exceeds every result of computeOffset and leaves room for margins.
const unboundedOffset = 260 * 365 * 24 * time.Hour

// interval is a closed range of offsets. An offset is a time since the Unix epoch minus the monotonic clock, so the
// offset of a correct clock is constant except for rate error. The interval is empty if lower > upper.
type interval struct {
	lower, upper time.Duration
}

func newEmptyInterval() interval { return interval{lower: 1} }

func newInterval(center, radius time.Duration) interval {
	return interval{center - radius, center + radius}
}

func (i interval) isEmpty() bool { return i.lower > i.upper }

func (i interval) getWidth() time.Duration { return i.upper - i.lower }

func (i interval) getMidpoint() time.Duration { return i.lower + i.getWidth()/2 }

func (i interval) clamp(offset time.Duration) time.Duration {
	return min(max(offset, i.lower), i.upper)
}

func (i interval) widen(margin time.Duration) interval {
	return interval{i.lower - margin, i.upper + margin}
}

func (i interval) intersect(other interval) interval {
	return interval{max(i.lower, other.lower), min(i.upper, other.upper)}
}

func (i interval) overlaps(other interval) bool { return !i.intersect(other).isEmpty() }

// span returns the smallest interval that contains both intervals.
func (i interval) span(other interval) interval {
	switch {
	case i.isEmpty():
		return other
	case other.isEmpty():
		return i
	}
	return interval{min(i.lower, other.lower), max(i.upper, other.upper)}
}

// intersectMajority returns an interval that contains the true offset unless half of the intervals are wrong
// (Marzullo). A voter whose interval is empty may be a correct one, so it counts for every offset.
// The result is empty unless a majority agrees on some offset without such voters.
func intersectMajority(intervals []interval) interval {
	voterCount := len(intervals)
	absentCount := voterCount - countOverlaps(newInterval(0, unboundedOffset), intervals)
	result, agreed := newEmptyInterval(), false
	for _, vote := range intervals {
		for _, point := range [...]interval{newInterval(vote.lower, 0), newInterval(vote.upper, 0)} {
			voteCount := countOverlaps(point, intervals)
			agreed = agreed || isMajority(voteCount, voterCount)
			if isMajority(voteCount+absentCount, voterCount) {
				result = result.span(point)
			}
		}
	}
	if !agreed {
		return newEmptyInterval()
	}
	return result
}

func countOverlaps(bounds interval, intervals []interval) (overlapCount int) {
	for _, other := range intervals {
		if other.overlaps(bounds) {
			overlapCount++
		}
	}
	return overlapCount
}

func isMajority(voteCount, voterCount int) bool { return 2*voteCount > voterCount }

// computeOffset returns instant minus monotonic. It clamps instant to the years 1970 to 2220, so that arithmetic on
// offsets cannot overflow whatever an upstream or a time source reports.
func computeOffset(instant time.Time, monotonic time.Duration) time.Duration {
	const maxSinceEpoch = 250 * 365 * 24 * time.Hour
	return interval{0, maxSinceEpoch}.clamp(instant.Sub(time.Unix(0, 0))) - monotonic
}

func scaleDuration(duration time.Duration, factor float64) time.Duration {
	return time.Duration(float64(duration) * factor)
}

// addSaturating returns offset + increment, limited to unboundedOffset.
func addSaturating(offset, increment time.Duration) time.Duration {
	return offset + min(increment, unboundedOffset-offset)
}
