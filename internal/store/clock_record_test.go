package store

import (
	"testing"
	"time"

	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/store/codec"
	"bifrost.internal/dutyd/test/require"
)

func TestClockRecordIsValidUntilAReboot(t *testing.T) {
	n := newMemoryNode(t, 1)
	assertRecord := func(expected clock.Record) {
		t.Helper()
		n.reopenStore()
		if actual := n.ReadClockRecord(); actual != expected {
			t.Fatalf("ReadClockRecord() = %+v, expected %+v", actual, expected)
		}
	}
	assertRecord(clock.Record{})
	firstReleaseFields := make([]byte, 3*8)
	firstReleaseFields[0] = 1
	require.NoError(t, n.clockRecord.overwriteContent(append(n.clockRecord.bootDigest[:], firstReleaseFields...)))
	assertRecord(clock.Record{})
	require.NoError(t,
		n.clockRecord.overwriteContent(codec.AppendUint64s(n.clockRecord.bootDigest[:], 3, uint64(time.Hour), 5, 1)))
	assertRecord(clock.Record{ID: 3, Offset: time.Hour, ValidAt: 5, State: clock.Accepted})
	// Release 0.3.0 has set each flag, WallLead and UndecidedSince in this record, and has no Date in the rejected one.
	former := clock.FormerClock{LatestOffset: time.Minute, UsedUntil: 2}
	used := clock.Record{ID: 3, Offset: time.Hour, ValidAt: 5, State: clock.Used, DateOffset: time.Second, Former: former}
	rejected := clock.Record{ID: 3, Offset: time.Hour, ValidAt: 5, DateOffset: 1, Former: former}
	for flags, expected := range map[uint64]clock.Record{2 | 4 | 8: used, 1: rejected} {
		require.NoError(t, n.clockRecord.overwriteContent(codec.AppendUint64s(n.clockRecord.bootDigest[:],
			3, uint64(time.Hour), 5, 0, flags, 7, uint64(time.Minute), 2, 4, uint64(time.Second))))
		assertRecord(expected)
	}
	for _, written := range []clock.Record{
		used, rejected, {ID: -7, Offset: -time.Hour, ValidAt: -9, State: clock.Accepted},
		{ID: 3, EarlyHeadOffset: time.Hour},
		{ID: 3, SlotTime: record.SlotTime{GenesisUnixSeconds: 1_600_000_000, Slot: 352, StartUnixNanos: 1_600_004_224e9}},
	} {
		require.NoError(t, n.WriteClockRecord(written))
		assertRecord(written)
	}
	n.disk.SetBootID("second boot")
	assertRecord(clock.Record{})
}

// Release 0.4.0 reads the first 116 bytes, and overwrites them without truncating the file.
func TestClockRecordSurvivesARollbackAndTheNextUpgrade(t *testing.T) {
	n := newMemoryNode(t, 1)
	require.NoError(t, n.WriteClockRecord(clock.Record{ID: 3, State: clock.Accepted, EarlyHeadOffset: time.Hour}))
	block, err := n.clockRecord.readContent(116)
	require.NoError(t, err)
	require.NoError(t, codec.NewBlockDecoder(block).GetError())
	require.NoError(t,
		n.clockRecord.overwriteContent(codec.AppendUint64s(n.clockRecord.bootDigest[:], 5, 7, 9, 1, 2, 0, 0, 0, 0, 0)))
	expected := clock.Record{ID: 5, Offset: 7, ValidAt: 9, State: clock.Accepted}
	requireEqual(t, "ReadClockRecord()", n.ReadClockRecord(), expected)
}

func TestEvidenceOnTheSlotTimesIsLoaded(t *testing.T) {
	n, state := newMemoryNode(t, 1), newState(t, 2)
	state.SlotTime = record.SlotTime{GenesisUnixSeconds: 1_600_000_000, Slot: 352, StartUnixNanos: 1_600_004_224e9}
	state.HasScheduleConflict, state.ProvenChangeEpoch = true, 11
	n.commitState(state)
	n.reopenStore()
	start := n.loadStart()
	requireEqual(t, "SlotTime", start.SlotTime, state.SlotTime)
	requireEqual(t, "HasScheduleConflict", start.HasScheduleConflict, true)
	requireEqual(t, "ProvenChangeEpoch", start.ProvenChangeEpoch, 11)
}
