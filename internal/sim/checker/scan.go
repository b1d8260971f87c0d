package checker

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/history"
	"bifrost.internal/dutyd/internal/sim/plan"
	"bifrost.internal/dutyd/internal/sim/report"
)

// baseTolerance covers rounding, and the time between the runner's and a daemon's reading of the process start.
const baseTolerance = 100 * time.Microsecond

// checkCompleteness follows the first pass. It rejects a history that lacks records, and sets the tolerance.
func (c *checker) checkCompleteness() {
	canStopRunner := slices.ContainsFunc(c.plan.Faults, func(fault plan.Fault) bool {
		return fault.External && fault.Kind.GetTraits().StopsProcess
	})
	for _, source := range c.sources {
		if source.truncation != nil {
			c.report.Harness.TruncatedFileCount++
			if !canStopRunner {
				c.addViolation("run incomplete_history", noOperator, c.scenario.GetLastSlot(), "%v", source.truncation)
			}
		}
		source.stalls = mergeIntervals(source.stalls)
	}
	c.report.Harness.ClockUncertaintyMS = report.ConvertToMilliseconds(c.tolerance)
	c.tolerance += baseTolerance +
		plan.Clock{RatePPM: c.scenario.Clocks.MaxRatePPM}.GetErrorAfter(c.scenario.Chain.SlotDuration)
	for index, fault := range c.plan.Faults {
		isDue := fault.Start > c.scenario.GetLaunchTime() && fault.Start < c.scenario.GetEndTime()
		isSignalled := fault.Kind.GetTargetClass() == plan.TargetOperator && c.delays.signal > 0 && !fault.External
		if isSignalled && isDue && !c.appliedFaults[index] {
			c.addViolation("run incomplete_history", noOperator, c.scenario.GetSlotAt(fault.Start),
				"no shard applied the fault %q", fault)
		}
		// A slew that starts late leaves the clock behind its plan.
		if fault.Kind == plan.FaultClockSlew {
			c.tolerance += time.Duration(float64(fault.Step.Abs()) * float64(c.delays.signal) / float64(fault.End-fault.Start))
		}
	}
}

// scanRecord is the first pass. It collects what the rules of the later passes depend on.
func (c *checker) scanRecord(source *sourceState, record history.Record) error {
	if err := c.validateRecord(record); err != nil {
		return err
	}
	switch record := record.(type) {
	case *history.Event:
		if record.Kind == duty.DutyEvent {
			c.epochBytes[c.truth.GetEpoch(record.Slot)] += estimateSize(&record.Outcome)
		}
	case *history.Stored:
		c.epochBytes[c.truth.GetEpoch(record.Slot)] += estimateSize(&record.Outcome)
	case *history.StoreRead:
		c.operators[record.Operator].storeReads = append(c.operators[record.Operator].storeReads, *record)
	case *history.Process:
		c.operators[record.Operator].processes = append(c.operators[record.Operator].processes,
			processRecord{*record, source})
	case *history.Notice:
		key := history.Notice{
			Operator: record.Operator, Upstream: record.Upstream, Boundary: record.Boundary, Root: record.Root,
		}
		c.notices[key] = append(c.notices[key], *record)
	case *history.Resources:
		c.operators[record.Operator].samples = append(c.operators[record.Operator].samples, *record)
	case *history.Fault:
		c.recordTransition(record)
	case *history.Subscription:
		c.streams[record.Subscriber] = streamState{firstSlot: record.FirstSlot, lastSlot: record.LastSlot}
	case *history.UpstreamRequests:
		c.requests[record.At.Round(time.Second)] += record.RequestCount
		c.report.UpstreamRequests.TotalCount += record.RequestCount
		c.report.UpstreamRequests.RejectedCount += record.RejectedCount
	case *history.Lateness:
		c.lateness.addDuration(record.Delay)
		source.stalls = append(source.stalls, interval{record.At, record.At + record.Delay})
	case *history.ClockOffset:
		c.tolerance = max(c.tolerance, record.Uncertainty)
		c.report.Harness.MaxClockOffsetMS = max(c.report.Harness.MaxClockOffsetMS,
			report.ConvertToMilliseconds(record.Offset.Abs()))
	}
	return nil
}

func (c *checker) recordTransition(record *history.Fault) {
	c.appliedFaults[record.Index] = true
	if record.Target < 0 || record.Target >= len(c.operators) {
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
	operator, subscriber, dutyType := 0, 0, duty.Type(0)
	switch record := record.(type) {
	case *history.Event:
		subscriber, dutyType = record.Subscriber, record.Type
	case *history.Subscription:
		subscriber = record.Subscriber
	case *history.Stored:
		operator, dutyType = record.Operator, record.Type
	case *history.Query:
		operator, dutyType = record.Operator, record.Type
	case *history.StoreRead, *history.Process, *history.Resources:
		operator = int(reflect.ValueOf(record).Elem().FieldByName("Operator").Int())
	}
	return cmp.Or(validateIndex("operator", operator, len(c.operators)),
		validateIndex("subscriber", subscriber, len(c.streams)),
		validateIndex("duty type", int(dutyType), int(duty.TypeCount)))
}

func validateIndex(name string, index, count int) error {
	if index < 0 || index >= count {
		return fmt.Errorf("record has %s index %d, expected an index below %d", name, index, count)
	}
	return nil
}
