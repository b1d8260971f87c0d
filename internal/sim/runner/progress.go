package runner

import (
	"context"
	"fmt"
	"io"
	"strings"
	"sync"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/history"
	"bifrost.internal/dutyd/internal/sim/runner/shard"
)

const (
	progressFormat = "%6v %6v %10v %10v %10v %12v %8v %8v %8v %10v  %v"
	// progressDelay lets the subscribers decode a slot's last events before its line is printed.
	progressDelay = 100 * time.Millisecond
)

// slotProgress sums what this shard's primary subscribers and queries observed in one slot.
type slotProgress struct {
	operatorCount, notFiredCount, firedCount, queryCount int
	firedCountByType                                     [duty.TypeCount]int
	maxQueryLatency                                      time.Duration
}

// progressPrinter is a Recorder that counts the records on their way to the history.
type progressPrinter struct {
	shard   *shard.Shard
	history history.Recorder
	output  io.Writer
	mutex   sync.Mutex
	slots   map[duty.Slot]*slotProgress
}

func newProgressPrinter(localShard *shard.Shard, recorder history.Recorder, output io.Writer) *progressPrinter {
	return &progressPrinter{shard: localShard, history: recorder, output: output, slots: map[duty.Slot]*slotProgress{}}
}

// Append forwards record to the history and counts it.
func (p *progressPrinter) Append(record history.Record) {
	p.history.Append(record)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch record := record.(type) {
	case *history.Event:
		if p.shard.Plan.Subscribers[record.Subscriber].Primary {
			p.getSlotProgress(record.Slot).countEvent(record)
		}
	case *history.Query:
		if record.Error == "" {
			progress := p.getSlotProgress(p.shard.Plan.Scenario.GetSlotAt(record.SentAt))
			progress.queryCount++
			progress.maxQueryLatency = max(progress.maxQueryLatency, record.ReceivedAt-record.SentAt)
		}
	}
}

func (p *progressPrinter) getSlotProgress(slot duty.Slot) *slotProgress {
	if p.slots[slot] == nil {
		p.slots[slot] = &slotProgress{}
	}
	return p.slots[slot]
}

func (s *slotProgress) countEvent(event *history.Event) {
	switch event.Status {
	case duty.OnTime, duty.Late:
		s.operatorCount++
	case duty.Fired:
		s.firedCount += len(event.Validators)
		s.firedCountByType[event.Type] += len(event.Validators)
	default:
		s.notFiredCount += len(event.Validators)
	}
}

func (p *progressPrinter) printHeader() {
	plan := p.shard.Plan
	config := plan.Scenario
	fmt.Fprintf(p.output, "Scenario %s, seed %d. %s\n", config.Name, plan.Scenario.Seed, config.Description)
	fmt.Fprintf(p.output, "%d validators, %d clusters, %d operator processes, %d upstreams, %d slots of %v. Logs: %s\n",
		config.Topology.ValidatorCount, len(plan.Clusters), len(plan.Operators), len(plan.Upstreams),
		config.SlotCount, config.Chain.SlotDuration, p.shard.StateDirectory)
	if p.shard.StartedAt > config.GetLaunchTime() {
		fmt.Fprintln(p.output, "The start time has passed: this shard resumes the run as after a reboot.")
		return
	}
	fmt.Fprintf(p.output, "Slot %d starts in %v. Duty counts are summed over operators.\n",
		config.FirstSlot, (config.GetStartTime() - p.shard.StartedAt).Round(time.Second))
}

func (p *progressPrinter) printSlots(ctx context.Context) {
	config := p.shard.Plan.Scenario
	p.printRow("slot", "epoch", "operators", "proposer", "attester", "aggregator", "other", "missed", "queries", "query max", "faults")
	for slot := config.GetSlotAt(max(p.shard.StartedAt, config.GetStartTime())); slot <= config.GetLastSlot(); slot++ {
		if !p.shard.Clock.WaitUntil(ctx, config.GetSlotStart(slot+1)+progressDelay) {
			return
		}
		p.mutex.Lock()
		progress := *p.getSlotProgress(slot)
		p.mutex.Unlock()
		fired := progress.firedCountByType
		p.printRow(slot, uint64(slot)/config.Chain.SlotsPerEpoch, progress.operatorCount,
			fired[duty.Proposer], fired[duty.Attester], fired[duty.Aggregator],
			progress.firedCount-fired[duty.Proposer]-fired[duty.Attester]-fired[duty.Aggregator], progress.notFiredCount,
			progress.queryCount, fmt.Sprintf("%.1f ms", progress.maxQueryLatency.Seconds()*1000), p.describeFaults(slot))
	}
}

func (p *progressPrinter) printRow(cells ...any) {
	fmt.Fprintln(p.output, strings.TrimRight(fmt.Sprintf(progressFormat, cells...), " "))
}

func (p *progressPrinter) describeFaults(slot duty.Slot) string {
	var descriptions []string
	for _, fault := range p.shard.Plan.Faults {
		if p.shard.Plan.Scenario.GetSlotAt(fault.Start) == slot {
			descriptions = append(descriptions, fault.String())
		}
	}
	return strings.Join(descriptions, "; ")
}
