package record

import (
	"slices"
	"testing"
	"time"
)

func newTimeRange(start, end int64) TimeRange {
	return TimeRange{time.Unix(start, 0), time.Unix(end, 0)}
}

func TestAddTimeRangeMergesAndKeepsTheEarliestStart(t *testing.T) {
	var ranges []TimeRange
	for _, bounds := range [][2]int64{{5, 1}, {8, 10}, {20, 20}, {3, 5}, {4, 6}, {10, 12}, {8, 9}, {30, 14}} {
		ranges = AddTimeRange(ranges, newTimeRange(bounds[0], bounds[1]))
	}
	expected := []TimeRange{
		newTimeRange(1, 1), newTimeRange(3, 6), newTimeRange(8, 12), newTimeRange(14, 14), newTimeRange(20, 20),
	}
	if !slices.EqualFunc(ranges, expected, TimeRange.Equal) {
		t.Errorf("ranges %v, expected %v", ranges, expected)
	}
}

func TestAddTimeRangeOmitsTheShortestRanges(t *testing.T) {
	long := []TimeRange{newTimeRange(-900, -899), newTimeRange(-800, -500), newTimeRange(-400, -100)}
	ranges := long
	for index := range int64(1000) {
		ranges = AddTimeRange(ranges, newTimeRange(2*index, 2*index+1))
	}
	if len(ranges) != maxTimeRangeCount || !slices.EqualFunc(ranges[:len(long)], long, TimeRange.Equal) ||
		!ranges[len(ranges)-1].Equal(newTimeRange(1998, 1999)) {
		t.Errorf("ranges %v, expected %d from %v to the newest", ranges, maxTimeRangeCount, long)
	}
}
