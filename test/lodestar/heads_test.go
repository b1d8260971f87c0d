//go:build lodestar

package lodestar

import (
	"context"
	"fmt"
	"time"
)

// checkHeadEvents requires that the event stream stays open, and that dutyd knows most blocks by the middle of their
// slot. Only events can do that, because probes are at least a slot apart.
func checkHeadEvents(ctx context.Context, daemonURL string, node beaconNode, firstSlot int) error {
	currentCount := 0
	for slot := firstSlot; slot < firstSlot+slotCount; slot++ {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(time.Until(node.genesisTime.Add(time.Duration(slot)*slotDuration + slotDuration/2))):
		}
		var status struct {
			Upstreams [1]struct {
				StreamOpen bool `json:"stream_open"`
				HeadSlot   int  `json:"head_slot,string"`
			}
		}
		if err := fetchJSON(ctx, daemonURL+"/v1/status", nil, &status); err != nil {
			return err
		}
		if !status.Upstreams[0].StreamOpen {
			return fmt.Errorf("the beacon node's event stream is not open in slot %d", slot)
		}
		if status.Upstreams[0].HeadSlot >= slot {
			currentCount++
		}
	}
	if minCount := slotCount * 3 / 4; currentCount < minCount {
		return fmt.Errorf("dutyd knew the block of %d of %d slots by their middle, expected at least %d",
			currentCount, slotCount, minCount)
	}
	return nil
}
