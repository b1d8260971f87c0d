package miss

import (
	"cmp"
	"math"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
)

// Gap holds the slots from FirstSlot until before EndSlot, whose misses no process has stored.
type Gap struct{ FirstSlot, EndSlot duty.Slot }

// Coverage says which slots have all their records.
type Coverage struct {
	// FirstSlot is the first slot that the store knows anything about.
	FirstSlot duty.Slot
	// Gaps is sorted, and has no empty element.
	Gaps []Gap
}

// JoinRanges returns the times in which each duty has a record, from the fields of a record.Commit.
func JoinRanges(earlier []record.TimeRange, completeSince, unreportedSince time.Time) (ranges []record.TimeRange) {
	if unreportedSince.IsZero() {
		return nil
	}
	// Release 0.2.0 has stored no completeSince. The empty range still starts a gap.
	last := record.TimeRange{Start: cmp.Or(completeSince, unreportedSince), End: unreportedSince}
	ranges = record.AddTimeRange(nil, last)
	for _, r := range earlier {
		ranges = record.AddTimeRange(ranges, r.LimitEnd(unreportedSince))
	}
	return ranges
}

// NewCoverage returns the gaps between the results of JoinRanges.
func NewCoverage(spec *duty.ChainSpec, ranges []record.TimeRange) Coverage {
	if len(ranges) == 0 {
		return Coverage{FirstSlot: math.MaxUint64}
	}
	coverage := Coverage{FirstSlot: spec.SlotAt(ranges[0].Start)}
	for index, next := range ranges[1:] {
		if gap := (Gap{spec.SlotAt(ranges[index].End), spec.SlotAt(next.Start)}); gap.FirstSlot < gap.EndSlot {
			coverage.Gaps = append(coverage.Gaps, gap)
		}
	}
	return coverage
}

// FindGap returns the gap that contains slot.
func (c *Coverage) FindGap(slot duty.Slot) (gap Gap, isFound bool) {
	for _, gap := range c.Gaps {
		if gap.FirstSlot <= slot && slot < gap.EndSlot {
			return gap, true
		}
	}
	return Gap{}, false
}
