// Package scenariocheck judges a recorded run against the five promises. Its inputs are what clients observed, the stored
// records, the scenario and the chain's ground truth; it shares no logic with the scheduler.
// docs/checker.md lists the rules and the exemptions.
package scenariocheck

import (
	"errors"
	"fmt"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/history"
	"bifrost.internal/dutyd/internal/sim/report"
	"bifrost.internal/dutyd/internal/sim/scenario"
)

// defaultBatchBytes bounds the duty events in memory at once, unless one epoch alone exceeds it.
const defaultBatchBytes = 128 << 20

// checker holds the state of one check. All times are true times since genesis.
type checker struct {
	*model
	report *report.Report
	files  []*historyFile
	// tolerance is the largest error of a recorded time.
	tolerance time.Duration

	streams    []streamState
	operators  []operatorHistory
	epochBytes map[duty.Epoch]int

	lateness    histogram
	queries     queryStatistics
	lags        [duty.TypeCount]lagStatistics
	trends      trendBins
	requests    map[time.Duration]int64
	faultMisses map[faultTarget]faultMisses
}

// historyFile is one file and the stalls of the runner that wrote it.
type historyFile struct {
	history.File
	stalls intervalSet
}

// operatorHistory is what the checker keeps about one operator for the whole run.
type operatorHistory struct {
	subscribers []int
	processes   []processRecord
	storeReads  []history.StoreRead
	// cancellations are the periods in which a cancelled process must not fire.
	cancellations intervalSet
	usage         resourceUsage
	firingRow     *report.FiringRow
	// firingTimes is kept for the targets of faults only.
	firingTimes []time.Duration
}

// Check judges the history files in directories as one run. A violation is part of the report, not an error.
func Check(directories ...string) (*report.Report, error) {
	return checkInBatches(directories, defaultBatchBytes)
}

func checkInBatches(directories []string, batchBytes int) (*report.Report, error) {
	files, err := history.FindFiles(directories...)
	if err != nil {
		return nil, err
	}
	c, err := newChecker(files)
	if err != nil {
		return nil, err
	}
	if err := c.scanFiles(); err != nil {
		return nil, err
	}
	c.checkProcesses()
	if err := c.readFiles(c.checkClientRecord); err != nil {
		return nil, err
	}
	c.checkStreamEnds()
	if err := c.checkEpochs(batchBytes); err != nil {
		return nil, err
	}
	c.summarizeLags()
	c.summarizeQueries()
	c.summarizeResources()
	c.summarizeRequests()
	c.summarizeFaults()
	c.checkCoverage()
	c.sortViolations()
	return c.report, nil
}

func newChecker(files []history.File) (*checker, error) {
	if err := validateManifests(files); err != nil {
		return nil, err
	}
	runModel, err := newModel(files[0].Manifest)
	if err != nil {
		return nil, fmt.Errorf("manifest of %s: %w", files[0].Path, err)
	}
	plan := runModel.plan
	c := &checker{
		model: runModel, report: newReport(plan),
		streams: make([]streamState, len(plan.Subscribers)), operators: make([]operatorHistory, len(plan.Operators)),
		epochBytes: map[duty.Epoch]int{}, requests: map[time.Duration]int64{}, faultMisses: map[faultTarget]faultMisses{},
	}
	for _, file := range files {
		c.files = append(c.files, &historyFile{File: file})
	}
	for index, subscriber := range plan.Subscribers {
		operator := &c.operators[subscriber.Operator]
		operator.subscribers = append(operator.subscribers, index)
	}
	c.assignFiringRows()
	c.listFleetResolves()
	return c, nil
}

func validateManifests(files []history.File) error {
	first := files[0]
	for index, file := range files {
		manifest := file.Manifest
		if manifest.Scenario != first.Manifest.Scenario || manifest.Seed != first.Manifest.Seed || !manifest.GenesisTime.Equal(first.Manifest.GenesisTime) {
			return fmt.Errorf("%s and %s belong to different runs: the scenario, seed or genesis time differs", first.Path, file.Path)
		}
		for _, earlier := range files[:index] {
			if earlier.Manifest.Shard == manifest.Shard && earlier.Manifest.StartedAt == manifest.StartedAt {
				return fmt.Errorf("%s and %s are copies of one history of shard %q", earlier.Path, file.Path, manifest.Shard)
			}
		}
	}
	return nil
}

func newReport(plan *scenario.Plan) *report.Report {
	config := plan.Scenario
	return &report.Report{
		Scenario: config.Name, Description: config.Description, Seed: plan.Seed,
		FirstSlot: config.FirstSlot, SlotCount: config.SlotCount, SlotsPerEpoch: config.Chain.SlotsPerEpoch,
		SlotDurationMS: report.ConvertToMilliseconds(config.Chain.SlotDuration),
		OperatorCount:  len(plan.Operators), ValidatorCount: config.Topology.ValidatorCount, ClusterCount: len(plan.Clusters),
		Findings: report.Findings{ViolationCounts: map[report.Promise]map[string]int{}, Violations: []report.Violation{}}, Faults: []report.Fault{},
		ExemptDuties: map[string]int{}, MissedFirings: map[string]int{},
		SlotEvents: map[string]int{}, DutyEvents: map[string]int{}, QueryAnswers: map[string]int{},
		Slots: make([]report.SlotSummary, config.SlotCount),
	}
}

// readFiles calls visit with every readable record.
func (c *checker) readFiles(visit func(*historyFile, history.Record)) error {
	for _, file := range c.files {
		err := file.ReadRecords(func(record history.Record) error {
			visit(file, record)
			return nil
		})
		if err != nil && !errors.Is(err, history.ErrTruncated) {
			return err
		}
	}
	return nil
}

func (c *checker) checkClientRecord(file *historyFile, record history.Record) {
	switch record := record.(type) {
	case *history.Event:
		c.checkStreamEvent(file, record)
	case *history.Query:
		c.checkQuery(file, record)
	}
}

// checkCoverage rejects a run in which a promise was never exercised.
func (c *checker) checkCoverage() {
	r, slot := c.report, c.scenario.GetLastSlot()
	if r.DutyCount == r.DutiesWithoutQuorumIncludingExempt {
		c.addViolation(ruleVacuous, noOperator, slot, "none of %d duties reached a quorum", r.DutyCount)
	}
	if c.scenario.Queries.Rate > 0 && c.queries.resolvedCount == 0 {
		c.addViolation(ruleVacuous, noOperator, slot, "queries.rate is %g, but no query was answered assigned or not_assigned", c.scenario.Queries.Rate)
	}
	if r.ExitTimeMS.Count == 0 {
		c.addViolation(ruleVacuous, noOperator, slot, "no process was cancelled")
	}
}
