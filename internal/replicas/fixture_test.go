package replicas_test

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/eventlog"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/replicas"
	"bifrost.internal/dutyd/test/require"
)

const (
	maxDrift = 500 * time.Millisecond
	// slotEventOffset is the time into a slot at which the gateway starts it without the replicas.
	slotEventOffset = maxDrift + 50*time.Millisecond
	// slot is the second slot of a fixture, and so the first that it observes from its start.
	slot duty.Slot = 101
)

// spec has only proposers, attesters and aggregators.
var spec = &duty.ChainSpec{
	GenesisTime: time.Unix(1_800_000_000, 0), SlotDuration: 12 * time.Second, SlotsPerEpoch: 32,
	AltairForkEpoch: duty.FarFutureEpoch, FuluForkEpoch: duty.FarFutureEpoch, GloasForkEpoch: duty.FarFutureEpoch,
	Offsets: [duty.TypeCount]time.Duration{duty.Attester: 4 * time.Second, duty.Aggregator: 8 * time.Second},
}

// fixture is a gateway with three connected replicas, and a subscriber.
type fixture struct {
	t       testing.TB
	machine *replicas.Machine
	log     *eventlog.Log
	cursor  *eventlog.Cursor
	now     time.Time
	wakeAt  time.Time
	// histories answers every request for a past slot.
	histories []replicas.SlotHistory
}

// startFixture starts a gateway 2 s into firstSlot.
func startFixture(t testing.TB, firstSlot duty.Slot) *fixture {
	f := &fixture{t: t, now: spec.SlotStart(firstSlot).Add(2 * time.Second)}
	f.machine = replicas.New(replicas.Config{Names: [...]string{"url0", "url1", "url2"}, MaxDrift: maxDrift})
	f.log = eventlog.NewPerValidator(func() clock.Reading { return new(f.machine.GetClocks()).Read(newSample(f.now)) })
	f.cursor = f.subscribe(duty.SubscribeOptions{})
	for index := range replicas.Count {
		f.reportStatus(index, fmt.Sprint("id", index), spec)
	}
	for index := range replicas.Count {
		f.step(replicas.Connected{Index: index, ID: fmt.Sprint("id", index)})
		f.receive(index, newEvent(duty.SlotEvent, firstSlot))
	}
	return f
}

// newFixture returns a gateway that is 4 s into slot, and whose subscriber has read all events.
func newFixture(t *testing.T) *fixture {
	f := startFixture(t, slot-1)
	f.advanceTo(slot, maxDrift)
	for index := range replicas.Count {
		f.receive(index, newEvent(duty.SlotEvent, slot))
	}
	f.advanceTo(slot, 4*time.Second)
	f.expectEvents("100 missed deadline", "101 late")
	return f
}

// newSample returns a sample of a clock whose counter follows wall.
func newSample(wall time.Time) clock.Sample {
	return clock.Sample{Wall: wall, Counter: clock.Counter(wall.UnixNano())}
}

func (f *fixture) subscribe(options duty.SubscribeOptions) *eventlog.Cursor {
	cursor, err := f.log.Subscribe(options)
	require.NoError(f.t, err)
	f.t.Cleanup(cursor.Close)
	return cursor
}

func (f *fixture) step(input replicas.Input) {
	effects := f.machine.Step(newSample(f.now), input)
	f.wakeAt = effects.WakeAt
	effects.Apply(f.log, func(spec *duty.ChainSpec, slot duty.Slot) ([]record.Record, error) {
		return replicas.RebuildSlot(spec, slot, f.histories)
	})
}

// advanceTo steps the machine at each time that it has requested.
func (f *fixture) advanceTo(slot duty.Slot, offset time.Duration) {
	target := spec.SlotStart(slot).Add(offset)
	for !f.wakeAt.After(target) {
		f.now = f.wakeAt
		f.step(nil)
	}
	f.now = target
}

func (f *fixture) reportStatus(index int, id string, chain *duty.ChainSpec) {
	f.step(replicas.StatusReport{Index: index, ID: id, Status: &duty.NodeStatus{Ready: true, Chain: chain}})
}

func (f *fixture) receive(index int, events ...duty.Event) {
	for _, event := range events {
		f.step(replicas.Received{Index: index, Event: event})
	}
}

func (f *fixture) disconnect(indices ...int) {
	for _, index := range indices {
		f.step(replicas.Disconnected{Index: index, Error: "connection refused"})
	}
}

func newEvent(kind duty.EventKind, slot duty.Slot) duty.Event {
	return record.NewHeader(spec, kind, duty.EventID{Slot: slot, Incarnation: 1})
}

// newVote returns a fired attester event of slot under root 1. Validator v is in cluster "odd" or "even".
func newVote(validators ...duty.ValidatorIndex) duty.Event {
	event := newEvent(duty.DutyEvent, slot)
	event.Type = duty.Attester
	event.Status = duty.Fired
	event.DependentRoot = duty.Root{1}
	event.Validators = validators
	for _, validator := range validators {
		event.ID.Sequence += 1 << validator
		event.ClusterKeys = append(event.ClusterKeys, record.NewClusterKey([]string{"even", "odd"}[validator%2]))
		event.Definitions = append(event.Definitions, duty.Definition{ValidatorIndex: validator, Slot: slot})
	}
	return event
}

func withStatus(event duty.Event, status duty.Status, reason duty.Reason) duty.Event {
	event.Status = status
	event.Reason = reason
	event.Definitions = nil
	return event
}

func withType(event duty.Event, dutyType duty.Type) duty.Event {
	event.Type = dutyType
	return event
}

func withRoot(event duty.Event, root byte) duty.Event {
	event.DependentRoot = duty.Root{root}
	return event
}

func withSlot(event duty.Event, slot duty.Slot) duty.Event {
	event.ID.Slot = slot
	event.Slot = slot
	event.SlotStart = spec.SlotStart(slot)
	event.SlotEnd = spec.SlotStart(slot + 1)
	return event
}

func newUpcoming(validators ...duty.ValidatorIndex) duty.Event {
	event := withSlot(newVote(validators...), slot+1)
	event.Kind = duty.UpcomingNotice
	event.Status = duty.Assigned
	return event
}

func newEpochNotice(status duty.Status, reason duty.Reason, root byte) duty.Event {
	event := withRoot(withStatus(newVote(), status, reason), root)
	event.Kind = duty.EpochNotice
	return event
}

// describeEvent returns a text such as "101 late" or "attester missed no_quorum [1 2]".
func describeEvent(event *duty.Event) string {
	if event.Kind == duty.SlotEvent {
		return strings.TrimSpace(fmt.Sprintf("%d %s %s", event.Slot, event.Status, event.Reason))
	}
	return strings.Join(strings.Fields(fmt.Sprintln(event.Type, event.Status, event.Reason, event.Validators)), " ")
}

func readEvents(t testing.TB, cursor *eventlog.Cursor) (events []duty.Event) {
	for {
		event, found, err := cursor.Poll()
		if !errors.Is(err, io.EOF) {
			require.NoError(t, err)
		}
		if !found {
			return events
		}
		events = append(events, event)
	}
}

func expectEvents(t testing.TB, cursor *eventlog.Cursor, expected ...string) []duty.Event {
	t.Helper()
	events := readEvents(t, cursor)
	var actual []string
	for index := range events {
		actual = append(actual, describeEvent(&events[index]))
	}
	if !slices.Equal(actual, expected) {
		t.Fatalf("events are %q, expected %q", actual, expected)
	}
	return events
}

func (f *fixture) expectEvents(expected ...string) []duty.Event {
	f.t.Helper()
	return expectEvents(f.t, f.cursor, expected...)
}

// newHistory returns a history of slot, which lacks records if reason is not ReasonDeadline.
func newHistory(index int, reason duty.Reason, events ...duty.Event) replicas.SlotHistory {
	return replicas.SlotHistory{
		Voter:  replicas.Voter{Index: index, ID: fmt.Sprint("id", index)},
		Events: append([]duty.Event{withStatus(newEvent(duty.SlotEvent, slot), duty.Missed, reason)}, events...),
	}
}
