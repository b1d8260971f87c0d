package firing_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core/dutytable"
	"bifrost.internal/dutyd/internal/core/firing"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/dutyset/dutysettest"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/record/stored"
	"bifrost.internal/dutyd/test/require"
)

const (
	second      = time.Second
	millisecond = time.Millisecond
	maxDrift    = 500 * millisecond
	// In a slot, the attestation is due at 4 s, the aggregation at 8 s, and the deadline is at 11.5 s.
	slotDuration = 12 * second
	// uptimeAtEpochStart is the counter's value at time zero, which is the start of testEpoch.
	uptimeAtEpochStart                     = time.Hour
	testEpoch          duty.Epoch          = 1000
	testValidator      duty.ValidatorIndex = 1
)

// fixture runs a Firer for one validator on an exact clock, and implements firing.Schedule. It checks the package's
// invariant against its own copy of the durable records in each step.
type fixture struct {
	t        *testing.T
	firer    *firing.Firer
	spec     duty.ChainSpec
	registry *dutyset.Registry
	now      time.Duration

	attesters              *dutyset.Set
	isVerified             bool
	hasConflictingRoot     bool
	hasUnknownAttesterRoot bool

	// syncDuration is how long a commit takes. One that starts before syncsFailUntil fails.
	syncDuration, syncsFailUntil time.Duration
	operation                    *record.Operation
	operationEnd                 time.Duration
	operationErr                 error
	durableRecords               []record.Record

	// events describes each published duty event.
	events []string
	// processGeneration is that of the last slot event.
	processGeneration uint64
}

// newFixture returns a fixture at time now. The validator attests in the epoch's slot slotIndex.
func newFixture(t *testing.T, now time.Duration, slotIndex duty.Slot) *fixture {
	f := &fixture{t: t, now: now, isVerified: true, syncsFailUntil: now}
	f.spec = duty.ChainSpec{
		GenesisTime: time.Unix(1_600_000_000, 0), SlotDuration: slotDuration, SlotsPerEpoch: 8,
		EpochsPerSyncCommitteePeriod: 256, AltairForkEpoch: duty.FarFutureEpoch, GloasForkEpoch: duty.FarFutureEpoch,
	}
	f.spec.Offsets[duty.Attester] = 4 * second
	f.spec.Offsets[duty.Aggregator] = 8 * second
	registry, err := dutyset.NewRegistry([]duty.Validator{{Index: testValidator}})
	require.NoError(t, err)
	row := dutyset.LookupRow{Index: testValidator, PublicKey: duty.PublicKey{1}, ExitEpoch: duty.FarFutureEpoch}
	f.registry = dutysettest.ApplyLookup(registry, []dutyset.LookupRow{row})
	f.assignSlot(slotIndex)
	return f
}

// assignSlot is a reorg to the root under which the validator attests in the epoch's slot slotIndex.
func (f *fixture) assignSlot(slotIndex duty.Slot) {
	builder := dutyset.NewBuilder(&f.spec, f.registry, dutyset.AttesterEndpoint, testEpoch)
	require.NoError(f.t, builder.AddDuty(&duty.Definition{
		PublicKey: duty.PublicKey{1}, ValidatorIndex: testValidator, Slot: f.spec.FirstSlot(testEpoch) + slotIndex,
		CommitteeLength: 1, CommitteesAtSlot: 1,
	}))
	set, err := builder.BuildSet(duty.Root{1, byte(slotIndex)})
	require.NoError(f.t, err)
	f.attesters = set
}

// newStart returns the start of a store with the present set, whose marker was last refreshed at stoppedAt.
func (f *fixture) newStart(stoppedAt time.Duration) stored.Start {
	return stored.Start{
		State: stored.State{Sets: f.ListKnownSets()}, ListOrigin: stored.ListLoaded, BootID: 1,
		Chain:        record.NewChainID(f.GetSpec()),
		OpenedUptime: uptimeAtEpochStart + f.now,
		Marker:       stored.Marker{IsOfThisBoot: true, Uptime: uptimeAtEpochStart + stoppedAt},
	}
}

func (f *fixture) startProcess(start stored.Start, commitLead time.Duration) {
	f.firer = firing.New(firing.Config{
		MaxDrift: maxDrift, Retention: time.Hour, CommitLead: commitLead, Start: start, Random: rand.New(rand.NewPCG(1, 2)),
	}, f)
}

func (f *fixture) readClock() clock.Reading {
	wall, uptime := f.spec.EpochStart(testEpoch).Add(f.now), uptimeAtEpochStart+f.now
	earliest, latest := wall.Add(-maxDrift), wall.Add(maxDrift)
	return clock.Reading{
		Sample:   clock.Sample{Wall: wall, Monotonic: uptime, Counter: clock.Counter(uptime)},
		Estimate: wall, Earliest: earliest, Latest: latest, Elapsed: clock.Instant(uptime), Confirmed: true,
		Accepted: clock.AcceptedClock{ID: 1, Earliest: earliest, Latest: latest},
	}
}

// runUntil steps the Firer only at its own deadlines and when an operation ends, so a missing wake-up fails a test.
func (f *fixture) runUntil(end time.Duration) {
	for f.now < end {
		f.firer.BeginStep(f.readClock())
		if f.operation != nil && f.operationEnd <= f.now {
			f.completeOperation()
		}
		f.firer.ProcessDueWork()
		f.applyEffects()
		next := min(time.Duration(f.firer.GetNextDeadline())-uptimeAtEpochStart, end)
		if f.operation != nil {
			next = min(next, f.operationEnd)
		}
		f.now = max(f.now, next)
	}
}

func (f *fixture) cancelProcess() {
	f.firer.BeginStep(f.readClock())
	f.firer.Cancel()
	f.applyEffects()
}

func (f *fixture) completeOperation() {
	if f.operationErr == nil {
		f.durableRecords = append(f.durableRecords, f.operation.Commit.Records...)
	}
	f.operation = nil
	f.firer.CompleteOperation(record.Result{Err: f.operationErr, History: record.History{Records: f.durableRecords}})
}

func (f *fixture) applyEffects() {
	require.NoError(f.t, f.firer.CheckInvariants())
	effects := f.firer.GetEffects()
	if effects.Store != nil {
		f.operation = effects.Store
		f.operationEnd = f.now + f.syncDuration
		f.operationErr = nil
		if f.now < f.syncsFailUntil {
			f.operationErr = errors.New("input/output error")
		}
	}
	for _, r := range effects.Publish {
		header := &r.Header
		if header.Kind == duty.SlotEvent {
			f.processGeneration = header.ID.Incarnation
		}
		if header.Kind != duty.DutyEvent || r.Rows == nil {
			continue
		}
		outcome := string(header.Reason)
		if r.IsExpired {
			outcome = "expired"
		} else if header.Status == duty.Fired {
			outcome = fmt.Sprint("fired at ", f.now)
			if !slices.ContainsFunc(f.durableRecords, func(saved record.Record) bool { return saved.Header.ID == header.ID }) {
				f.t.Errorf("record %s fired at %s, but is not durable", header.ID, f.now)
			}
		}
		f.events = append(f.events, fmt.Sprint(header.Type, " ", header.Slot-f.spec.FirstSlot(testEpoch), " ", outcome))
	}
}

func (f *fixture) assertEvents(expected []string) {
	f.t.Helper()
	if !slices.Equal(f.events, expected) {
		f.t.Errorf("the events are %q, expected %q", f.events, expected)
	}
}

func (f *fixture) GetSpec() *duty.ChainSpec                         { return &f.spec }
func (f *fixture) GetRegistry() *dutyset.Registry                   { return f.registry }
func (*fixture) IsLookupRecent() bool                               { return true }
func (*fixture) IsPreviousEpochJustified(duty.Epoch) bool           { return false }
func (*fixture) GetWaitingSince(duty.Type, duty.Slot) clock.Instant { return 0 }
func (f *fixture) HasConflictingRoot(duty.Epoch, duty.Root) bool    { return f.hasConflictingRoot }
func (f *fixture) IsRootUnanimous(duty.Epoch, duty.Root) bool       { return f.isVerified }

func (f *fixture) GetSet(dutyType duty.Type, slot duty.Slot) *dutyset.Set {
	if dutytable.GetEndpoint(dutyType) != dutyset.AttesterEndpoint || f.spec.EpochOf(slot) != testEpoch {
		return nil
	}
	return f.attesters
}

func (f *fixture) GetDuties(dutyType duty.Type, slot duty.Slot) firing.Duties {
	return firing.Duties{Set: f.GetSet(dutyType, slot), IsComplete: true, IsVerified: f.isVerified}
}

func (f *fixture) GetRootState(dutyType duty.Type, _ duty.Slot, root duty.Root) firing.RootState {
	if f.hasUnknownAttesterRoot && dutyType == duty.Attester {
		return firing.RootUnknown
	}
	if root == f.attesters.DependentRoot {
		return firing.RootInUse
	}
	return firing.RootReplaced
}

func (f *fixture) ListKnownSets() []stored.Set {
	return []stored.Set{{
		Endpoint: dutyset.AttesterEndpoint, Epoch: testEpoch, Root: f.attesters.DependentRoot, Duties: f.attesters,
	}}
}
