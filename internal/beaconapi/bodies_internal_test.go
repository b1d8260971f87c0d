package beaconapi

import (
	"context"
	"errors"
	"strings"
	"testing"
	"testing/synctest"

	"bifrost.internal/dutyd/internal/lowpriority"
	"bifrost.internal/dutyd/test/require"
)

func TestBodiesCountAgainstTheMemoryLimitUntilTheirRequestEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := &handler{work: lowpriority.NewQueue(1, lowpriority.TimeSlice), memory: newMemoryBudget(3 << 20)}
		readBody := func() (context.CancelFunc, error) {
			ctx, cancel := h.memory.openAccount(t.Context(), nil)
			_, err := h.readBody(ctx, strings.NewReader(strings.Repeat(" ", 1<<20+1)), maxRequestBytes)
			return cancel, err
		}
		endFirst, err := readBody()
		require.NoError(t, err)
		endSecond, err := readBody()
		if !errors.Is(err, errMemoryLimit) {
			t.Errorf("the second body has error %v, expected %v", err, errMemoryLimit)
		}
		endFirst()
		endSecond()
		synctest.Wait()
		_, err = readBody()
		require.NoError(t, err)
	})
}
