package adapter

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/exchange"
	"bifrost.internal/dutyd/upstream"
)

const (
	// minCommitteeRouteCount attester rows take 26 MB, and the committees of 1,000,000 active validators 9.5 MB.
	// See journal/committees-route.md.
	minCommitteeRouteCount = 100_000
	// sampleCount is the number of validators whose attester duties bind the committees to a root.
	sampleCount = 64
)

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
		request.Indices, request.Progress = a.selectSample(), nil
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

// selectSample returns active validators in increasing index. It ends with the last one, because the keys of two
// branches' deposits differ from some index on.
func (a *attempt) selectSample() (sample []duty.ValidatorIndex) {
	registry, indices := a.request.Registry, a.request.Registry.GetIndices()
	sample = make([]duty.ValidatorIndex, 0, sampleCount)
	for number := range sampleCount {
		part := indices[number*len(indices)/sampleCount : (number+1)*len(indices)/sampleCount]
		for _, index := range slices.Backward(part) {
			if registry.IsActive(index, a.request.Epoch) {
				sample = append(sample, index)
				break
			}
		}
	}
	return sample
}
