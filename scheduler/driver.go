package scheduler

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/actor"
	"bifrost.internal/dutyd/internal/beaconapi"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/clock/host"
	"bifrost.internal/dutyd/internal/clock/timesource"
	"bifrost.internal/dutyd/internal/core"
	"bifrost.internal/dutyd/internal/core/firing"
	"bifrost.internal/dutyd/internal/exchange"
)

const (
	// joinTimeout bounds the wait for goroutines that cancellation cannot interrupt.
	joinTimeout = 70 * time.Millisecond
	// stateSaveTimeout is the part of joinTimeout after which the write of a large list or set fails. The next start
	// reads or fetches those again.
	stateSaveTimeout = 15 * time.Millisecond
)

// driver implements actor.Driver with goroutines. The goroutine of Run steps the actor, and blocks only while it
// waits for an input.
type driver struct {
	*Scheduler
	ctx   context.Context
	timer *host.Timer

	workers      sync.WaitGroup
	queues       [actor.QueueCount]chan actor.Task
	stopLogQueue func()
	// pool is the one in use. Scheduler.upstreams is the first, and owns the HTTP client.
	pool          atomic.Pointer[upstreamPool]
	cancelRequest map[uint64]context.CancelFunc
	cancelStream  map[int]context.CancelFunc
	relayedHead   duty.Block
	// payloads belongs to the goroutine of reportObservations.
	payloads *payloadStreams
}

func runDriver(ctx context.Context, s *Scheduler) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timer, err := s.clock.NewTimer()
	if err != nil {
		return err
	}
	defer timer.Close()
	d := &driver{
		Scheduler: s, ctx: ctx, timer: timer, payloads: &payloadStreams{},
		cancelRequest: map[uint64]context.CancelFunc{}, cancelStream: map[int]context.CancelFunc{},
	}
	d.pool.Store(s.upstreams)
	d.stopLogQueue = s.logQueue.Start()
	for queue := range d.queues {
		d.queues[queue] = make(chan actor.Task, actor.MaxQueueLength)
		d.workers.Go(func() { d.runTasks(d.queues[queue]) })
	}
	if err = d.startActor(); err == nil {
		close(s.started)
		d.workers.Go(d.reportObservations)
		d.workers.Go(d.loadSignatures)
		d.workers.Go(func() {
			timesource.Run(ctx, s.timeSources, s.clock, func(measurement clock.Measurement) { d.sendInput(measurement) })
		})
		err = d.processInputs()
		cancel()
		s.actor.Stop()
	} else if errors.Is(err, ctx.Err()) {
		err = nil
	}
	cancel()
	d.joinWorkers()
	s.upstreams.closeConnections()
	return err
}

// startActor opens the store on a worker, so that a cancellation does not wait for a large list to be parsed.
func (d *driver) startActor() error {
	opened := make(chan error)
	d.workers.Go(func() {
		err := d.actor.Open(d.ctx)
		select {
		case opened <- err:
		case <-d.ctx.Done():
			if err == nil {
				_ = d.actor.Close() // Nothing has been written.
			}
		}
	})
	select {
	case err := <-opened:
		if err != nil {
			return err
		}
		return d.actor.Start(d.ctx, d)
	case <-d.ctx.Done():
		return d.ctx.Err()
	}
}

func (d *driver) processInputs() error {
	for input := d.receiveInput(); d.ctx.Err() == nil; input = d.receiveInput() {
		switch received := input.(type) {
		case *upstreamPool:
			input = d.replacePool(received)
		case upstreamInput:
			if input = received.input; received.pool != d.pool.Load() {
				continue
			}
		}
		if response, ok := input.(exchange.Response); ok {
			d.CancelRequest(response.RequestID)
		}
		if err := d.actor.Step(input); err != nil {
			return err
		}
	}
	return nil
}

func (d *driver) receiveInput() core.Input {
	if input, ok := host.ReceiveInput(d.ctx, d.timer, d.inputs); ok {
		return input
	}
	return core.Wakeup{}
}

// sendInput passes input to the actor, unless that has stopped.
func (d *driver) sendInput(input core.Input) {
	select {
	case d.inputs <- input:
	case <-d.ctx.Done():
	}
}

func (d *driver) ArmTimer(delay time.Duration) { d.timer.Reset(delay) }

func (d *driver) RunTask(task actor.Task) { d.queues[task.Queue] <- task }

func (d *driver) runTasks(queue <-chan actor.Task) {
	for task := range queue {
		if input := task.Run(); input != nil {
			d.sendInput(input)
		}
	}
}

func (d *driver) ObserveStep(_ core.Input, effects *core.Effects) {
	if len(effects.Publish) > 0 {
		d.observations.addEvents(effects.Publish)
	}
	if !actor.IsFiringStep(effects) {
		status, fences := d.actor.GetStatus(), (*[]firing.FenceStatus)(nil)
		if !status.Store.FencedUntil.IsZero() {
			fences = new(d.actor.ListFences())
		}
		d.coverage.fences.Store(fences)
		d.coverage.earlier.Store(d.actor.GetEarlierAttestations(d.coverage.earlier.Load()))
		d.status.Store(&status)
		d.relayedHead = beaconapi.SelectHead(d.relayedHead, &status)
		d.upstreamView.Store(&upstreamView{d.pool.Load(), &status, d.actor.ListUpstreamDetails(), d.relayedHead})
		d.observations.wakeup.wakeWorker()
	}
}

func (d *driver) joinWorkers() {
	defer time.AfterFunc(stateSaveTimeout, d.cancelStateSave).Stop()
	for _, queue := range d.queues {
		close(queue)
	}
	joined := make(chan struct{})
	go func() {
		d.workers.Wait()
		d.stopLogQueue()
		close(joined)
	}()
	select {
	case <-joined:
	case <-time.After(joinTimeout):
	}
}
