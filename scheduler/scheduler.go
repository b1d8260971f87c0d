// Package scheduler fires the duties of Ethereum validators inside their slots, durably and at most once.
//
// Call [InitStore] before the first start only. Then create a [Scheduler] with [New], [Scheduler.Subscribe] to its
// events and call [Scheduler.Run]. Act on a duty event only if its status is [duty.Fired], and only before its
// deadline. Queries and subscribers never wait for the scheduler and never delay it.
package scheduler

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/clock/host"
	"bifrost.internal/dutyd/internal/clock/timesource"
	"bifrost.internal/dutyd/internal/core"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/eventlog"
	"bifrost.internal/dutyd/internal/fault"
	"bifrost.internal/dutyd/internal/store"
	"bifrost.internal/dutyd/internal/telemetry"
)

// Scheduler is one operator's duty scheduler. Its methods are safe for concurrent use.
type Scheduler struct {
	config      Config
	faults      *fault.Injector
	clock       *host.Clock
	timeSources []timesource.Source
	upstreams   *upstreamPool
	log         *eventlog.Log
	telemetry   *telemetry.Telemetry

	// Once Run has started, only the actor stores these.
	snapshot atomic.Pointer[sharedSnapshot]
	reading  atomic.Pointer[clock.Reading]
	status   atomic.Pointer[duty.NodeStatus]

	listRecorder listRecorder

	// mutex serializes SetValidators with itself and with the start of Run.
	mutex            sync.Mutex
	hasStarted       bool
	validatorUpdates chan validatorUpdate
	stopped          chan struct{}
}

// InitStore creates an empty store and declares a first start, which has no history to lose. It uses only DataDir
// and RuntimeDir, and refuses a directory that has a store or a rollback marker. Without it, the first Run treats
// the directory as a lost disk and fires no attestation until the next epoch.
func InitStore(config Config) error {
	return store.Init(store.Options{DataDir: config.applyDefaults().DataDir, RuntimeDir: config.RuntimeDir, ClockRecord: newInitialClockRecord()})
}

// New validates config and returns a scheduler. It starts no goroutine and does not open the store.
func New(config Config) (*Scheduler, error) {
	config = config.applyDefaults()
	if err := config.validate(); err != nil {
		return nil, err
	}
	registry, err := dutyset.NewRegistry(config.Validators)
	if err != nil {
		return nil, fmt.Errorf("validators: %w", err)
	}
	digest := dutyset.NewListDigest(config.Validators)
	config.Validators = nil
	s := &Scheduler{config: config, validatorUpdates: make(chan validatorUpdate), stopped: make(chan struct{})}
	if s.upstreams, err = newUpstreamPool(config); err != nil {
		return nil, err
	}
	if s.timeSources, err = timesource.Parse(config.TimeSources); err != nil {
		return nil, fmt.Errorf("time-sources: %w", err)
	}
	if s.faults, err = fault.Load(config.FaultFile); err != nil {
		return nil, fmt.Errorf("fault-file: %w", err)
	}
	s.clock, s.log = host.New(s.faults), eventlog.New(s.readClock)
	s.reading.Store(new(clock.NewEstimator(clock.Config{MaxDrift: config.MaxDrift}).Read(s.clock.Now())))
	s.status.Store(&duty.NodeStatus{NotReadyReasons: []string{"starting: the scheduler is not running yet"}})
	s.listRecorder.listed = digest
	s.publishSnapshot(core.NewSnapshot(registry))
	if s.telemetry, err = telemetry.New(config.Logger, config.Registerer, s.GetStatus); err != nil {
		return nil, err
	}
	return s, nil
}

// Run schedules duties until ctx is cancelled, and then returns nil. It returns an error if the store cannot be
// opened or the configuration cannot work on the upstreams' chain. It can be called once.
//
// Run joins its goroutines before it returns. The exception is a goroutine that is blocked in the kernel's fsync or
// in the host's log handler: Run returns within 100 ms regardless, and that goroutine delivers nothing.
func (s *Scheduler) Run(ctx context.Context) error {
	s.mutex.Lock()
	hadStarted := s.hasStarted
	s.hasStarted = true
	s.mutex.Unlock()
	if hadStarted {
		return errors.New("scheduler has already been run; create another with New")
	}
	defer s.telemetry.Close()
	defer close(s.stopped)
	defer s.log.Close()
	s.log.StopOn(ctx.Done())
	return runActor(ctx, s)
}

// ReloadFaults reads Config.FaultFile again. After an error the previous faults stay in effect.
func (s *Scheduler) ReloadFaults() error {
	if s.faults == nil {
		return errors.New("fault-file is not set")
	}
	return s.faults.Reload()
}

// readClock extrapolates the actor's last reading to the present.
func (s *Scheduler) readClock() clock.Reading {
	last := s.reading.Load() // The reading must be loaded first, so that it precedes the sample.
	return last.Advance(s.clock.Now())
}
