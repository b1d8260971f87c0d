package store

import (
	"cmp"
	"crypto/sha512"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/dutyset/dutysettest"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/record/stored"
	"bifrost.internal/dutyd/test/require"
)

var (
	benchmarkSlotCount      = flag.Uint64("slots", 2000, "slots in the store of BenchmarkStore; 168 h are 50400")
	benchmarkValidatorCount = flag.Int("validators", 40000, "validators in BenchmarkStore")
)

// chainValidatorCount is the range of the indices, and activeValidatorCount sets the chance of other duties.
const chainValidatorCount, activeValidatorCount = 2_000_000, 1_000_000

// workload holds validators that are spread over a chain of mainnet's size, in clusters of four.
type workload struct {
	random   *rand.Rand
	registry *dutyset.Registry
	lookups  []dutyset.LookupRow
	sets     [2]stored.Set
}

func newWorkload(b *testing.B) *workload {
	w := &workload{random: rand.New(rand.NewPCG(1, 2))}
	var validators []duty.Validator
	for position, index := range slices.Sorted(slices.Values(w.random.Perm(chainValidatorCount)[:*benchmarkValidatorCount])) {
		publicKey := duty.PublicKey(sha512.Sum384(binary.AppendUvarint(nil, uint64(index))))
		validators = append(validators, duty.Validator{PublicKey: publicKey, Cluster: fmt.Sprint("cluster-", position/4)})
		w.lookups = append(w.lookups,
			dutyset.LookupRow{Index: duty.ValidatorIndex(index), PublicKey: publicKey, ExitEpoch: duty.FarFutureEpoch})
	}
	registry, err := dutyset.NewRegistry(validators)
	require.NoError(b, err)
	w.registry = dutysettest.ApplyLookup(registry, w.lookups)
	w.sets[1] = w.drawSet(b, 0)
	return w
}

func (w *workload) drawSet(b *testing.B, epoch duty.Epoch) stored.Set {
	builder := dutyset.NewBuilder(newTestSpec(), w.registry, dutyset.AttesterEndpoint, epoch)
	for _, row := range w.lookups {
		require.NoError(b, builder.AddDuty(&duty.Definition{ValidatorIndex: row.Index, PublicKey: row.PublicKey,
			Slot: newTestSpec().FirstSlot(epoch) + w.drawSlot(testSlotsPerEpoch), CommitteeIndex: w.random.Uint64N(64),
			CommitteesAtSlot: 64,
			CommitteeLength:  488 + w.random.Uint64N(2), ValidatorCommitteeIndex: w.random.Uint64N(488)}))
	}
	set, err := builder.BuildSet(duty.Root{1})
	require.NoError(b, err)
	return stored.Set{Endpoint: dutyset.AttesterEndpoint, Epoch: epoch, Duties: set}
}

func (w *workload) drawSlot(count duty.Slot) duty.Slot {
	return duty.Slot(w.random.Uint64N(uint64(count)))
}

// fillStore commits every duty type as a node does, and returns the durations of the attesters' commits.
func (w *workload) fillStore(b *testing.B, n *testNode, slotCount duty.Slot) (durations []time.Duration) {
	for slot := range slotCount {
		if slot%testSlotsPerEpoch == 0 {
			w.sets = [2]stored.Set{w.sets[1], w.drawSet(b, w.sets[1].Epoch+1)}
			n.commitState(stored.State{
				Spec: newTestSpec(), HeadSlot: slot, Sets: w.sets[:], List: stored.List{Registry: w.registry},
			})
		}
		attesters := cmp.Or(w.sets[0].Duties.GetView(w.registry, slot).BuildRows(w.registry), newRows(slot, 1))
		members := attesters.SelectRows(func(rowIndex int) bool {
			return rowIndex <= 512*len(w.lookups)/activeValidatorCount
		}, true)
		for index := range members.Definitions {
			d := &members.Definitions[index]
			*d = duty.Definition{
				PublicKey: d.PublicKey, ValidatorIndex: d.ValidatorIndex,
				SyncCommitteeIndices: []duty.SyncCommitteeIndex{duty.SyncCommitteeIndex(index)},
			}
		}
		n.PrepareRows(attesters)
		n.PrepareRows(members)
		if w.random.IntN(activeValidatorCount) < len(w.lookups) {
			n.fireRecord(newRecord(slot, duty.Proposer,
				attesters.SelectRows(func(rowIndex int) bool { return rowIndex == 0 }, true)))
		}
		for index, types := range [][2]duty.Type{
			{duty.Attester, duty.SyncMessage}, {duty.Aggregator, duty.SyncContribution},
		} {
			records, start := []record.Record{
				newRecord(slot, types[0], attesters), newRecord(slot, types[1], members),
			}, time.Now()
			if require.NoError(b, n.Commit(newCommit(records...))); index == 0 {
				durations = append(durations, time.Since(start))
			}
		}
		require.NoError(b, n.Maintain(0))
	}
	return durations
}

func BenchmarkStore(b *testing.B) {
	n, w, slotCount := newDiskNode(b), newWorkload(b), duty.Slot(*benchmarkSlotCount)
	durations := slices.Sorted(slices.Values(w.fillStore(b, n, slotCount)))
	size := n.getSize()
	b.Run("Start", func(b *testing.B) {
		for b.Loop() {
			b.StopTimer()
			debug.FreeOSMemory() // A new process takes a page fault for each page that it fills.
			b.StartTimer()
			n.reopenStore()
			start := n.loadStart()
			_, err := n.LoadHistory(record.HistoryRequest{
				FromSlot: slotCount - testSlotsPerEpoch, DefinitionsFromSlot: slotCount - 1,
			})
			require.NoError(b, err)
			requireEqual(b, "number of sets", len(start.Sets), len(w.sets))
		}
		b.ReportMetric(float64(size)/(1<<20), "store-MiB")
		b.ReportMetric(float64(durations[len(durations)/2].Microseconds()), "commit-p50-µs")
	})
	b.Run("ReadSlot", func(b *testing.B) {
		for slot := duty.Slot(0); b.Loop(); slot++ {
			if records, err := n.ReadSlot(slot % slotCount); err != nil || len(records) < 4 {
				b.Fatalf("ReadSlot returned %d records, error %v", len(records), err)
			}
		}
	})
	middle, key := slotCount/2, &duty.Validator{PublicKey: w.lookups[len(w.lookups)/2].PublicKey}
	for _, test := range []struct {
		name   string
		filter Filter
	}{
		{"Slot", Filter{Slot: &middle}}, {"EpochAndKey", Filter{Epoch: new(newTestSpec().EpochOf(middle)), Validator: key}},
		{"AbsentKey", Filter{Validator: &duty.Validator{PublicKey: duty.PublicKey{1}}}},
		{"Missed", Filter{Status: new(duty.Missed)}},
		{"Key", Filter{Validator: key}}, {"Cluster", Filter{Cluster: "cluster-0"}},
		{"Proposer", Filter{Type: new(duty.Proposer)}},
	} {
		b.Run("Records/"+test.name, func(b *testing.B) {
			for b.Loop() {
				events, err := collectEvents(ReadRecords(n.options.DataDir, test.filter))
				requireEqual(b, fmt.Sprint("failure with ", errors.Unwrap(err)), err != nil, test.name == "AbsentKey")
				b.ReportMetric(float64(len(events)), "events")
			}
		})
	}
}
