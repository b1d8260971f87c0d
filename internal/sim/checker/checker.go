// Package checker verifies a recorded run against the five promises, and counts its avoidable loss. Its inputs are what
// clients observed, the stored records, the plan and the simulated nodes' ground truth. It shares no logic with the
// scheduler and reads none of its state. docs/checker.md lists the rules.
package checker

import (
	"errors"
	"fmt"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/history"
	"bifrost.internal/dutyd/internal/sim/plan"
	"bifrost.internal/dutyd/internal/sim/report"
)

// defaultBatchBytes bounds the duty events in memory at once, unless one epoch alone exceeds it.
const defaultBatchBytes = 128 << 20

// checker holds the state of one check. All times are true times since genesis.
type checker struct {
	*model
	report  *report.Report
	sources []*sourceState
	// tolerance is the largest error of a recorded time.
	tolerance time.Duration

	batchBytes    int
	observeFiring func(Firing)
	nodes         []*beacontest.Node
	// gateway is nil without replicas.
	gateway *gatewayCheck

	streams    []streamState
	operators  []operatorHistory
	epochBytes map[duty.Epoch]int
	// digests is a cache for one type and slot. The store and the subscribers of four operators repeat each definition.
	digests       map[duty.ValidatorIndex]rootDigest
	appliedFaults map[int]bool
	// notices is keyed by a notice without ReceivedAt and IsEvent.
	notices map[history.Notice][]history.Notice

	lateness, queryLatency, openLoopLatency, exitTimes histogram
	excessLags, undisturbedLags, quorumLags            histogramsByType
	requests                                           map[time.Duration]int64
}

// sourceState is one source of records and the stalls of the runner that wrote it.
type sourceState struct {
	history.Source
	stalls     intervalSet
	truncation error
}

// operatorHistory is what the checker keeps about one operator for the whole run.
type operatorHistory struct {
	subscribers []int
	faults      []appliedFault
	processes   []processRecord
	storeReads  []history.StoreRead
	// cancellations are the periods in which a cancelled process must not fire.
	cancellations intervalSet
	// earlySlots are the periods of the slots that a wrong clock made the process pass before their start.
	earlySlots  intervalSet
	samples     []history.Resources
	firingTimes []time.Duration
	misses      []miss
}

// Firing is one operator's share of one duty.
type Firing struct {
	Operator            int
	Type                duty.Type
	Slot                duty.Slot
	Validator           duty.ValidatorIndex
	IsRequired, IsFired bool
	// Exemption is the class of a firing that is not required.
	Exemption string
}

// Option changes what Check reports.
type Option func(*checker)

// WithNodes takes the ground truth from one node for each upstream, for a test that changes them while it runs.
func WithNodes(nodes ...*beacontest.Node) Option { return func(c *checker) { c.nodes = nodes } }

// WithFiringObserver makes Check call observe for each operator of each canonical duty.
func WithFiringObserver(observe func(Firing)) Option {
	return func(c *checker) { c.observeFiring = observe }
}

// Check verifies the history of a run of p. A violation is part of the report, not an error.
func Check(p *plan.Plan, observed *history.History, options ...Option) (*report.Report, error) {
	c, err := newChecker(p, observed, options)
	if err != nil {
		return nil, err
	}
	if err := c.readSources(c.scanRecord); err != nil {
		return nil, err
	}
	c.checkCompleteness()
	c.buildTimelines(c.operators)
	c.checkProcesses()
	if err := c.readSources(c.checkClientRecord); err != nil {
		return nil, err
	}
	c.checkStreamEnds()
	if err := c.checkGateways(observed); err != nil {
		return nil, err
	}
	if err := c.checkEpochs(); err != nil {
		return nil, err
	}
	applyLossBudget(c.report)
	c.summarizeSamples()
	c.summarizeResources()
	c.summarizeRequests()
	c.summarizeFaults()
	if c.gateway != nil {
		c.gateway.summarizeGateways()
	}
	return c.report, nil
}

// CheckFiles checks the history files in directories against the scenario that they contain. It also rejects a run
// in which a promise was never exercised.
func CheckFiles(directories ...string) (*report.Report, error) {
	observed, manifest, err := history.Load(directories...)
	if err != nil {
		return nil, err
	}
	var p *plan.Plan
	scenario, err := plan.Parse([]byte(manifest.Scenario), fmt.Sprint("seed=", manifest.Seed))
	if err == nil {
		p, err = plan.Expand(scenario)
	}
	if err != nil {
		return nil, fmt.Errorf("scenario of the history: %w", err)
	}
	r, err := Check(p, observed)
	if err != nil {
		return nil, err
	}
	reject := func(isVacuous bool, message string) {
		if isVacuous {
			addFinding(r, "run vacuous", "", scenario.GetLastSlot(), message)
		}
	}
	reject(r.DutyCount == r.DutiesWithoutQuorumIncludingExempt,
		fmt.Sprintf("none of %d duties reached a quorum", r.DutyCount))
	reject(r.RequiredFiringCount == 0, "no firing was required")
	reject(scenario.Queries.Rate > 0 &&
		r.QueryAnswers[string(duty.Assigned)]+r.QueryAnswers[string(duty.NotAssigned)] == 0,
		"no query was answered assigned or not_assigned")
	reject(r.ExitTimeMS.Count == 0, "no process was cancelled")
	reject(r.Gateway != nil && r.Gateway.RequiredDutyCount == 0, "no duty was required of the gateway")
	reject(r.Gateway != nil && r.Gateway.ReadyCount == 0, "the gateway was never ready")
	return r, nil
}

func newChecker(p *plan.Plan, observed *history.History, options []Option) (c *checker, err error) {
	c = &checker{
		report: newReport(p), batchBytes: defaultBatchBytes,
		streams: make([]streamState, len(p.Subscribers)), operators: make([]operatorHistory, len(p.Operators)),
		epochBytes: map[duty.Epoch]int{}, digests: map[duty.ValidatorIndex]rootDigest{}, appliedFaults: map[int]bool{},
		requests: map[time.Duration]int64{}, notices: map[history.Notice][]history.Notice{},
	}
	for _, option := range options {
		option(c)
	}
	c.model, err = newModel(p, observed, c.nodes)
	if err != nil {
		return nil, err
	}
	for _, operator := range p.Operators[:min(len(p.Operators), maxFiringRowCount)] {
		c.report.FiringRows = append(c.report.FiringRows,
			report.FiringRow{Operator: operator.Name, ClockErrorMS: report.ConvertToMilliseconds(operator.Clock.Error)})
	}
	for _, source := range observed.Sources {
		c.sources = append(c.sources, &sourceState{Source: source})
	}
	for index, subscriber := range p.Subscribers {
		operator := &c.operators[subscriber.Operator]
		operator.subscribers = append(operator.subscribers, index)
		c.streams[index] = streamState{firstSlot: duty.Slot(p.Scenario.FirstSlot), lastSlot: p.Scenario.GetLastSlot()}
	}
	for index := range p.Faults {
		if fault := &p.Faults[index]; fault.Kind.GetTargetClass() == plan.TargetOperator {
			for _, target := range fault.Targets {
				c.operators[target].faults = append(c.operators[target].faults,
					appliedFault{fault, index, fault.Start + c.delays.signal, fault.End + c.delays.signal})
			}
		}
	}
	return c, nil
}

func newReport(p *plan.Plan) *report.Report {
	config := p.Scenario
	return &report.Report{
		Scenario: config.Name, Description: config.Description, Seed: config.Seed,
		FirstSlot: config.FirstSlot, SlotCount: config.SlotCount, SlotsPerEpoch: config.Chain.SlotsPerEpoch,
		SlotDurationMS:      report.ConvertToMilliseconds(config.Chain.SlotDuration),
		AvoidableLossBudget: config.AvoidableLossBudget,
		OperatorCount:       len(p.Operators), ValidatorCount: config.Topology.ValidatorCount, ClusterCount: len(p.Clusters),
		ViolationCounts: map[report.Promise]map[string]int{}, Violations: []report.Violation{}, Faults: []report.Fault{},
		AvoidableLoss: map[string]int{}, KnownBugs: map[string]int{}, ExemptDuties: map[string]int{},
		MissedFirings: map[string]int{},
		SlotEvents:    map[string]int{}, DutyEvents: map[string]int{}, QueryAnswers: map[string]int{},
		Slots: make([]report.SlotSummary, config.SlotCount),
	}
}

func (c *checker) summarizeSamples() {
	r := c.report
	r.ExcessLagMS, r.UndisturbedExcessLagMS = c.excessLags.getDistributions(), c.undisturbedLags.getDistributions()
	r.QuorumLagMS = c.quorumLags.getDistributions()
	r.QueryLatencyMS, r.OpenLoopQueryLatencyMS, r.ExitTimeMS = c.queryLatency.getDistribution(), c.openLoopLatency.getDistribution(), c.exitTimes.getDistribution()
	r.Harness.FileCount, r.Harness.LatenessMS = len(c.sources), c.lateness.getDistribution()
	unresolved := &r.UnresolvedWhileSettled
	unresolved.SecondsPerOperator = computeRatio(
		float64(unresolved.UnresolvedCount)*c.getRunSeconds(c.scenario.GetEndTime()),
		float64(unresolved.QueryCount),
	)
}

// readSources calls visit with every readable record, and stops at its first error.
func (c *checker) readSources(visit func(*sourceState, history.Record) error) error {
	for _, source := range c.sources {
		err := source.ReadRecords(func(record history.Record) error { return visit(source, record) })
		source.truncation = err
		if err != nil && !errors.Is(err, history.ErrTruncated) {
			return err
		}
	}
	return nil
}

func (c *checker) checkClientRecord(source *sourceState, record history.Record) error {
	switch record := record.(type) {
	case *history.Event:
		c.checkStreamEvent(source, record)
	case *history.Query:
		c.checkQuery(source, record)
	}
	return nil
}
