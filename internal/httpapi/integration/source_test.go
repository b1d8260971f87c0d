package integration

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/client"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/scheduler"
	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/require"
)

func TestClientIsASource(t *testing.T) {
	t.Parallel()
	d := newDaemon(t)
	source, err := client.New("http://"+d.address, client.Options{})
	require.NoError(t, err)
	checkSource(t, source, func() { d.process.Stop(syscall.SIGTERM) })
}

func TestSchedulerIsASource(t *testing.T) {
	t.Parallel()
	chain := beacontest.NewChainConfig(1, time.Now().Truncate(time.Second).Add(-320*slotDuration), validatorCount)
	chain.SlotDuration = slotDuration
	node, err := beacontest.New(beacontest.Config{Chain: chain})
	require.NoError(t, err)
	config := scheduler.Config{
		Upstreams: []scheduler.Upstream{{Name: "simulated", Client: node.NewClient()}}, DataDir: t.TempDir(),
		RuntimeDir: t.TempDir(),
	}
	for index := range duty.ValidatorIndex(validatorCount) {
		config.Validators = append(config.Validators, duty.Validator{Index: index})
	}
	require.NoError(t, scheduler.InitStore(config))
	source, err := scheduler.New(config)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error)
	go func() { result <- source.Run(ctx) }()
	stopSource := sync.OnceFunc(func() {
		cancel()
		require.NoError(t, <-result)
	})
	defer stopSource()
	harness.WaitUntil(t, "readiness", func() bool { return source.GetStatus().Ready })
	checkSource(t, source, stopSource)
}

// checkSource checks the contract of duty.Source on a ready scheduler of all validators of its chain.
func checkSource(t *testing.T, source duty.Source, stopSource func()) {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	checkNotices(ctx, t, source)

	cancelledCtx, cancelEarly := context.WithCancel(ctx)
	subscription, err := source.OpenSubscription(cancelledCtx,
		duty.SubscribeOptions{FromSlot: new(duty.Slot(5)), ToSlot: new(duty.Slot(5))})
	require.NoError(t, err)
	cancelEarly()
	for _, step := range []struct {
		ctx      context.Context
		expected error
	}{{cancelledCtx, context.Canceled}, {ctx, nil}, {ctx, io.EOF}} {
		_, err = subscription.Next(step.ctx)
		assertError(t, "Next", err, step.expected)
	}
	subscription.Close()
	subscription, err = source.OpenSubscription(ctx, duty.SubscribeOptions{FromSlot: new(duty.Slot(1 << 20))})
	require.NoError(t, err)
	subscription.Close()
	_, err = subscription.Next(ctx)
	assertError(t, "Next after Close", err, duty.ErrSubscriptionClosed)

	assertErrors := func(ctx context.Context, dutyType duty.Type, expected error) {
		t.Helper()
		_, err := source.OpenSubscription(ctx, duty.SubscribeOptions{Types: []duty.Type{dutyType}})
		assertError(t, "OpenSubscription", err, expected)
		_, err = source.ReadDuty(ctx, dutyType, 1, duty.Validator{})
		assertError(t, "ReadDuty", err, expected)
		_, err = source.ReadDuties(ctx, dutyType, 1, "")
		assertError(t, "ReadDuties", err, expected)
	}
	_, err = source.OpenSubscription(ctx, duty.SubscribeOptions{Notices: []duty.EventKind{duty.DutyEvent}})
	assertError(t, "OpenSubscription with an unknown notice", err, duty.ErrRejected)
	assertErrors(ctx, duty.TypeCount, duty.ErrRejected)
	assertErrors(cancelledCtx, duty.Attester, context.Canceled)
	stopSource()
	assertErrors(ctx, duty.Attester, duty.ErrUnavailable)
	_, err = source.ReadStatus(ctx)
	assertError(t, "ReadStatus", err, duty.ErrUnavailable)
}

// checkNotices reads until it has seen each kind of notice, and a proposal that was upcoming and then fired.
func checkNotices(ctx context.Context, t *testing.T, source duty.Source) {
	kinds := []duty.EventKind{duty.EpochNotice, duty.UpcomingNotice, duty.HeadNotice, duty.BatchEndNotice}
	subscription, err := source.OpenSubscription(ctx,
		duty.SubscribeOptions{Types: []duty.Type{duty.Proposer}, Notices: kinds})
	require.NoError(t, err)
	defer subscription.Close()
	last := map[duty.EventKind]duty.Event{}
	for len(last) < len(kinds)+2 || last[duty.UpcomingNotice].Slot != last[duty.BatchEndNotice].Slot {
		event, err := subscription.Next(ctx)
		require.NoError(t, err)
		if event.ID.IsZero() != event.Kind.IsNotice() || event.Kind.IsNotice() && event.Status == duty.Fired {
			t.Fatalf("%s event has ID %s and status %q", event.Kind, event.ID, event.Status)
		}
		if event.Kind != duty.EpochNotice || event.Status == duty.Resolved {
			last[event.Kind] = event
		}
	}
	upcoming, fired, head := last[duty.UpcomingNotice], last[duty.DutyEvent], last[duty.HeadNotice]
	if fired.Status != duty.Fired || fired.Slot != upcoming.Slot || !slices.Equal(fired.Validators, upcoming.Validators) {
		t.Errorf("upcoming notice %+v, but then %+v", upcoming, fired)
	}
	if beacontest.GetRootSlot(head.BlockRoot) != head.Slot || head.Slot == 0 ||
		last[duty.EpochNotice].DependentRoot.IsZero() {
		t.Errorf("head notice %+v and epoch notice %+v, expected their roots", head, last[duty.EpochNotice])
	}
	result, err := source.ReadDuty(ctx, duty.Proposer, fired.Slot,
		duty.Validator{PublicKey: upcoming.Definitions[0].PublicKey})
	if err != nil || result.Status != duty.Assigned || result.Definition.ValidatorIndex != fired.Validators[0] {
		t.Errorf("ReadDuty: %+v with error %v, expected the proposal of %v", result, err, fired.Validators)
	}
}

func assertError(t *testing.T, call string, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Errorf("%s: error %v, expected %v", call, actual, expected)
	}
}
