package httpapi

import (
	"math"
	"testing"
)

func TestConnectionsLeaveAQuarterOfTheFileLimit(t *testing.T) {
	for fileLimit, expected := range map[uint64]limits{
		64:             {maxConnections: 36, maxSubscribers: 28, reservedSubscribers: 3, refusalConnections: 12},
		256:            {maxConnections: 144, maxSubscribers: 115, reservedSubscribers: 14, refusalConnections: 48},
		16_800:         {maxConnections: 12_536, maxSubscribers: 10_028, reservedSubscribers: 1253, refusalConnections: 64},
		math.MaxUint64: {maxConnections: 40_000, maxSubscribers: 32_000, reservedSubscribers: 4000, refusalConnections: 64},
	} {
		if actual := computeLimits(fileLimit); actual != expected {
			t.Errorf("computeLimits(%d) = %+v, expected %+v", fileLimit, actual, expected)
		}
	}
}
