package plan

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"bifrost.internal/dutyd/duty"
)

const minRequestBound = time.Second

// Plan is a scenario with every random choice made. Components refer to each other by slice index.
// All times are true times since genesis.
type Plan struct {
	Scenario *Scenario
	// RequestBound is Scenario.RequestBound, or else the upstreams' p99 latency, but at least minRequestBound.
	RequestBound time.Duration

	Clusters  []Cluster
	Operators []Operator
	Upstreams []Upstream
	// Subscribers[i] is the primary subscriber of operator i, for i < len(Operators).
	Subscribers []Subscriber
	// Faults are ordered by Start, and include reorgs.
	Faults Faults
	// Gateways is nil without replicas. It has each gateway host as an operator with its own clients and faults, so
	// that the code which runs and checks a node also applies to a gateway. Its primary subscribers are one signer.
	Gateways *Plan
}

// Cluster is a range of validators that four operators share.
type Cluster struct {
	// Name is the cluster ID in the operators' validator files.
	Name           string
	FirstValidator duty.ValidatorIndex
	ValidatorCount int
	Operators      [SeatCount]int
	// Nodes lists the processes that have the validators: Operators, and then replicas 1 and 2 if there are any.
	Nodes []int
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
	// Replicas is set for a gateway, and holds indices of the run's Operators.
	Replicas []int

	clockFaults []Fault
}

// Upstream is one simulated beacon node.
type Upstream struct {
	Name  string
	Clock Clock
}

// Expand makes all random choices of the scenario from its seed.
func Expand(scenario *Scenario) (*Plan, error) {
	if leads := scenario.Daemon.CommitLeads; len(leads) > 0 {
		scenario = new(*scenario)
		scenario.Daemon.CommitLead, scenario.Daemon.CommitLeads = leads[scenario.Seed%uint64(len(leads))], nil
	}
	if err := scenario.validate(); err != nil {
		return nil, err
	}
	// Each stage has its own stream, so that editing one section of a scenario leaves the others unchanged.
	newRandom := func(stream uint64) *rand.Rand { return rand.New(rand.NewPCG(scenario.Seed, stream)) }
	plan := &Plan{
		Scenario: scenario, RequestBound: cmp.Or(scenario.RequestBound, max(scenario.Upstreams.LatencyP99, minRequestBound)),
	}
	plan.expandTopology(newRandom(1))
	plan.expandClocks(newRandom(2))
	plan.expandSubscribers(newRandom(3))
	if err := plan.expandFaults(newRandom(4)); err != nil {
		return nil, err
	}
	if scenario.Replicas.Enabled {
		plan.Gateways = plan.expandGateways(newRandom(5))
	}
	return plan, nil
}

// GetFixedScenario returns a scenario that expands to the same plan, and lists each fault with its time and targets.
func (p *Plan) GetFixedScenario() *Scenario {
	fixed := *p.Scenario
	fixed.Faults, fixed.RandomFaults = nil, nil
	for _, fault := range p.Faults {
		config := FaultConfig{
			Kind: fault.Kind, Slot: uint64(fixed.GetSlotAt(fault.Start)),
			Offset:  fault.Start - fixed.GetSlotStart(fixed.GetSlotAt(fault.Start)),
			Targets: fault.Targets, External: fault.External, Parameters: fault.Parameters,
		}
		if fault.End != fixed.GetEndTime()+permanentFaultMargin {
			config.Duration = fault.End - fault.Start
		}
		fixed.Faults = append(fixed.Faults, config)
	}
	return &fixed
}

// GetClusterIndex returns the cluster of a validator, whose index must be below the validator count.
func (p *Plan) GetClusterIndex(validator duty.ValidatorIndex) int {
	return sort.Search(len(p.Clusters), func(index int) bool { return p.Clusters[index].FirstValidator > validator }) - 1
}

// ListValidators returns an operator's validators with their clusters, except those in removed.
func (p *Plan) ListValidators(operator int, removed []duty.ValidatorIndex) (validators []duty.Validator) {
	for _, clusterIndex := range p.Operators[operator].Clusters {
		cluster := &p.Clusters[clusterIndex]
		for offset := range duty.ValidatorIndex(cluster.ValidatorCount) {
			validators = append(validators, duty.Validator{Index: cluster.FirstValidator + offset, Cluster: cluster.Name})
		}
	}
	return slices.DeleteFunc(validators, func(validator duty.Validator) bool {
		return slices.Contains(removed, validator.Index)
	})
}

// ListFaults returns the faults of one component, ordered by Start. For TargetChain, index is ignored.
func (p *Plan) ListFaults(class TargetClass, index int) (faults Faults) {
	for _, fault := range p.Faults {
		if fault.Kind.GetTargetClass() == class && (fault.HasTarget(index) || class == TargetChain) {
			faults = append(faults, fault)
		}
	}
	return faults
}

// GetTimeServer returns the behavior of a time server under the faults that are active at instant.
func (p *Plan) GetTimeServer(index int, instant time.Duration) TimeServer {
	server := p.Scenario.TimeServers[index]
	for _, fault := range p.ListFaults(TargetTimeServer, index) {
		if fault.IsActive(instant) && fault.Kind == FaultTimeServerDown {
			server.LossProbability = 1
		} else if fault.IsActive(instant) {
			server.Error += fault.Step
		}
	}
	return server
}
