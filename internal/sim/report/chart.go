package report

import (
	"fmt"
	"math"
	"strings"
)

// Chart dimensions, in SVG user units.
const (
	fullWidth    = 1100
	halfWidth    = 530
	fullMargin   = 190
	halfMargin   = 52
	rightMargin  = 24
	topMargin    = 10
	bottomMargin = 40
	rowHeight    = 18
)

// chart is the geometry of one SVG plot. The template draws it, so all text is escaped there.
type chart struct {
	Title         string
	Width, Height float64
	Rectangles    []rectangle
	Paths         []path
	Labels        []label

	x, y scale
}

type rectangle struct {
	X, Y, Width, Height, Opacity float64
	Class, Tooltip               string
}

type path struct{ Data, Class string }

type label struct {
	X, Y         float64
	Anchor, Text string
}

// scale maps the values from low to high onto the coordinates from start to end.
type scale struct {
	low, high, start, end float64
	isLogarithmic         bool
}

// minLogarithmicValue is the smallest value that a logarithmic scale distinguishes.
const minLogarithmicValue = 0.1

// newLinearScale returns a scale that contains low and high and ends on ticks.
func newLinearScale(low, high float64) scale {
	if high <= low {
		high = low + 1
	}
	step := computeTickStep(high - low)
	return scale{low: math.Floor(low/step) * step, high: math.Ceil(high/step) * step}
}

// newLogarithmicScale returns a scale that contains high and ends on a power of ten.
func newLogarithmicScale(high float64) scale {
	return scale{low: minLogarithmicValue, high: math.Pow(10, math.Ceil(math.Log10(max(high, 10)))), isLogarithmic: true}
}

// computeTickStep returns 1, 2 or 5 times a power of ten that divides span into at most six parts.
func computeTickStep(span float64) float64 {
	power := math.Pow(10, math.Floor(math.Log10(span/6)))
	for _, factor := range []float64{1, 2, 5} {
		if span/(factor*power) <= 6 {
			return factor * power
		}
	}
	return 10 * power
}

func (s scale) getCoordinate(value float64) float64 {
	value = min(max(value, s.low), s.high)
	fraction := (value - s.low) / (s.high - s.low)
	if s.isLogarithmic {
		fraction = math.Log(value/s.low) / math.Log(s.high/s.low)
	}
	return math.Round((s.start+fraction*(s.end-s.start))*10) / 10
}

func (s scale) listTicks() (ticks []float64) {
	if s.isLogarithmic {
		for value := s.low; value <= s.high; value *= 10 {
			ticks = append(ticks, value)
		}
		return ticks
	}
	step := computeTickStep(s.high - s.low)
	for index := math.Ceil(s.low / step); index*step <= s.high+step/1e6; index++ {
		ticks = append(ticks, index*step)
	}
	return ticks
}

// newChart returns a chart with a labelled x axis.
func newChart(title, xTitle string, width, plotHeight float64, x, y scale) *chart {
	x.start, x.end, y.start, y.end = halfMargin, width-rightMargin, topMargin+plotHeight, topMargin
	if width == fullWidth {
		x.start = fullMargin
	}
	c := &chart{Title: title, Width: width, Height: topMargin + plotHeight + bottomMargin, x: x, y: y}
	for _, tick := range x.listTicks() {
		c.addLine("grid", Point{tick, y.low}, Point{tick, y.high})
		c.Labels = append(c.Labels, label{x.getCoordinate(tick), y.start + 16, "middle", formatNumber(tick)})
	}
	c.Labels = append(c.Labels, label{(x.start + x.end) / 2, y.start + 34, "middle", xTitle})
	return c
}

// newRowChart returns a full-width chart with one labelled row per name. Row i covers the y values from i to i+1.
func newRowChart(title, xTitle string, x scale, rowNames []string) *chart {
	c := newChart(title, xTitle, fullWidth, float64(rowHeight*len(rowNames)), x, scale{high: float64(max(len(rowNames), 1))})
	c.y.start, c.y.end = c.y.end, c.y.start
	for index, name := range rowNames {
		row := float64(index)
		if c.addYLabel(row+0.5, name); index%2 == 0 {
			c.addRectangle(rectangle{Class: "stripe", Opacity: 1}, Point{x.low, row}, Point{x.high, row + 1})
		}
	}
	return c
}

func (c *chart) addYAxis(unit string) {
	for _, tick := range c.y.listTicks() {
		c.addLine("grid", Point{c.x.low, tick}, Point{c.x.high, tick})
		c.addYLabel(tick, formatNumber(tick)+unit)
	}
}

func (c *chart) addYLabel(value float64, text string) {
	c.Labels = append(c.Labels, label{c.x.start - 8, c.y.getCoordinate(value) + 4, "end", text})
}

func (c *chart) addLine(class string, points ...Point) {
	var data strings.Builder
	data.WriteByte('M')
	previous := Point{math.Inf(1), 0}
	for index, point := range points {
		next := Point{c.x.getCoordinate(point.X), c.y.getCoordinate(point.Y)}
		if math.Hypot(next.X-previous.X, next.Y-previous.Y) >= 1 || index == len(points)-1 {
			fmt.Fprintf(&data, " %g,%g", next.X, next.Y)
			previous = next
		}
	}
	c.Paths = append(c.Paths, path{data.String(), class})
}

// addRectangle draws shape between two opposite corners, wide enough to be visible.
func (c *chart) addRectangle(shape rectangle, from, to Point) {
	const minWidth = 2
	fromY, toY := c.y.getCoordinate(from.Y), c.y.getCoordinate(to.Y)
	shape.X, shape.Y = c.x.getCoordinate(from.X), min(fromY, toY)
	shape.Width, shape.Height = max(c.x.getCoordinate(to.X)-shape.X, minWidth), math.Abs(toY-fromY)
	c.Rectangles = append(c.Rectangles, shape)
}
