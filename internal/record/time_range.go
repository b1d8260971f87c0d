package record

import (
	"cmp"
	"slices"
	"time"
)

// maxTimeRangeCount bounds a checkpoint's ranges at about 1 KiB.
const maxTimeRangeCount = 64

// TimeRange is the time from Start until before End. It can be empty.
type TimeRange struct{ Start, End time.Time }

// Equal reports whether both ranges have the same bounds.
func (r TimeRange) Equal(other TimeRange) bool {
	return r.Start.Equal(other.Start) && r.End.Equal(other.End)
}

// LimitEnd returns r with an End that is not after end.
func (r TimeRange) LimitEnd(end time.Time) TimeRange {
	if r.End.After(end) {
		r.End = end
	}
	return r
}

// AddTimeRange returns the union of ranges and added, sorted and disjoint, without modifying ranges. Beyond
// maxTimeRangeCount it omits the shortest ranges, the oldest first, so that a crash loop displaces only its own. The
// first and the last range always stay. An empty range is added too, because it separates the gaps of two processes.
func AddTimeRange(ranges []TimeRange, added TimeRange) []TimeRange {
	if added.End.Before(added.Start) {
		added.Start = added.End
	}
	sorted := append(slices.Clone(ranges), added)
	slices.SortFunc(sorted, func(a, b TimeRange) int { return a.Start.Compare(b.Start) })
	union := []TimeRange{sorted[0]}
	for _, next := range sorted[1:] {
		if last := &union[len(union)-1]; next.Start.After(last.End) {
			union = append(union, next)
		} else if next.End.After(last.End) {
			last.End = next.End
		}
	}
	for len(union) > maxTimeRangeCount {
		shortest := slices.MinFunc(union[1:len(union)-1], func(a, b TimeRange) int {
			return cmp.Compare(a.End.Sub(a.Start), b.End.Sub(b.Start))
		})
		union = slices.DeleteFunc(union, shortest.Equal)
	}
	return union
}
