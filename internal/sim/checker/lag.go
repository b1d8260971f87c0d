package checker

import (
	"cmp"
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/plan"
	"bifrost.internal/dutyd/internal/sim/report"
)

// maxFiringRowCount is the number of rows from which the firing plot groups operators.
const maxFiringRowCount = 40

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
			if (seat.exemption == "" || seat.receivedAt != 0) && (includesDisturbed || !seat.isDisturbed) {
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
	c.spreads[dutyType].addDuration(max(seats[0].receivedAt, seats[1].receivedAt, seats[2].receivedAt, seats[3].receivedAt) - receipts[0])
	summary := c.getSlotSummary(slot)
	summary.MaxExcessLagMS = max(summary.MaxExcessLagMS, report.ConvertToMilliseconds(receipts[third]-dueTimes[third]))
	if receipts, dueTimes = listTimes(false); receipts[third] != infinity {
		c.undisturbedLags[dutyType].addDuration(receipts[third] - dueTimes[third])
	}
}

// assignFiringRows distributes the operators over the rows of the firing plot, from the fastest clock to the slowest.
func (c *checker) assignFiringRows() {
	operators := c.plan.Operators
	order := slices.SortedStableFunc(slices.Values(c.timelines), func(a, b *timeline) int {
		return cmp.Compare(operators[b.operator].Clock.Error, operators[a.operator].Clock.Error)
	})
	c.report.FiringRows = make([]report.FiringRow, min(len(order), maxFiringRowCount))
	for rank, t := range order {
		row := &c.report.FiringRows[rank*len(c.report.FiringRows)/len(order)]
		row.MinClockErrorMS = report.ConvertToMilliseconds(operators[t.operator].Clock.Error)
		if row.OperatorCount++; row.OperatorCount == 1 {
			row.FirstOperator, row.MaxClockErrorMS = operators[t.operator].Name, row.MinClockErrorMS
		}
		c.operators[t.operator].firingRow = row
	}
}

// addFiringTime records an event that the operator's primary subscriber received inside its slot.
func (c *checker) addFiringTime(event *observation) {
	operator := &c.operators[event.operator]
	bin := (event.at - c.scenario.GetSlotStart(event.Slot)) * report.FiringBinCount / c.scenario.Chain.SlotDuration
	operator.firingRow.Bins[event.Type][min(max(bin, 0), report.FiringBinCount-1)]++
	operator.firingTimes = append(operator.firingTimes, event.at)
}
