//go:build lodestar

package lodestar

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/adapter"
	"bifrost.internal/dutyd/internal/beaconhttp"
	"bifrost.internal/dutyd/internal/exchange"
	"bifrost.internal/dutyd/test/require"
	"bifrost.internal/dutyd/upstream"
)

// checkBlockRoutes sends the requests that only a faulty upstream causes, for the blocks of slotCount slots from
// firstSlot. Each epoch, before and after Gloas, must have a block that most of the sync committee has signed.
func checkBlockRoutes(ctx context.Context, t *testing.T, node beaconNode, firstSlot int) {
	t.Helper()
	client, err := beaconhttp.NewClient(node.url, nil, beaconhttp.NewHTTPClient())
	require.NoError(t, err)
	participationByEpoch := map[int][]float64{}
	for slot := firstSlot; slot < firstSlot+slotCount; slot++ {
		root, err := client.GetBlockRoot(ctx, duty.Slot(slot))
		status, isStatus := errors.AsType[*upstream.StatusError](err)
		if isStatus && status.StatusCode == http.StatusNotFound {
			continue
		}
		require.NoError(t, err)
		header, err := client.GetHeader(ctx, root)
		require.NoError(t, err)
		if header.Slot != duty.Slot(slot) {
			t.Errorf("the block of slot %d has a header of slot %d", slot, header.Slot)
		}
		response := adapter.Execute(ctx, client, exchange.Request{Kind: exchange.FetchParticipation, BlockRoot: root}, nil)
		require.NoError(t, response.Err)
		participationByEpoch[slot/slotsPerEpoch] = append(participationByEpoch[slot/slotsPerEpoch], response.Participation)
	}
	for epoch := firstSlot/slotsPerEpoch + 1; epoch < (firstSlot+slotCount)/slotsPerEpoch; epoch++ {
		t.Logf("participation in epoch %d: %.2f", epoch, participationByEpoch[epoch])
		if !slices.ContainsFunc(participationByEpoch[epoch], func(share float64) bool { return share > 0.5 }) {
			t.Errorf("no block of epoch %d has a participation above 0.5", epoch)
		}
	}
}
