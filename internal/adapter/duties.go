package adapter

import (
	"cmp"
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
	if a.canConfirmCommittee() {
		return a.confirmCommittee(ctx)
	}
	if a.canReadCommittees() {
		a.response.Set = a.readCommittees(ctx)
		if a.response.Set != nil {
			return nil
		}
	}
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
	set.IsOneResponse = request.Endpoint == dutyset.SyncEndpoint && a.lastBatchSize == len(request.Registry.GetIndices())
	if request.Base != nil && request.Base.DependentRoot == set.DependentRoot {
		set, err = request.Base.Merge(ctx, set, request.Registry)
	}
	a.response.Set = set
	return err
}

// partitionIndices separates the validators that cannot have a duty at the request's endpoint. If that is all of them,
// one is requested anyway, for the dependent root. included has the active ones, then the exited ones, then those
// without an activation epoch, because their lookup can be old.
func (a *attempt) partitionIndices(indices []duty.ValidatorIndex) (included, excluded []duty.ValidatorIndex) {
	registry, epoch := a.request.Registry, a.request.Epoch
	firstEpoch := epoch
	if a.request.Endpoint == dutyset.SyncEndpoint {
		// A committee is drawn from the validators that are active when the previous period starts.
		firstEpoch -= min(firstEpoch, duty.Epoch(2*a.request.Spec.EpochsPerSyncCommitteePeriod))
	}
	var inactive []duty.ValidatorIndex
	for position, index := range indices {
		switch isLastCandidate := position == len(indices)-1 && len(included)+len(inactive) == 0; {
		case registry.IsActive(index, epoch):
			included = append(included, index)
		case isLastCandidate || registry.MayBeActiveBetween(index, firstEpoch, epoch):
			inactive = append(inactive, index)
		default:
			excluded = append(excluded, index)
		}
	}
	slices.SortStableFunc(inactive, func(x, y duty.ValidatorIndex) int {
		return cmp.Compare(a.getStatusRank(x), a.getStatusRank(y))
	})
	return append(included, inactive...), excluded
}

const activeRank, exitedRank, pendingRank = 0, 1, 2

func (a *attempt) getStatusRank(index duty.ValidatorIndex) int {
	switch registry := a.request.Registry; {
	case registry.IsActive(index, a.request.Epoch):
		return activeRank
	case registry.MayBeActiveBetween(index, a.request.Epoch, a.request.Epoch):
		return pendingRank
	default:
		return exitedRank
	}
}

func (a *attempt) fetchBatches(ctx context.Context, indices []duty.ValidatorIndex, progress *exchange.Progress) error {
	if len(indices) == 0 {
		return errNoIndex
	}
	skippedCount := 0
	sender := batchSender[duty.ValidatorIndex]{
		attempt:  a,
		progress: progress,
		send:     func(batch []duty.ValidatorIndex) error { return a.fetchBatch(ctx, batch, progress) },
		isRejection: func(failure *exchange.Response) bool {
			return a.request.IsFallback && !a.request.IsRouteFailing && failure.MayRejectValidator()
		},
		sendControl: func() error {
			_, err := a.requestOneValidator(ctx, a.request.Endpoint)
			return err
		},
		getSplitIndex: a.getSplitIndex,
		canSkip:       func(batch []duty.ValidatorIndex) bool { return a.getStatusRank(batch[0]) != activeRank },
		skip: func(batch []duty.ValidatorIndex, _ int) bool {
			progress.Duties.ExcludeValidators(batch)
			progress.IDCount, skippedCount = progress.IDCount+len(batch), skippedCount+len(batch)
			return true
		},
	}
	for remaining := indices[progress.IDCount:]; len(remaining) > 0; {
		batchSize := min(a.getBatchSize(maxDutyIndexCount), len(remaining))
		if err := sender.sendBatch(slices.Clip(remaining[:batchSize])); err != nil {
			return err
		}
		remaining = remaining[batchSize:]
	}
	// Without any response, only a sync committee of inactive validators is complete: it needs no root.
	if skippedCount == len(indices) &&
		(a.request.Endpoint != dutyset.SyncEndpoint || a.request.Registry.IsActive(indices[0], a.request.Epoch)) {
		return sender.lastRejection
	}
	return nil
}

// getSplitIndex keeps the inactive validators of one status together, because a server that rejects one of them rejects
// all.
func (a *attempt) getSplitIndex(indices []duty.ValidatorIndex) int {
	firstRank := a.getStatusRank(indices[0])
	index := slices.IndexFunc(indices, func(index duty.ValidatorIndex) bool { return a.getStatusRank(index) != firstRank })
	if index >= 0 || firstRank != activeRank {
		return max(index, 0)
	}
	return len(indices) / 2
}

// fetchBatch adds the duties of indices to progress. A batch that is complete but invalid leaves no progress.
func (a *attempt) fetchBatch(ctx context.Context, indices []duty.ValidatorIndex, progress *exchange.Progress) error {
	var root duty.Root
	err := a.sendBatch(ctx, len(indices), func() (err error) {
		root, err = a.callEndpoint(ctx, a.request.Endpoint, indices, func(row *duty.Definition) error {
			return a.recordRowResult(progress.Duties.AddDuty(row))
		})
		return err
	})
	switch ignoredCount := progress.Duties.GetIgnoredCount(); {
	case err != nil:
		a.saveProgress(*progress)
		return err
	case root.IsZero() && a.request.Endpoint != dutyset.SyncEndpoint:
		return errZeroRoot
	case !progress.Root.IsZero() && root != progress.Root:
		return wrapInvalidResponse(fmt.Errorf("dependent_root changed from %s to %s between batches", progress.Root, root))
	case ignoredCount > 0 && a.request.Endpoint != dutyset.ProposerEndpoint:
		// Such a response answers another request, so its missing rows would become wrong "not assigned" results.
		return wrapInvalidResponse(fmt.Errorf("%d rows are for validators that were not requested", ignoredCount))
	}
	progress.IDCount, progress.Root = progress.IDCount+len(indices), root
	a.lastBatchSize = len(indices)
	return nil
}

func (a *attempt) callEndpoint(
	ctx context.Context, endpoint dutyset.Endpoint, indices []duty.ValidatorIndex, addRow upstream.AddDutyFunc,
) (duty.Root, error) {
	switch request := &a.request; {
	case endpoint == dutyset.AttesterEndpoint:
		return a.client.GetAttesterDuties(ctx, request.Epoch, indices, addRow)
	case endpoint == dutyset.PTCEndpoint:
		return a.client.GetPTCDuties(ctx, request.Epoch, indices, addRow)
	case endpoint == dutyset.SyncEndpoint:
		return duty.Root{}, a.client.GetSyncDuties(ctx, request.Epoch, indices, addRow)
	case request.IsProposerV1():
		return a.client.GetProposerDutiesV1(ctx, request.Epoch, addRow)
	default:
		return a.client.GetProposerDutiesV2(ctx, request.Epoch, addRow)
	}
}

func (a *attempt) probeRoot(ctx context.Context) (err error) {
	a.response.Root, err = a.requestOneValidator(ctx, dutyset.AttesterEndpoint)
	if err == nil && a.response.Root.IsZero() {
		return errZeroRoot
	}
	return err
}

// requestOneValidator returns the dependent root of a request for the first active validator, because some servers fail
// a request for an exited one. If that is rejected, it names the last. Before the first lookup it names validator 0,
// which every chain has.
func (a *attempt) requestOneValidator(ctx context.Context, endpoint dutyset.Endpoint) (duty.Root, error) {
	send := func(index duty.ValidatorIndex) (duty.Root, error) {
		return a.callEndpoint(ctx, endpoint, []duty.ValidatorIndex{index}, func(*duty.Definition) error { return nil })
	}
	confirmed := a.request.Registry.GetIndices()
	if len(confirmed) == 0 {
		return send(0)
	}
	isActive := func(index duty.ValidatorIndex) bool { return a.request.Registry.IsActive(index, a.request.Epoch) }
	first := max(slices.IndexFunc(confirmed, isActive), 0)
	root, err := send(confirmed[first])
	statusCode, _ := classifyError(err)
	if !a.request.IsRouteFailing && (&exchange.Response{StatusCode: statusCode}).MayRejectValidator() {
		for _, index := range slices.Backward(confirmed[first+1:]) {
			if isActive(index) {
				return send(index)
			}
		}
	}
	return root, err
}
