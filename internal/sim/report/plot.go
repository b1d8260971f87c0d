package report

import (
	"math"
	"slices"
)

// minLogarithmicValue is the smallest value that a logarithmic axis distinguishes.
const minLogarithmicValue = 0.1

// axis maps the values from low to high onto percentages of a plot. The page's templates draw the plots.
type axis struct {
	low, high     float64
	isLogarithmic bool
	Ticks         []float64
}

// newLinearAxis returns an axis that contains zero and values, with at most seven ticks.
func newLinearAxis(values ...float64) axis {
	a := axis{low: min(slices.Min(values), 0), high: max(slices.Max(values), 1)}
	power := math.Pow(10, math.Floor(math.Log10((a.high-a.low)/6)))
	steps := []float64{power, 2 * power, 5 * power, 10 * power}
	step := steps[slices.IndexFunc(steps, func(step float64) bool { return (a.high-a.low)/step < 7 })]
	for index := math.Ceil(a.low / step); index*step <= a.high; index++ {
		a.Ticks = append(a.Ticks, index*step)
	}
	return a
}

// newLogarithmicAxis returns an axis that contains values and ends on a power of ten.
func newLogarithmicAxis(values ...float64) axis {
	a := axis{low: minLogarithmicValue, high: 1, isLogarithmic: true, Ticks: []float64{minLogarithmicValue, 1}}
	for a.high < slices.Max(values) {
		a.high *= 10
		a.Ticks = append(a.Ticks, a.high)
	}
	return a
}

// GetPercent returns the position of value, which it limits to the axis.
func (a axis) GetPercent(value float64) float64 {
	value = min(max(value, a.low), a.high)
	if a.isLogarithmic {
		return computePercent(math.Log(value/a.low), math.Log(a.high/a.low))
	}
	return computePercent(value-a.low, a.high-a.low)
}

// GetWidth returns the distance between the positions of two values, wide enough to be visible.
func (a axis) GetWidth(from, to float64) float64 {
	return max(a.GetPercent(to)-a.GetPercent(from), 0.2)
}

func computePercent[T int | float64](part, whole T) float64 {
	return math.Round(float64(part)/max(float64(whole), 1e-9)*1e4) / 100
}

// plot is one line for each style class, and the axes that contain them.
type plot struct {
	X, Y  axis
	Lines map[string][]Point
}

func newPlot(newXAxis, newYAxis func(...float64) axis, lines map[string][]Point) plot {
	xValues, yValues := []float64{0}, []float64{0}
	for _, points := range lines {
		for _, point := range points {
			xValues, yValues = append(xValues, point.X), append(yValues, point.Y)
		}
	}
	return plot{newXAxis(xValues...), newYAxis(yValues...), lines}
}

// plotDistributions returns one cumulative distribution per duty type.
func plotDistributions(distributions ByType) plot {
	lines, newXAxis := map[string][]Point{}, newLogarithmicAxis
	for dutyType, distribution := range distributions {
		if lines[dutyType.String()] = distribution.Curve; distribution.Min < -minLogarithmicValue {
			newXAxis = newLinearAxis
		}
	}
	return newPlot(newXAxis, newLinearAxis, lines)
}

func plotSeries(points []Point) plot {
	return newPlot(newLinearAxis, newLinearAxis, map[string][]Point{"series": points})
}
