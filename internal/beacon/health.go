package beacon

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/exchange"
)

// maxOfflineSyncDistance is the largest sync distance of a node that still imports blocks despite el_offline: one
// empty slot, and the current slot's block yet to arrive.
const maxOfflineSyncDistance = 2

type syncStatus struct {
	HeadSlot           *duty.Slot `json:"head_slot"`
	SyncDistance       *duty.Slot `json:"sync_distance"`
	IsSyncing          *bool      `json:"is_syncing"`
	IsOptimistic       bool       `json:"is_optimistic"`
	IsExecutionOffline bool       `json:"el_offline"`
}

func (s syncStatus) buildHealth() (exchange.Health, error) {
	if s.HeadSlot == nil || s.SyncDistance == nil || s.IsSyncing == nil {
		return exchange.Health{}, errors.New("head_slot, sync_distance or is_syncing is missing")
	}
	health := exchange.Health{HeadSlot: *s.HeadSlot, CurrentSlot: *s.HeadSlot + *s.SyncDistance, Syncing: *s.IsSyncing || s.IsOptimistic}
	health.ExecutionOffline = s.IsExecutionOffline
	switch {
	case *s.SyncDistance == math.MaxUint64 && health.HeadSlot > 0:
		// This is Prysm's encoding of -1, for a head that is one slot ahead of its clock. The wrapped sum is correct.
	case health.CurrentSlot < health.HeadSlot:
		return exchange.Health{}, fmt.Errorf("head_slot %d plus sync_distance %d overflows", *s.HeadSlot, *s.SyncDistance)
	case s.IsExecutionOffline && *s.SyncDistance > maxOfflineSyncDistance:
		// The node cannot import blocks, so it would compute duties as if the slots since its head were empty.
		health.Syncing = true
	}
	return health, nil
}

func (c *Client) fetchHealth(ctx context.Context) (exchange.Health, error) {
	var health exchange.Health
	var date time.Time
	err := fetchData(ctx, c, httpCall{path: "/eth/v1/node/syncing", date: &date}, func(status syncStatus) (err error) {
		health, err = status.buildHealth()
		health.Date = date
		return err
	})
	return health, err
}
