package adapter

import (
	"context"
	"fmt"

	"bifrost.internal/dutyd/internal/exchange"
)

func (a *attempt) fetchHead(ctx context.Context) error {
	if a.request.IsFallback {
		status, err := a.client.GetSyncStatus(ctx)
		a.response.Head = exchange.HeadHeader{Slot: status.HeadSlot, IsOptimistic: status.IsOptimistic, Date: status.Date}
		return err
	}
	header, err := a.client.GetHeadHeader(ctx)
	lacksParent := header.ParentRoot.IsZero() && header.Slot > 0
	if err == nil && (header.Root.IsZero() || lacksParent) {
		return wrapInvalidResponse(fmt.Errorf("header of slot %d: root or parent_root is zero", header.Slot))
	}
	a.response.Head = exchange.HeadHeader{Slot: header.Slot, Block: header.Root, Parent: header.ParentRoot, IsOptimistic: header.IsOptimistic, Date: header.Date}
	return err
}

func (a *attempt) fetchFinality(ctx context.Context) error {
	checkpoints, err := a.client.GetFinalityCheckpoints(ctx)
	a.response.Root = checkpoints.CurrentJustified.Root
	a.response.Finality = exchange.Finality{JustifiedEpoch: checkpoints.CurrentJustified.Epoch, IsOptimistic: checkpoints.IsOptimistic}
	return err
}
