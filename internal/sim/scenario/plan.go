package scenario

import (
	"math/rand/v2"
	"slices"

	"bifrost.internal/dutyd/duty"
)

// Plan is a scenario with every random choice made. Components refer to each other by slice index.
// All times are true times since genesis.
type Plan struct {
	Scenario *Scenario
	Seed     uint64

	Clusters  []Cluster
	Operators []Operator
	Upstreams []Upstream
	// Subscribers[i] is the primary subscriber of operator i, for i < len(Operators).
	Subscribers []Subscriber
	// Faults are ordered by Start, and include reorgs.
	Faults []Fault
}

// Cluster is a range of validators that four operators share.
type Cluster struct {
	// Name is the cluster ID in the operators' validator files.
	Name           string
	FirstValidator duty.ValidatorIndex
	ValidatorCount int
	Operators      [SeatCount]int
}

// Operator is one dutyd process.
type Operator struct {
	Name          string
	Site, Machine int
	// Clusters is in increasing order.
	Clusters       []int
	ValidatorCount int
	Clock          Clock
	// Upstreams is in order of preference.
	Upstreams []int
}

// Upstream is one simulated beacon node.
type Upstream struct {
	Name  string
	Clock Clock
}

// Expand makes all random choices of the scenario from seed.
func Expand(scenario *Scenario, seed uint64) (*Plan, error) {
	if err := scenario.validate(); err != nil {
		return nil, err
	}
	// Each stage has its own stream, so that editing one section of a scenario leaves the others unchanged.
	newRandom := func(stream uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, stream)) }
	plan := &Plan{Scenario: scenario, Seed: seed}
	plan.expandTopology(newRandom(1))
	plan.expandClocks(newRandom(2))
	plan.expandSubscribers(newRandom(3))
	if err := plan.expandFaults(newRandom(4)); err != nil {
		return nil, err
	}
	return plan, nil
}

// GetClusterIndex returns the cluster of a validator, whose index must be below the validator count.
func (p *Plan) GetClusterIndex(validator duty.ValidatorIndex) int {
	index, _ := slices.BinarySearchFunc(p.Clusters, validator, func(cluster Cluster, target duty.ValidatorIndex) int {
		if cluster.FirstValidator <= target {
			return -1
		}
		return 1
	})
	return index - 1
}

// ListFaults returns the faults of one component, ordered by Start. For TargetChain, index is ignored.
func (p *Plan) ListFaults(class TargetClass, index int) []Fault {
	var faults []Fault
	for _, fault := range p.Faults {
		if fault.Kind.GetTargetClass() == class && (fault.HasTarget(index) || class == TargetChain) {
			faults = append(faults, fault)
		}
	}
	return faults
}
