package plan

import (
	"math"
	"math/rand/v2"
	"slices"
)

// Zipf is a distribution over ranks 0 to n-1 in which rank r has weight (r+1)^-exponent.
// Unlike rand.Zipf it accepts exponents of 1 and below.
type Zipf struct {
	// Integer weights keep draws identical on processors whose math.Pow differs in the last bit.
	cumulativeWeights []uint64
}

// NewZipf returns the distribution over rankCount ranks, which must be at least 1.
func NewZipf(rankCount int, exponent float64) Zipf {
	weights := make([]uint64, rankCount)
	var total uint64
	for rank := range weights {
		total += max(1, uint64(math.Round((1<<28)*math.Pow(float64(rank+1), -exponent))))
		weights[rank] = total
	}
	return Zipf{cumulativeWeights: weights}
}

// DrawRank returns a random rank.
func (z Zipf) DrawRank(random *rand.Rand) int {
	rank, _ := slices.BinarySearch(z.cumulativeWeights, 1+random.Uint64N(z.getTotalWeight()))
	return rank
}

// splitTotal divides total among the ranks in proportion to their weights.
func (z Zipf) splitTotal(total int) []int {
	shares := make([]int, len(z.cumulativeWeights))
	assigned := 0
	for rank, weight := range z.cumulativeWeights {
		shares[rank] = int(math.Round(float64(weight)/float64(z.getTotalWeight())*float64(total))) - assigned
		assigned += shares[rank]
	}
	return shares
}

func (z Zipf) getTotalWeight() uint64 { return z.cumulativeWeights[len(z.cumulativeWeights)-1] }
