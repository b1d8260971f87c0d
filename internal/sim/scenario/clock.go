package scenario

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

// GetClockError returns an operator's wall clock minus true time at sinceGenesis, clock steps included.
func (p *Plan) GetClockError(operator int, sinceGenesis time.Duration) time.Duration {
	clockError := p.Operators[operator].Clock.GetErrorAfter(sinceGenesis - p.Scenario.GetLaunchTime())
	for index := range p.Faults {
		fault := &p.Faults[index]
		if fault.IsActive(sinceGenesis) && fault.Kind == FaultClockStep && fault.HasTarget(operator) {
			clockError += fault.Step
		}
	}
	return clockError
}

func (p *Plan) expandClocks(random *rand.Rand) {
	config := p.Scenario.Clocks
	extremes := []time.Duration{-config.MaxError, config.MaxError}
	operatorErrors := config.OperatorErrors
	if len(operatorErrors) == 0 {
		operatorErrors = extremes
	}
	for index := range p.Operators {
		p.Operators[index].Clock = p.drawClock(random, operatorErrors, index)
	}
	for index := range p.Upstreams {
		p.Upstreams[index].Clock = p.drawClock(random, extremes, index)
	}
}

// drawClock returns a clock whose error stays within MaxError until the end of the run.
// It starts at fixedErrors[index] if that exists.
func (p *Plan) drawClock(random *rand.Rand, fixedErrors []time.Duration, index int) Clock {
	config := p.Scenario.Clocks
	initialError := drawDuration(random, -config.MaxError, config.MaxError).Truncate(time.Microsecond)
	if index < len(fixedErrors) {
		initialError = fixedErrors[index]
	}
	runDuration := p.Scenario.GetEndTime() - p.Scenario.GetLaunchTime()
	maxChange := Clock{RatePPM: config.MaxRatePPM}.GetErrorAfter(runDuration)
	change := drawDuration(random, max(-maxChange, -config.MaxError-initialError), min(maxChange, config.MaxError-initialError))
	return Clock{Error: initialError, RatePPM: float64(change) / float64(runDuration) * 1e6}
}

// drawDuration returns a uniform duration in [lower, upper].
func drawDuration(random *rand.Rand, lower, upper time.Duration) time.Duration {
	return lower + time.Duration(random.Int64N(int64(upper-lower)+1))
}
