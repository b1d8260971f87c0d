package adapter_test

import (
	"context"
	"net/http"
	"slices"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/adapter"
	"bifrost.internal/dutyd/internal/exchange"
	"bifrost.internal/dutyd/upstream"
)

// blockRootClient has a block in each of blockSlots, whose root starts with that slot.
type blockRootClient struct {
	upstream.Client
	blockSlots, requestedSlots []duty.Slot
}

func (c *blockRootClient) GetBlockRoot(_ context.Context, slot duty.Slot) (duty.Root, error) {
	c.requestedSlots = append(c.requestedSlots, slot)
	if !slices.Contains(c.blockSlots, slot) {
		return duty.Root{}, &upstream.StatusError{StatusCode: http.StatusNotFound}
	}
	return duty.Root{byte(slot)}, nil
}

func TestBoundaryRootIsReadBySlot(t *testing.T) {
	for name, test := range map[string]struct {
		headSlot                  duty.Slot
		blockSlots, expectedSlots []duty.Slot
		expectedRoot              duty.Root
		isUnsupported             bool
	}{
		"block in the last slot":   {9, []duty.Slot{7, 9}, []duty.Slot{7}, duty.Root{7}, false},
		"empty slots":              {9, []duty.Slot{5, 9}, []duty.Slot{7, 9, 6, 5}, duty.Root{5}, false},
		"head before the boundary": {5, []duty.Slot{5}, []duty.Slot{5}, duty.Root{5}, false},
		"empty epoch":              {9, []duty.Slot{3, 9}, []duty.Slot{7, 9, 6, 5, 4}, duty.Root{}, false},
		"refused route":            {9, nil, []duty.Slot{7, 9}, duty.Root{}, true},
	} {
		client := &blockRootClient{blockSlots: test.blockSlots}
		response := adapter.Execute(t.Context(), client, exchange.Request{
			Kind: exchange.FetchBoundaryRoot, Spec: &duty.ChainSpec{SlotsPerEpoch: 4}, Epoch: 2, HeadSlot: test.headSlot,
		}, nil)
		if response.Root != test.expectedRoot || response.IsUnsupported() != test.isUnsupported {
			t.Errorf("%s: root %s and error %v, expected root %s and isUnsupported %t",
				name, response.Root, response.Err, test.expectedRoot, test.isUnsupported)
		}
		if !slices.Equal(client.requestedSlots, test.expectedSlots) {
			t.Errorf("%s: the requested slots are %v, expected %v", name, client.requestedSlots, test.expectedSlots)
		}
	}
}
