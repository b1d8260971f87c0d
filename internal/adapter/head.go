package adapter

import (
	"cmp"
	"context"
	"fmt"
	"math/bits"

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

func (a *attempt) fetchExecutionStatus(ctx context.Context) error {
	status, err := a.client.GetSyncStatus(ctx)
	a.response.Head.Slot, a.response.IsExecutionOffline = status.HeadSlot, status.IsExecutionOffline
	return err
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

// fetchBoundaryRoot requests the slots of one epoch from its end. Status 404 means an empty slot, or a proxy that
// refuses the route. So the first 404 is followed by a request for HeadSlot, which has a block.
func (a *attempt) fetchBoundaryRoot(ctx context.Context) error {
	provider, isProvider := a.client.(upstream.BlockRootProvider)
	if !isProvider {
		return fmt.Errorf("the client has no method GetBlockRoot: %w", upstream.ErrUnsupported)
	}
	request := a.request
	endSlot := min(request.HeadSlot+1, request.Spec.FirstSlot(request.Epoch))
	for nextSlot := endSlot; nextSlot > request.Spec.FirstSlot(request.Epoch-1); nextSlot-- {
		root, err := provider.GetBlockRoot(ctx, nextSlot-1)
		if statusCode, _ := classifyError(err); err == nil || statusCode != exchange.StatusNotFound {
			a.response.Root = root
			return err
		}
		if nextSlot == endSlot {
			if _, err := provider.GetBlockRoot(ctx, request.HeadSlot); err != nil {
				return err
			}
		}
	}
	return nil
}

func (a *attempt) fetchParticipation(ctx context.Context) error {
	provider, isProvider := a.client.(upstream.SyncAggregateProvider)
	if !isProvider {
		return fmt.Errorf("the client has no method GetSyncCommitteeBits: %w", upstream.ErrUnsupported)
	}
	committeeBits, err := provider.GetSyncCommitteeBits(ctx, a.request.BlockRoot)
	if err == nil && len(committeeBits) == 0 {
		return fmt.Errorf("block %s has no sync aggregate: %w", a.request.BlockRoot, upstream.ErrUnsupported)
	}
	for _, octet := range committeeBits {
		a.response.Participation += float64(bits.OnesCount8(octet))
	}
	a.response.Participation /= float64(8 * max(len(committeeBits), 1))
	return err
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
