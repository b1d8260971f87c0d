package replicas_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/eventlog"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/replicas"
	"bifrost.internal/dutyd/test/require"
)

// forkFixture is a machine with three connected replicas and one subscriber, in slot 5 of a chain with 4 slots per
// epoch and no fork scheduled.
type forkFixture struct {
	t       *testing.T
	spec    duty.ChainSpec
	machine *replicas.Machine
	log     *eventlog.Log
	cursor  *eventlog.Cursor
}

func runWithForkFixture(t *testing.T, notices []duty.EventKind, test func(*forkFixture)) {
	synctest.Test(t, func(t *testing.T) {
		const maxDrift = 500 * time.Millisecond
		f := &forkFixture{t: t, machine: replicas.New(replicas.Config{MaxDrift: maxDrift}), spec: duty.ChainSpec{
			GenesisTime: time.Now().Add(-61 * time.Second), SlotDuration: 12 * time.Second, SlotsPerEpoch: 4,
			EpochsPerSyncCommitteePeriod: 256, GloasForkEpoch: duty.FarFutureEpoch,
		}}
		f.log = eventlog.NewPerValidator(func() clock.Reading { return replicas.ReadClock(time.Now(), maxDrift) })
		defer f.log.Close()
		f.reportSpec(0, 1, 2)
		for index := range replicas.Count {
			f.applyInput(replicas.Connected{Index: index, ID: fmt.Sprint(index)})
		}
		f.openCursor(notices)
		test(f)
	})
}

func (f *forkFixture) openCursor(notices []duty.EventKind) {
	cursor, err := f.log.Subscribe(duty.SubscribeOptions{Notices: notices})
	require.NoError(f.t, err)
	f.t.Cleanup(cursor.Close)
	f.cursor = cursor
}

func (f *forkFixture) applyInput(input replicas.Input) {
	effects := f.machine.Step(newSample(time.Now()), input)
	effects.Apply(f.log, func(*duty.ChainSpec, duty.Slot) ([]record.Record, error) { return nil, nil })
}

func (f *forkFixture) reportSpec(indices ...int) {
	for _, index := range indices {
		status := &duty.NodeStatus{Ready: true, Chain: new(f.spec)}
		f.applyInput(replicas.StatusReport{Index: index, ID: fmt.Sprint(index), Status: status})
	}
}

func (f *forkFixture) sendEvent(event duty.Event, indices ...int) {
	event.Epoch = f.spec.EpochOf(event.Slot)
	event.SlotStart = f.spec.SlotStart(event.Slot)
	event.SlotEnd = f.spec.SlotStart(event.Slot + 1)
	for _, index := range indices {
		f.applyInput(replicas.Received{Index: index, Event: event})
	}
}

// sendProposal sends the notices of a replica that has resolved the epoch of slot under root.
func (f *forkFixture) sendProposal(slot duty.Slot, root byte, validator duty.ValidatorIndex, indices ...int) {
	firstSlot := f.spec.FirstSlot(f.spec.EpochOf(slot))
	epochNotice := duty.Event{Kind: duty.EpochNotice, Slot: firstSlot, Status: duty.Resolved}
	epochNotice.DependentRoot = duty.Root{root}
	f.sendEvent(epochNotice, indices...)
	f.sendEvent(newProposal(duty.ProposerPreferencesNotice, duty.Assigned, slot, root, validator), indices...)
}

func newProposal(
	kind duty.EventKind, status duty.Status, slot duty.Slot, root byte, validator duty.ValidatorIndex,
) duty.Event {
	return duty.Event{
		Kind: kind, Status: status, Slot: slot, DependentRoot: duty.Root{root}, ClusterKeys: []duty.ClusterKey{1},
		Validators: []duty.ValidatorIndex{validator}, Definitions: []duty.Definition{{ValidatorIndex: validator}},
	}
}

// assertEvents compares the subscriber's new notices and fired events, as "KIND SLOT ROOT VALIDATORS".
func (f *forkFixture) assertEvents(expected ...string) {
	f.t.Helper()
	ctx, cancel := context.WithTimeout(f.t.Context(), time.Millisecond)
	defer cancel()
	var actual []string
	for event, err := f.cursor.Next(ctx); err == nil; event, err = f.cursor.Next(ctx) {
		if event.Kind.IsNotice() || event.Status == duty.Fired {
			root := max(event.DependentRoot[0], event.BlockRoot[0])
			actual = append(actual, fmt.Sprintf("%s %d %c %d", event.Kind, event.Slot, root, event.Validators))
		}
	}
	if !slices.Equal(actual, expected) {
		f.t.Fatalf("events are %q, expected %q", actual, expected)
	}
}

func TestPreferencesNeedTwoReplicasWithTheirRoot(t *testing.T) {
	runWithForkFixture(t, []duty.EventKind{duty.ProposerPreferencesNotice, duty.UpcomingNotice}, func(f *forkFixture) {
		f.spec.GloasForkEpoch = 1
		f.reportSpec(0, 1)
		f.sendProposal(6, 'a', 7, 0, 1, 2)
		f.assertEvents("proposer_preferences 6 a [7]")
		f.sendProposal(9, 'b', 7, 0)
		f.sendProposal(9, 'c', 8, 1)
		f.assertEvents()
		f.sendProposal(9, 'b', 7, 2)
		f.assertEvents("proposer_preferences 9 b [7]")
		f.sendProposal(9, 'c', 8, 0)
		f.assertEvents("proposer_preferences 9 c [8]")

		// Under root d, slot 9 has no proposal.
		f.sendProposal(10, 'd', 9, 0, 1)
		f.cursor.Close()
		f.openCursor([]duty.EventKind{duty.ProposerPreferencesNotice})
		f.assertEvents("proposer_preferences 6 a [7]", "proposer_preferences 10 d [9]")
	})
}

// A reload repeats the epoch notice, and then only the proposals that remain.
func TestPreferencesOmitAValidatorThatTwoReplicasHaveRemoved(t *testing.T) {
	notices := []duty.EventKind{duty.ProposerPreferencesNotice}
	runWithForkFixture(t, notices, func(f *forkFixture) {
		f.spec.GloasForkEpoch = 1
		f.reportSpec(0, 1)
		f.sendProposal(9, 'a', 7, 0, 1, 2)
		f.assertEvents("proposer_preferences 9 a [7]")
		f.sendProposal(10, 'a', 8, 0, 1)
		f.cursor.Close()
		f.openCursor(notices)
		f.assertEvents("proposer_preferences 10 a [8]")
	})
}

func TestPayloadNeedsTwoReplicasAndTheAgreedHead(t *testing.T) {
	runWithForkFixture(t, []duty.EventKind{duty.PayloadNotice}, func(f *forkFixture) {
		f.sendEvent(duty.Event{Kind: duty.HeadNotice, Slot: 5, BlockRoot: duty.Root{'a'}}, 0, 1)
		f.sendEvent(duty.Event{Kind: duty.PayloadNotice, Slot: 5, BlockRoot: duty.Root{'a'}}, 0)
		f.sendEvent(duty.Event{Kind: duty.PayloadNotice, Slot: 5, BlockRoot: duty.Root{'b'}}, 2)
		f.assertEvents()
		f.sendEvent(duty.Event{Kind: duty.PayloadNotice, Slot: 5, BlockRoot: duty.Root{'a'}}, 1)
		f.assertEvents("payload 5 a []")
	})
}

func TestRunningGatewayFollowsTheSlotScheduleOfTwoReplicas(t *testing.T) {
	runWithForkFixture(t, nil, func(f *forkFixture) {
		f.spec.SlotSchedule = duty.SlotSchedule{
			{SlotDuration: 12 * time.Second}, {Epoch: 2, SlotDuration: 10 * time.Second},
		}
		f.reportSpec(0)
		if schedule := f.machine.GetStatus(newSample(time.Now())).Chain.SlotSchedule; schedule != (duty.SlotSchedule{}) {
			t.Errorf("the schedule is %v after one replica's report, expected none", schedule)
		}
		f.reportSpec(1)
		for slot := duty.Slot(6); slot < 16; slot++ {
			time.Sleep(time.Until(f.spec.SlotStart(slot).Add(time.Second)))
			f.spec.SlotDuration = f.spec.GetSlotDuration(f.spec.EpochOf(slot))
			f.reportSpec(0, 1)
			f.sendEvent(duty.Event{Kind: duty.SlotEvent, Slot: slot}, 0, 1)
			f.sendEvent(newProposal(duty.DutyEvent, duty.Fired, slot, 'a', 7), 0, 1)
			f.assertEvents(fmt.Sprintf("duty %d a [7]", slot))
		}
	})
}

func TestStartingGatewayTakesNoSlotFromOneReplicasSchedule(t *testing.T) {
	for name, forkEpoch := range map[string]duty.Epoch{"a past fork": 1, "a future fork": 9} {
		forked, machine, now := *spec, replicas.New(replicas.Config{}), spec.SlotStart(slot)
		forked.SlotSchedule = duty.SlotSchedule{
			{SlotDuration: spec.SlotDuration}, {Epoch: forkEpoch, SlotDuration: time.Second},
		}
		for index, chain := range []*duty.ChainSpec{&forked, spec} {
			machine.Step(
				newSample(now),
				replicas.StatusReport{Index: index, ID: fmt.Sprint(index), Status: &duty.NodeStatus{Chain: chain}},
			)
		}
		var expected *duty.ChainSpec
		if forkEpoch > spec.EpochOf(slot) {
			expected = spec
		}
		if actual := machine.GetStatus(newSample(now)).Chain; actual != expected {
			t.Errorf("beside %s the chain is %+v, expected %+v", name, actual, expected)
		}
	}
}

func TestRunningGatewayFollowsTheDutyOffsetsOfTwoReplicas(t *testing.T) {
	runWithForkFixture(t, nil, func(f *forkFixture) {
		f.spec.Offsets[duty.Attester] = time.Second
		for index, expected := range []time.Duration{0, time.Second} {
			f.reportSpec(index + 1)
			if offset := f.machine.GetStatus(newSample(time.Now())).Chain.Offsets[duty.Attester]; offset != expected {
				t.Errorf("the offset is %s after %d reports, expected %s", offset, index+1, expected)
			}
		}
	})
}
