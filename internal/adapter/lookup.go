package adapter

import (
	"context"
	"iter"
	"math"

	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/upstream"
)

// maxLookupIndex is the highest index that Teku and Nimbus accept. A higher one fails their whole response.
const maxLookupIndex = math.MaxInt32

// lookUpValidators sends no request without an ID, because that would return every validator of the chain.
func (a *attempt) lookUpValidators(ctx context.Context) error {
	progress := a.getProgress()
	if progress.Lookup == nil {
		progress.Lookup = dutyset.NewLookupBuilder(a.request.Registry)
	} else {
		progress.Lookup = progress.Lookup.Clone()
	}
	fetchRows, batchSize := a.client.PostValidators, a.getBatchSize(maxLookupIDCount)
	if a.request.IsFallback {
		fetchRows, batchSize = a.client.GetValidators, a.getBatchSize(upstream.MaxQueryIDCount)
	}
	addRow := func(row *upstream.Validator) error {
		return a.recordRowResult(progress.Lookup.AddRow(dutyset.LookupRow(*row)))
	}
	for ids := range a.listLookupBatches(progress.IDCount, batchSize) {
		if err := a.sendBatch(ctx, len(ids), func() error { return fetchRows(ctx, ids, addRow) }); err != nil {
			a.saveProgress(progress)
			return err
		}
		progress.IDCount += len(ids)
	}
	var err error
	a.response.Registry, err = progress.Lookup.BuildRegistry(ctx)
	return wrapInvalidResponse(err)
}

// listLookupBatches yields the IDs after the first skippedCount. It omits indices above maxLookupIndex, which therefore
// stay unknown to the chain.
func (a *attempt) listLookupBatches(skippedCount, batchSize int) iter.Seq[[]upstream.ValidatorID] {
	return func(yield func([]upstream.ValidatorID) bool) {
		registry := a.request.Registry
		// Most lookups are a start's, which names every validator, or a refresh, which names few.
		capacity := min(batchSize, registry.GetValidatorCount()-len(registry.GetIndices())+len(a.request.Recheck))
		ids := make([]upstream.ValidatorID, 0, capacity)
		for validator := range registry.GetLookupIDs(a.request.Recheck) {
			if validator.Index > maxLookupIndex {
				continue
			}
			if skippedCount--; skippedCount >= 0 {
				continue
			}
			if ids = append(ids, upstream.ValidatorID{Index: validator.Index, PublicKey: validator.PublicKey}); len(ids) == batchSize {
				if !yield(ids) {
					return
				}
				ids = make([]upstream.ValidatorID, 0, capacity)
			}
		}
		if len(ids) > 0 {
			yield(ids)
		}
	}
}
