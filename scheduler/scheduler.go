// Package scheduler fires the duties of Ethereum validators inside their slots, durably and at most once.
//
// Call [InitStore] before the first start only. Then create a [Scheduler] with [New], [Scheduler.Subscribe] to its
// events and call [Scheduler.Run]. Act on a duty event only if its status is [duty.Fired], and start only before its
// deadline. Queries and subscribers never wait for the scheduler and never block it.
package scheduler

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/actor"
	"bifrost.internal/dutyd/internal/beaconapi"
	"bifrost.internal/dutyd/internal/clock/host"
	"bifrost.internal/dutyd/internal/clock/timesource"
	"bifrost.internal/dutyd/internal/core"
	"bifrost.internal/dutyd/internal/core/identity"
	"bifrost.internal/dutyd/internal/eventlog"
	"bifrost.internal/dutyd/internal/explain"
	"bifrost.internal/dutyd/internal/fault"
	"bifrost.internal/dutyd/internal/inclusion"
	"bifrost.internal/dutyd/internal/store"
	"bifrost.internal/dutyd/internal/telemetry"
)

// Scheduler is one operator's duty scheduler. Its methods are safe for concurrent use.
type Scheduler struct {
	config       Config
	faults       *fault.Injector
	clock        *host.Clock
	timeSources  []timesource.Source
	upstreams    *upstreamPool
	log          *eventlog.Log
	telemetry    *telemetry.Telemetry
	logQueue     *telemetry.LogQueue
	observations *observationQueue
	// These serve Explain.
	heads        inclusion.HeadHistory
	chainFetcher beaconapi.ChainFetcher
	inclusion    *inclusion.Reader
	explainWork  explain.Queue

	actor *actor.Actor
	// status is stored by the goroutine that steps the actor.
	status atomic.Pointer[duty.NodeStatus]
	// upstreamView is stored with status, and viewChange follows it off the actor.
	upstreamView atomic.Pointer[upstreamView]
	viewChange   changeSignal
	// beaconClients is shared by all handlers of the Beacon API.
	beaconClients *beaconapi.ClientTable
	// hasGate is true once one of those handlers has the gate.
	hasGate atomic.Bool
	// lifetime ends with the context of Run, or with its return.
	lifetime    context.Context
	endLifetime context.CancelFunc
	coverage    coverageCache
	// pacedContext is lifetime with the gate YieldToFirings, and stateContext is store.Options.StateContext.
	pacedContext, stateContext context.Context
	cancelStateSave            context.CancelFunc

	handovers handoverState
	// loadMutex keeps an earlier result of Config.LoadValidators from replacing a later one.
	loadMutex sync.Mutex
	// mutex serializes SetValidators with itself and with the start of Run.
	mutex      sync.Mutex
	hasStarted bool
	inputs     chan core.Input
	started    chan struct{}
	stopped    chan struct{}
}

// InitStore creates an empty store and declares a first start, which has no history to lose. It uses only DataDir
// and RuntimeDir, and refuses a directory that has a store or a rollback marker. Without it, or if it is two slots
// old, the first Run fires no attestation until the next epoch.
func InitStore(config Config) error {
	return actor.InitStore(store.Options{DataDir: config.applyDefaults().DataDir, RuntimeDir: config.RuntimeDir},
		host.New(nil))
}

// New validates config and returns a scheduler. It starts no goroutine, does not open the store and registers no
// metric, so a scheduler that is never run needs no cleanup.
func New(config Config) (*Scheduler, error) {
	config = config.applyDefaults()
	if err := config.validate(); err != nil {
		return nil, err
	}
	logQueue, logger := telemetry.NewLogQueue(config.Logger)
	config.Logger = logger
	s := &Scheduler{
		config: config, logQueue: logQueue, observations: newObservationQueue(), inputs: make(chan core.Input),
		started: make(chan struct{}), stopped: make(chan struct{}),
	}
	s.handovers.releaseSemaphore = make(chan struct{}, 1)
	s.handovers.acceptedIndices = map[duty.PublicKey]duty.ValidatorIndex{}
	var err error
	s.upstreams, err = newUpstreamPool(config)
	if err != nil {
		return nil, err
	}
	s.timeSources, err = timesource.Parse(config.TimeSources)
	if err != nil {
		return nil, fmt.Errorf("time-sources: %w", err)
	}
	s.faults, err = fault.Load(config.FaultFile)
	if err != nil {
		return nil, fmt.Errorf("fault-file: %w", err)
	}
	network, err := identity.ParseNetwork(config.Network)
	if err != nil {
		return nil, err
	}
	s.clock = host.New(s.faults)
	s.beaconClients = beaconapi.NewClientTable()
	s.lifetime, s.endLifetime = context.WithCancel(context.Background())
	s.initPacing()
	s.actor, err = actor.New(s.newActorConfig(network))
	if err != nil {
		return nil, err
	}
	s.log, s.config.Validators = s.actor.GetLog(), nil
	s.status.Store(&duty.NodeStatus{NotReadyReasons: []string{"starting: the scheduler is not running yet"}})
	s.chainFetcher = beaconapi.NewChainFetcher(beaconapi.Options{
		Node: beaconAPINode{s}, Logger: config.Logger, Transport: s.getHostTransport(),
	})
	s.explainWork = explain.NewQueue(s.log)
	s.inclusion = inclusion.NewReader(s.chainFetcher.FetchTarget, &s.heads, s.explainWork.RunTask, config.Logger)
	s.telemetry = telemetry.New(config.Logger, s.GetStatus)
	return s, nil
}

// Run schedules duties until ctx is cancelled, and then returns nil. It returns an error if the store cannot be
// opened or the configuration cannot work on the upstreams' chain. It can be called once.
//
// Run joins its goroutines before it returns. The exception is a goroutine that is blocked in the kernel's fsync or
// in the host's log handler, or that loads a validator list: Run returns within 100 ms regardless, and that goroutine
// delivers nothing. Only a blocked write or sync keeps the data directory locked after the return.
func (s *Scheduler) Run(ctx context.Context) error {
	s.mutex.Lock()
	hadStarted := s.hasStarted
	s.hasStarted = true
	s.mutex.Unlock()
	if hadStarted {
		return errors.New("scheduler has already been run; create another with New")
	}
	defer close(s.stopped)
	defer s.endLifetime()
	defer context.AfterFunc(ctx, s.endLifetime)()
	defer s.log.Close()
	unregister, err := s.telemetry.Register(s.config.Registerer)
	if err != nil {
		return err
	}
	defer unregister()
	s.log.StopOn(ctx.Done())
	return runDriver(ctx, s)
}

// Started returns a channel that is closed once Run has opened the store and loaded the validator list. It does not
// wait for an upstream, and stays open if Run fails before that.
func (s *Scheduler) Started() <-chan struct{} { return s.started }

// ReloadFaults reads Config.FaultFile again. After an error the previous faults stay in effect.
func (s *Scheduler) ReloadFaults() error {
	if s.faults == nil {
		return errors.New("fault-file is not set")
	}
	return s.faults.Reload()
}

func (s *Scheduler) newActorConfig(network identity.Chain) actor.Config {
	c := &s.config
	machine := core.Config{
		UpstreamNames: s.upstreams.names, Network: network, MaxDrift: c.MaxDrift, DutyOffsets: c.DutyOffsets,
		Retention: c.Retention, Seed: rand.Uint64(),
	}
	machine.Firing.CommitLead = c.CommitLead
	for _, source := range s.timeSources {
		machine.TimeSourceNames = append(machine.TimeSourceNames, source.GetName())
	}
	return actor.Config{
		Machine: machine, Validators: c.Validators, LoadValidators: c.LoadValidators, Clock: s.clock, Logger: c.Logger,
		Gate:                 s.YieldToFirings,
		ObserveEarlierEvents: s.observations.addEvents,
		ObserveUnknownSlots:  func(slotCount uint64) { s.telemetry.ObserveUnknownSlots(slotCount) },
		Store: store.Options{
			DataDir: c.DataDir, RuntimeDir: c.RuntimeDir, Faults: s.faults, StateContext: s.stateContext,
		},
	}
}
