package descriptors

import (
	"math"
	"testing"
)

func TestSocketsLeaveDescriptorsToTheStore(t *testing.T) {
	for fileLimit, expected := range map[uint64]uint64{
		256: 136, 1024: 887, 3071: 3070, 3072: 3072, 16_800: 16_800, math.MaxUint64: math.MaxUint64,
	} {
		actual := computeSocketLimit(fileLimit)
		if freeCount := fileLimit - actual/16*15; actual != expected || freeCount < min(reservedCount, fileLimit/2) {
			t.Errorf("%d files give the limit %d and leave %d, expected the limit %d", fileLimit, actual, freeCount, expected)
		}
	}
}
