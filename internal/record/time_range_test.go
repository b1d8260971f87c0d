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

func TestAddTimeRangeOmitsTheOldestRanges(t *testing.T) {
	var ranges []TimeRange
	for index := range int64(1000) {
		ranges = AddTimeRange(ranges, newTimeRange(2*index, 2*index+1))
	}
	if len(ranges) != maxTimeRangeCount || !ranges[0].Equal(newTimeRange(0, 0)) ||
		!ranges[len(ranges)-1].Equal(newTimeRange(1998, 1999)) {
		t.Errorf("ranges %v, expected %d from the empty first one to the newest", ranges, maxTimeRangeCount)
	}
}
