package beaconapi

import (
	"context"
	"errors"
	"strings"
	"testing"
	"testing/synctest"

	"bifrost.internal/dutyd/test/require"
)

func TestBodiesCountAgainstTheMemoryLimitUntilTheirRequestEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, memory := newHandler(Options{}), &memoryBudget{capacity: 3 << 20}
		readBody := func() (context.CancelFunc, error) {
			o := newPostCall("beacon/blocks", nil).origin
			ctx, cancel := memory.openAccount(t.Context(), o, nil)
			body := strings.NewReader(strings.Repeat(" ", 1<<20+1))
			_, err := h.readBody(ctx, bodySource{body, -1, o, memory}, maxRequestBytes)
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
