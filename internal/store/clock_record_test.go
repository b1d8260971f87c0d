package store

import (
	"testing"
	"time"

	"bifrost.internal/dutyd/test/require"
)

func TestClockRecordIsValidUntilInvalidatedOrRebooted(t *testing.T) {
	n, bootTime := newMemoryNode(t, 1), time.Unix(1_800_000_000, 0)
	assertBootTime := func(expected time.Time) {
		t.Helper()
		n.reopenStore()
		if actual := n.ReadBootTime(); !actual.Equal(expected) {
			t.Fatalf("ReadBootTime() = %s, expected %s", actual, expected)
		}
	}
	assertBootTime(time.Time{})
	for _, written := range []time.Time{bootTime, {}, bootTime} {
		require.NoError(t, n.WriteBootTime(written))
		assertBootTime(written)
	}
	n.disk.SetBootID("second boot")
	assertBootTime(time.Time{})
}
