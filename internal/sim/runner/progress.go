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
	operatorCount, notFiredCount, queryCount int
	// firedCounts has the columns for proposers, attesters, aggregators and all other types.
	firedCounts     [4]int
	maxQueryLatency time.Duration
}

// progressPrinter is a Recorder that counts the records on their way to the history.
type progressPrinter struct {
	*shard.Shard
	history history.Recorder
	output  io.Writer
	mutex   sync.Mutex
	slots   map[duty.Slot]*slotProgress
}

// Append forwards record to the history and counts it.
func (p *progressPrinter) Append(record history.Record) {
	p.history.Append(record)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch record := record.(type) {
	case *history.Event:
		if p.Plan.Subscribers[record.Subscriber].Primary {
			p.getSlotProgress(record.Slot).countEvent(record)
		}
	case *history.Query:
		if record.Error == "" {
			progress := p.getSlotProgress(p.Plan.Scenario.GetSlotAt(record.SentAt))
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
		s.firedCounts[min(event.Type, duty.Aggregator+1)] += len(event.Validators)
	default:
		s.notFiredCount += len(event.Validators)
	}
}

func (p *progressPrinter) printHeader() {
	config := p.Plan.Scenario
	fmt.Fprintf(p.output, "Scenario %s, seed %d. %s\n", config.Name, config.Seed, config.Description)
	fmt.Fprintf(p.output, "%d validators, %d clusters, %d operator processes, %d upstreams, %d slots of %v. Logs: %s\n",
		config.Topology.ValidatorCount, len(p.Plan.Clusters), len(p.Plan.Operators), len(p.Plan.Upstreams), config.SlotCount,
		config.Chain.SlotDuration, p.StateDirectory)
	if p.StartedAt > config.GetLaunchTime() {
		fmt.Fprintln(p.output, "The start time has passed: this shard resumes the run as after a reboot.")
		return
	}
	fmt.Fprintf(p.output, "Slot %d starts in %v. Duty counts are summed over operators.\n",
		config.FirstSlot, (config.GetStartTime() - p.StartedAt).Round(time.Second))
}

func (p *progressPrinter) printSlots(ctx context.Context) {
	config := p.Plan.Scenario
	p.printRow("slot", "epoch", "operators", "proposer", "attester", "aggregator", "other", "missed", "queries",
		"query max", "faults")
	for slot := config.GetSlotAt(max(p.StartedAt, config.GetStartTime())); slot <= config.GetLastSlot(); slot++ {
		if !p.Clock.WaitUntil(ctx, config.GetSlotStart(slot+1)+progressDelay) {
			return
		}
		p.mutex.Lock()
		progress := *p.getSlotProgress(slot)
		p.mutex.Unlock()
		var faults []string
		for _, fault := range p.Plan.Faults {
			if config.GetSlotAt(fault.Start) == slot {
				faults = append(faults, fault.String())
			}
		}
		fired := progress.firedCounts
		p.printRow(slot, p.Chain.GetEpoch(slot), progress.operatorCount, fired[0], fired[1], fired[2], fired[3],
			progress.notFiredCount,
			progress.queryCount, fmt.Sprintf("%.1f ms", progress.maxQueryLatency.Seconds()*1000), strings.Join(faults, "; "))
	}
}

func (p *progressPrinter) printRow(cells ...any) {
	fmt.Fprintln(p.output, strings.TrimRight(fmt.Sprintf(progressFormat, cells...), " "))
}
