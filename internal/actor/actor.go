// Package actor connects the state machine to its store and event log: it starts the machine from the stored state,
// executes its effects and replaces the validator list. It has no goroutine, timer or I/O of its own. A Driver
// supplies them, so the daemon and the deterministic simulation run the same code.
//
// Invariant: Step never waits for the disk, an upstream or a subscriber. Work that can block runs as a Task.
package actor

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core"
	"bifrost.internal/dutyd/internal/core/firing"
	"bifrost.internal/dutyd/internal/core/identity"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/eventlog"
	"bifrost.internal/dutyd/internal/pacing"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/store"
)

// Config configures an Actor.
type Config struct {
	// Machine holds the machine's settings. Start adds the registry and everything that the store holds.
	Machine    core.Config
	Store      store.Options
	Validators []duty.Validator
	// LoadValidators replaces Validators, unless it is nil. If the digest that it returns is storedDigest and not zero,
	// the stored list is used, and validators can be nil. Its error can wrap ErrListUnavailable.
	LoadValidators func(storedDigest [32]byte) (validators []duty.Validator, digest [32]byte, err error)
	Clock          Clock
	// Gate paces the building of validator lists. It can be nil.
	Gate pacing.Gate
	// ObserveEarlierEvents can be nil. A task passes it the duties that were missed or interrupted before the start.
	ObserveEarlierEvents func([]record.Record)
	// ObserveUnknownSlots can be nil. A task passes it the number of further such slots, whose duties are all unknown.
	ObserveUnknownSlots func(slotCount uint64)
	// Logger can be nil. Only tasks use it, so a blocked handler never delays a step.
	Logger *slog.Logger
}

// machine is a core.Machine. The tests of restarts replace it by one that has scripted duties and no upstreams.
type machine interface {
	Step(clock.Sample, core.Input) *core.Effects
	GetStatus() duty.NodeStatus
	GetFiringStatus() firing.Status
	GetEarlierAttestations(previous *firing.EarlierAttestations) *firing.EarlierAttestations
	ListUpstreamDetails() []core.UpstreamDetails
	GetVerifiedSet(dutyset.Endpoint, duty.Epoch) *dutyset.Set
	DescribeHandover(moved *dutyset.Registry, listsUnfenced bool) (firing.Handover, bool)
	CheckInvariants() error
}

// Actor owns the state machine. The queries, GetSnapshot, GetLog and ReadClock are safe for concurrent use. One
// goroutine at a time calls the other methods.
type Actor struct {
	config     Config
	newMachine func(core.Config) machine
	log        *eventlog.Log
	snapshot   atomic.Pointer[Snapshot]
	reading    atomic.Pointer[clock.Reading]
	// historyLoss is that of the last status without a revocation.
	historyLoss atomic.Pointer[firing.HistoryLoss]
	// stepDeadline is the clock.Instant after which the next step follows a pause. It is stored after the snapshot.
	stepDeadline atomic.Int64

	// storedListSummary is set before Open calls Config.LoadValidators.
	storedListSummary atomic.Pointer[storedListSummary]
	// isListLoaded is false until Config.LoadValidators or a Reload has given a list, or Open has found a stored one.
	isListLoaded atomic.Bool
	// isListUnconfirmed is firing.ListChange.IsUnconfirmed of the list in use.
	isListUnconfirmed atomic.Bool
	// isReleasedListed is true if the last poll or the start has omitted a released validator of its list.
	isReleasedListed atomic.Bool
	initialRemovals  initialRemovals

	// Open sets these.
	ctx         context.Context
	store       *store.Store
	machine     machine
	firstChange firing.ListChange
	// preloadedHistory is nil from the first history request on.
	preloadedHistory *preloadedHistory

	driver   Driver
	archive  archive
	coverage coverageState
	gap      gapState
	// publishedID is the ID of the last published event.
	publishedID duty.EventID
	// logChain and logSlotSchedule determine the event log's slot times. updateLogChain applies a change of either.
	logChain        identity.Chain
	logSlotSchedule duty.SlotSchedule
	// hasStoredList is false until the first list of an initialized store is committed.
	hasStoredList     atomic.Bool
	reloads           []Reload
	uncommittedReload *uncommittedReload
	deferredInstall   continuation
	releases          releaseState
	released          releasedNames
	// committedGeneration is the generation of the validator list that the last commit references.
	committedGeneration uint64
	stateWriter         stateWriter
	writtenClockRecord  clock.Record
	optionalTaskCounts  [QueueCount]atomic.Int32

	maintenanceErrorLog, markerErrorLog, clockErrorLog, releasedErrorLog errorLog
}

// InitStore creates an empty store and declares a first start at the present time.
func InitStore(options store.Options, hostClock Clock) error {
	options.InitUptime = time.Duration(hostClock.Now().Counter)
	return store.Init(options)
}

// New validates the validator list and returns an actor that answers queries as unresolved.
func New(config Config) (*Actor, error) {
	config.Validators, config.Logger = slices.Clone(config.Validators), cmp.Or(config.Logger,
		slog.New(slog.DiscardHandler))
	if config.ObserveEarlierEvents == nil {
		config.ObserveEarlierEvents = func([]record.Record) {}
	}
	if config.Gate == nil {
		config.Gate = func(context.Context) {}
	}
	if config.ObserveUnknownSlots == nil {
		config.ObserveUnknownSlots = func(uint64) {}
	}
	a := &Actor{config: config, newMachine: func(config core.Config) machine { return core.New(config) }}
	a.log = eventlog.New(a.ReadClock)
	a.reading.Store(new(clock.NewEstimator(clock.Config{MaxDrift: config.Machine.MaxDrift}).Read(config.Clock.Now())))
	registry, err := dutyset.NewRegistry(config.Validators)
	if err != nil {
		return nil, fmt.Errorf("validators: %w", err)
	}
	a.isListLoaded.Store(config.LoadValidators == nil)
	a.publishSnapshot(core.NewSnapshot(registry))
	return a, nil
}

// Step applies an input of the machine, a Reload, a Release or the result of a task. An error is fatal: the caller
// calls Stop.
func (a *Actor) Step(input core.Input) error {
	switch input := input.(type) {
	case Reload:
		a.enqueueReload(input)
		return nil
	case Release:
		a.releases.current = &pendingRelease{Release: input}
		return a.stepMachine(core.Wakeup{})
	case continuation:
		return input()
	default:
		return a.stepMachine(input)
	}
}

// Stop ends all subscriptions and the machine. The last task to finish closes the store, so the data directory stays
// locked for as long as a write can still complete. The results of all remaining tasks are discarded.
func (a *Actor) Stop() {
	a.log.Close()
	a.uncommittedReload, a.deferredInstall, a.releases = nil, nil, releaseState{}
	_ = a.stepMachine(core.Cancel{}) // A cancelled machine reports no error.
	a.saveOrphanedSets()
	var finishedCount atomic.Int32
	for queue := range QueueCount {
		// A large list takes long to build, and a read can hang.
		if queue == ListQueue || queue == GapQueue {
			continue
		}
		a.runTask(queue, func() continuation {
			if finishedCount.Add(1) < int32(QueueCount)-2 {
				return nil
			}
			if err := a.store.Close(); err != nil {
				a.config.Logger.Warn("close store", "error", err)
			}
			return nil
		})
	}
}

// CheckInvariants returns an error if the last step has left the machine in an invalid state.
func (a *Actor) CheckInvariants() error { return a.machine.CheckInvariants() }

// GetLog returns the event log.
func (a *Actor) GetLog() *eventlog.Log { return a.log }

// AddSignatures calls the store's method of that name. It is safe for concurrent use once Start has returned.
func (a *Actor) AddSignatures(signatures []record.Signature) ([]record.SignatureStatus, error) {
	return a.store.AddSignatures(signatures)
}

// ReadClock extrapolates the last step's reading to the present.
func (a *Actor) ReadClock() clock.Reading {
	last := a.reading.Load() // The reading must be loaded first, so that it precedes the sample.
	return last.Advance(a.config.Clock.Now())
}

// IsFiringStep reports whether a step commits duties. The store's result follows such a step at once, so callers defer
// other work until that result, to keep it off the firing path.
func IsFiringStep(effects *core.Effects) bool {
	return effects.Store != nil && len(effects.Store.Commit.Records) > 0
}
