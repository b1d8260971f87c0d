package checker

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"
)

// infinity is later than every time of a run, and leaves room for additions.
const infinity time.Duration = math.MaxInt64 / 4

// interval is the period [start, end).
type interval struct{ start, end time.Duration }

// overlaps includes both ends, so that it also works for an instant.
func (i interval) overlaps(other interval) bool { return i.start <= other.end && other.start <= i.end }

func (i interval) getLength() time.Duration { return i.end - i.start }

func (i interval) getInterval() interval { return i }

// timedValue is a value that holds for an interval, which it embeds.
type timedValue interface{ getInterval() interval }

// findTimedValue returns the index of the last of the sorted timedValues that starts at or before instant, or -1.
func findTimedValue[T timedValue](timedValues []T, instant time.Duration) int {
	return sort.Search(len(timedValues), func(index int) bool {
		return timedValues[index].getInterval().start > instant
	}) - 1
}

// selectTimedValues returns those of the consecutive timedValues that hold during period. The first also stands for
// earlier times, and the last for later ones.
func selectTimedValues[T timedValue](timedValues []T, period interval) []T {
	return timedValues[max(findTimedValue(timedValues, period.start), 0) : max(findTimedValue(timedValues, period.end),
		0)+1]
}

func getTimedValue[T timedValue](timedValues []T, instant time.Duration) T {
	return timedValues[max(findTimedValue(timedValues, instant), 0)]
}

// intervalSet is a sorted list of disjoint intervals. Only extend and addIf modify it. Other methods can return a part
// of it.
type intervalSet []interval

// mergeIntervals returns the union of lists.
func mergeIntervals(lists ...[]interval) (merged intervalSet) {
	intervals := slices.Concat(lists...)
	slices.SortFunc(intervals, func(a, b interval) int { return cmp.Compare(a.start, b.start) })
	for _, next := range intervals {
		merged.extend(next)
	}
	return merged
}

// findMajority returns the times that most of sets contain.
func findMajority(sets []intervalSet) (majority intervalSet) {
	for at := -infinity; at < infinity; {
		count, next := 0, infinity
		for _, set := range sets {
			if next = min(next, set.findNextEdge(at)); set.contains(at) {
				count++
			}
		}
		majority.addIf(2*count > len(sets), interval{at, next})
		at = next
	}
	return majority
}

// extend adds an interval that starts no earlier than any member. It ignores an empty one.
func (s *intervalSet) extend(next interval) {
	if last := len(*s) - 1; last >= 0 && next.start <= (*s)[last].end {
		(*s)[last].end = max((*s)[last].end, next.end)
	} else if next.getLength() > 0 {
		*s = append(*s, next)
	}
}

// addIf adds period, in any order, if condition holds.
func (s *intervalSet) addIf(condition bool, period interval) {
	if condition && len(*s) > 0 && period.start < (*s)[len(*s)-1].start {
		*s = mergeIntervals(*s, []interval{period})
	} else if condition {
		s.extend(period)
	}
}

// selectAfter returns the members that end after instant.
func (s intervalSet) selectAfter(instant time.Duration) intervalSet {
	return s[sort.Search(len(s), func(index int) bool { return s[index].end > instant }):]
}

func (s intervalSet) selectOverlapping(period interval) intervalSet {
	s = s.selectAfter(period.start - 1)
	return s[:sort.Search(len(s), func(index int) bool { return s[index].start > period.end })]
}

func (s intervalSet) overlaps(period interval) bool {
	s = s.selectAfter(period.start - 1)
	return len(s) > 0 && s[0].start <= period.end
}

// findStart returns the start of the member that contains instant, or infinity.
func (s intervalSet) findStart(instant time.Duration) time.Duration {
	if s = s.selectAfter(instant); len(s) > 0 && s[0].start <= instant {
		return s[0].start
	}
	return infinity
}

func (s intervalSet) contains(instant time.Duration) bool { return s.findStart(instant) != infinity }

func (s intervalSet) covers(period interval) bool {
	s = s.selectAfter(max(period.start, period.end-1))
	return len(s) > 0 && s[0].start <= period.start
}

// findLastEnd returns the last time up to instant that the set reaches, or -infinity.
func (s intervalSet) findLastEnd(instant time.Duration) time.Duration {
	if s = s.selectOverlapping(interval{-infinity, instant}); len(s) > 0 {
		return min(s[len(s)-1].end, instant)
	}
	return -infinity
}

// findNextEdge returns the first start or end of a member after instant, or infinity.
func (s intervalSet) findNextEdge(instant time.Duration) time.Duration {
	switch s = s.selectAfter(instant); {
	case len(s) == 0:
		return infinity
	case s[0].start > instant:
		return s[0].start
	}
	return s[0].end
}

// findFirstFit returns the first part of a member that starts at or after earliest and is at least length long.
func (s intervalSet) findFirstFit(earliest, length time.Duration) (interval, bool) {
	for _, member := range s.selectAfter(earliest) {
		member.start = max(member.start, earliest)
		if member.getLength() >= length {
			return member, true
		}
	}
	return interval{infinity, infinity}, false
}

// measureOverlap returns how much of period the set covers.
func (s intervalSet) measureOverlap(period interval) (total time.Duration) {
	for _, member := range s.selectOverlapping(period) {
		total += min(member.end, period.end) - max(member.start, period.start)
	}
	return total
}

func (s intervalSet) getBounds() interval { return interval{s[0].start, s[len(s)-1].end} }

func (s intervalSet) intersect(other intervalSet) intervalSet {
	if len(s) == 0 || other.covers(s.getBounds()) {
		return s
	}
	return s.subtract(s.subtract(other))
}

func (s intervalSet) subtract(other intervalSet) (result intervalSet) {
	if len(s) == 0 || !other.overlaps(s.getBounds()) {
		return s
	}
	for _, member := range s {
		for _, part := range other.selectOverlapping(member) {
			result.extend(interval{member.start, part.start})
			member.start = part.end
		}
		result.extend(member)
	}
	return result
}
