package adapter

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/exchange"
	"bifrost.internal/dutyd/upstream"
)

var (
	errNoIndex  = errors.New("no validator is confirmed, and the request needs at least one index")
	errZeroRoot = wrapInvalidResponse(errors.New("dependent_root is zero"))
)

func (a *attempt) fetchDuties(ctx context.Context) (err error) {
	request, progress := &a.request, a.getProgress()
	registry := request.Registry
	if request.Indices != nil {
		registry = registry.SelectValidators(request.Indices)
	}
	indices, excluded := registry.GetIndices(), []duty.ValidatorIndex(nil)
	if request.IsFallback && request.Endpoint != dutyset.ProposerEndpoint {
		indices, excluded = a.partitionIndices(indices)
	}
	if progress.Duties == nil {
		progress.Duties = dutyset.NewBuilder(request.Spec, registry, request.Endpoint, request.Epoch)
		progress.Duties.ExcludeValidators(excluded)
	} else {
		progress.Duties = progress.Duties.Clone()
	}
	if request.Endpoint == dutyset.ProposerEndpoint {
		err = a.fetchBatch(ctx, nil, &progress)
	} else {
		err = a.fetchBatches(ctx, indices, &progress)
	}
	if err != nil {
		return err
	}
	a.response.ProposerV1 = request.IsProposerV1()
	set, err := progress.Duties.BuildSet(progress.Root)
	if err != nil {
		return wrapInvalidResponse(err)
	}
	if request.Base != nil && request.Base.DependentRoot == set.DependentRoot {
		set = request.Base.Merge(set, request.Registry)
	}
	a.response.Set = set
	return nil
}

// partitionIndices separates the validators that cannot have a duty at the request's endpoint. If that is all of them,
// one is requested anyway, for the dependent root.
func (a *attempt) partitionIndices(indices []duty.ValidatorIndex) (included, excluded []duty.ValidatorIndex) {
	firstEpoch := a.request.Epoch
	if a.request.Endpoint == dutyset.SyncEndpoint {
		// A committee is drawn from the validators that are active when the previous period starts.
		firstEpoch -= min(firstEpoch, duty.Epoch(2*a.request.Spec.EpochsPerSyncCommitteePeriod))
	}
	for position, index := range indices {
		isLastCandidate := position == len(indices)-1 && len(included) == 0
		if isLastCandidate || a.request.Registry.IsActiveBetween(index, firstEpoch, a.request.Epoch) {
			included = append(included, index)
		} else {
			excluded = append(excluded, index)
		}
	}
	return included, excluded
}

func (a *attempt) fetchBatches(ctx context.Context, indices []duty.ValidatorIndex, progress *exchange.Progress) error {
	if len(indices) == 0 {
		return errNoIndex
	}
	for batch := range slices.Chunk(indices[progress.IDCount:], a.getBatchSize(maxDutyIndexCount)) {
		if err := a.fetchBatch(ctx, batch, progress); err != nil {
			return err
		}
	}
	return nil
}

// fetchBatch adds the duties of indices to progress. A batch that is complete but invalid leaves no progress.
func (a *attempt) fetchBatch(ctx context.Context, indices []duty.ValidatorIndex, progress *exchange.Progress) error {
	var root duty.Root
	err := a.sendBatch(ctx, len(indices), func() (err error) {
		root, err = a.callEndpoint(ctx, indices, func(row *duty.Definition) error { return a.recordRowResult(progress.Duties.AddDuty(row)) })
		return err
	})
	switch ignoredCount := progress.Duties.GetIgnoredCount(); {
	case err != nil:
		a.saveProgress(*progress)
		return err
	case root.IsZero() && a.request.Endpoint != dutyset.SyncEndpoint:
		return errZeroRoot
	case progress.IDCount > 0 && root != progress.Root:
		return wrapInvalidResponse(fmt.Errorf("dependent_root changed from %s to %s between batches", progress.Root, root))
	case ignoredCount > 0 && a.request.Endpoint != dutyset.ProposerEndpoint:
		// Such a response answers another request, so its missing rows would become wrong "not assigned" results.
		return wrapInvalidResponse(fmt.Errorf("%d rows are for validators that were not requested", ignoredCount))
	}
	progress.IDCount, progress.Root = progress.IDCount+len(indices), root
	return nil
}

func (a *attempt) callEndpoint(ctx context.Context, indices []duty.ValidatorIndex, addRow upstream.AddDutyFunc) (duty.Root, error) {
	switch request := &a.request; {
	case request.Endpoint == dutyset.AttesterEndpoint:
		return a.client.GetAttesterDuties(ctx, request.Epoch, indices, addRow)
	case request.Endpoint == dutyset.PTCEndpoint:
		return a.client.GetPTCDuties(ctx, request.Epoch, indices, addRow)
	case request.Endpoint == dutyset.SyncEndpoint:
		return duty.Root{}, a.client.GetSyncDuties(ctx, request.Epoch, indices, addRow)
	case request.IsProposerV1():
		return a.client.GetProposerDutiesV1(ctx, request.Epoch, addRow)
	default:
		return a.client.GetProposerDutiesV2(ctx, request.Epoch, addRow)
	}
}

// probeRoot names an active validator if there is one, because some servers fail a request for an exited one. Before
// the first lookup it names validator 0, which every chain has.
func (a *attempt) probeRoot(ctx context.Context) (err error) {
	registry, epoch, indices := a.request.Registry, a.request.Epoch, []duty.ValidatorIndex{0}
	if confirmed := registry.GetIndices(); len(confirmed) > 0 {
		indices[0] = confirmed[max(slices.IndexFunc(confirmed, func(index duty.ValidatorIndex) bool { return registry.IsActive(index, epoch) }), 0)]
	}
	a.response.Root, err = a.client.GetAttesterDuties(ctx, epoch, indices, func(*duty.Definition) error { return nil })
	if err == nil && a.response.Root.IsZero() {
		return errZeroRoot
	}
	return err
}
