// Package actor connects the state machine to its store and event log: it starts the machine from the stored state,
// executes its effects and replaces the validator list. It has no goroutine, timer or I/O of its own. A Driver
// supplies them, so the daemon and the deterministic simulation run the same code.
package actor

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core"
	"bifrost.internal/dutyd/internal/core/firing"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/eventlog"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/store"
)

// Config configures an Actor.
type Config struct {
	// Machine holds the machine's settings. Start adds the registry and everything that the store holds.
	Machine    core.Config
	Store      store.Options
	Validators []duty.Validator
	Clock      Clock
	// Logger can be nil. Only tasks use it, so a blocked handler never delays a step.
	Logger *slog.Logger
}

// Actor owns the state machine. GetSnapshot, GetLog and ReadClock are safe for concurrent use. One goroutine at a
// time calls the other methods.
type Actor struct {
	config   Config
	log      *eventlog.Log
	snapshot atomic.Pointer[Snapshot]
	reading  atomic.Pointer[clock.Reading]

	// Start sets these.
	ctx     context.Context
	driver  Driver
	store   *store.Store
	machine *core.Machine

	encodeTaskCount atomic.Int32
	reloads         []Reload
	listRecord      listRecord
	lookupCache     lookupCache
	clockRecord     clockRecord
}

// New validates the validator list and returns an actor that answers queries as unresolved.
func New(config Config) (*Actor, error) {
	validators := config.Validators
	config.Validators, config.Logger = nil, cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	a := &Actor{config: config}
	a.log = eventlog.New(a.ReadClock)
	a.reading.Store(new(clock.NewEstimator(clock.Config{MaxDrift: config.Machine.MaxDrift}).Read(config.Clock.Now())))
	registry, err := dutyset.NewRegistry(validators)
	if err != nil {
		return nil, fmt.Errorf("validators: %w", err)
	}
	a.listRecord.listed = dutyset.NewListDigest(validators)
	a.publishSnapshot(core.NewSnapshot(registry))
	return a, nil
}

// Start opens the store and takes the machine's first step. Cancelling ctx interrupts it and all tasks. After a nil
// result the caller must call Stop.
func (a *Actor) Start(ctx context.Context, driver Driver) (err error) {
	a.ctx, a.driver = ctx, driver
	if a.store, err = store.Open(ctx, a.config.Store); err != nil {
		return fmt.Errorf("open store: %w", err)
	}
	addedFence, err := a.loadListRecord()
	if err != nil {
		return cmp.Or(a.store.Close(), err)
	}
	a.loadLookupCache()
	config := a.config.Machine
	config.Registry, config.ClockRecord = a.GetSnapshot().Registry, a.store.ReadClockRecord()
	config.Start.Chain, config.Firing.HistoryLoss = a.store.GetChain(), a.store.GetHistoryLoss()
	a.machine = core.New(config)
	return a.stepMachine(core.ReplaceValidators{Registry: config.Registry, Change: firing.ListChange{Added: addedFence}})
}

// Step applies an input of the machine, a Reload or the result of a task. An error is fatal: the caller calls Stop.
func (a *Actor) Step(input core.Input) error {
	switch input := input.(type) {
	case Reload:
		a.enqueueReload(input)
		return nil
	case continuation:
		return input()
	default:
		return a.stepMachine(input)
	}
}

// Stop ends all subscriptions and the machine. Its last task, on CommitQueue, closes the store, so the data
// directory stays locked for as long as a sync can still complete. The results of all remaining tasks are discarded.
func (a *Actor) Stop() {
	a.log.Close()
	_ = a.stepMachine(core.Cancel{}) // A cancelled machine reports no error.
	a.runTask(CommitQueue, func() continuation {
		if err := a.store.Close(); err != nil {
			a.config.Logger.Warn("close store", "error", err)
		}
		return nil
	})
}

// GetStatus describes the machine and the store as of the last step.
func (a *Actor) GetStatus() duty.NodeStatus {
	status := a.machine.GetStatus()
	a.store.FillStatus(&status.Store)
	return status
}

// CheckInvariants returns an error if the last step has left the machine in an invalid state.
func (a *Actor) CheckInvariants() error { return a.machine.CheckInvariants() }

// GetLog returns the event log.
func (a *Actor) GetLog() *eventlog.Log { return a.log }

// ReadClock extrapolates the last step's reading to the present.
func (a *Actor) ReadClock() clock.Reading {
	last := a.reading.Load() // The reading must be loaded first, so that it precedes the sample.
	return last.Advance(a.config.Clock.Now())
}

// IsFiringStep reports whether a step commits or publishes duties. The store's next result follows such a step at
// once, so work that can wait for that result does not delay the firing.
func IsFiringStep(effects *core.Effects) bool {
	return effects.Store != nil && (len(effects.Publish) > 0 || effects.Store.Kind == record.CommitRecords && len(effects.Store.Commit.Records) > 0)
}
