package gateway

import (
	"context"
	"errors"
	"sync"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock/host"
	"bifrost.internal/dutyd/internal/replicas"
)

// joinTimeout bounds the wait for a goroutine that is blocked in the host's log handler.
const joinTimeout = 70 * time.Millisecond

// Run reads the replicas until ctx is cancelled, and then returns nil within 100 ms. It can be called once. It joins
// its goroutines, except one that is blocked in the host's log handler, or is merging a large list or explanation.
func (g *Gateway) Run(ctx context.Context) error {
	if g.hasStarted.Swap(true) {
		return errors.New("gateway has already been run; create another with New")
	}
	var workers sync.WaitGroup
	defer g.joinWorkers(&workers, g.logQueue.Start())
	unregister, err := g.telemetry.Register(g.config.Registerer)
	if err != nil {
		return err
	}
	defer unregister()
	timer, err := g.clock.NewTimer()
	if err != nil {
		return err
	}
	defer timer.Close()
	g.log.StopOn(ctx.Done())
	for _, target := range g.replicas {
		workers.Go(func() { g.pollStatus(target) })
		workers.Go(func() { g.followStream(target) })
		for _, queries := range target.pipelines {
			workers.Go(func() { queries.Run(g.lifetime) })
		}
	}
	for {
		input, _ := host.ReceiveInput(ctx, timer, g.inputs)
		if ctx.Err() != nil {
			return nil
		}
		if wakeAt := g.stepMachine(input); !wakeAt.IsZero() {
			timer.Reset(wakeAt.Sub(g.clock.Now().Wall))
		}
	}
}

func (g *Gateway) stepMachine(input replicas.Input) (wakeAt time.Time) {
	now := g.clock.Now()
	_, wasChainKnown := g.machine.GetStreamOptions()
	effects := g.machine.Step(now, input)
	g.clocks.Store(new(g.machine.GetClocks()))
	g.publishLiveSlot(g.machine.GetLiveSlot()) // A subscriber that Apply wakes can start a rebuild.
	effects.Apply(g.log, g.rebuildSlot)
	status := g.machine.GetStatus(now)
	g.status.Store(&status)
	options, _ := g.machine.GetStreamOptions()
	g.streamOptions.Store(&options)
	if effects.HasRegainedReplica {
		close(*g.replicaRegained.Swap(new(make(chan struct{}))))
	}
	if effects.Chain != nil && !wasChainKnown {
		close(g.chainKnown)
	}
	for _, published := range effects.Publish {
		published.Header.ClockEarliest = status.Clock.Earliest
		published.Header.ClockLatest = status.Clock.Latest
		switch published.Header.Status {
		case duty.Expired: // No subscriber of this process can act on it.
			published.Header.Status = duty.Missed
			published.Header.Reason = duty.ReasonDeadline
		case duty.Fired:
			published.Lag = now.Wall.Sub(published.Header.DueAt)
		}
		g.telemetry.ObserveEvent(published)
	}
	if _, isPoll := input.(replicas.StatusReport); isPoll {
		g.unableReplicas.Store(new(g.machine.ListUnableReplicas()))
		g.telemetry.ObserveGatewayStatus(status)
	}
	return effects.WakeAt
}

// sendInput passes input to the machine, unless Run has stopped.
func (g *Gateway) sendInput(input replicas.Input) {
	select {
	case g.inputs <- input:
	case <-g.lifetime.Done():
	}
}

// sleep returns early once Run stops.
func (g *Gateway) sleep(duration time.Duration) {
	select {
	case <-time.After(duration):
	case <-g.lifetime.Done():
	}
}

func (g *Gateway) joinWorkers(workers *sync.WaitGroup, stopLogQueue func()) {
	g.requestMutex.Lock()
	g.stop()
	g.requestMutex.Unlock()
	g.log.Close()
	joined := make(chan struct{})
	go func() {
		defer close(joined)
		workers.Wait()
		g.requests.Wait()
		g.voteHTTPClient.CloseIdleConnections()
		g.queryHTTPClient.CloseIdleConnections()
		g.setHTTPClient.CloseIdleConnections()
		stopLogQueue()
	}()
	select {
	case <-joined:
	case <-time.After(joinTimeout):
	}
}
