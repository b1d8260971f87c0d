// Package core is the scheduler's state machine. Step takes a clock sample and an input and returns effects.
// It has no I/O, lock, goroutine or clock of its own, so a seeded simulation can drive the production logic.
//
// Invariant: the effects depend only on the Config, which includes the seed, and on the sequence of samples and inputs.
//
// The machine only connects its subpackages, which cannot see each other's state:
//
//	identity   which upstreams serve this chain, and its spec
//	blocktree  the ancestry of recent blocks
//	chainview  each upstream's head and dependent roots
//	quorum     the root in use, from those views
//	schedule   the duty sets under those roots
//	firing     the events for those sets
//	miss       the duties without a firing
//	dispatch   the requests for whatever the others lack
//
// README.md has the rules of the upstream handling. To change it:
//
//  1. List a request as a task in listTasks, and apply its answer in applyResponse. A periodic one needs a random
//     phase, because thousands of processes share an upstream.
//  2. The spec and the views are nil until a chain is known, and there are no votes until a clock is in use. The
//     machine's epoch follows the clock's latest bound, so it starts up to max-drift early.
//  3. Reset state that is indexed by upstream in replaceUpstreams, and state of the chain in replaceChain.
//  4. Add a script (testdata/README.md), and run the tests of internal/sim/deterministic, which have the request
//     budgets.
package core

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core/blocktree"
	"bifrost.internal/dutyd/internal/core/chainview"
	"bifrost.internal/dutyd/internal/core/dispatch"
	"bifrost.internal/dutyd/internal/core/dutytable"
	"bifrost.internal/dutyd/internal/core/firing"
	"bifrost.internal/dutyd/internal/core/identity"
	"bifrost.internal/dutyd/internal/core/schedule"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/exchange"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/record/stored"
)

// PauseThreshold is the wake-up delay from which the process counts as having been paused. A step that drift explains
// is not counted: if it ends a pause of the virtual machine, that equals a network delay of its length, and it ages the
// leases.
const PauseThreshold = 500 * time.Millisecond

// Config holds the settings, and the state that a process starts with.
type Config struct {
	UpstreamNames   []string
	TimeSourceNames []string
	MaxDrift        time.Duration
	DutyOffsets     map[duty.Type]time.Duration
	Retention       time.Duration
	// Network is the chain that the host has reported. Its zero fields match any value.
	Network  identity.Chain
	Registry *dutyset.Registry
	// Start is what the store holds. Its list is not used.
	Start       stored.Start
	ClockRecord clock.Record
	// Firing holds the commit lead. New adds the settings above and Start.
	Firing firing.Config
	// Seed determines all jitter.
	Seed uint64
}

// Machine holds all scheduler state. It is not safe for concurrent use.
type Machine struct {
	config Config
	random *rand.Rand
	// now.Elapsed increases with every step, so it also orders the inputs and the requests.
	now    clock.Reading
	wakeAt clock.Instant
	// resumeAt is when the events that were buffered during the last pause have been read.
	resumeAt clock.Instant
	effects  Effects

	clock      *clock.Estimator
	identity   *identity.Tracker
	dispatcher *dispatch.Dispatcher
	schedule   *schedule.Schedule
	firer      *firing.Firer
	// spec and views are nil until a chain is in use.
	spec  *duty.ChainSpec
	views *chainview.Views
	// votes holds those of the previous and the current epoch's boundary. It is empty until a clock is in use.
	votes []rootVote
	// blocks is retained when the upstreams or the chain are replaced. headerRequests holds the headers that are needed
	// for it.
	blocks         blocktree.Tree
	headerRequests []headerRequest
	blockSamples   []blockSample

	upstreams      []upstreamState
	bufferedInputs []bufferedInput
	rootLink       rootLink
	pastRoot       pastRootSearch
	tasks          taskList
	justification  justification
	// syncVoteDeadline and rowVoteDeadline are when a vote on a sync committee, or on the rows of another set, next stops
	// waiting for a response.
	syncVoteDeadline, rowVoteDeadline clock.Instant
	// savedState is the last State effect, or else what the store held at the start.
	savedState stored.State
	snapshot   *Snapshot
	isStopped  bool
}

// New returns a machine whose first step starts its requests.
func New(config Config) *Machine {
	config.Firing.Start = config.Start
	m := &Machine{config: config, random: rand.New(rand.NewPCG(config.Seed, 0)), snapshot: NewSnapshot(config.Registry)}
	// The machine must not keep the first registry and the stored sets alive.
	m.savedState, m.config.Registry, m.config.Firing = config.Start.State, nil, firing.Config{}
	m.savedState.List, m.config.Start = stored.List{}, stored.Start{
		Chain: config.Start.Chain, HistoryLoss: config.Start.HistoryLoss,
		LastEarliest: config.Start.LastEarliest, LastFiring: config.Start.LastFiring,
	}
	m.pastRoot = newPastRootSearch(&config.Start)
	m.upstreams = make([]upstreamState, len(config.UpstreamNames))
	m.dispatcher = dispatch.New(len(m.upstreams), m.random)
	m.schedule = schedule.New(scheduleChain{m}, config.Registry, m.random.Float64())
	m.schedule.ResetUpstreams(len(m.upstreams))
	m.schedule.RestoreLookupTimestamp(config.Start.LookupTimestamp)
	m.clock = clock.NewEstimator(clock.Config{
		MaxDrift: config.MaxDrift, SourceNames: config.TimeSourceNames, UpstreamCount: len(m.upstreams),
		Record: config.ClockRecord,
	})
	config.Firing.MaxDrift, config.Firing.Retention, config.Firing.Random = config.MaxDrift, config.Retention, m.random
	m.firer = firing.New(config.Firing, firingSchedule{m})
	return m
}

// Step applies input at the time of sample and does whatever is due. The effects are valid until the next step.
func (m *Machine) Step(sample clock.Sample, input Input) *Effects {
	m.effects = Effects{WakeAfter: time.Second}
	if m.isStopped {
		return &m.effects
	}
	m.readClock(sample, m.now.Elapsed+1)
	m.firer.BeginStep(m.now)
	if m.identity == nil {
		m.startIdentity()
	} else if m.now.Elapsed > m.wakeAt.Add(PauseThreshold+m.now.SmallStep) {
		m.handlePause()
	}
	m.updateChain()
	m.applyInput(input)
	if !m.isStopped {
		m.reconcileState()
	}
	m.updateSnapshot()
	m.effects.Reading, m.effects.Effects = m.now, m.firer.GetEffects()
	m.wakeAt = max(m.getNextDeadline(), m.now.Elapsed)
	m.effects.WakeAfter = m.wakeAt.Sub(m.now.Elapsed)
	return &m.effects
}

func (m *Machine) readClock(sample clock.Sample, minElapsed clock.Instant) {
	m.now = m.clock.Read(sample)
	m.now.Elapsed = max(m.now.Elapsed, minElapsed)
}

// rereadClock reflects new evidence about the clock in the reading of this step.
func (m *Machine) rereadClock() {
	m.readClock(m.now.Sample, m.now.Elapsed)
	m.firer.SetReading(m.now)
}

func (m *Machine) handlePause() {
	m.resumeAt = m.now.Elapsed.Add(chainview.BurstDuration)
	for index := range m.upstreams {
		m.upstreams[index].chainUnverifiedUntil = m.now.Elapsed
	}
	m.firer.HandlePause()
	if m.views != nil {
		m.views.SetTime(m.now.Elapsed, m.getSlot())
		m.views.RecordPause()
	}
}

func (m *Machine) applyInput(input Input) {
	switch input := input.(type) {
	case Wakeup:
	case record.Result:
		m.firer.CompleteOperation(input)
	case firing.BackgroundResult:
		m.firer.CompleteBackgroundOperation(input)
	case firing.StateSaved:
		m.firer.ApplySavedState(input)
	case firing.GapMisses:
		m.firer.ApplyGapMisses(input)
	case exchange.Event:
		m.observeEvent(&input)
		m.applyStreamEvent(&input)
	case exchange.Response:
		m.applyResponse(&input)
	case UploadProgressed:
		m.dispatcher.MarkUploading(m.now.Elapsed, input.RequestID)
	case ResponseStarted:
		m.dispatcher.MarkStarted(m.now.Elapsed, input.RequestID)
	case clock.Measurement:
		m.clock.AddMeasurement(input)
		m.rereadClock()
	case ReplaceValidators:
		m.firer.ApplyListChange(input.Change)
		m.schedule.ReplaceRegistry(input.Registry, m.now.Elapsed)
	case ReplaceUpstreams:
		m.replaceUpstreams(input.Names)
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
	m.updateChain()
	m.verifyEventRoots()
	m.updateHeadEpochs()
	m.expireRefutedClaims()
	m.countVotes()
	if m.flushBufferedInputs() {
		m.updateChain()
		m.countVotes()
	}
	m.applyVoteToRootlessData()
	m.rowVoteDeadline = m.schedule.ElectSets(m.now.Elapsed, m.listRowSources)
	m.schedule.ApplyRootsInUse(m.now.Elapsed)
	m.updateJustification()
	m.searchPastRoot()
	m.effects.PastRoot = m.pastRoot.result
	m.processDueWork()
	m.maintainStreams()
	m.dispatcher.Dispatch(m.now.Elapsed, m.listTasks(), &m.effects.Changes)
	m.chargeProbeBudgets()
	m.saveState()
	m.effects.Fatal = m.findFatalError()
}

// getSlot returns the slot that may have started. It requires a spec.
func (m *Machine) getSlot() duty.Slot { return m.spec.SlotAt(m.now.Latest) }

// getEpoch returns the epoch of the newest boundary. It requires a vote.
func (m *Machine) getEpoch() duty.Epoch { return m.votes[len(m.votes)-1].boundary }

// getAttesterBoundary returns the boundary on which the current epoch's attestations depend. It requires a vote.
func (m *Machine) getAttesterBoundary() duty.Epoch { return dutytable.GetPreviousEpoch(m.getEpoch()) }

func (m *Machine) getNextDeadline() clock.Instant {
	next := min(m.clock.NextDeadline(), m.firer.GetNextDeadline(), m.dispatcher.GetNextDeadline())
	next = next.GetNext(m.now.Elapsed, m.identity.GetNextDeadline(), m.tasks.deadline, m.syncVoteDeadline,
		m.rowVoteDeadline, m.getStreamDeadline())
	if m.views != nil {
		next = min(next, m.views.GetNextDeadline())
	}
	return next
}

// CheckInvariants returns an error if the last step has broken the invariant of a package.
func (m *Machine) CheckInvariants() error {
	if m.isStopped {
		return nil
	}
	err := errors.Join(m.clock.CheckInvariants(), m.identity.CheckInvariants(), m.dispatcher.CheckInvariants(),
		m.schedule.CheckInvariants(), m.firer.CheckInvariants())
	for index := range m.votes {
		err = cmp.Or(err, m.views.CheckInvariants(), m.votes[index].election.CheckInvariants(&m.votes[index].choice))
	}
	return err
}
