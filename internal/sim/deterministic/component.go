package deterministic

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"time"

	"bifrost.internal/dutyd/internal/sim/history"
	"bifrost.internal/dutyd/internal/sim/plan"
)

// component is what an operator and a gateway have in common: an element of plan.Operators with its faults and clients.
type component struct {
	*simulation
	index                int
	random               *rand.Rand
	faults, activeFaults plan.Faults
	subscribers          []*subscriber
	// scheduleRead lets the subscribers read soon, if a process exists.
	scheduleRead func()
}

// newComponent uses the random stream firstStream + index.
func newComponent(s *simulation, index int, firstStream uint64) component {
	return component{
		simulation: s, index: index, faults: s.plan.ListFaults(plan.TargetOperator, index),
		random: rand.New(rand.NewPCG(s.plan.Scenario.Seed, firstStream+uint64(index))),
	}
}

func (c *component) drawDuration(lower, upper time.Duration) time.Duration {
	return lower + time.Duration(c.random.Int64N(int64(upper-lower)+1))
}

func (c *component) hasFault(kinds ...plan.FaultKind) bool { return c.activeFaults.HasKind(kinds...) }

func (c *component) isPaused() bool { return c.hasFault(plan.FaultPause, plan.FaultSuspend) }

func (c *component) removeFault(fault plan.Fault) {
	c.writeTrace("FAULT ends: %s", fault)
	index := slices.IndexFunc(c.activeFaults, func(active plan.Fault) bool { return reflect.DeepEqual(active, fault) })
	c.activeFaults = slices.Delete(c.activeFaults, index, index+1)
}

func (c *component) recordAction(action history.ProcessAction, exitCode int) {
	c.writeTrace("PROCESS %s", action)
	c.history.Append(&history.Process{Operator: c.index, At: c.now, Action: action, ExitCode: exitCode})
}

// stepCounter counts the steps of one process since windowStart.
type stepCounter struct {
	count       int
	windowStart time.Duration
}

// countStep ends the run at a busy loop.
func (c *component) countStep(steps *stepCounter) {
	if c.now > steps.windowStart+time.Second {
		*steps = stepCounter{windowStart: c.now}
	}
	steps.count++
	if steps.count > maxStepsPerSecond {
		c.failRun("busy loop", fmt.Errorf("more than %d steps in one second", maxStepsPerSecond))
	}
}

// failRun ends the run. assertion names the kind of failure.
func (c *component) failRun(assertion string, err error) {
	if c.err == nil {
		c.err = fmt.Errorf("%s: %s in slot %s: %w", assertion, c.plan.Operators[c.index].Name, c.formatTime(c.now), err)
	}
}
