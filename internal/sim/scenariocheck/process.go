package scenariocheck

import (
	"cmp"
	"slices"
	"time"

	"bifrost.internal/dutyd/internal/sim/history"
)

// maxExitTime is P4's limit.
const maxExitTime = 100 * time.Millisecond

type processRecord struct {
	history.Process
	file *historyFile
}

// checkProcesses judges every exit against P4 and finds the periods in which a cancelled process must not fire.
func (c *checker) checkProcesses() {
	var exitTimes histogram
	for index := range c.operators {
		operator := &c.operators[index]
		slices.SortStableFunc(operator.processes, func(a, b processRecord) int { return cmp.Compare(a.At, b.At) })
		isSignalled := false
		for position, record := range operator.processes {
			switch record.Action {
			case history.ProcessTerminated:
				if !isSignalled {
					c.checkCancellation(record, operator.processes[position+1:], &exitTimes)
				}
			case history.ProcessExited:
				if slot := c.scenario.GetSlotAt(record.At); !isSignalled && !c.timelines[index].external.overlaps(interval{record.At, record.At}) {
					c.addViolation(ruleCrash, index, slot, "the process exited with code %d at %s without a signal", record.ExitCode, c.formatOffset(slot, record.At))
				}
			}
			isSignalled = record.Action != history.ProcessStarted
		}
	}
	c.report.ExitTimeMS = exitTimes.getDistribution()
}

func (c *checker) checkCancellation(signal processRecord, later []processRecord, exitTimes *histogram) {
	operator, slot := signal.Operator, c.scenario.GetSlotAt(signal.At)
	if c.timelines[operator].pauses.overlaps(interval{signal.At, signal.At + maxExitTime}) {
		return
	}
	position := slices.IndexFunc(later, func(record processRecord) bool { return record.Action == history.ProcessExited })
	if position < 0 {
		c.addViolation(ruleExitSlow, operator, slot, "the process never exited after SIGTERM at %s", c.formatOffset(slot, signal.At))
		return
	}
	exit := later[position]
	period := interval{signal.At, exit.At}
	exitTimes.addDuration(period.getLength())
	stall := signal.file.stalls.measureOverlap(period)
	if period.getLength()-stall > maxExitTime {
		c.addViolation(ruleExitSlow, operator, slot, "the process exited %s after SIGTERM, of which the runner was stalled for %s", period.getLength(), stall)
	}
	if exit.ExitCode != 0 {
		c.addViolation(ruleExitCode, operator, slot, "the process exited with code %d after SIGTERM, expected 0", exit.ExitCode)
	}
	if period.start += signalAllowance + stall + c.tolerance; period.getLength() > 0 {
		c.operators[operator].cancellations = append(c.operators[operator].cancellations, period)
	}
}
