package plan

import (
	"math/rand/v2"
	"time"
)

// Clock is the error of a process's wall clock. A positive error is a clock ahead of true time.
// The runner keeps the error continuous across restarts.
type Clock struct {
	// Error is the error at the launch time.
	Error   time.Duration
	RatePPM float64
}

// GetErrorAfter returns the error when elapsed has passed since the launch time, without clock steps.
func (c Clock) GetErrorAfter(elapsed time.Duration) time.Duration {
	return c.Error + time.Duration(c.RatePPM*float64(elapsed)/1e6)
}

// ClockErrorParts splits a wall clock's error by cause. Drift is the oscillator's error and affects every clock of the
// host, Slew affects the wall clock and the monotonic clock, and Step only the wall clock.
type ClockErrorParts struct{ Drift, Slew, Step time.Duration }

// GetClockErrorParts returns the parts of an operator's clock error at sinceGenesis.
func (p *Plan) GetClockErrorParts(operator int, sinceGenesis time.Duration) ClockErrorParts {
	parts := ClockErrorParts{Drift: p.Operators[operator].Clock.GetErrorAfter(sinceGenesis - p.Scenario.GetLaunchTime())}
	for index := range p.Operators[operator].clockFaults {
		fault := &p.Operators[operator].clockFaults[index]
		if fault.Kind == FaultClockStep && fault.IsActive(sinceGenesis) {
			parts.Step += fault.Step
		} else if fault.Kind == FaultClockSlew && sinceGenesis > fault.Start {
			parts.Slew += time.Duration(float64(fault.Step) * min(1,
				float64(sinceGenesis-fault.Start)/float64(fault.End-fault.Start)))
		}
	}
	return parts
}

// GetClockError returns an operator's wall clock minus true time at sinceGenesis. It is linear between the starts and
// ends of the operator's faults.
func (p *Plan) GetClockError(operator int, sinceGenesis time.Duration) time.Duration {
	parts := p.GetClockErrorParts(operator, sinceGenesis)
	return parts.Drift + parts.Slew + parts.Step
}

func (p *Plan) expandClocks(random *rand.Rand) {
	config := p.Scenario.Clocks
	for index := range p.Operators {
		p.Operators[index].Clock = p.drawClock(random, config.OperatorErrors, index)
	}
	for index := range p.Upstreams {
		p.Upstreams[index].Clock = p.drawClock(random, nil, index)
	}
	for index, node := range p.Scenario.Upstreams.Nodes {
		p.Upstreams[index].Clock = Clock{Error: node.ClockOffset, RatePPM: node.ClockRatePPM}
	}
}

// drawClock returns a clock whose error stays within MaxError until the end of the run.
// It starts at fixedErrors[index] if that exists.
func (p *Plan) drawClock(random *rand.Rand, fixedErrors []time.Duration, index int) Clock {
	config := p.Scenario.Clocks
	initialError := drawDuration(random, -config.MaxError, config.MaxError).Truncate(time.Microsecond)
	if len(fixedErrors) == 0 {
		fixedErrors = []time.Duration{-config.MaxError, config.MaxError}
	}
	if index < len(fixedErrors) {
		initialError = fixedErrors[index]
	}
	runDuration := p.Scenario.GetEndTime() - p.Scenario.GetLaunchTime()
	maxChange := Clock{RatePPM: config.MaxRatePPM}.GetErrorAfter(runDuration)
	change := drawDuration(random, max(-maxChange, -config.MaxError-initialError),
		min(maxChange, config.MaxError-initialError))
	return Clock{Error: initialError, RatePPM: float64(change) / float64(runDuration) * 1e6}
}
