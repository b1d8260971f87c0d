package eventlog_test

import (
	"errors"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/eventlog"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/test/require"
)

func TestCursorOfTheOtherKindOfProcessIsRefusedInItsEpoch(t *testing.T) {
	spec := &duty.ChainSpec{GenesisTime: time.Unix(1_800_000_000, 0), SlotDuration: 12 * time.Second, SlotsPerEpoch: 32}
	const slot = 40
	type options = duty.SubscribeOptions
	generation, proposals := uint64(spec.GenesisTime.UnixNano()), []duty.Type{duty.Proposer}
	nodeSlotID := duty.EventID{Slot: slot, Incarnation: generation}
	gatewaySlotID := eventlog.NewGatewaySlotID(slot, spec.GenesisTime)
	nodeID := duty.EventID{Slot: slot, Incarnation: generation, Sequence: 1}
	gatewayID := eventlog.NewDutyID(slot, duty.Attester, 7)
	for name, c := range map[string]struct {
		newLog    func(func() clock.Reading) *eventlog.Log
		headID    duty.EventID
		options   duty.SubscribeOptions
		isRefused bool
	}{
		"node's duty at a gateway":   {eventlog.NewPerValidator, gatewaySlotID, options{Cursor: nodeID}, true},
		"earlier gateway's slot":     {eventlog.NewPerValidator, gatewaySlotID, options{Cursor: nodeSlotID}, false},
		"gateway's duty at a node":   {eventlog.New, nodeSlotID, options{Cursor: gatewayID}, true},
		"gateway's slot at a node":   {eventlog.New, nodeSlotID, options{Cursor: gatewaySlotID}, true},
		"node's duty at a node":      {eventlog.New, nodeSlotID, options{Cursor: nodeID}, false},
		"proposals in the next slot": {eventlog.New, nodeSlotID, options{Cursor: gatewayID, Types: proposals}, false},
	} {
		log := c.newLog(func() clock.Reading { return clock.Reading{} })
		early, err := log.Subscribe(c.options)
		require.NoError(t, err)
		log.Start(spec, nil)
		log.Publish([]record.Record{{Header: record.NewHeader(spec, duty.SlotEvent, c.headID)}})
		c.headID.Slot++
		log.Publish([]record.Record{{Header: record.NewHeader(spec, duty.SlotEvent, c.headID)}})
		_, _, readErr := early.Poll()
		_, subscribeErr := log.Subscribe(c.options)
		for _, err := range []error{readErr, subscribeErr} {
			if errors.Is(err, duty.ErrUnavailable) != c.isRefused {
				t.Errorf("%s: the error is %v, expected a refusal to be %t", name, err, c.isRefused)
			}
		}
		log.Close()
	}
}
