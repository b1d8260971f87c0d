package upstream

import (
	"context"
	"time"

	"bifrost.internal/dutyd/internal/sim/ntpserver"
	"bifrost.internal/dutyd/internal/sim/plan"
	"bifrost.internal/dutyd/internal/sim/runner/shard"
)

// RunTimeServer serves the plan's time server at index until ctx is cancelled.
func RunTimeServer(ctx context.Context, localShard *shard.Shard, index int) error {
	server, err := ntpserver.Start(ntpserver.Config{
		ListenAddress: localShard.Placement.TimeServers[index].Address.GetListenAddress(),
		Now:           localShard.Clock.GetTime,
		Seed:          localShard.Plan.Scenario.Seed + uint64(index),
		Behavior:      computeBehavior(localShard, index, localShard.StartedAt),
	})
	if err != nil {
		return err
	}
	defer server.Close()
	err = localShard.RunTransitions(ctx, plan.TargetTimeServer, index, func(transition shard.Transition) error {
		server.SetBehavior(computeBehavior(localShard, index, transition.At))
		return nil
	})
	<-ctx.Done()
	return err
}

func computeBehavior(localShard *shard.Shard, index int, sinceGenesis time.Duration) ntpserver.Behavior {
	config := localShard.Plan.GetTimeServer(index, sinceGenesis)
	return ntpserver.Behavior{Error: config.Error, RequestDelay: config.RequestDelay, ResponseDelay: config.ResponseDelay, LossProbability: config.LossProbability}
}
