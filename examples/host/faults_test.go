package host_test

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/examples/host"
	"bifrost.internal/dutyd/test/require"
)

// faultySource fails queries as a restarting daemon does, and stalls after a fired event as a paused host does.
type faultySource struct {
	duty.Source
	isUnavailable atomic.Bool
	pauseDuration time.Duration
}

func (s *faultySource) ReadDuties(
	ctx context.Context, dutyType duty.Type, slot duty.Slot, clusterID string,
) (duty.SetResult, error) {
	if s.isUnavailable.Load() {
		return duty.SetResult{}, duty.ErrUnavailable
	}
	return s.Source.ReadDuties(ctx, dutyType, slot, clusterID)
}

func (s *faultySource) OpenSubscription(ctx context.Context, options duty.SubscribeOptions) (duty.Subscription, error) {
	subscription, err := s.Source.OpenSubscription(ctx, options)
	return pausingSubscription{subscription, s.pauseDuration}, err
}

type pausingSubscription struct {
	duty.Subscription
	pauseDuration time.Duration
}

func (s pausingSubscription) Next(ctx context.Context) (duty.Event, error) {
	event, err := s.Subscription.Next(ctx)
	if event.Kind == duty.BatchEndNotice {
		time.Sleep(s.pauseDuration)
	}
	return event, err
}

func TestPausedHostStartsNoAttestationAfterItsDeadline(t *testing.T) {
	runWithFixture(t, host.NewZeroOffsets(), func(f *fixture) {
		takeBatches := recordCalls(f, func(ctx context.Context, attest func([]duty.Event)) error {
			return host.AttestOnBlock(ctx, &faultySource{Source: f.source, pauseDuration: slotDuration}, "alpha", attest)
		})
		f.sleepUntil(startSlot+4, 0)
		if batches := takeBatches(); len(batches) > 0 {
			f.t.Errorf("attest was called for slot %d at %s, after a pause of a slot",
				batches[0].argument[0].Slot, batches[0].at)
		}
	})
}

func TestPatternsSurviveUnavailableQueries(t *testing.T) {
	runWithFixture(t, nil, func(f *fixture) {
		source := &faultySource{Source: f.source}
		source.isUnavailable.Store(true)
		time.AfterFunc(2*slotDuration, func() { source.isUnavailable.Store(false) })
		takeCalls := recordCalls(f, func(ctx context.Context, subscribe func([]duty.Definition)) error {
			return host.FollowCommittees(ctx, source, subscribe)
		})
		store := host.NewDutyStore(source)
		recordCalls(f, store.Run)
		definitions, err := store.WaitForDefinitions(f.t.Context(), duty.Attester, startSlot+10)
		require.NoError(f.t, err)
		f.assertAssigned(duty.Attester, startSlot+10, definitions)
		f.sleepUntil(startSlot+4, 0)
		if callCount := len(takeCalls()); callCount < 32 {
			f.t.Errorf("%d slots were subscribed to, expected at least the 32 of the epoch", callCount)
		}
	})
}

// hangingSource never answers its first query, as on a pooled connection whose NAT state is lost.
type hangingSource struct {
	duty.Source
	hasHung atomic.Bool
}

func (s *hangingSource) ReadDuties(
	ctx context.Context, dutyType duty.Type, slot duty.Slot, clusterID string,
) (duty.SetResult, error) {
	if !s.hasHung.Swap(true) {
		<-ctx.Done()
		return duty.SetResult{}, ctx.Err()
	}
	return s.Source.ReadDuties(ctx, dutyType, slot, clusterID)
}

func TestFollowCommitteesSurvivesAQueryThatHangs(t *testing.T) {
	runWithFixture(t, nil, func(f *fixture) {
		takeCalls := recordCalls(f, func(ctx context.Context, subscribe func([]duty.Definition)) error {
			return host.FollowCommittees(ctx, &hangingSource{Source: f.source}, subscribe)
		})
		f.sleepUntil(startSlot+4, 0)
		if callCount := len(takeCalls()); callCount < 32 {
			f.t.Errorf("%d slots were subscribed to, expected at least the 32 of the epoch", callCount)
		}
	})
}

func TestWaitSurvivesAQueryThatHangs(t *testing.T) {
	runWithFixture(t, nil, func(f *fixture) {
		store := host.NewDutyStore(&hangingSource{Source: f.source})
		recordCalls(f, store.Run)
		ctx, cancel := context.WithTimeout(f.t.Context(), 4*slotDuration)
		defer cancel()
		definitions, err := store.WaitForDefinitions(ctx, duty.Attester, startSlot+10)
		require.NoError(f.t, err)
		f.assertAssigned(duty.Attester, startSlot+10, definitions)
	})
}

// slowSource needs 5 s for each query, as on a slow link.
type slowSource struct{ duty.Source }

func (s slowSource) ReadDuties(
	ctx context.Context, dutyType duty.Type, slot duty.Slot, clusterID string,
) (duty.SetResult, error) {
	select {
	case <-time.After(5 * time.Second):
		return s.Source.ReadDuties(ctx, dutyType, slot, clusterID)
	case <-ctx.Done():
		return duty.SetResult{}, ctx.Err()
	}
}

func TestFollowCommitteesAdvancesOnASlowLink(t *testing.T) {
	runWithFixture(t, nil, func(f *fixture) {
		takeCalls := recordCalls(f, func(ctx context.Context, subscribe func([]duty.Definition)) error {
			return host.FollowCommittees(ctx, slowSource{f.source}, subscribe)
		})
		time.Sleep(time.Minute)
		if callCount := len(takeCalls()); callCount < 6 {
			f.t.Errorf("%d slots were subscribed to in a minute, expected one per 8 s", callCount)
		}
	})
}

func TestWaitEndsWithRun(t *testing.T) {
	runWithFixture(t, nil, func(f *fixture) {
		require.NoError(f.t,
			f.node.AddFault(beacontest.Fault{Kind: beacontest.FaultHang, Start: f.node.Now(), End: f.node.Now() + time.Hour}))
		store := host.NewDutyStore(f.source)
		runCtx, cancelRun := context.WithCancel(f.t.Context())
		time.AfterFunc(time.Second, cancelRun)
		go func() { _ = store.Run(runCtx, func(duty.Event) {}) }()
		ctx, cancel := context.WithTimeout(f.t.Context(), time.Minute)
		defer cancel()
		if _, err := store.WaitForDefinitions(ctx, duty.Attester, startSlot+1000); !errors.Is(err, context.Canceled) {
			f.t.Errorf("error %v, expected that of Run", err)
		}
	})
}

func TestStartLogAcceptsEachEventOnceBeforeItsDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		for _, step := range []struct {
			slot          duty.Slot
			untilDeadline time.Duration
			expected      bool
		}{{1, time.Second, true}, {1, time.Second, false}, {2, 0, false}, {3, time.Second, true}} {
			startLog, err := host.OpenStartLog(directory)
			require.NoError(t, err)
			event := duty.Event{
				ID: duty.EventID{Slot: step.slot, Incarnation: 1, Sequence: 1}, Slot: step.slot,
				Deadline: time.Now().Add(step.untilDeadline),
			}
			if mayStart, err := startLog.RecordStart(event); err != nil || mayStart != step.expected {
				t.Errorf("step %+v: RecordStart() = %t, %v", step, mayStart, err)
			}
		}
		if entries, err := os.ReadDir(directory); err != nil || len(entries) != 2 {
			t.Errorf("records %v with error %v, expected those of slots 2 and 3", entries, err)
		}
	})
}

// eventList is a source whose subscription delivers the list and ends.
type eventList struct {
	duty.Source
	events []duty.Event
}

func (l *eventList) OpenSubscription(context.Context, duty.SubscribeOptions) (duty.Subscription, error) {
	return l, nil
}

func (l *eventList) Next(context.Context) (event duty.Event, err error) {
	if len(l.events) == 0 {
		return event, io.EOF
	}
	event, l.events = l.events[0], l.events[1:]
	return event, nil
}

func (*eventList) Close() {}

func TestDutiesThatResolveLateAreStartedToo(t *testing.T) {
	source, startCount := &eventList{}, 0
	for index := range duty.ValidatorIndex(2) {
		source.events = append(source.events, duty.Event{
			ID: duty.EventID{Sequence: uint32(index)}, Kind: duty.DutyEvent, Type: duty.Aggregator, Status: duty.Fired,
			Definitions: []duty.Definition{{ValidatorIndex: index}},
		}, duty.Event{Kind: duty.BatchEndNotice})
	}
	store := host.NewDutyStore(source)
	if err := store.Run(t.Context(), func(event duty.Event) {
		startCount += len(event.Definitions)
	}); !errors.Is(err, io.EOF) {
		t.Fatal(err)
	}
	definitions, err := store.WaitForDefinitions(t.Context(), duty.Aggregator, 0)
	if err != nil || len(definitions) != 2 || startCount != 2 {
		t.Errorf("%d duties started, definitions %v, error %v; expected 2 of each", startCount, definitions, err)
	}
}

// listGatewayEvents returns the fired events of one instant, with one validator each.
func listGatewayEvents(count int) (events []duty.Event) {
	for index := range duty.ValidatorIndex(count) {
		events = append(events, duty.Event{
			ID: duty.EventID{Slot: 1, Incarnation: uint64(index), Sequence: 1}, Kind: duty.DutyEvent, Type: duty.Attester,
			Slot: 1, Status: duty.Fired, Definitions: []duty.Definition{{ValidatorIndex: index}},
			Deadline: time.Now().Add(time.Hour),
		})
	}
	return events
}

func TestDutyStartsWithAllDefinitionsOfAGateway(t *testing.T) {
	const eventCount = 25
	batch := append(listGatewayEvents(eventCount), duty.Event{Kind: duty.BatchEndNotice})
	source := &eventList{events: slices.Repeat(batch, 2)} // A reconnect repeats the slot in progress.
	store, startCount := host.NewDutyStore(source), 0
	err := store.Run(t.Context(), func(event duty.Event) {
		startCount++
		if definitions, err := store.WaitForDefinitions(t.Context(), event.Type, event.Slot); len(definitions) != eventCount {
			t.Fatalf("%d definitions with error %v, expected %d", len(definitions), err, eventCount)
		}
	})
	if !errors.Is(err, io.EOF) || startCount != eventCount {
		t.Errorf("%d events started with error %v, expected %d", startCount, err, eventCount)
	}
}

func TestStartLogWritesOneRecordForTheEventsOfAGateway(t *testing.T) {
	directory, events := t.TempDir(), listGatewayEvents(100)
	require.NoError(t, os.WriteFile(filepath.Join(directory, events[0].ID.String()), nil, 0o600)) // As release 0.4.0 does
	for _, expectedCount := range []int{len(events) - 1, 0} {
		startLog, err := host.OpenStartLog(directory)
		require.NoError(t, err)
		startCount := 0
		for _, event := range append(events, events...) {
			mayStart, err := startLog.RecordStart(event)
			require.NoError(t, err)
			if mayStart {
				startCount++
			}
		}
		if entries, _ := os.ReadDir(directory); startCount != expectedCount || len(entries) != 3 {
			t.Errorf("%d starts and %d files, expected %d and 3 with that of the root", startCount, len(entries), expectedCount)
		}
	}
}

// slowGateway has no quorum for its first query.
type slowGateway struct {
	duty.Source
	hasAnswered atomic.Bool
}

func (s *slowGateway) ReadDuties(
	ctx context.Context, dutyType duty.Type, slot duty.Slot, clusterID string,
) (duty.SetResult, error) {
	if !s.hasAnswered.Swap(true) {
		return duty.SetResult{Status: duty.Unresolved, Reason: duty.ReasonNoQuorum}, nil
	}
	return s.Source.ReadDuties(ctx, dutyType, slot, clusterID)
}

func TestFollowCommitteesRepeatsAQueryWithoutAQuorum(t *testing.T) {
	runWithFixture(t, nil, func(f *fixture) {
		takeCalls := recordCalls(f, func(ctx context.Context, subscribe func([]duty.Definition)) error {
			return host.FollowCommittees(ctx, &slowGateway{Source: f.source}, subscribe)
		})
		f.sleepUntil(startSlot+4, 0)
		slots := map[duty.Slot]bool{}
		for _, call := range takeCalls() {
			slots[call.argument[0].Slot] = true
		}
		if len(slots) != 64 {
			f.t.Errorf("%d slots were subscribed to, expected the 64 of two epochs", len(slots))
		}
	})
}

func TestStartLogStartsNoDutyAgainUnderAnotherID(t *testing.T) {
	directory := t.TempDir()
	var startLog *host.StartLog
	for index, step := range []struct {
		name       string
		isRestart  bool
		dutyType   duty.Type
		slot       duty.Slot
		root       byte
		validators []duty.ValidatorIndex
		expected   bool
	}{
		{"a node's batch", true, duty.Attester, 1, 1, []duty.ValidatorIndex{1, 2}, true},
		{"the same at a gateway", false, duty.Attester, 1, 1, []duty.ValidatorIndex{2}, false},
		{"an aggregation", false, duty.Aggregator, 1, 1, []duty.ValidatorIndex{1, 2}, true},
		{"that at a gateway", false, duty.Aggregator, 1, 1, []duty.ValidatorIndex{1}, false},
		{"the next slot after a restart", true, duty.Attester, 2, 1, []duty.ValidatorIndex{3}, true},
		{"a moved attestation after a restart", true, duty.Attester, 5, 2, []duty.ValidatorIndex{1}, false},
		{"the next epoch", false, duty.Attester, 32, 3, []duty.ValidatorIndex{1}, true},
		{"a moved attestation", false, duty.Attester, 36, 4, []duty.ValidatorIndex{1}, false},
		{"another validator after the reorg", false, duty.Attester, 36, 4, []duty.ValidatorIndex{2}, true},
		{"a restart after the reorg", true, duty.Attester, 37, 4, []duty.ValidatorIndex{1}, false},
	} {
		var err error
		if step.isRestart {
			startLog, err = host.OpenStartLog(directory)
			require.NoError(t, err)
		}
		mayStart, err := startLog.RecordStart(duty.Event{
			ID: duty.EventID{Slot: step.slot, Incarnation: uint64(index) + 1, Sequence: 1}, Type: step.dutyType,
			Slot: step.slot, Epoch: duty.Epoch(step.slot / 32), DependentRoot: duty.Root{step.root},
			Validators: step.validators, Deadline: time.Now().Add(time.Hour),
		})
		if err != nil || mayStart != step.expected {
			t.Errorf("%s: RecordStart() = %t, %v, expected %t", step.name, mayStart, err, step.expected)
		}
	}
}

// gloasEventList is an eventList of a chain whose Gloas fork is at genesis.
type gloasEventList struct{ eventList }

func (*gloasEventList) ReadStatus(context.Context) (duty.NodeStatus, error) {
	return duty.NodeStatus{Chain: &duty.ChainSpec{}}, nil
}

func TestCommitteeAttestsAtAQuarterOfTheSlotFromGloasOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start, source := time.Now(), &gloasEventList{}
		end := start.Add(12 * time.Second)
		source.events = []duty.Event{
			{Kind: duty.SlotEvent, Slot: 1},
			{Kind: duty.DutyEvent, Slot: 1, Status: duty.Fired, SlotStart: start, SlotEnd: end, Deadline: end},
			{Kind: duty.BatchEndNotice},
		}
		var offset time.Duration
		err := host.AttestOnBlock(t.Context(), source, "", func([]duty.Event) { offset = time.Since(start) })
		if !errors.Is(err, io.EOF) || offset != 3*time.Second {
			t.Errorf("the attestation is %s into the slot, with the error %v; expected 3s", offset, err)
		}
	})
}
