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

type lagStatistics struct {
	excess, undisturbedExcess, quorum, absoluteQuorum, spread histogram
}

// quorumTimes collects the receipt times and the zero-latency firing times of a duty's operators.
type quorumTimes struct {
	receipts, dueTimes     seatTimes
	receiptCount, dueCount int
}

func (t *quorumTimes) addSeat(seat *seatResult) {
	t.dueTimes[t.dueCount] = seat.dueTime
	if t.dueCount++; seat.receivedAt != 0 {
		t.receipts[t.receiptCount] = seat.receivedAt
		t.receiptCount++
	}
}

// computeExcessLag sorts both lists and returns the difference of their third elements.
func (t *quorumTimes) computeExcessLag() time.Duration {
	slices.Sort(t.receipts[:t.receiptCount])
	slices.Sort(t.dueTimes[:t.dueCount])
	return t.receipts[quorumSize-1] - t.dueTimes[quorumSize-1]
}

// addLags records the lags of a duty that has a quorum. The zero-latency scheduler lacks the same exempt operators.
func (c *checker) addLags(dutyType duty.Type, slot duty.Slot, seats *[plan.SeatCount]seatResult) {
	var live, undisturbed quorumTimes
	for index := range seats {
		if seat := &seats[index]; seat.exemption == "" || seat.receivedAt != 0 {
			if live.addSeat(seat); !seat.isDisturbed {
				undisturbed.addSeat(seat)
			}
		}
	}
	statistics, excessLag := &c.lags[dutyType], live.computeExcessLag()
	quorumLag := live.receipts[quorumSize-1] - c.truth.GetDueTime(dutyType, slot)
	statistics.excess.addDuration(excessLag)
	statistics.quorum.addDuration(quorumLag)
	statistics.absoluteQuorum.addDuration(quorumLag.Abs())
	statistics.spread.addDuration(live.receipts[live.receiptCount-1] - live.receipts[0])
	if undisturbed.receiptCount >= quorumSize {
		statistics.undisturbedExcess.addDuration(undisturbed.computeExcessLag())
	}
	summary := c.getSlotSummary(slot)
	summary.MaxExcessLagMS = max(summary.MaxExcessLagMS, report.ConvertToMilliseconds(excessLag))
}

func (c *checker) summarizeLags() {
	summarize := func(selectHistogram func(*lagStatistics) *histogram) report.ByType {
		distributions := report.ByType{}
		for dutyType := range duty.TypeCount {
			if samples := selectHistogram(&c.lags[dutyType]); samples.count > 0 {
				distributions[dutyType] = samples.getDistribution()
			}
		}
		return distributions
	}
	c.report.ExcessLagMS = summarize(func(s *lagStatistics) *histogram { return &s.excess })
	c.report.UndisturbedExcessLagMS = summarize(func(s *lagStatistics) *histogram { return &s.undisturbedExcess })
	c.report.QuorumLagMS = summarize(func(s *lagStatistics) *histogram { return &s.quorum })
	c.report.AbsoluteQuorumLagMS = summarize(func(s *lagStatistics) *histogram { return &s.absoluteQuorum })
	c.report.OperatorSpreadMS = summarize(func(s *lagStatistics) *histogram { return &s.spread })
}

// assignFiringRows distributes the operators over the rows of the firing plot, from the fastest clock to the slowest.
func (c *checker) assignFiringRows() {
	operators := c.plan.Operators
	order := sortOperators(operators, func(a, b *plan.Operator) int { return cmp.Compare(b.Clock.Error, a.Clock.Error) })
	c.report.FiringRows = make([]report.FiringRow, min(len(order), maxFiringRowCount))
	for rank, index := range order {
		row := &c.report.FiringRows[rank*len(c.report.FiringRows)/len(order)]
		row.MinClockErrorMS = report.ConvertToMilliseconds(operators[index].Clock.Error)
		if row.OperatorCount++; row.OperatorCount == 1 {
			row.FirstOperator, row.MaxClockErrorMS = operators[index].Name, row.MinClockErrorMS
		}
		c.operators[index].firingRow = row
	}
}

// sortOperators returns the indices of operators in the order of compare.
func sortOperators(operators []plan.Operator, compare func(a, b *plan.Operator) int) []int {
	order := make([]int, len(operators))
	for index := range order {
		order[index] = index
	}
	slices.SortStableFunc(order, func(a, b int) int { return compare(&operators[a], &operators[b]) })
	return order
}

// addFiringTime records an event that the operator's primary subscriber received inside its slot.
func (c *checker) addFiringTime(index int, event *observation) {
	operator := &c.operators[index]
	bin := (event.at - c.scenario.GetSlotStart(event.Slot)) * report.FiringBinCount / c.scenario.Chain.SlotDuration
	operator.firingRow.Bins[event.Type][min(max(bin, 0), report.FiringBinCount-1)]++
	if len(c.plan.Faults) > 0 {
		operator.firingTimes = append(operator.firingTimes, event.at)
	}
}
