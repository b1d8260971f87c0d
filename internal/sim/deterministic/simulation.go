// Package deterministic drives the production state machine, event log and store of four operators in virtual time,
// on one goroutine, and checks the five promises on true time. A run is a pure function of its Scenario, and
// GenerateScenario draws that from a seed.
package deterministic

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/chain"
)

// Violation is a broken promise. It ends the run.
type Violation struct {
	// Rule names the check, starting with its promise.
	Rule     string
	Operator int
	// Elapsed is the true time since the scenario's start.
	Elapsed time.Duration
	Message string
}

func (v *Violation) Error() string {
	return fmt.Sprintf("%s: operator %d at %s: %s", v.Rule, v.Operator, v.Elapsed, v.Message)
}

type simulation struct {
	eventQueue
	scenario  *Scenario
	random    generator
	chain     *chain.Chain
	upstreams []*upstreamServer
	operators []*operator
	counts    Counts
	trace     io.Writer
	err       error
}

// Run simulates scenario until its end or its first violation. If trace is not nil, it receives every input and effect.
func Run(scenario *Scenario, trace io.Writer) (counts Counts, err error) {
	s := &simulation{scenario: scenario, random: generator{rand.New(rand.NewPCG(scenario.Seed, 1))}, trace: trace}
	s.now = scenario.Start
	defer func() {
		if value := recover(); value != nil {
			err = fmt.Errorf("panic at %s: %v\n%s", s.elapsed, value, debug.Stack())
		}
	}()
	if err := s.createComponents(); err != nil {
		return Counts{}, err
	}
	for _, fault := range scenario.Faults {
		s.scheduleAt(fault.Start, func() { s.operators[fault.Operator].armFault(fault) })
	}
	s.scheduleSlotCheck(s.chain.GetSlot(s.now) + 1)
	for end := scenario.getEnd(); s.err == nil && s.now.Before(end); {
		s.runNextAction()
	}
	return s.counts, s.err
}

func (s *simulation) createComponents() (err error) {
	if s.chain, err = chain.New(s.scenario.Chain); err != nil {
		return err
	}
	for index := range s.scenario.Upstreams {
		server, err := newUpstreamServer(s, &s.scenario.Upstreams[index])
		if err != nil {
			return fmt.Errorf("upstream %d: %w", index, err)
		}
		s.upstreams = append(s.upstreams, server)
	}
	for index := range s.scenario.Operators {
		o, err := newOperator(s, index)
		if err != nil {
			return fmt.Errorf("operator %d: %w", index, err)
		}
		s.operators = append(s.operators, o)
	}
	return nil
}

// scheduleSlotCheck checks slot and each later one at its end.
func (s *simulation) scheduleSlotCheck(slot duty.Slot) {
	s.scheduleAt(s.chain.GetSlotStart(slot+1), func() {
		s.counts[CountSlots]++
		s.checkSlot(slot)
		s.scheduleSlotCheck(slot + 1)
	})
}

func (s *simulation) getSlotDuration() time.Duration { return s.scenario.Chain.SlotDuration }

func getLaterTime(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
