package plan

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"bifrost.internal/dutyd/internal/sim/bounds"
)

const (
	// ReplicaCount is the number of replicas of a replicated operator. They are the first elements of Plan.Operators.
	ReplicaCount = 3
	// MaxNodeCount is the largest length of Cluster.Nodes.
	MaxNodeCount = SeatCount + ReplicaCount - 1
)

// ReplicaConfig turns the first of four operators into three replicas behind a gateway. Operator indices 0 to 2 then
// name the replicas, and 3 to 5 the other operators. Each replica has its own clock, disk, upstreams and clients.
type ReplicaConfig struct {
	Enabled bool `yaml:"enabled"`
	// GatewayErrors sets the clock errors of the first gateway hosts, as ClockConfig.OperatorErrors does.
	GatewayErrors []time.Duration `yaml:"gateway_errors,omitempty,flow"`
	// Subscribers read the first gateway, beside the signer.
	Subscribers []SubscriberGroup `yaml:"subscribers,omitempty"`
}

// The fault kinds of a replicated operator. A link's index is that of its replica. The gateway's index is 0.
var (
	// FaultLinkDown resets and refuses the connections between each gateway and a replica.
	FaultLinkDown = TargetLink.defineFault("link_down", Traits{})
	// FaultLinkStalled holds their data until its end, as TCP does while packets are lost.
	FaultLinkStalled = TargetLink.defineFault("link_stalled", Traits{})

	// These three apply FaultKill, FaultTerminate and FaultPause to the first gateway.
	FaultGatewayKill      = TargetGateway.defineFault("gateway_kill", Traits{})
	FaultGatewayTerminate = TargetGateway.defineFault("gateway_terminate", Traits{})
	FaultGatewayPause     = TargetGateway.defineFault("gateway_pause", Traits{})
	// FaultGatewayOverlap runs another gateway on a new host until its end. The signer reads that one too, without a
	// cursor.
	FaultGatewayOverlap = TargetGateway.defineFault("gateway_overlap", Traits{})
)

// processFaultKinds maps a fault of the gateway to the same fault of any process.
var processFaultKinds = map[FaultKind]FaultKind{
	FaultGatewayKill: FaultKill, FaultGatewayTerminate: FaultTerminate, FaultGatewayPause: FaultPause,
}

// NeedsReplicas reports whether the kind applies only to a scenario with replicas.
func (k FaultKind) NeedsReplicas() bool {
	return k.GetTargetClass() == TargetLink || k.GetTargetClass() == TargetGateway
}

// IsReplica reports whether Operators[index] is a replica.
func (p *Plan) IsReplica(index int) bool { return p.Scenario.Replicas.Enabled && index < ReplicaCount }

// getNodeCount returns the length of Plan.Operators.
func (s *Scenario) getNodeCount() int {
	if s.Replicas.Enabled {
		return MaxNodeCount
	}
	return s.Topology.getProcessCount()
}

func (s *Scenario) validateReplicas() error {
	config, operatorCount := s.Replicas, s.Topology.getProcessCount()
	errs := []error{
		bounds.CheckCondition(!config.Enabled || operatorCount == SeatCount,
			"topology.operator_count is %d, expected %d with replicas.enabled", operatorCount, SeatCount),
		bounds.CheckCondition(config.Enabled || len(config.GatewayErrors)+len(config.Subscribers) == 0,
			"replicas.gateway_errors and replicas.subscribers require replicas.enabled"),
		validateSubscriberGroups("replicas.subscribers", config.Subscribers),
	}
	for index, clockError := range config.GatewayErrors {
		key := fmt.Sprintf("replicas.gateway_errors[%d]", index)
		errs = append(errs, bounds.CheckRange(key, clockError, -s.Clocks.MaxError, s.Clocks.MaxError))
	}
	return errors.Join(errs...)
}

// addReplicas inserts two copies of the first operator after it. Replica 0 keeps the operator's seats.
func (p *Plan) addReplicas() {
	topology := p.Scenario.Topology
	p.Operators = slices.Insert(p.Operators, 1, p.Operators[0], p.Operators[0])
	for index := range p.Operators {
		operator := &p.Operators[index]
		operator.Name = fmt.Sprintf("operator-%d", index)
		operator.Upstreams = p.Scenario.Upstreams.selectUpstreams(index)
		if index < ReplicaCount {
			operator.Name = fmt.Sprintf("replica-%d", index)
			operator.Machine = index * topology.SiteCount % topology.MachineCount
		}
	}
	for index := range p.Clusters {
		cluster := &p.Clusters[index]
		for seat, operator := range cluster.Operators {
			if operator > 0 {
				cluster.Operators[seat] = operator + ReplicaCount - 1
			}
		}
		cluster.Nodes = slices.Concat(cluster.Operators[:], []int{1, 2})
	}
}

// findSecondReplica returns the replica whose clock reaches a due time second, and so completes the vote.
func (p *Plan) findSecondReplica(instant time.Duration) int {
	return slices.SortedStableFunc(slices.Values([]int{0, 1, 2}), func(a, b int) int {
		return cmp.Compare(p.GetClockError(a, instant), p.GetClockError(b, instant))
	})[1]
}

// expandGateways returns the value of Plan.Gateways.
func (p *Plan) expandGateways(random *rand.Rand) *Plan {
	scenario := *p.Scenario
	scenario.TimeServers, scenario.Replicas = nil, ReplicaConfig{}
	scenario.Faults, scenario.RandomFaults = nil, nil
	scenario.Queries.Rate /= SeatCount
	gateways := &Plan{Scenario: &scenario, RequestBound: p.RequestBound, Upstreams: p.Upstreams}
	addGateway := func() []int {
		index, gateway := len(gateways.Operators), p.Operators[0]
		gateway.Name, gateway.Replicas, gateway.clockFaults = fmt.Sprintf("gateway-%d", index), []int{0, 1, 2}, nil
		gateway.Clock = p.drawClock(random, p.Scenario.Replicas.GatewayErrors, index)
		gateways.Operators = append(gateways.Operators, gateway)
		gateways.Subscribers = append(gateways.Subscribers, Subscriber{
			Name: fmt.Sprintf("signer-%d", index), Operator: index, Cluster: AllClusters, Primary: true,
			Behavior: BehaviorNormal, StartsLive: index > 0,
		})
		return []int{index}
	}
	first := addGateway()
	for _, fault := range p.ListFaults(TargetGateway, 0) {
		if fault.Kind != FaultGatewayOverlap {
			gateways.addFault(Fault{Kind: processFaultKinds[fault.Kind], Start: fault.Start, End: fault.End, Targets: first})
			continue
		}
		added, never := addGateway(), scenario.GetEndTime()+permanentFaultMargin
		gateways.addFault(Fault{Kind: FaultKill, End: fault.Start, Targets: added})
		gateways.addFault(Fault{Kind: FaultTerminate, Start: fault.End, End: never, Targets: added})
	}
	sortFaults(gateways.Faults)
	nodes := make([]int, len(gateways.Operators))
	for index := range nodes {
		nodes[index] = index
	}
	// The first gateway has every seat, so that it gets every query and every subscriber of a group.
	for _, cluster := range p.Clusters {
		cluster.Operators, cluster.Nodes = [SeatCount]int{}, nodes
		gateways.Clusters = append(gateways.Clusters, cluster)
	}
	gateways.addSubscriberGroups(random, p.Scenario.Replicas.Subscribers)
	return gateways
}
