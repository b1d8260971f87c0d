package plan

import (
	"fmt"
	"math/rand/v2"
	"slices"
)

// ReplicateOperators turns each of the plan's n operators into three replicas and a gateway. Replica r of operator i is
// Operators[r*n+i], on the r-th next machine of its site. The gateways take over the operators' subscribers and
// queries. A fault of an operator extends to every replica on its machine. The checker cannot verify the result.
func (p *Plan) ReplicateOperators() {
	random, topology := rand.New(rand.NewPCG(p.Scenario.Seed, 6)), p.Scenario.Topology
	gateways := &Plan{
		Scenario: new(*p.Scenario), RequestBound: p.RequestBound, Clusters: p.Clusters,
		Operators: slices.Clone(p.Operators), Upstreams: p.Upstreams, Subscribers: p.Subscribers,
	}
	operatorCount := len(p.Operators)
	p.Gateways, p.Operators, p.Subscribers, p.Scenario.Queries.Rate = gateways, nil, nil, 0
	for index := range ReplicaCount * operatorCount {
		gateway, rank := &gateways.Operators[index%operatorCount], index/operatorCount
		replica := *gateway
		replica.Name, replica.Replicas = fmt.Sprintf("%s-replica-%d", gateway.Name, rank), nil
		replica.Machine = (gateway.Machine + rank*topology.SiteCount) % topology.MachineCount
		replica.Clock = p.drawClock(random, p.Scenario.Clocks.OperatorErrors, index)
		replica.Upstreams, replica.clockFaults = p.Scenario.Upstreams.selectUpstreams(index+rank), nil
		p.Operators, gateway.Replicas = append(p.Operators, replica), append(gateway.Replicas, index)
		p.Subscribers = append(p.Subscribers, Subscriber{
			Name: replica.Name, Operator: index, Cluster: AllClusters, Primary: true, Behavior: BehaviorNormal,
		})
	}
	for index := range gateways.Operators {
		gateways.Operators[index].clockFaults = nil
	}
	for index := range p.Faults {
		if fault := &p.Faults[index]; fault.Kind.GetTargetClass() == TargetOperator {
			p.extendToMachines(fault)
		}
	}
}

// extendToMachines makes fault apply to every node that shares a machine with one of its targets.
func (p *Plan) extendToMachines(fault *Fault) {
	isAffected := map[int]bool{}
	for _, target := range fault.Targets {
		isAffected[p.Operators[target].Machine] = true
	}
	fault.Targets = nil
	for index := range p.Operators {
		if node := &p.Operators[index]; isAffected[node.Machine] {
			fault.Targets, node.clockFaults = append(fault.Targets, index), append(node.clockFaults, *fault)
		}
	}
}
