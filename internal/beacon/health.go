package beacon

import (
	"context"
	"errors"
	"fmt"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/upstream"
)

type syncStatus struct {
	HeadSlot     *duty.Slot `json:"head_slot"`
	SyncDistance *duty.Slot `json:"sync_distance"`
	IsSyncing    *bool      `json:"is_syncing"`
	IsOptimistic bool       `json:"is_optimistic"`
}

func (c *Client) fetchHealth(ctx context.Context) (upstream.Health, error) {
	var health upstream.Health
	err := fetchData(ctx, c, "/eth/v1/node/syncing", func(status syncStatus) error {
		if status.HeadSlot == nil || status.SyncDistance == nil || status.IsSyncing == nil {
			return errors.New("head_slot, sync_distance or is_syncing is missing")
		}
		health = upstream.Health{HeadSlot: *status.HeadSlot, CurrentSlot: *status.HeadSlot + *status.SyncDistance, Syncing: *status.IsSyncing || status.IsOptimistic}
		if health.CurrentSlot < health.HeadSlot {
			return fmt.Errorf("head_slot %d plus sync_distance %d overflows", *status.HeadSlot, *status.SyncDistance)
		}
		return nil
	})
	return health, err
}
