package adapter

import (
	"context"
	"fmt"
	"math"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/exchange"
)

// maxOfflineSyncDistance is the largest sync distance of a node that still imports blocks despite el_offline: one
// empty slot, and the current slot's block yet to arrive.
const maxOfflineSyncDistance = 2

func (a *attempt) fetchHealth(ctx context.Context) error {
	status, err := a.client.GetSyncStatus(ctx)
	health := exchange.Health{
		HeadSlot: status.HeadSlot, CurrentSlot: status.HeadSlot + duty.Slot(status.SyncDistance),
		Syncing: status.IsSyncing || status.IsOptimistic, ExecutionOffline: status.IsExecutionOffline, Date: status.Date,
	}
	switch {
	case err != nil:
		return err
	case status.SyncDistance == math.MaxUint64 && health.HeadSlot > 0:
		// This is Prysm's encoding of -1, for a head that is one slot ahead of its clock. The wrapped sum is correct.
	case health.CurrentSlot < health.HeadSlot:
		return markInvalid(fmt.Errorf("head_slot %d plus sync_distance %d overflows", status.HeadSlot, status.SyncDistance))
	case status.IsExecutionOffline && status.SyncDistance > maxOfflineSyncDistance:
		// The node cannot import blocks, so it would compute duties as if the slots since its head were empty.
		health.Syncing = true
	}
	a.response.Health = health
	return nil
}
