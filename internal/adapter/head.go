package adapter

import (
	"cmp"
	"context"
	"fmt"

	"bifrost.internal/dutyd/internal/exchange"
	"bifrost.internal/dutyd/upstream"
)

func (a *attempt) fetchHead(ctx context.Context) error {
	if a.request.IsFallback {
		status, err := a.client.GetSyncStatus(ctx)
		a.response.Head = exchange.HeadHeader{Slot: status.HeadSlot, IsOptimistic: status.IsOptimistic, Date: status.Date}
		return err
	}
	header, err := a.client.GetHeadHeader(ctx)
	a.response.Head = exchange.HeadHeader{
		Slot: header.Slot, Block: header.Root, Parent: header.ParentRoot, State: header.StateRoot,
		IsOptimistic: header.IsOptimistic, Date: header.Date,
	}
	return cmp.Or(err, validateHeader(&header))
}

func (a *attempt) fetchHeaderByRoot(ctx context.Context) error {
	provider, isProvider := a.client.(upstream.HeaderProvider)
	if !isProvider {
		return fmt.Errorf("the client has no method GetHeader: %w", upstream.ErrUnsupported)
	}
	header, err := provider.GetHeader(ctx, a.request.BlockRoot)
	if err != nil {
		return err
	}
	if header.Root != a.request.BlockRoot {
		return wrapInvalidResponse(fmt.Errorf("header has root %s, expected %s", header.Root, a.request.BlockRoot))
	}
	a.response.Header = exchange.BlockHeader{
		Slot: header.Slot, Block: header.Root, Parent: header.ParentRoot, State: header.StateRoot,
		IsOptimistic: header.IsOptimistic,
	}
	return validateHeader(&header)
}

func validateHeader(header *upstream.Header) error {
	lacksParent := header.ParentRoot.IsZero() && header.Slot > 0
	if header.Root.IsZero() || lacksParent {
		return wrapInvalidResponse(fmt.Errorf("header of slot %d: root or parent_root is zero", header.Slot))
	}
	return nil
}

func (a *attempt) fetchFinality(ctx context.Context) error {
	checkpoints, err := a.client.GetFinalityCheckpoints(ctx)
	a.response.Root = checkpoints.CurrentJustified.Root
	a.response.Finality = exchange.Finality{
		JustifiedEpoch: checkpoints.CurrentJustified.Epoch, IsOptimistic: checkpoints.IsOptimistic,
	}
	return err
}
