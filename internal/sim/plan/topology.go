package plan

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"bifrost.internal/dutyd/duty"
)

func (p *Plan) expandTopology(random *rand.Rand) {
	topology := p.Scenario.Topology
	for index := range p.Scenario.Upstreams.Count {
		p.Upstreams = append(p.Upstreams, Upstream{Name: fmt.Sprintf("upstream-%d", index)})
	}
	for index := range topology.getProcessCount() {
		p.Operators = append(p.Operators, Operator{
			Name:      fmt.Sprintf("operator-%d", index),
			Site:      index % topology.SiteCount,
			Machine:   index % topology.MachineCount,
			Upstreams: p.Scenario.Upstreams.selectUpstreams(index),
		})
	}

	extraValidators := NewZipf(topology.ClusterCount, topology.ClusterSizeSkew).
		splitTotal(topology.ValidatorCount - topology.ClusterCount)
	shuffleSlice(random, extraValidators)
	membership := NewZipf(len(p.Operators), topology.MembershipSkew)
	var nextValidator duty.ValidatorIndex
	for index, extraCount := range extraValidators {
		cluster := Cluster{
			Name:           fmt.Sprintf("cluster-%d", index),
			FirstValidator: nextValidator,
			ValidatorCount: 1 + extraCount,
			Operators:      p.drawSeats(random, membership, index),
		}
		cluster.Nodes = cluster.Operators[:]
		nextValidator += duty.ValidatorIndex(cluster.ValidatorCount)
		for _, operatorIndex := range cluster.Operators {
			operator := &p.Operators[operatorIndex]
			operator.Clusters = append(operator.Clusters, index)
			operator.ValidatorCount += cluster.ValidatorCount
		}
		p.Clusters = append(p.Clusters, cluster)
	}
	if p.Scenario.Replicas.Enabled {
		p.addReplicas()
	}
}

// drawSeats selects distinct operators, seat s from site s % SiteCount. The first seats of the topology go
// to the operators in order, which gives each at least one cluster and is all of the per-seat layout.
func (p *Plan) drawSeats(random *rand.Rand, membership Zipf, clusterIndex int) [SeatCount]int {
	var seats [SeatCount]int
	for seat := range seats {
		site := seat % p.Scenario.Topology.SiteCount
		operator := clusterIndex*SeatCount + seat
		for operator >= len(p.Operators) || p.Operators[operator].Site != site || slices.Contains(seats[:seat], operator) {
			operator = membership.DrawRank(random)
		}
		seats[seat] = operator
	}
	return seats
}

func (c UpstreamConfig) selectUpstreams(operatorIndex int) []int {
	if len(c.Lists) > 0 {
		return c.Lists[operatorIndex%len(c.Lists)]
	}
	if c.SameOrder {
		operatorIndex = 0
	}
	upstreams := make([]int, c.PerOperator)
	for preference := range upstreams {
		upstreams[preference] = (operatorIndex + preference) % c.Count
	}
	return upstreams
}

func shuffleSlice[T any](random *rand.Rand, values []T) {
	random.Shuffle(len(values), func(i, j int) { values[i], values[j] = values[j], values[i] })
}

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
