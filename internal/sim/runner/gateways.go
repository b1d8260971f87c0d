package runner

import (
	"context"
	"slices"
	"sync"

	"bifrost.internal/dutyd/internal/sim/plan"
	"bifrost.internal/dutyd/internal/sim/runner/link"
	"bifrost.internal/dutyd/internal/sim/runner/operator"
	"bifrost.internal/dutyd/internal/sim/runner/shard"
	"bifrost.internal/dutyd/internal/sim/runner/workload"
)

// prepareGateways sets r.gateways and adds their supervisors, if this shard runs any.
func (r *runner) prepareGateways() {
	if r.Plan.Gateways == nil || !slices.Contains(r.Placement.Gateways.Observers, r.Address) {
		return
	}
	r.gateways = new(*r.Shard)
	r.gateways.Plan, r.gateways.Placement = r.Plan.Gateways, r.Placement.Gateways
	r.gateways.PreviousDaemonPath = r.DaemonPath
	for _, service := range r.Placement.Links {
		r.gateways.ReplicaURLs = append(r.gateways.ReplicaURLs, service.Address.GetURL())
	}
	for index, observer := range r.Placement.Gateways.Observers {
		if observer == r.Address {
			r.supervisors = append(r.supervisors, operator.NewSupervisor(r.gateways, index))
		}
	}
}

// startGatewayServices starts the gateways' clients, and a proxy for each link that has a fault.
func (r *runner) startGatewayServices(ctx context.Context, services *sync.WaitGroup) {
	services.Go(func() { workload.RunQueries(ctx, r.gateways) })
	observers := r.gateways.Placement.Observers
	for index, subscriber := range r.gateways.Plan.Subscribers {
		if observers[subscriber.Operator] == r.Address {
			services.Go(func() { workload.RunSubscriber(ctx, r.gateways, index) })
		}
	}
	for index, observer := range observers {
		if observer == r.Address {
			services.Go(func() { workload.PollReadiness(ctx, r.gateways, index) })
		}
	}
	for replica, service := range r.Placement.Links {
		if service != r.Placement.Operators[replica] && service.Shard == r.Address {
			services.Go(func() { r.runLink(ctx, replica) })
		}
	}
}

// runLink forwards the gateways' connections to a replica until ctx is cancelled.
func (r *runner) runLink(ctx context.Context, replica int) {
	proxy, err := link.Start(r.Placement.Links[replica].Address.GetListenAddress(),
		r.Placement.Operators[replica].Address.String())
	if r.AbortRun(err); err != nil {
		return
	}
	defer proxy.Close()
	r.RunTransitions(ctx, plan.TargetLink, replica, func(transition shard.Transition) error {
		faults := r.ListActiveFaults(plan.TargetLink, replica, transition.At)
		switch {
		case faults.HasKind(plan.FaultLinkDown):
			proxy.SetState(link.Down)
		case faults.HasKind(plan.FaultLinkStalled):
			proxy.SetState(link.Stalled)
		default:
			proxy.SetState(link.Up)
		}
		return nil
	})
	<-ctx.Done()
}
