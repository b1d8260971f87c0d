package store

import (
	"flag"
	"runtime"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/test/require"
)

var (
	benchmarkSlotCount = flag.Uint64("slots", 2000, "slots in the store of BenchmarkRead; 168 h are 50400")
	benchmarkRowCount  = flag.Int("rows", 1250, "attesters per slot in BenchmarkRead")
)

func getHeapSize() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}

func BenchmarkRead(b *testing.B) {
	n, slotCount, template := newDiskNode(b), duty.Slot(*benchmarkSlotCount), newRows(0, *benchmarkRowCount)
	for slot := range slotCount {
		rows := &record.Rows{Validators: template.Validators, Clusters: template.Clusters, Definitions: template.Definitions}
		n.fireRecord(newRecord(slot, duty.Attester, rows))
		n.fireRecord(newRecord(slot, duty.Aggregator, rows))
		require.NoError(b, n.Maintain(0))
	}
	b.Run("OpenAndLoadHistory", func(b *testing.B) {
		for b.Loop() {
			n.reopenStore()
			history, err := n.LoadHistory(record.HistoryRequest{FromSlot: slotCount - 64, DefinitionsFromSlot: slotCount - 1})
			require.NoError(b, err)
			requireEqual(b, "number of records", len(history.Records), 128)
		}
		b.ReportMetric(float64(n.getSize())/(1<<20), "store-MiB")
	})
	readSlots := func(b *testing.B, firstSlot duty.Slot, expectedCount int) {
		for index := duty.Slot(0); b.Loop(); index++ {
			if records, err := n.ReadSlot(firstSlot + index%slotCount); err != nil || len(records) != expectedCount {
				b.Fatalf("ReadSlot returned %d records, error %v", len(records), err)
			}
		}
		b.ReportMetric(getHeapSize()/1024, "heap-KiB")
	}
	b.Run("ReadEmptySlot", func(b *testing.B) { readSlots(b, slotCount, 0) })
	b.Run("ReadSlot", func(b *testing.B) { readSlots(b, 0, 2) })
}
