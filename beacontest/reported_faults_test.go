package beacontest_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/require"
	"bifrost.internal/dutyd/upstream"
)

// collectEvents follows the stream of a new node for duration, and returns the events and the stream's error.
func collectEvents(t *testing.T, config beacontest.Config, duration time.Duration) ([]upstream.Event, error) {
	ctx, cancel := context.WithTimeout(t.Context(), duration)
	defer cancel()
	var events []upstream.Event
	topics := []upstream.Topic{upstream.HeadTopic, upstream.ChainReorgTopic}
	addEvent := func(event upstream.Event) { events = append(events, event) }
	err := newNode(t, config).NewClient().FollowEvents(ctx, topics, func() {}, addEvent)
	return events, err
}

func TestOtherChainClosesStreamsDuringWrongSpec(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := newConfig()
		config.Faults = []beacontest.Fault{
			{Kind: beacontest.FaultWrongSpec}, {Kind: beacontest.FaultOtherChain, Start: 101 * slotDuration},
		}
		if _, err := collectEvents(t, config, 2*slotDuration); !errors.Is(err, beacontest.ErrConnectionClosed) {
			t.Errorf("the stream ended with %v, expected %v", err, beacontest.ErrConnectionClosed)
		}
	})
}

func TestUnderstatedReorgAtEqualHeightHasDepth1AndNoHeadEvent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := newConfig()
		config.Chain.EmptySlotProbability = 0
		config.Chain.Reorgs = []beacontest.Reorg{{At: 100*slotDuration + time.Millisecond, Depth: 13}}
		config.Faults = []beacontest.Fault{{Kind: beacontest.FaultUnderstatedReorg}}
		events, _ := collectEvents(t, config, time.Second)
		if len(events) != 1 || events[0].Topic != upstream.ChainReorgTopic || events[0].Depth != 1 {
			t.Errorf("events = %+v, expected one chain_reorg with depth 1", events)
		}
	})
}

func TestExchangedEventRoots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := newConfig()
		config.Faults = []beacontest.Fault{{Kind: beacontest.FaultExchangedEventRoots}}
		events, _ := collectEvents(t, config, 3*slotDuration)
		if event := events[0]; beacontest.GetRootSlot(event.PreviousRoot) <= beacontest.GetRootSlot(event.CurrentRoot) {
			t.Errorf("event = %+v, expected PreviousRoot to be the later block", event)
		}
	})
}

// countRows returns the number of rows that a request for validators 0 to 999 delivers within two slots.
func countRows(t *testing.T, request dutyMethod, epoch duty.Epoch) (rowCount int, err error) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*slotDuration)
	defer cancel()
	indices := make([]duty.ValidatorIndex, 1000)
	for index := range indices {
		indices[index] = duty.ValidatorIndex(index)
	}
	_, err = request(ctx, epoch, indices, func(*duty.Definition) error {
		rowCount++
		return nil
	})
	return rowCount, err
}

type dutyMethod func(context.Context, duty.Epoch, []duty.ValidatorIndex, upstream.AddDutyFunc) (duty.Root, error)

func TestDutyFaultsDependOnTheEpochAndSurviveTheirEnd(t *testing.T) {
	earlyHang := beacontest.Fault{Kind: beacontest.FaultEarlyRequestHangs, Endpoint: beacontest.EndpointAttester}
	for _, test := range []struct {
		fault         beacontest.Fault
		epoch         duty.Epoch
		hasRows       bool
		expectedError error
	}{
		{beacontest.Fault{Kind: beacontest.FaultEmptyPayloadCommittee}, 3, true, nil},
		{beacontest.Fault{Kind: beacontest.FaultEmptyPayloadCommittee}, 4, false, nil},
		{earlyHang, 3, true, nil},
		{earlyHang, 4, false, context.DeadlineExceeded},
		{beacontest.Fault{Kind: beacontest.FaultStalledBody}, 3, true, context.DeadlineExceeded},
	} {
		synctest.Test(t, func(t *testing.T) {
			config := newConfig()
			config.Chain.GloasEpoch = 0
			node := newNode(t, config)
			test.fault.End = 101 * slotDuration
			require.NoError(t, node.AddFault(test.fault))
			request := node.NewClient().GetAttesterDuties
			if test.fault.Kind == beacontest.FaultEmptyPayloadCommittee {
				request = node.NewClient().GetPTCDuties
			}
			rowCount, err := countRows(t, request, test.epoch)
			if (rowCount > 0) != test.hasRows || !errors.Is(err, test.expectedError) {
				t.Errorf("%+v: got %d rows and error %v", test, rowCount, err)
			}
		})
	}
}
