package adapter

import (
	"context"
	"fmt"
	"iter"
	"math"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/exchange"
	"bifrost.internal/dutyd/upstream"
)

// maxLookupIndex is the highest index that Teku and Nimbus accept. A higher one fails their whole response.
const maxLookupIndex = math.MaxInt32

var errFirstIDOnly = fmt.Errorf("%w: the GET lookup reads only the first id parameter, or only the last",
	upstream.ErrUnsupported)

// lookUpValidators sends no request without an ID, because that would return every validator of the chain.
func (a *attempt) lookUpValidators(ctx context.Context) error {
	a.request.Registry = a.request.Registry.GetLookupBase()
	progress := a.getProgress()
	if progress.Lookup == nil {
		progress.Lookup = dutyset.NewLookupBuilder(a.request.Registry)
	} else {
		progress.Lookup = progress.Lookup.Clone()
	}
	fetchRows, maxIDCount := a.client.PostValidators, exchange.MaxLookupIDCount
	if a.request.IsFallback {
		fetchRows, maxIDCount = a.client.GetValidators, upstream.MaxQueryIDCount
	}
	if a.request.Kind == exchange.LookUpInState {
		fetchRows = a.postStateValidators
	}
	batches, fetchBatchRows := a.listLookupBatches(progress.IDCount, maxIDCount), fetchRows
	// An upstream that has refused a batch, for its size or for a rate limit, gets one at a time.
	if a.isConcurrent && a.request.MaxIDCount == 0 && a.request.Progress == nil {
		prefetcher, stop := newPrefetcher(ctx, fetchRows, batches, a.onStarted)
		defer stop()
		batches, fetchBatchRows = prefetcher.listBatches, prefetcher.fetchRows
	}
	var rowCount int
	addRow := func(row *upstream.Validator) error {
		rowCount++
		return a.recordRowResult(progress.Lookup.AddRow(dutyset.LookupRow(*row)))
	}
	isQueryTested := !a.request.IsFallback
	sender := batchSender[upstream.ValidatorID]{
		attempt:  a,
		progress: &progress,
		send: func(ids []upstream.ValidatorID) error {
			rowCount = 0
			err := a.sendBatch(ctx, len(ids), func() error { return fetchBatchRows(ctx, ids, addRow) })
			mayBeTruncated := rowCount <= 1 && len(ids) > 1
			if err == nil && !isQueryTested && mayBeTruncated {
				isQueryTested, err = true, a.checkRepeatedIDs(ctx)
			}
			if err != nil {
				a.saveProgress(progress)
				return err
			}
			progress.IDCount += len(ids)
			return nil
		},
		isRejection: func(failure *exchange.Response) bool {
			return failure.StatusCode == exchange.StatusBadRequest || failure.StatusCode == exchange.StatusInternalError
		},
		sendControl: func() error {
			_, err := hasIndex(ctx, fetchRows, 0)
			return err
		},
		getSplitIndex: func(ids []upstream.ValidatorID) int { return len(ids) / 2 },
		skip: func(ids []upstream.ValidatorID, statusCode int) bool {
			// A skipped validator counts as unknown, so a server's own error must not skip one. Teku fails like that
			// for the first index that its state lacks.
			if statusCode == exchange.StatusInternalError {
				if hasNext, err := hasIndex(ctx, fetchRows, ids[0].Index+1); err != nil || hasNext || !ids[0].PublicKey.IsZero() {
					return false
				}
			}
			progress.IDCount++
			return true
		},
	}
	for ids := range batches {
		if err := sender.sendBatch(ids); err != nil {
			return err
		}
	}
	var err error
	a.response.Registry, err = progress.Lookup.BuildRegistry(ctx)
	return wrapInvalidResponse(err)
}

func (a *attempt) postStateValidators(
	ctx context.Context, ids []upstream.ValidatorID, addRow func(*upstream.Validator) error,
) error {
	provider, isProvider := a.client.(upstream.StateLookupProvider)
	if !isProvider {
		return fmt.Errorf("the client has no method PostStateValidators: %w", upstream.ErrUnsupported)
	}
	return provider.PostStateValidators(ctx, a.request.StateRoot, ids, addRow)
}

type lookupFunc = func(context.Context, []upstream.ValidatorID, func(*upstream.Validator) error) error

// hasIndex looks up index, and reports whether the response has its row.
func hasIndex(ctx context.Context, fetchRows lookupFunc, index duty.ValidatorIndex) (hasRow bool, err error) {
	err = fetchRows(ctx, []upstream.ValidatorID{{Index: index}}, func(row *upstream.Validator) error {
		hasRow = hasRow || row.Index == index
		return nil
	})
	return hasRow, err
}

// checkRepeatedIDs returns an error unless the upstream reads more than one ID of a query. Every chain has
// validators 0 and 1.
func (a *attempt) checkRepeatedIDs(ctx context.Context) error {
	rowCount := 0
	err := a.client.GetValidators(ctx, []upstream.ValidatorID{{Index: 1}, {Index: 0}}, func(*upstream.Validator) error {
		rowCount++
		return nil
	})
	if err == nil && rowCount < 2 {
		return errFirstIDOnly
	}
	return err
}

// listLookupBatches yields the IDs after the first skippedCount. It omits indices above maxLookupIndex, which therefore
// stay unknown to the chain.
func (a *attempt) listLookupBatches(skippedCount, maxIDCount int) iter.Seq[[]upstream.ValidatorID] {
	return func(yield func([]upstream.ValidatorID) bool) {
		registry := a.request.Registry
		// Most lookups are a start's, which names every validator, or a refresh, which names few.
		capacity := min(a.getBatchSize(maxIDCount),
			registry.GetValidatorCount()-len(registry.GetIndices())+len(a.request.Recheck))
		ids := make([]upstream.ValidatorID, 0, capacity)
		for validator := range registry.GetLookupIDs(a.request.Recheck) {
			if validator.Index > maxLookupIndex {
				continue
			}
			if skippedCount--; skippedCount >= 0 {
				continue
			}
			ids = append(ids, upstream.ValidatorID{Index: validator.Index, PublicKey: validator.PublicKey})
			if len(ids) == a.getBatchSize(maxIDCount) {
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
