package report

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"bifrost.internal/dutyd/duty"
)

const (
	timeAxisTitle = "seconds since the first checked slot"
	// maxBarCount is the number of slots from which the outcome plot groups them.
	maxBarCount = 200
)

func (r *Report) plotFirings() *chart {
	var names []string
	for _, row := range r.FiringRows {
		minError, maxError := int(math.Round(row.MinClockErrorMS)), int(math.Round(row.MaxClockErrorMS))
		name := fmt.Sprintf("%s, %+d ms", row.FirstOperator, minError)
		if row.OperatorCount > 1 {
			name = fmt.Sprintf("%s at %+d to %+d ms", formatCount(row.OperatorCount), minError, maxError)
		}
		names = append(names, name)
	}
	c := newRowChart("Firing times inside the slot", "true milliseconds since the slot's start", scale{high: r.SlotDurationMS}, names)
	binWidth := r.SlotDurationMS / FiringBinCount
	for index := range r.FiringRows {
		for dutyType := range duty.TypeCount {
			// The sync committee types are due together with attestations and aggregations, so they are drawn below them.
			top, bottom := float64(index)+0.1, float64(index)+0.62
			if dutyType == duty.SyncMessage || dutyType == duty.SyncContribution {
				top, bottom = bottom, float64(index)+0.92
			}
			bins := r.FiringRows[index].Bins[dutyType][:]
			maxCount := float64(slices.Max(bins))
			for bin, count := range bins {
				if start := float64(bin) * binWidth; count > 0 {
					shape := rectangle{Class: dutyType.String(), Opacity: 0.3 + 0.7*math.Sqrt(float64(count)/maxCount)}
					c.addRectangle(shape, Point{start, top}, Point{start + 2*binWidth, bottom})
				}
			}
		}
	}
	return c
}

// plotDistributions draws one cumulative distribution per duty type.
func plotDistributions(title string, distributions ByType, isSigned bool) *chart {
	var low, high float64
	for _, distribution := range distributions {
		low, high = min(low, distribution.Min), max(high, distribution.Max)
	}
	x := newLogarithmicScale(high)
	if isSigned {
		x = newLinearScale(low, high)
	}
	c := newChart(title, "milliseconds", halfWidth, 160, x, scale{high: 100})
	c.addYAxis("%")
	for _, dutyType := range slices.Sorted(maps.Keys(distributions)) {
		c.addLine("line "+dutyType.String(), distributions[dutyType].Curve...)
	}
	return c
}

func (r *Report) getSlotSeconds(slotIndex int) float64 {
	return float64(slotIndex) * r.SlotDurationMS / 1e3
}

func (r *Report) newTimeScale() scale { return scale{high: r.getSlotSeconds(len(r.Slots))} }

func (r *Report) addEpochBoundaries(c *chart) {
	for index := range r.Slots {
		if (r.FirstSlot+uint64(index))%r.SlotsPerEpoch == 0 {
			c.addLine("boundary", Point{r.getSlotSeconds(index), c.y.low}, Point{r.getSlotSeconds(index), c.y.high})
		}
	}
}

// plotFaults returns nil for a run without faults.
func (r *Report) plotFaults() *chart {
	var kinds []string
	for _, fault := range r.Faults {
		kinds = append(kinds, fault.Kind)
	}
	if slices.Sort(kinds); len(kinds) == 0 {
		return nil
	}
	kinds = slices.Compact(kinds)
	c := newRowChart("Faults", timeAxisTitle, r.newTimeScale(), kinds)
	r.addEpochBoundaries(c)
	for _, fault := range r.Faults {
		row := float64(slices.Index(kinds, fault.Kind))
		c.addRectangle(rectangle{Class: "fault", Opacity: 0.75, Tooltip: fault.Description}, Point{fault.StartS, row + 0.15}, Point{fault.EndS, row + 0.85})
	}
	return c
}

func (r *Report) plotOutcomes() *chart {
	c := newChart("Duties by outcome", timeAxisTitle, fullWidth, 110, r.newTimeScale(), scale{high: 100})
	c.addYAxis("%")
	r.addEpochBoundaries(c)
	slotIndex := 0
	for slots := range slices.Chunk(r.Slots, len(r.Slots)/maxBarCount+1) {
		counts := map[string]int{}
		for _, slot := range slots {
			counts["quorum"] += slot.QuorumCount
			counts["exempt"] += slot.ExemptCount
			counts["failed"] += slot.NoQuorumCount
		}
		start, width, bottom := r.getSlotSeconds(slotIndex), r.getSlotSeconds(len(slots)), 0.0
		for _, class := range []string{"failed", "exempt", "quorum"} {
			if counts[class] > 0 {
				top := bottom + 100*float64(counts[class])/float64(sumCounts(counts))
				tooltip := fmt.Sprintf("from slot %d: %s %s", r.FirstSlot+uint64(slotIndex), formatCount(counts[class]), class)
				c.addRectangle(rectangle{Class: class, Opacity: 1, Tooltip: tooltip}, Point{start + 0.04*width, bottom}, Point{start + 0.96*width, top})
				bottom = top
			}
		}
		slotIndex += len(slots)
	}
	return c
}

func (r *Report) plotSlotLags() *chart {
	var points []Point
	for index, slot := range r.Slots {
		points = append(points, Point{r.getSlotSeconds(index), slot.MaxExcessLagMS}, Point{r.getSlotSeconds(index + 1), slot.MaxExcessLagMS})
	}
	c := newChart("Maximum excess lag per slot", timeAxisTitle, fullWidth, 110, r.newTimeScale(), newLogarithmicScale(findMaxY(points)))
	c.addYAxis(" ms")
	r.addEpochBoundaries(c)
	c.addLine("line series", points...)
	return c
}

// plotSeries draws a series that can start during the warmup.
func (r *Report) plotSeries(title string, points []Point) *chart {
	x := r.newTimeScale()
	for _, point := range points {
		x.low = min(x.low, point.X)
	}
	c := newChart(title, timeAxisTitle, halfWidth, 120, x, newLinearScale(0, findMaxY(points)))
	c.addYAxis("")
	c.addLine("line series", points...)
	return c
}

func findMaxY(points []Point) (maxY float64) {
	for _, point := range points {
		maxY = max(maxY, point.Y)
	}
	return maxY
}
