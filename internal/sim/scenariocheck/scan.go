package scenariocheck

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/history"
	"bifrost.internal/dutyd/internal/sim/report"
	"bifrost.internal/dutyd/internal/sim/scenario"
)

// baseTolerance covers rounding, and the time between the runner's and a daemon's reading of the process start.
const baseTolerance = 100 * time.Microsecond

// scanFiles is the first pass. It validates every record and collects what the rules of the later passes depend on.
func (c *checker) scanFiles() error {
	isApplied := make([]bool, len(c.plan.Faults))
	for _, file := range c.files {
		err := file.ReadRecords(func(record history.Record) error {
			if err := c.validateRecord(record); err != nil {
				return err
			}
			c.scanRecord(file, record, isApplied)
			return nil
		})
		if errors.Is(err, history.ErrTruncated) {
			c.checkTruncation(err)
		} else if err != nil {
			return err
		}
		file.stalls = mergeIntervals(file.stalls)
	}
	for index, fault := range c.plan.Faults {
		if fault.Kind.GetTargetClass() == scenario.TargetOperator && !fault.External && !isApplied[index] {
			c.addViolation(ruleIncompleteHistory, noOperator, c.scenario.GetSlotAt(fault.Start), "no shard applied the fault %q", fault)
		}
	}
	c.report.Harness.FileCount, c.report.Harness.LatenessMS = len(c.files), c.lateness.getDistribution()
	c.report.Harness.ClockUncertaintyMS = report.ConvertToMilliseconds(c.tolerance)
	c.tolerance += baseTolerance + scenario.Clock{RatePPM: c.scenario.Clocks.MaxRatePPM}.GetErrorAfter(c.scenario.Chain.SlotDuration)
	c.buildTimelines()
	return nil
}

// checkTruncation accepts a truncated file only if the scenario has a fault that can stop a runner.
func (c *checker) checkTruncation(err error) {
	c.report.Harness.TruncatedFileCount++
	if !slices.ContainsFunc(c.plan.Faults, func(fault scenario.Fault) bool { return fault.External && fault.Kind.StopsOperator() }) {
		c.addViolation(ruleIncompleteHistory, noOperator, c.scenario.GetLastSlot(), "%v", err)
	}
}

func (c *checker) scanRecord(file *historyFile, record history.Record, isApplied []bool) {
	switch record := record.(type) {
	case *history.Event:
		c.epochBytes[c.truth.GetEpoch(record.Slot)] += estimateSize(&record.Outcome)
	case *history.Stored:
		c.epochBytes[c.truth.GetEpoch(record.Slot)] += estimateSize(&record.Outcome)
	case *history.StoreRead:
		operator := &c.operators[record.Operator]
		operator.storeReads = append(operator.storeReads, *record)
	case *history.Process:
		operator := &c.operators[record.Operator]
		operator.processes = append(operator.processes, processRecord{*record, file})
	case *history.Fault:
		isApplied[record.Index] = true
		if fault := &c.plan.Faults[record.Index]; record.IsEnd && fault.Kind != scenario.FaultReorg {
			fault.End = max(fault.End, record.At)
		}
	case *history.Resources:
		c.addResourceSample(record)
	case *history.UpstreamRequests:
		c.requests[record.At.Round(time.Second)] += record.RequestCount
		c.report.UpstreamRequests.RejectedCount += record.RejectedCount
	case *history.Lateness:
		c.lateness.addDuration(record.Delay)
		file.stalls = append(file.stalls, interval{record.At, record.At + record.Delay})
	case *history.ClockOffset:
		c.tolerance = max(c.tolerance, record.Uncertainty)
		c.report.Harness.MaxClockOffsetMS = max(c.report.Harness.MaxClockOffsetMS, report.ConvertToMilliseconds(record.Offset.Abs()))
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
		return validateIndex("fault", record.Index, len(c.plan.Faults))
	}
	return nil
}

func validateIndex[T int | duty.Type](name string, index, count T) error {
	if index < 0 || index >= count {
		return fmt.Errorf("record has %s index %d, expected an index below %d", name, index, count)
	}
	return nil
}
