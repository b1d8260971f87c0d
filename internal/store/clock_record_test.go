package store

import (
	"encoding/binary"
	"testing"
	"time"

	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/test/require"
)

func TestClockRecordIsValidUntilInvalidatedOrRebooted(t *testing.T) {
	n, bootTime := newMemoryNode(t, 1), time.Unix(1_800_000_000, 0)
	assertRecord := func(expected clock.Record) {
		t.Helper()
		n.reopenStore()
		if actual := n.ReadClockRecord(); !actual.BootTime.Equal(expected.BootTime) || actual.ValidAt != expected.ValidAt || actual.IsConfirmed != expected.IsConfirmed {
			t.Fatalf("ReadClockRecord() = %+v, expected %+v", actual, expected)
		}
	}
	assertRecord(clock.Record{})
	require.NoError(t, n.clockRecord.overwriteContent(binary.LittleEndian.AppendUint64(n.clockRecord.bootDigest[:], uint64(bootTime.UnixMicro()))))
	assertRecord(clock.Record{BootTime: bootTime})
	for _, written := range []clock.Record{{BootTime: bootTime, ValidAt: time.Hour}, {}, {BootTime: bootTime, ValidAt: -time.Hour, IsConfirmed: true}} {
		require.NoError(t, n.WriteClockRecord(written))
		assertRecord(written)
	}
	n.disk.SetBootID("second boot")
	assertRecord(clock.Record{})
}
