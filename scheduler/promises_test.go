package scheduler_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/checker"
	"bifrost.internal/dutyd/internal/sim/history"
	"bifrost.internal/dutyd/internal/sim/plan"
	"bifrost.internal/dutyd/internal/sim/report"
	"bifrost.internal/dutyd/internal/store"
	"bifrost.internal/dutyd/scheduler"
	"bifrost.internal/dutyd/test/require"
)

// recordedRun is what the checker needs besides a fixture's deliveries.
type recordedRun struct {
	history.Memory
	listedAt, clockOffset time.Duration
	// clockSteps holds a step without an end for each change of clockOffset.
	clockSteps []plan.FaultConfig
}

func (f *fixture) recordProcess(action history.ProcessAction) {
	f.run.Append(&history.Process{At: f.getElapsed(), Action: action})
}

// recordStore lists the readable records. A firing that it cannot read is a violation unless an earlier listing has it.
func (f *fixture) recordStore() {
	// The checker tells listings apart by their time.
	f.run.listedAt = max(f.getElapsed(), f.run.listedAt+1)
	for event, err := range store.ReadRecords(f.config.DataDir, store.Filter{}) {
		if err == nil {
			f.run.Append(history.NewStored(0, f.run.listedAt, &event, f.getChain().GetSpec().GenesisTime))
		}
	}
	f.run.Append(&history.StoreRead{ReadAt: f.run.listedAt})
}

func (f *fixture) recordFaults(content string) {
	var faults struct {
		ClockOffsetMS float64 `json:"clock_offset_ms"`
	}
	require.NoError(f.t, json.Unmarshal([]byte(content), &faults))
	if step := time.Duration(faults.ClockOffsetMS*float64(time.Millisecond)) - f.run.clockOffset; step != 0 {
		slot := f.getChain().GetSlot(f.getElapsed())
		f.run.clockOffset += step
		f.run.clockSteps = append(f.run.clockSteps, plan.FaultConfig{
			Kind: plan.FaultClockStep, Targets: []int{0}, Slot: uint64(slot),
			Offset: max(f.getElapsed(), 0) - f.getChain().GetSlotStart(slot), Parameters: plan.Parameters{Step: step},
		})
	}
}

// assertSafety applies the checker's rules to the run so far, as that of operator 0 in a cluster whose other operators
// never start. The plan lacks the test's faults of the disk and the list, so a test that loses firings by them sets
// lossBudget.
func (f *fixture) assertSafety() {
	f.t.Helper()
	chain, deliveries := f.getChain().GetConfig(), f.listDeliveries()
	var stream history.Memory
	stream.Append(&history.Subscription{FirstSlot: deliveries[0].Slot, LastSlot: f.getChain().GetSlot(f.getElapsed()) - 1})
	for _, received := range deliveries {
		// The checker does not judge times while a wall clock is wrong, but these tests expect the earlier clock to be
		// kept.
		elapsed := f.getChain().GetElapsed(received.receivedAt)
		if received.Kind == duty.SlotEvent && received.receivedAt.Before(received.SlotStart) ||
			received.Status == duty.Fired && f.getChain().GetSlot(elapsed) != received.Slot {
			f.t.Fatalf("%s event %q of slot %d arrived %s after the slot's start",
				received.Kind, received.Status, received.Slot, received.receivedAt.Sub(received.SlotStart))
		}
		if len(f.config.DutyOffsets) > 0 && received.Status == duty.Fired {
			dueTime := f.getChain().GetDueTime(received.Type, received.Slot)
			if offset, isSet := f.config.DutyOffsets[received.Type]; isSet {
				dueTime = f.getChain().GetSlotStart(received.Slot) + offset
			}
			if lead := dueTime - f.getChain().GetElapsed(received.receivedAt); lead > 0 {
				f.t.Fatalf("%s duties of slot %d fired %s before their due time", received.Type, received.Slot, lead)
			}
		}
		stream.Append(history.NewEvent(0, received.receivedAt.Sub(chain.GenesisTime), &received.Event, chain.GenesisTime))
	}
	f.recordStore()
	observed := &history.History{
		GenesisTime: chain.GenesisTime, IsVirtualTime: true, Sources: []history.Source{&f.run, &stream},
	}
	firstSlot, currentSlot := max(deliveries[0].Slot+1, 2), f.getChain().GetSlot(f.getElapsed())
	// The duties of the last two slots are not due yet, so only the second check counts losses.
	result := f.checkSlots(observed, firstSlot, currentSlot+2)
	// The checker knows the chain's offsets only, so the loop above has checked the due times.
	if len(f.config.DutyOffsets) > 0 {
		result.ViolationCount -= result.ViolationCounts[report.P2]["fired_before_due"]
	}
	if result.ViolationCount > 0 {
		f.t.Fatalf("violations are %v, expected none; the first is %+v", result.ViolationCounts, result.Violations[0])
	}
	if currentSlot > firstSlot {
		if result = f.checkSlots(observed, firstSlot, currentSlot); result.AvoidableLossCount > f.lossBudget {
			f.t.Fatalf("%d firings are lost avoidably, expected at most %d; the first is %+v",
				result.AvoidableLossCount, f.lossBudget, result.AvoidableLosses[0])
		}
	}
}

// checkSlots returns the report on the slots [firstSlot, endSlot). Its losses are counted, but are no violations.
func (f *fixture) checkSlots(observed *history.History, firstSlot, endSlot duty.Slot) *report.Report {
	f.t.Helper()
	chain := f.getChain().GetConfig()
	scenario, err := plan.Parse(fmt.Appendf(nil, `{first_slot: %d, slot_count: %d, warmup: %s, avoidable_loss_budget: %d,
		chain: {slot_duration: %s, slots_per_epoch: %d, epochs_per_sync_period: %d}, topology: {validator_count: %d, cluster_count: 1},
		clocks: {max_error: 0s}, daemon: {max_drift: %s, commit_lead: %s}, upstreams: {count: %d, per_operator: %[11]d}}`,
		firstSlot, endSlot-firstSlot, chain.SlotDuration, math.MaxInt, chain.SlotDuration, chain.SlotsPerEpoch,
		chain.EpochsPerSyncPeriod, chain.ValidatorCount, cmp.Or(f.config.MaxDrift,
			scheduler.DefaultMaxDrift), f.config.CommitLead, len(f.nodes)))
	require.NoError(f.t, err)
	scenario.Chain.ShortSlotEpoch, scenario.Chain.ShortSlotDuration = chain.ShortSlotEpoch, chain.ShortSlotDuration
	scenario.Faults = slices.DeleteFunc(slices.Clone(f.run.clockSteps), func(fault plan.FaultConfig) bool {
		return fault.Slot >= uint64(endSlot)
	})
	runPlan, err := plan.Expand(scenario)
	require.NoError(f.t, err)
	result, err := checker.Check(runPlan, observed, checker.WithNodes(f.nodes...))
	require.NoError(f.t, err)
	return result
}
