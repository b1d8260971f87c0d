package miss

import (
	"encoding/binary"
	"math/rand/v2"
	"reflect"
	"runtime"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/dutyset/dutysettest"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/test/require"
)

// newReorgedEpoch returns epoch 1 at its last slot. Its first half has records under another assignment.
func newReorgedEpoch(t testing.TB, validatorCount int, random *rand.Rand) (*Source, Timing, []record.Record) {
	spec := &duty.ChainSpec{GenesisTime: time.Unix(1000, 0), SlotDuration: time.Second, SlotsPerEpoch: 32}
	validators, rows := make([]duty.Validator, validatorCount), make([]dutyset.LookupRow, validatorCount)
	for position := range validators {
		index := duty.ValidatorIndex(3*position + random.IntN(3))
		validators[position] = duty.Validator{Index: index, Cluster: string(rune('a' + position%5))}
		rows[position] = dutyset.LookupRow{Index: index, ExitEpoch: duty.FarFutureEpoch}
		binary.LittleEndian.PutUint64(rows[position].PublicKey[:], random.Uint64())
	}
	registry, err := dutyset.NewRegistry(validators)
	require.NoError(t, err)
	registry = dutysettest.ApplyLookup(registry, rows)
	builder, records := dutyset.NewBuilder(spec, registry, dutyset.AttesterEndpoint, 1), make([]record.Record, 32)
	for offset := range records {
		records[offset] = record.Record{Header: duty.Event{Type: duty.Attester, Slot: duty.Slot(32 + offset)}}
		records[offset].Rows = &record.Rows{}
	}
	for _, row := range rows {
		offset, earlierOffset := random.IntN(32), random.IntN(32)
		require.NoError(t, builder.AddDuty(&duty.Definition{
			PublicKey: row.PublicKey, ValidatorIndex: row.Index, Slot: duty.Slot(32 + offset), CommitteesAtSlot: 1,
			CommitteeLength: 1,
		}))
		if earlierOffset < 16 {
			offset = earlierOffset
		}
		if earlierOffset < 16 || offset >= 16 {
			records[offset].Rows.Validators = append(records[offset].Rows.Validators, row.Index)
		}
	}
	set, err := builder.BuildSet(duty.Root{1})
	require.NoError(t, err)
	key := Key{Endpoint: dutyset.AttesterEndpoint, FirstSlot: 32, EndSlot: 63}
	return &Source{Key: key, Set: set, Registry: registry}, Timing{Spec: spec}, records
}

func TestLiveMovedAttestationsAreThoseOfAGap(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		source, timing, records := newReorgedEpoch(t, 500, random)
		firstSlot := duty.Slot(32 + random.IntN(8))
		records[random.IntN(16)].Rows = nil
		records = append(records, record.Record{
			Header:             duty.Event{Type: duty.Attester, Slot: duty.Slot(32 + random.IntN(16))},
			UnresolvedClusters: []record.ClusterKey{record.NewClusterKey("b")},
		})
		source.Fences = []record.Fence{{
			Indices: source.Registry.GetIndices()[:100], DueBefore: timing.Spec.SlotStart(42), IsHandover: true,
		}}
		expected := source.BuildAssignment(timing).ListMoved(firstSlot, source.EndSlot, records)
		actual := source.ListMoved(timing, func(slot duty.Slot) bool { return slot < firstSlot }, 0, records)
		if len(expected) != 1 || !reflect.DeepEqual(actual, expected) {
			t.Errorf("seed %d: the moved attestations are %+v, expected %+v", seed, actual, expected)
		}
	}
}

// The actor's step is short only if it builds no slot's rows, which take 140 bytes per validator.
func TestLiveMovedAttestationsAllocateLittleMoreThanTheResult(t *testing.T) {
	const validatorCount, maxBytesPerValidator = 100_000, 10
	source, timing, records := newReorgedEpoch(t, validatorCount, rand.New(rand.NewPCG(1, 0)))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	moved := source.ListMoved(timing, func(duty.Slot) bool { return false }, 0, records)
	runtime.ReadMemStats(&after)
	size := (after.TotalAlloc - before.TotalAlloc) / validatorCount
	if count := moved[0].Rows.Len(); count < validatorCount/5 || size > maxBytesPerValidator {
		t.Errorf("%d attestations take %d bytes per validator, expected a quarter of all and at most %d",
			count, size, maxBytesPerValidator)
	}
}

func BenchmarkListMoved(b *testing.B) {
	source, timing, records := newReorgedEpoch(b, 1_000_000, rand.New(rand.NewPCG(1, 0)))
	for b.Loop() {
		source.ListMoved(timing, func(slot duty.Slot) bool { return slot >= 48 }, 0, records)
	}
}
