package checker

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/history"
	"bifrost.internal/dutyd/internal/sim/plan"
	"bifrost.internal/dutyd/internal/sim/report"
)

// baseTolerance covers rounding, and the time between the runner's and a daemon's reading of the process start.
const baseTolerance = 100 * time.Microsecond

// scanSources is the first pass. It validates every record and collects what the rules of the later passes depend on.
func (c *checker) scanSources() error {
	isApplied := make([]bool, len(c.plan.Faults))
	for _, source := range c.sources {
		err := source.ReadRecords(func(record history.Record) error {
			if err := c.validateRecord(record); err != nil {
				return err
			}
			c.scanRecord(source, record, isApplied)
			return nil
		})
		if errors.Is(err, history.ErrTruncated) {
			c.checkTruncation(err)
		} else if err != nil {
			return err
		}
		source.stalls = mergeIntervals(source.stalls)
	}
	c.report.Harness.FileCount, c.report.Harness.LatenessMS = len(c.sources), c.lateness.getDistribution()
	c.report.Harness.ClockUncertaintyMS = report.ConvertToMilliseconds(c.tolerance)
	c.tolerance += baseTolerance + plan.Clock{RatePPM: c.scenario.Clocks.MaxRatePPM}.GetErrorAfter(c.scenario.Chain.SlotDuration)
	for index, fault := range c.plan.Faults {
		isDue := fault.Start > c.scenario.GetLaunchTime() && fault.Start < c.scenario.GetEndTime()
		if fault.Kind.GetTargetClass() == plan.TargetOperator && c.delays.signal > 0 && isDue && !fault.External && !isApplied[index] {
			c.addViolation(ruleIncompleteHistory, noOperator, c.scenario.GetSlotAt(fault.Start), "no shard applied the fault %q", fault)
		}
		// A slew that starts late leaves the clock behind its plan.
		if fault.Kind == plan.FaultClockSlew {
			c.tolerance += time.Duration(float64(fault.Step.Abs()) * float64(c.delays.signal) / float64(fault.End-fault.Start))
		}
	}
	for _, operator := range c.operators {
		slices.SortStableFunc(operator.processes, func(a, b processRecord) int { return cmp.Compare(a.At, b.At) })
	}
	c.buildTimelines(c.operators)
	return nil
}

// checkTruncation accepts a truncated file only if the scenario has a fault that can stop a runner.
func (c *checker) checkTruncation(err error) {
	c.report.Harness.TruncatedFileCount++
	if !slices.ContainsFunc(c.plan.Faults, func(fault plan.Fault) bool { return fault.External && fault.Kind.GetTraits().StopsProcess }) {
		c.addViolation(ruleIncompleteHistory, noOperator, c.scenario.GetLastSlot(), "%v", err)
	}
}

func (c *checker) scanRecord(source *sourceState, record history.Record, isApplied []bool) {
	switch record := record.(type) {
	case *history.Event:
		if record.Kind == duty.DutyEvent {
			c.epochBytes[c.truth.GetEpoch(record.Slot)] += estimateSize(&record.Outcome)
		}
	case *history.Stored:
		c.epochBytes[c.truth.GetEpoch(record.Slot)] += estimateSize(&record.Outcome)
	case *history.StoreRead:
		operator := &c.operators[record.Operator]
		operator.storeReads = append(operator.storeReads, *record)
	case *history.Process:
		operator := &c.operators[record.Operator]
		operator.processes = append(operator.processes, processRecord{*record, source})
	case *history.Fault:
		isApplied[record.Index] = true
		c.recordTransition(record)
	case *history.Notice:
		operator := &c.operators[record.Operator]
		operator.notices = append(operator.notices, *record)
	case *history.Subscription:
		c.streams[record.Subscriber] = streamState{firstSlot: record.FirstSlot, lastSlot: record.LastSlot}
	case *history.Resources:
		c.addResourceSample(record)
	case *history.UpstreamRequests:
		c.requests[record.At.Round(time.Second)] += record.RequestCount
		c.report.UpstreamRequests.RejectedCount += record.RejectedCount
	case *history.Lateness:
		c.lateness.addDuration(record.Delay)
		source.stalls = append(source.stalls, interval{record.At, record.At + record.Delay})
	case *history.ClockOffset:
		c.tolerance = max(c.tolerance, record.Uncertainty)
		c.report.Harness.MaxClockOffsetMS = max(c.report.Harness.MaxClockOffsetMS, report.ConvertToMilliseconds(record.Offset.Abs()))
	}
}

func (c *checker) recordTransition(record *history.Fault) {
	if c.plan.Faults[record.Index].Kind.GetTargetClass() != plan.TargetOperator || record.Target >= len(c.operators) {
		return
	}
	faults := c.operators[record.Target].faults
	switch position := slices.IndexFunc(faults, func(fault appliedFault) bool { return fault.index == record.Index }); {
	case position >= 0 && record.IsEnd:
		faults[position].endedBy = record.At + c.delays.signal
	case position >= 0:
		faults[position].startedBy = record.At + c.delays.signal
	}
}

// validateRecord rejects a record that refers to a component that the plan does not have.
func (c *checker) validateRecord(record history.Record) error {
	operatorCount := len(c.plan.Operators)
	switch record := record.(type) {
	case *history.Event:
		return errors.Join(validateIndex("subscriber", record.Subscriber, len(c.plan.Subscribers)), validateIndex("duty type", record.Type, duty.TypeCount))
	case *history.Stored:
		return errors.Join(validateIndex("operator", record.Operator, operatorCount), validateIndex("duty type", record.Type, duty.TypeCount))
	case *history.Query:
		return errors.Join(validateIndex("operator", record.Operator, operatorCount), validateIndex("duty type", record.Type, duty.TypeCount))
	case *history.StoreRead:
		return validateIndex("operator", record.Operator, operatorCount)
	case *history.Process:
		return validateIndex("operator", record.Operator, operatorCount)
	case *history.Resources:
		return validateIndex("operator", record.Operator, operatorCount)
	case *history.Fault:
		return errors.Join(validateIndex("fault", record.Index, len(c.plan.Faults)),
			validateIndex("target", record.Target, max(operatorCount, len(c.plan.Upstreams), len(c.scenario.TimeServers))))
	case *history.Notice:
		return validateIndex("operator", record.Operator, operatorCount)
	case *history.Subscription:
		return validateIndex("subscriber", record.Subscriber, len(c.plan.Subscribers))
	}
	return nil
}

func validateIndex[T int | duty.Type](name string, index, count T) error {
	if index < 0 || index >= count {
		return fmt.Errorf("record has %s index %d, expected an index below %d", name, index, count)
	}
	return nil
}
