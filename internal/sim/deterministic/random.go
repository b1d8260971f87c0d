package deterministic

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

type generator struct{ *rand.Rand }

func (g generator) drawBool(probability float64) bool { return g.Float64() < probability }

// drawDuration returns a uniform duration in [minimum, maximum].
func (g generator) drawDuration(minimum, maximum time.Duration) time.Duration {
	return minimum + time.Duration(g.Int64N(int64(maximum-minimum)+1))
}

// drawLogDuration returns a log-uniform duration in [minimum, maximum].
func (g generator) drawLogDuration(minimum, maximum time.Duration) time.Duration {
	return time.Duration(float64(minimum) * math.Pow(float64(maximum)/float64(minimum), g.Float64()))
}

// drawExtremeDuration returns minimum, maximum or a uniform duration between them, with equal probability.
func (g generator) drawExtremeDuration(minimum, maximum time.Duration) time.Duration {
	return drawElement(g, minimum, maximum, g.drawDuration(minimum, maximum))
}

func drawElement[T any](g generator, elements ...T) T { return elements[g.IntN(len(elements))] }

// drawSubset keeps each element with probability 1/2, and at least one.
func drawSubset[T any](g generator, elements []T) []T {
	return append(slices.DeleteFunc(slices.Clone(elements), func(T) bool { return g.drawBool(0.5) }), drawElement(g, elements...))
}
