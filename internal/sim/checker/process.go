package checker

import (
	"cmp"
	"slices"
	"time"

	"bifrost.internal/dutyd/internal/sim/history"
	"bifrost.internal/dutyd/internal/sim/plan"
)

// maxExitTime is P4's limit.
const maxExitTime = 100 * time.Millisecond

type processRecord struct {
	history.Process
	source *sourceState
}

// buildRuns sorts the records and returns the period of each process. One whose end is not recorded ends at the next
// start.
func (o *operatorHistory) buildRuns() (runs []interval) {
	slices.SortStableFunc(o.processes, func(a, b processRecord) int { return cmp.Compare(a.At, b.At) })
	for _, record := range o.processes {
		if last := len(runs) - 1; last >= 0 {
			runs[last].end = min(runs[last].end, record.At)
		}
		if record.Action == history.ProcessStarted {
			runs = append(runs, interval{record.At, infinity})
		}
	}
	return runs
}

// checkProcesses verifies every exit against P4 and finds the periods in which a cancelled process must not fire.
func (c *checker) checkProcesses() {
	for index := range c.operators {
		operator := &c.operators[index]
		isSignalled := false
		if len(operator.processes) == 0 && c.delays.signal > 0 &&
			!slices.ContainsFunc(operator.faults, func(fault appliedFault) bool {
				return fault.Kind.GetTraits().StopsProcess && (fault.External || fault.Start <= c.scenario.GetLaunchTime())
			}) {
			c.addViolation("run incomplete_history", index, c.scenario.GetLastSlot(),
				"no shard recorded a process of the operator")
		}
		for position, record := range operator.processes {
			switch record.Action {
			case history.ProcessTerminated:
				if !isSignalled {
					c.checkCancellation(record, operator.processes[position+1:])
				}
			case history.ProcessExited:
				if !isSignalled {
					c.checkUnsignalledExit(record)
				}
			}
			isSignalled = record.Action != history.ProcessStarted
		}
	}
}

func (c *checker) checkUnsignalledExit(exit processRecord) {
	t, slot := c.timelines[exit.Operator], c.scenario.GetSlotAt(exit.At)
	run := interval{t.getRunStart(exit.At), exit.At}
	hasReadError := slices.ContainsFunc(t.faults, func(fault appliedFault) bool {
		return fault.Kind == plan.FaultReadError && run.overlaps(interval{fault.Start, fault.endedBy})
	})
	switch {
	case t.external.contains(exit.At):
	case run.getLength() <= c.delays.start+maxFiringDelay && hasReadError:
		c.report.KnownBugs["start-exits-on-read-error"]++
	case !t.isRefusedStart(exit.At):
		c.addViolation("run unexpected_exit", exit.Operator, slot, "the process exited with code %d at %s without a signal",
			exit.ExitCode, c.formatOffset(slot, exit.At))
	}
}

func (c *checker) checkCancellation(signal processRecord, later []processRecord) {
	operator, slot := signal.Operator, c.scenario.GetSlotAt(signal.At)
	if c.timelines[operator].paused.overlaps(interval{signal.At, signal.At + maxExitTime}) {
		return
	}
	position := slices.IndexFunc(later, func(record processRecord) bool { return record.Action == history.ProcessExited })
	if position < 0 {
		c.addViolation("P4 exit_slow", operator, slot, "the process never exited after SIGTERM at %s",
			c.formatOffset(slot, signal.At))
		return
	}
	exit := later[position]
	period := interval{signal.At, exit.At}
	c.exitTimes.addDuration(period.getLength())
	stall := signal.source.stalls.measureOverlap(period)
	if period.getLength()-stall > maxExitTime {
		c.addViolation("P4 exit_slow", operator, slot,
			"the process exited %s after SIGTERM, of which the runner was stalled for %s", period.getLength(), stall)
	}
	// The exit code is -1 if a SIGKILL that follows within the limit ends the process.
	isKilled := slices.ContainsFunc(later[:position], func(record processRecord) bool {
		return record.Action == history.ProcessKilled
	})
	if exit.ExitCode != 0 && (exit.ExitCode != -1 || !isKilled) {
		c.addViolation("P4 exit_code", operator, slot, "the process exited with code %d after SIGTERM, expected 0",
			exit.ExitCode)
	}
	period.start += c.delays.signal + stall + c.tolerance
	if period.getLength() > 0 {
		c.operators[operator].cancellations = append(c.operators[operator].cancellations, period)
	}
}
