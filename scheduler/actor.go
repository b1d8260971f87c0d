package scheduler

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/clock/host"
	"bifrost.internal/dutyd/internal/clock/timesource"
	"bifrost.internal/dutyd/internal/core"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/exchange"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/store"
)

// joinTimeout bounds the wait for goroutines that cancellation cannot interrupt.
const joinTimeout = 70 * time.Millisecond

// actor is the one goroutine that owns the state machine. It feeds it inputs and hands each effect to a worker.
// It blocks only while it waits for an input.
type actor struct {
	*Scheduler
	ctx     context.Context
	machine *core.Machine
	timer   *host.Timer
	store   *store.Store
	inputs  chan core.Input

	workers         sync.WaitGroup
	storeOperations chan *record.Operation
	rowsToEncode    chan *record.Rows
	observations    observationQueue
	cancelRequest   map[uint64]context.CancelFunc
	cancelStream    map[int]context.CancelFunc

	registriesToCache chan registryChange
	offeredRegistry   *dutyset.Registry
	clockUpdates      wakeupChannel
}

func runActor(ctx context.Context, s *Scheduler) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timer, err := s.clock.NewTimer()
	if err != nil {
		return err
	}
	defer timer.Close()
	openStore, err := store.Open(ctx, store.Options{DataDir: s.config.DataDir, RuntimeDir: s.config.RuntimeDir, TrustStore: s.config.TrustStore, Faults: s.faults})
	if err != nil {
		return fmt.Errorf("open store: %w", err)
	}
	addedFence, err := s.loadListRecord(ctx, openStore)
	if err != nil { // Cancelled.
		return openStore.Close()
	}
	cacheErr := s.loadLookupCache(ctx, openStore.GetChain())
	a := &actor{
		Scheduler: s, ctx: ctx, machine: s.newMachine(openStore), timer: timer, store: openStore,
		inputs:          make(chan core.Input),
		storeOperations: make(chan *record.Operation, 2), // The operation in flight, and the one that Cancel adds.
		rowsToEncode:    make(chan *record.Rows, encodeQueueLength),
		observations:    newObservationQueue(),
		cancelRequest:   map[uint64]context.CancelFunc{},
		cancelStream:    map[int]context.CancelFunc{},

		registriesToCache: make(chan registryChange, 1),
		offeredRegistry:   s.snapshot.Load().Registry,
		clockUpdates:      newWakeupChannel(),
	}
	a.workers.Go(a.runStoreOperations)
	a.workers.Go(a.encodeRows)
	a.workers.Go(a.maintainClockRecord)
	a.workers.Go(a.reportObservations)
	a.workers.Go(func() { a.maintainLookupCache(cacheErr) })
	a.workers.Go(func() {
		timesource.Run(ctx, s.timeSources, s.clock, func(measurement clock.Measurement) { a.sendInput(measurement) })
	})

	if err = a.processInput(core.ReplaceValidators{Registry: s.snapshot.Load().Registry, Added: addedFence}); err == nil {
		a.workers.Go(a.maintainListRecord)
		err = a.processInputs()
	}
	cancel()
	s.log.Close()
	a.applyEffects(a.machine.Step(s.clock.Now(), core.Cancel{}))
	close(a.storeOperations)
	close(a.clockUpdates)
	a.joinWorkers()
	s.upstreams.closeConnections()
	return err
}

func (s *Scheduler) newMachine(openStore *store.Store) *core.Machine {
	config := core.Config{
		UpstreamNames: s.upstreams.names, MaxDrift: s.config.MaxDrift, DutyOffsets: s.config.DutyOffsets, Retention: s.config.Retention,
		Registry: s.snapshot.Load().Registry, StoreChain: openStore.GetChain(), HistoryLoss: openStore.GetHistoryLoss(), Seed: rand.Uint64(),
		ClockHistory: s.loadClockHistory(openStore),
	}
	for _, source := range s.timeSources {
		config.TimeSourceNames = append(config.TimeSourceNames, source.GetName())
	}
	return core.New(config)
}

func (a *actor) processInputs() error {
	for input := a.receiveInput(); a.ctx.Err() == nil; input = a.receiveInput() {
		if err := a.processInput(input); err != nil {
			return err
		}
	}
	return nil
}

func (a *actor) receiveInput() core.Input {
	select {
	case input := <-a.inputs:
		return input
	case update := <-a.validatorUpdates:
		return update
	case <-a.timer.GetWakeupChannel():
	case <-a.ctx.Done():
	}
	return core.Wakeup{}
}

func (a *actor) processInput(input core.Input) error {
	switch received := input.(type) {
	case exchange.Response:
		a.endRequest(received.RequestID)
	case validatorUpdate:
		isCurrent := received.base == a.snapshot.Load().Registry
		defer func() { received.isApplied <- isCurrent }()
		if !isCurrent {
			return nil
		}
		input = received.input
	}
	effects := a.machine.Step(a.clock.Now(), input)
	a.applyEffects(effects)
	return effects.Fatal
}

func (a *actor) applyEffects(effects *core.Effects) {
	a.reading.Store(new(effects.Reading))
	if snapshot := effects.Snapshot; snapshot != nil {
		if snapshot.Spec != nil && a.snapshot.Load().Spec == nil {
			a.log.Start(snapshot.Spec, a.store)
		}
		a.publishSnapshot(snapshot)
	}
	if len(effects.Publish) > 0 {
		a.log.Publish(effects.Publish)
		a.observations.addEvents(effects.Publish)
	}
	if effects.Store != nil {
		a.storeOperations <- effects.Store
	}
	a.requestEncoding(effects.Prepare)
	a.applyUpstreamEffects(effects)
	// A step that commits or publishes duties is on the firing path, and the store's next result follows it at once.
	if isFiring := effects.Store != nil && (len(effects.Publish) > 0 || len(effects.Store.Commit.Records) > 0); !isFiring {
		status := a.machine.GetStatus()
		status.Store.SizeBytes = a.store.GetSize()
		a.status.Store(&status)
		a.observations.wakeup.wakeWorker()
		a.clockUpdates.wakeWorker()
		if status.Ready {
			a.offerRegistry()
		}
	}
	a.timer.Reset(effects.WakeAfter - (a.clock.Now().Monotonic - effects.Reading.Monotonic))
}

// sendInput hands input to the actor, unless that has stopped.
func (a *actor) sendInput(input core.Input) {
	select {
	case a.inputs <- input:
	case <-a.ctx.Done():
	}
}

func (a *actor) joinWorkers() {
	joined := make(chan struct{})
	go func() {
		a.workers.Wait()
		close(joined)
	}()
	select {
	case <-joined:
	case <-time.After(joinTimeout):
	}
}
