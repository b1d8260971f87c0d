package checker

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/plan"
	"bifrost.internal/dutyd/internal/sim/report"
)

// maxFiringRowCount is the number of operators that the firing plot shows.
const maxFiringRowCount = 40

// droppedBitCount leaves 10 of a float64's 52 mantissa bits, for a relative error below 0.1%.
const droppedBitCount = 42

// histogram counts signed samples in logarithmic buckets. The zero value is empty.
type histogram struct {
	buckets          map[float64]int
	count            int
	minimum, maximum float64
}

func (h *histogram) addValue(value float64) {
	if h.count == 0 {
		h.buckets, h.minimum, h.maximum = map[float64]int{}, value, value
	}
	h.buckets[math.Float64frombits((math.Float64bits(value)+1<<(droppedBitCount-1))>>droppedBitCount<<droppedBitCount)]++
	h.count++
	h.minimum, h.maximum = min(h.minimum, value), max(h.maximum, value)
}

// addDuration adds a sample in milliseconds.
func (h *histogram) addDuration(duration time.Duration) {
	h.addValue(report.ConvertToMilliseconds(duration))
}

func (h *histogram) getDistribution() report.Distribution {
	if h.count == 0 {
		return report.Distribution{}
	}
	values := slices.Sorted(maps.Keys(h.buckets))
	// getQuantile must be called with ascending fractions, in thousandths.
	rank := h.buckets[values[0]]
	getQuantile := func(fraction int) float64 {
		for ; 1000*rank < fraction*h.count; values = values[1:] {
			rank += h.buckets[values[1]]
		}
		return roundValue(min(max(values[0], h.minimum), h.maximum))
	}
	curve := make([]report.Point, 100)
	for percent := range curve {
		curve[percent] = report.Point{X: getQuantile(10 * percent), Y: float64(percent)}
	}
	return report.Distribution{
		Count: h.count, Min: roundValue(h.minimum), P50: curve[50].X, P99: curve[99].X, P999: getQuantile(999),
		Max:   roundValue(h.maximum),
		Curve: append(curve, report.Point{X: h.maximum, Y: 100}),
	}
}

func roundValue(value float64) float64 { return math.Round(value*1e3) / 1e3 }

// computeRatio returns the rounded quotient, or zero if denominator is zero.
func computeRatio(numerator, denominator float64) float64 {
	if denominator == 0 {
		return 0
	}
	return roundValue(numerator / denominator)
}

// histogramsByType is indexed by duty type.
type histogramsByType [duty.TypeCount]histogram

func (h *histogramsByType) getDistributions() report.ByType {
	distributions := report.ByType{}
	for dutyType := range duty.TypeCount {
		if h[dutyType].count > 0 {
			distributions[dutyType] = h[dutyType].getDistribution()
		}
	}
	return distributions
}

// addLags records the lags of a duty that has a quorum. The zero-latency scheduler lacks the same exempt operators.
func (c *checker) addLags(dutyType duty.Type, slot duty.Slot, seats *[plan.SeatCount]seatResult) {
	// listTimes returns the sorted receipt times and zero-latency firing times of the seats.
	listTimes := func(includesDisturbed bool) (receipts, dueTimes [plan.SeatCount]time.Duration) {
		for index, seat := range seats {
			receipts[index], dueTimes[index] = infinity, infinity
			isCounted := seat.exemption == "" || seat.receivedAt != 0
			if isCounted && (includesDisturbed || !seat.isDisturbed) {
				receipts[index], dueTimes[index] = cmp.Or(seat.receivedAt, infinity), seat.dueTime
			}
		}
		slices.Sort(receipts[:])
		slices.Sort(dueTimes[:])
		return receipts, dueTimes
	}
	const third = quorumSize - 1
	receipts, dueTimes := listTimes(true)
	c.excessLags[dutyType].addDuration(receipts[third] - dueTimes[third])
	c.quorumLags[dutyType].addDuration(receipts[third] - c.truth.GetDueTime(dutyType, slot))
	if receipts, dueTimes = listTimes(false); receipts[third] != infinity {
		c.undisturbedLags[dutyType].addDuration(receipts[third] - dueTimes[third])
	}
}

// addFiringTime records an event that the operator's primary subscriber received inside its slot.
func (c *checker) addFiringTime(event *observation) {
	c.operators[event.operator].firingTimes = append(c.operators[event.operator].firingTimes, event.at)
	bin := (event.at - c.scenario.GetSlotStart(event.Slot)) * report.FiringBinCount / c.scenario.Chain.SlotDuration
	if event.operator < maxFiringRowCount {
		c.report.FiringRows[event.operator].Bins[event.Type][min(max(bin, 0), report.FiringBinCount-1)]++
	}
}
