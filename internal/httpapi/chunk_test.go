package httpapi

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/clock/host"
	"bifrost.internal/dutyd/internal/eventlog"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/replicas"
	"bifrost.internal/dutyd/test/require"
)

// gatewayClusterCount clusters, with the IDs from "0" on, share the validators of newGatewayLog.
const gatewayClusterCount = 1000

// newGatewayLog returns a log whose open slot has rowCount attestations, and then as many aggregations.
func newGatewayLog(t testing.TB, rowCount int) *eventlog.Log {
	const slot = 12_000_000
	spec := &duty.ChainSpec{SlotDuration: time.Minute, SlotsPerEpoch: 32}
	spec.GenesisTime = time.Now().Add(-slot*spec.SlotDuration - time.Second)
	hostClock := host.New(nil)
	log := eventlog.NewPerValidator(func() clock.Reading { return replicas.ReadClock(hostClock.Now().Wall, 0) })
	t.Cleanup(log.Close)
	log.Start(spec, nil)
	rows := &record.Rows{}
	for index := range duty.ValidatorIndex(rowCount) {
		rows.Clusters = append(rows.Clusters, record.NewClusterKey(fmt.Sprint(index%gatewayClusterCount)))
		rows.Validators = append(rows.Validators, 1_000_000+index)
		definition := duty.Definition{ValidatorIndex: 1_000_000 + index, Slot: slot, CommitteeLength: 480}
		rows.Definitions = append(rows.Definitions, definition)
	}
	id := duty.EventID{Slot: slot, Incarnation: 1}
	log.Publish([]record.Record{{Header: record.NewHeader(spec, duty.SlotEvent, id)}})
	for _, dutyType := range []duty.Type{duty.Attester, duty.Aggregator} {
		header := record.NewHeader(spec, duty.DutyEvent, id)
		header.Type = dutyType
		header.Status = duty.Fired
		header.DueAt = time.Now()
		header.FiredAt = time.Now()
		log.Publish([]record.Record{{Header: header, Rows: rows}})
	}
	return log
}

// encodeEvents encodes the first count events of log, and calls check with the bytes of each.
func encodeEvents(
	t testing.TB, log *eventlog.Log, clusterIDs []string, count int, check func(*duty.Event, []byte),
) {
	var pool chunkPool
	cursor, err := log.Subscribe(duty.SubscribeOptions{Clusters: clusterIDs})
	require.NoError(t, err)
	defer cursor.Close()
	for count > 0 {
		events := pool.acquireChunk()
		require.NoError(t, cursor.NextBatch(t.Context(), func(delivery *eventlog.Delivery) bool {
			start := len(events.buffer)
			hasCapacity := events.appendEvent(delivery)
			check(&delivery.Event, events.buffer[start:])
			count--
			return hasCapacity
		}))
		pool.releaseChunk(events)
	}
}

func TestSharedHeadersDoNotChangeTheEncoding(t *testing.T) {
	const rowCount = 200
	var ids []duty.EventID
	encodeEvents(t, newGatewayLog(t, rowCount), nil, 2*rowCount+1, func(event *duty.Event, actual []byte) {
		expected := fmt.Sprintf("id: %s\nevent: %s\ndata: %s\n\n", event.ID, event.Kind, event.AppendJSON(nil))
		if string(actual) != expected || slices.Contains(ids, event.ID) {
			t.Fatalf("event is %s, expected %s with a new ID", actual, expected)
		}
		ids = append(ids, event.ID)
	})
}

// BenchmarkEncodeGatewayEvents encodes one instant of a large operator, without a filter and with a token's clusters.
func BenchmarkEncodeGatewayEvents(b *testing.B) {
	const rowCount = 24_000
	log := newGatewayLog(b, rowCount)
	for _, clusterCount := range []int{0, gatewayClusterCount} {
		var clusterIDs []string
		for index := range clusterCount {
			clusterIDs = append(clusterIDs, fmt.Sprint(index))
		}
		b.Run(fmt.Sprint("clusters=", clusterCount), func(b *testing.B) {
			for b.Loop() {
				encodeEvents(b, log, clusterIDs, rowCount, func(*duty.Event, []byte) {})
			}
		})
	}
}
