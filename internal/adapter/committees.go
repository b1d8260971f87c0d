package adapter

import (
	"cmp"
	"context"
	"sync"

	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/exchange"
	"bifrost.internal/dutyd/upstream"
)

// minCommitteeRouteCount attester rows take 26 MB, and the committees of 1,000,000 active validators 9.5 MB.
// See journal/committees-route.md.
const minCommitteeRouteCount = 100_000

// canReadCommittees is true only for a need's first attempt, so a route that hangs or fails costs one hedge delay at
// most.
func (a *attempt) canReadCommittees() bool {
	request, indices := &a.request, a.request.Registry.GetIndices()
	_, isProvider := a.client.(upstream.CommitteeProvider)
	if !isProvider || !a.isConcurrent || !request.MayReadCommittees {
		return false
	}
	isWholeList := request.Endpoint == dutyset.AttesterEndpoint && request.Indices == nil
	return isWholeList && len(indices) >= minCommitteeRouteCount &&
		indices[len(indices)-1] <= dutyset.MaxCommitteeValidatorIndex
}

// readCommittees takes the attester set from the chain's committees, and its root from the attester duties of a sample.
// It returns nil if either request fails or the two differ. The request for all validators then decides.
func (a *attempt) readCommittees(ctx context.Context) *dutyset.Set {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var sample exchange.Response
	var sampling sync.WaitGroup
	sampling.Go(func() {
		request := a.request
		request.Indices = request.Registry.SelectSample(request.Registry.GetIndices(), request.Epoch)
		request.Progress = nil
		if sample = Execute(ctx, a.client, request, nil); sample.Err != nil {
			cancel()
		}
	})
	builder, rowCount := dutyset.NewCommitteeBuilder(a.request.Spec, a.request.Registry, a.request.Epoch), 0
	var rowErr error
	err := a.client.(upstream.CommitteeProvider).GetCommittees(ctx, a.request.Epoch, func(row *upstream.Committee) error {
		managedCount, err := builder.AddCommittee(row.Slot, row.Index, row.Validators)
		for rowCount += managedCount; rowCount >= progressRowCount; rowCount -= progressRowCount {
			a.onStarted()
		}
		rowErr = cmp.Or(rowErr, err)
		return rowErr
	})
	if err = cmp.Or(err, rowErr); err != nil {
		cancel()
	}
	sampling.Wait()
	if cmp.Or(err, sample.Err) != nil {
		return nil
	}
	set, err := builder.BuildSet(sample.Set)
	if err != nil {
		return nil
	}
	return set
}
