package beaconhttp

import (
	"math"
	"strings"
	"testing"
	"testing/iotest"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/require"
	"bifrost.internal/dutyd/upstream"
)

func TestIDListHasItsAnnouncedLengthAtEveryReadSize(t *testing.T) {
	publicKey := duty.PublicKey{47: 0xab}
	for expected, list := range map[string]*idList{
		`["0"]`: newIndexList([]duty.ValidatorIndex{0}),
		`["9","10","99","100","18446744073709551615"]`: newIndexList([]duty.ValidatorIndex{9, 10, 99, 100, math.MaxUint64}),
		"id=0x" + strings.Repeat("0", 94) + "ab&id=7": newLookupList("id=", "&id=", "",
			[]upstream.ValidatorID{{PublicKey: publicKey}, {Index: 7}}),
	} {
		require.NoError(t, iotest.TestReader(list.newReader(), []byte(expected)))
		if length := list.getLength(); length != int64(len(expected)) {
			t.Errorf("the length of %s is %d, expected %d", expected, length, len(expected))
		}
	}
}
