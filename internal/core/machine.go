// Package core is the scheduler's state machine. Step takes a clock sample and an input and returns effects.
// It has no I/O, lock, goroutine or clock of its own, so a seeded simulation can drive the production logic.
//
// R(e), the root of the last block before epoch e, is called the root of boundary e. Upstreams report boundary
// roots (reports.go) by events (head_events.go) and probes (probes.go), votes choose the canonical ones (votes.go),
// and tracks hold the duty sets that depend on them (tracks.go), which package firing turns into events.
package core

import (
	"fmt"
	"math/rand/v2"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core/firing"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/exchange"
	"bifrost.internal/dutyd/internal/record"
)

const (
	// maxSleep bounds the time between two steps.
	maxSleep = time.Second
	// pauseThreshold is the wake-up delay from which the process counts as having been paused.
	pauseThreshold = 500 * time.Millisecond
)

// Config holds the state that a process starts with.
type Config struct {
	UpstreamNames   []string
	TimeSourceNames []string
	MaxDrift        time.Duration
	DutyOffsets     map[duty.Type]time.Duration
	Retention       time.Duration
	Registry        *dutyset.Registry
	// StoreChain is the chain that the store is bound to, if any.
	StoreChain record.ChainID
	// Firing holds the stored state that firing starts with. New adds the settings above.
	Firing firing.Config
	// ClockRecord is the clock of an earlier process of this boot, or zero.
	ClockRecord clock.Record
	// Seed determines all jitter.
	Seed uint64
}

// Machine holds all scheduler state. It is not safe for concurrent use.
type Machine struct {
	config  Config
	random  *rand.Rand
	clock   *clock.Estimator
	now     reading
	effects Effects
	// order is a logical clock. It numbers requests and stream events in the order in which the machine saw them.
	order uint64
	// wakeAt is the requested time of the next step, on the Elapsed clock.
	wakeAt    time.Duration
	isStopped bool

	spec          *duty.ChainSpec
	chainDeadline time.Duration
	upstreams     []*upstreamNode
	requests      map[uint64]*request
	hedgeBudget   tokenBucket
	boundaries    []*boundary
	tracks        []*track
	// areParametersDisputed is true while upstreams of this chain report different specs.
	areParametersDisputed bool
	// prefetchPhase is the fraction of each epoch after which this process fetches the next one.
	prefetchPhase float64
	validators    validatorState

	firer *firing.Firer
	// startEpoch is the epoch in which the slot cursor started.
	startEpoch duty.Epoch

	snapshot *Snapshot
}

// New returns a machine whose first step starts its requests.
func New(config Config) *Machine {
	m := &Machine{
		config:     config,
		random:     rand.New(rand.NewPCG(config.Seed, 0)),
		requests:   map[uint64]*request{},
		validators: validatorState{registry: config.Registry},
		snapshot:   NewSnapshot(config.Registry),
	}
	m.config.Registry = nil // The first lookup replaces the registry, whose memory must then be released.
	m.clock = clock.NewEstimator(clock.Config{
		MaxDrift: config.MaxDrift, SourceNames: config.TimeSourceNames, UpstreamCount: len(config.UpstreamNames),
		Record: config.ClockRecord, DutyOffsets: config.DutyOffsets,
	})
	config.Firing.MaxDrift, config.Firing.Retention, config.Firing.Random = config.MaxDrift, config.Retention, m.random
	m.firer = firing.New(config.Firing, firingSchedule{m})
	m.prefetchPhase = 0.03 + 0.42*m.random.Float64()
	for index := range config.UpstreamNames {
		m.upstreams = append(m.upstreams, &upstreamNode{index: index, needsSpec: true, probePhase: m.random.Float64()})
	}
	return m
}

// Step applies input at the time of sample and does whatever is due. The effects are valid until the next step.
func (m *Machine) Step(sample clock.Sample, input Input) *Effects {
	m.effects = Effects{WakeAfter: maxSleep}
	if m.isStopped {
		return &m.effects
	}
	m.readClock(sample)
	m.firer.BeginStep(m.now.Reading)
	if m.wakeAt != 0 && m.now.Elapsed > m.wakeAt+pauseThreshold {
		m.requireNewProbes()
		m.startElection() // Buffered events arrive one upstream at a time, before any response.
		m.firer.NotePause()
	}
	m.applyInput(input)
	if !m.isStopped {
		m.reconcileState()
	}
	m.updateSnapshot()
	m.effects.Reading, m.effects.Effects = m.now.Reading, m.firer.GetEffects()
	m.wakeAt = m.now.Elapsed + m.effects.WakeAfter
	return &m.effects
}

// reading has Elapsed as the duration on which the machine measures leases.
type reading struct {
	clock.Reading
	Elapsed time.Duration
}

func (m *Machine) readClock(sample clock.Sample) {
	if m.spec != nil {
		m.clock.SetChain(m.spec, 0, time.Time{})
	}
	now := m.clock.Read(sample)
	m.now = reading{now, time.Duration(now.Elapsed)}
}

func (m *Machine) addClockHead(report clock.HeadReport) {
	m.readClock(m.now.Sample)
	m.clock.AddHead(report)
	m.readClock(m.now.Sample)
}

func (m *Machine) applyInput(input Input) {
	switch input := input.(type) {
	case Wakeup:
	case record.Result:
		m.firer.CompleteOperation(input)
	case exchange.Event:
		m.applyStreamEvent(input)
	case exchange.Response:
		m.applyResponse(input)
	case ResponseStarted:
		m.markResponseStarted(input.RequestID)
	case clock.Measurement:
		m.clock.AddMeasurement(input)
		m.readClock(m.now.Sample)
	case ReplaceValidators:
		m.replaceValidators(input)
	case Cancel:
		m.isStopped = true
		m.firer.Cancel()
	default:
		panic(fmt.Sprintf("core: input has unsupported type %T", input))
	}
}

// reconcileState compares what is needed now with what is held, and emits the effects that close the gap.
// Nothing depends on why the step happened, so a wake-up is only a hint.
func (m *Machine) reconcileState() {
	m.selectChain()
	if m.areParametersDisputed {
		m.adoptParameters()
	}
	m.applyEarlyEvents()
	m.startCursor()
	if m.hasCursor() {
		m.updateEpochRange()
		m.tallyVotes()
		m.updateTracks()
		if isCurrent := m.advanceCursor(); isCurrent {
			m.sendProbes()
			m.fetchDuties()
			m.checkHeldSets()
		}
	}
	m.connectUpstreams()
	m.lookUpValidators()
}

// waitFor reports whether delay is over. If it is not, the machine is woken when it is.
func (m *Machine) waitFor(delay time.Duration) bool {
	if delay > 0 {
		m.effects.WakeAfter = min(m.effects.WakeAfter, delay)
	}
	return delay <= 0
}

// waitUntil is waitFor for an instant on the monotonic clock.
func (m *Machine) waitUntil(instant time.Duration) bool { return m.waitFor(instant - m.now.Monotonic) }

func (m *Machine) advanceOrder() uint64 {
	m.order++
	return m.order
}

// addJitter returns a random duration between duration and 1.5 times duration.
func (m *Machine) addJitter(duration time.Duration) time.Duration {
	return duration + time.Duration(m.random.Float64()*float64(duration)/2)
}

// CheckInvariants returns an error if the last step has left the machine in an invalid state.
func (m *Machine) CheckInvariants() error { return m.firer.CheckInvariants() }
