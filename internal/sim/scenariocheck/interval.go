package scenariocheck

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"
)

// infinity is later than every time of a run, and leaves room for additions.
const infinity time.Duration = math.MaxInt64 / 2

// interval is the period [start, end].
type interval struct{ start, end time.Duration }

func (i interval) overlaps(other interval) bool { return i.start <= other.end && other.start <= i.end }

func (i interval) getLength() time.Duration { return i.end - i.start }

// intervalSet is a sorted list of disjoint intervals.
type intervalSet []interval

// mergeIntervals returns the union of intervals, whose storage it reuses.
func mergeIntervals(intervals []interval) intervalSet {
	slices.SortFunc(intervals, func(a, b interval) int { return cmp.Compare(a.start, b.start) })
	merged := intervals[:0]
	for _, next := range intervals {
		if last := len(merged) - 1; last >= 0 && next.start <= merged[last].end {
			merged[last].end = max(merged[last].end, next.end)
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}

func (s intervalSet) selectOverlapping(period interval) intervalSet {
	s = s[sort.Search(len(s), func(index int) bool { return s[index].end >= period.start }):]
	return s[:sort.Search(len(s), func(index int) bool { return s[index].start > period.end })]
}

func (s intervalSet) overlaps(period interval) bool { return len(s.selectOverlapping(period)) > 0 }

// measureOverlap returns how much of period the set covers.
func (s intervalSet) measureOverlap(period interval) (total time.Duration) {
	for _, member := range s.selectOverlapping(period) {
		total += min(member.end, period.end) - max(member.start, period.start)
	}
	return total
}

// findGapEnd returns the first time after start that ends a period of the given length outside the set.
func (s intervalSet) findGapEnd(start, length time.Duration) time.Duration {
	for _, member := range s.selectOverlapping(interval{start, infinity}) {
		if member.start >= start+length {
			break
		}
		start = member.end
	}
	return start + length
}
