// Package deterministic runs a plan in virtual time, on one goroutine. Each operator is the production actor with its
// store and event log, and each upstream a beacontest.Node behind the production adapter. The package supplies time,
// processes, disks and transport, records a history, and passes it to the checker. A run is a pure function of its
// plan.
package deterministic

import (
	"errors"
	"fmt"
	"runtime/debug"
	"slices"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/internal/sim/checker"
	"bifrost.internal/dutyd/internal/sim/history"
	"bifrost.internal/dutyd/internal/sim/plan"
	"bifrost.internal/dutyd/internal/sim/report"
)

const (
	genesisUnixTime = 1_600_000_000
	// drainTime follows the last checked slot, so that the slowest clock also reaches its end.
	drainTime = 2 * time.Second
)

// Options selects what a run outputs besides its result.
type Options struct {
	Trace Trace
	// Checker is passed to checker.Check.
	Checker []checker.Option
}

type simulation struct {
	*eventQueue
	plan          *plan.Plan
	genesisTime   time.Time
	chain         *beacontest.Chain
	nodes         []*beacontest.Node
	operators     []*operator
	history       history.Memory
	trace         Trace
	requestCounts map[requestKey]int
	// drawSendDelay, if set, returns the time that a request spends in the network before it reaches a node.
	drawSendDelay func(*beacontest.Node) time.Duration
	// idleCoroutines is a subset of coroutines.
	coroutines, idleCoroutines []*coroutine
	// gateways is the simulation of plan.Gateways, or nil.
	gateways *simulation
}

// Run simulates scenario and checks its history. An error is an invalid scenario, a panic, a broken invariant of the
// state machine or a busy loop. Broken promises are in the report.
func Run(scenario *plan.Scenario, options Options) (result *report.Report, err error) {
	s, err := newSimulation(scenario, options.Trace)
	if err != nil {
		return nil, err
	}
	defer s.stopCoroutines()
	return s.runAndCheck(options.Checker...)
}

func (s *simulation) runAndCheck(options ...checker.Option) (*report.Report, error) {
	if err := s.runUntil(s.plan.Scenario.GetEndTime() + drainTime); err != nil {
		return nil, err
	}
	for _, o := range s.operators {
		o.listStore()
	}
	if s.err != nil {
		return nil, s.err
	}
	recorded := &history.History{GenesisTime: s.genesisTime, IsVirtualTime: true, Sources: []history.Source{&s.history}}
	if s.gateways != nil {
		recorded.GatewaySources = []history.Source{&s.gateways.history}
	}
	result, err := checker.Check(s.plan, recorded, options...)
	if err != nil {
		return nil, err
	}
	for _, count := range s.requestCounts {
		result.UpstreamRequests.TotalCount += int64(count)
	}
	return result, nil
}

func newSimulation(scenario *plan.Scenario, trace Trace) (s *simulation, err error) {
	s = &simulation{genesisTime: time.Unix(genesisUnixTime, 0).UTC(), trace: trace, requestCounts: map[requestKey]int{}}
	s.eventQueue = &eventQueue{}
	s.plan, err = plan.Expand(scenario)
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(s.plan.Faults, func(fault plan.Fault) bool { return fault.External }) {
		return nil, errors.New("the deterministic driver cannot apply an external fault")
	}
	s.nodes, err = s.plan.NewNodes(s.genesisTime)
	if err != nil {
		return nil, err
	}
	s.now, s.chain = scenario.GetLaunchTime(), s.nodes[0].GetChain()
	for index := range s.plan.Operators {
		s.operators = append(s.operators, newOperator(s, index))
	}
	for index, config := range s.plan.Subscribers {
		s.operators[config.Operator].addSubscriber(index)
	}
	if s.plan.Gateways != nil {
		s.addGateways()
	}
	s.traceGroundTruth()
	return s, nil
}

func (s *simulation) runUntil(end time.Duration) (err error) {
	defer func() {
		if value := recover(); value != nil {
			err = fmt.Errorf("panic: slot %s: %v\n%s", s.formatTime(s.now), value, debug.Stack())
		}
	}()
	for s.err == nil && s.now < end {
		s.runNextAction(end)
	}
	return s.err
}
