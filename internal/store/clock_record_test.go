package store

import (
	"testing"
	"time"

	"bifrost.internal/dutyd/internal/clock"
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
	require.NoError(t, n.clockRecord.overwriteContent(codec.AppendUint64s(n.clockRecord.bootDigest[:], 3, uint64(time.Hour), 5, 1)))
	assertRecord(clock.Record{ID: 3, Offset: time.Hour, ValidAt: 5, IsAccepted: true})
	rejected := clock.Record{ID: 3, Offset: time.Hour, ValidAt: 5, IsRejected: true, IsAdmitted: true, HasUndecidedLead: true, UndecidedSince: -4, LaggingOffset: time.Second, HasCurrentHead: true, WallLead: -time.Second, Former: clock.FormerClock{LatestOffset: time.Minute, UsedUntil: -2}}
	for _, written := range []clock.Record{rejected, {ID: -7, Offset: -time.Hour, ValidAt: -9, IsAccepted: true}} {
		require.NoError(t, n.WriteClockRecord(written))
		assertRecord(written)
	}
	n.disk.SetBootID("second boot")
	assertRecord(clock.Record{})
}
