package scenariocheck

import (
	"maps"
	"math"
	"slices"
	"time"

	"bifrost.internal/dutyd/internal/sim/report"
)

const (
	// droppedBitCount leaves 10 of a float64's 52 mantissa bits, for a relative error below 0.1%.
	droppedBitCount = 42
	curveStepCount  = 1000
)

// histogram counts signed samples in logarithmic buckets. The zero value is empty.
type histogram struct {
	buckets          map[uint64]int
	count            int
	minimum, maximum float64
}

func (h *histogram) addValue(value float64) {
	if h.count == 0 {
		h.buckets, h.minimum, h.maximum = map[uint64]int{}, value, value
	}
	h.buckets[(math.Float64bits(value)+1<<(droppedBitCount-1))>>droppedBitCount]++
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
	counts := map[float64]int{}
	for bucket, count := range h.buckets {
		counts[roundValue(min(max(math.Float64frombits(bucket<<droppedBitCount), h.minimum), h.maximum))] += count
	}
	var curve []report.Point
	rank := 0
	for _, value := range slices.Sorted(maps.Keys(counts)) {
		for rank += counts[value]; len(curve)*h.count <= rank*curveStepCount; {
			curve = append(curve, report.Point{X: value, Y: 100 * float64(len(curve)) / curveStepCount})
		}
	}
	return report.Distribution{
		Count: h.count, Min: roundValue(h.minimum), Max: roundValue(h.maximum), Curve: curve,
		P50: curve[curveStepCount/2].X, P99: curve[curveStepCount*99/100].X, P999: curve[curveStepCount*999/1000].X,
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
