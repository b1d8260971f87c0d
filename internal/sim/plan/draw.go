package plan

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
)

// drawParameters completes a fault whose kind, mode, times and target are set.
func (p *Plan) drawParameters(random *rand.Rand, fault *Fault) {
	s := p.Scenario
	switch fault.Kind {
	case FaultSlowDisk:
		fault.Latency = drawElement(random, 5*time.Millisecond, 50*time.Millisecond, 400*time.Millisecond, 2*time.Second)
	case FaultRestore:
		uptime := fault.Start - s.GetLaunchTime()
		fault.BackupAge = drawDuration(random, time.Millisecond,
			drawElement(random, uptime, min(uptime, 8*s.Chain.SlotDuration), min(uptime, 2*s.getEpochDuration())))
	case FaultRemoveValidators:
		for range 1 + random.IntN(4) {
			fault.Validators = append(fault.Validators, duty.ValidatorIndex(random.IntN(s.Topology.ValidatorCount)))
		}
	case FaultClockStep:
		wrongStep := drawSign(random) * drawElement(random, 1200*time.Millisecond, 5*time.Second, 3*s.getEpochDuration()/2,
			4*time.Hour)
		fault.Step = drawElement(random, wrongStep, p.drawStepWithinBound(random, fault.Targets[0], fault.Start, fault.End))
	case FaultClockSlew:
		fault.Step = p.drawStepWithinBound(random, fault.Targets[0], fault.Start, s.GetEndTime())
		fault.End = max(drawElement(random, fault.End, 0), fault.Start+maxSlewDivisor*fault.Step.Abs())
	case FaultUpstream:
		fault.Parameters = newNodeParameters(beacontest.DrawFault(random, fault.Mode, new(p.NewChainConfig(time.Unix(0, 0)))))
	case FaultTimeServerError:
		fault.Step = drawSign(random) * drawElement(random, 400*time.Millisecond, 24*time.Hour)
	case FaultReorg:
		// A shallow reorg, one that changes the next epoch's duties, one that changes this epoch's too, or any.
		slot, epochLength := uint64(s.GetSlotAt(fault.Start)), s.Chain.SlotsPerEpoch
		boundaryDepth := slot%epochLength + 2
		fault.Depth = min(drawElement(random, 1+random.Uint64N(3), boundaryDepth, boundaryDepth+epochLength,
			1+random.Uint64N(3*epochLength)), slot-1)
		fault.LowerHead = drawBool(random, 0.3)
	case FaultSparseBlocks:
		fault.BlockInterval = drawElement[uint64](random, 0, 0, 5, 12)
	}
}

// drawStepWithinBound returns a nonzero change of a clock that keeps it within MaxError from start to end, if it is
// now.
func (p *Plan) drawStepWithinBound(random *rand.Rand, operator int, start, end time.Duration) time.Duration {
	bound := p.Scenario.Clocks.MaxError
	startError, endError := p.GetClockError(operator, start), p.GetClockError(operator, min(end, p.Scenario.GetEndTime()))
	lower, upper := -bound-max(-bound, min(startError, endError, bound)), bound-min(bound,
		max(startError, endError, -bound))
	if step := drawExtremeDuration(random, lower, upper).Truncate(time.Millisecond); step != 0 {
		return step
	}
	if upper > -lower {
		return time.Microsecond
	}
	return -time.Microsecond
}

func drawBool(random *rand.Rand, probability float64) bool { return random.Float64() < probability }

func drawSign(random *rand.Rand) time.Duration { return drawElement[time.Duration](random, -1, 1) }

func drawElement[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

// drawSubset keeps each value with probability 1/3, and at least one.
func drawSubset[T any](random *rand.Rand, values []T) []T {
	return append(slices.DeleteFunc(slices.Clone(values), func(T) bool { return random.IntN(3) > 0 }),
		drawElement(random, values...))
}

// drawDuration returns a uniform duration in [lower, upper].
func drawDuration(random *rand.Rand, lower, upper time.Duration) time.Duration {
	return lower + time.Duration(random.Int64N(int64(upper-lower)+1))
}

// drawLogDuration returns a log-uniform duration in [lower, upper], in whole milliseconds.
func drawLogDuration(random *rand.Rand, lower, upper time.Duration) time.Duration {
	return time.Duration(float64(lower) * math.Pow(float64(upper)/float64(lower),
		random.Float64())).Round(time.Millisecond)
}

// drawExtremeDuration returns lower, upper or a uniform duration between them, with equal probability.
func drawExtremeDuration(random *rand.Rand, lower, upper time.Duration) time.Duration {
	return drawElement(random, lower, upper, drawDuration(random, lower, upper))
}
