package exchange

import (
	"maps"
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/dutyset"
)

const (
	// NegotiationLifetime is how long a failure affects later requests. The node behind a URL can be upgraded, so the
	// first variant is then tried again.
	NegotiationLifetime = 5 * time.Minute
	// minSplitIDCount is the size up to which a batch that is refused as too large is not split.
	minSplitIDCount = 16
	// maxHeaderErrorCount is the number of server errors of the header after which one attempt uses the sync status.
	maxHeaderErrorCount = 2
	// routeFailureLifetime spaces the requests that search for a rejected validator while a route fails, or that test a
	// limit.
	routeFailureLifetime = 10 * time.Second
)

// Advice tells the caller how to follow up a failure.
type Advice uint8

// The kinds of advice.
const (
	// BackOff means that the failure lengthens the backoff.
	BackOff Advice = iota
	// Continue means that the next attempt has another variant, smaller batches or fewer batches. The failure must not
	// lengthen the backoff. Retry-After still applies.
	Continue
	// RecheckValidators is BackOff, and a lookup of all confirmed validators is needed: some servers fail a whole
	// request that names an exited validator, and only a lookup shows which one has exited. It is given once per epoch.
	RecheckValidators
)

// Negotiation learns from one upstream's failures which variant and batch size of a request it accepts, and keeps the
// completed batches of failed attempts. The next attempt then starts where the last one failed. If one attempt sent the
// fallback right after the 404, a rate limit without burst would reject the fallback every time.
//
// The zero value is ready for use. Each now is a reading of one monotonic clock.
type Negotiation struct {
	variants      map[route]variant
	progressByKey map[progressKey]savedProgress
	// nextRecheckEpoch is the first request epoch for which RecheckValidators has not been advised.
	nextRecheckEpoch duty.Epoch
	// nextUnsearchedEpoch is the first request epoch in which each endpoint's fallback has not failed.
	nextUnsearchedEpoch [dutyset.EndpointCount]duty.Epoch
	// failingUntil holds the end of each route's Request.IsRouteFailing.
	failingUntil [RequestKindCount][dutyset.EndpointCount]time.Duration
	// isRefusingAll is true from a refusal that no variant avoids until the next success of any request.
	isRefusingAll bool
	// headerErrorCount is the number of server errors of the header since its last other outcome or the last sync
	// status.
	headerErrorCount int
}

type route struct {
	kind     RequestKind
	endpoint dutyset.Endpoint
}

type variant struct {
	isFallback bool
	maxIDCount int
	// limitConfirmedUntil is nonzero once a larger batch has been refused right after one of maxIDCount was accepted.
	limitConfirmedUntil time.Duration
	expiresAt           time.Duration
}

type progressKey struct {
	route
	epoch duty.Epoch
}

// savedProgress is a failed request with the Progress of its response.
type savedProgress struct {
	request   Request
	expiresAt time.Duration
}

func getProgressKey(request *Request) progressKey {
	return progressKey{route{request.Kind, request.Endpoint}, request.Epoch}
}

// PrepareRequest sets IsFallback, IsRouteFailing, MaxIDCount, IsLimitTentative, Progress and StartedAt. All other
// arguments of request must be set.
func (n *Negotiation) PrepareRequest(request *Request, now time.Duration) {
	maps.DeleteFunc(n.variants, func(_ route, v variant) bool { return now >= v.expiresAt })
	maps.DeleteFunc(n.progressByKey, func(_ progressKey, saved savedProgress) bool { return now >= saved.expiresAt })
	key := getProgressKey(request)
	request.IsFallback, request.MaxIDCount = n.variants[key.route].isFallback, n.variants[key.route].maxIDCount
	request.IsFallback = request.IsFallback || (request.Kind == FetchHead && n.headerErrorCount >= maxHeaderErrorCount)
	request.IsLimitTentative = request.MaxIDCount > 0 && now >= n.variants[key.route].limitConfirmedUntil
	request.IsRouteFailing = now < n.failingUntil[request.Kind][request.Endpoint] || n.waitsForRecheck(request)
	request.Progress, request.StartedAt = n.findProgress(request), now
	if request.Progress != nil {
		request.StartedAt = n.progressByKey[key].request.StartedAt
	}
}

// waitsForRecheck reports whether request is an epoch's first fallback that omits every exited validator. One lookup
// finds all new exits, where a search takes 20 requests for each.
func (n *Negotiation) waitsForRecheck(request *Request) bool {
	isDutyFallback := request.Kind == FetchDuties && request.IsFallback && request.Endpoint != dutyset.SyncEndpoint
	return isDutyFallback && request.Epoch >= n.nextUnsearchedEpoch[request.Endpoint]
}

// findProgress returns the progress of an earlier request for the same list of validators, or nil.
func (n *Negotiation) findProgress(request *Request) *Progress {
	failed := n.progressByKey[getProgressKey(request)].request
	isSameList := failed.Registry == request.Registry && slices.Equal(failed.Recheck, request.Recheck) &&
		slices.Equal(failed.Indices, request.Indices)
	// The fallback of a duty request omits inactive validators, so Progress.IDCount of one variant is invalid in the
	// other.
	if isSameList && (request.Kind == LookUpValidators || failed.IsFallback == request.IsFallback) {
		return failed.Progress
	}
	return nil
}

// ObserveResponse records the outcome of a prepared request, and returns BackOff for a success. Omit a failure that the
// caller can explain, such as status 400 for an epoch that has not started on the upstream's clock.
func (n *Negotiation) ObserveResponse(request *Request, response *Response, now time.Duration) Advice {
	hasAdvanced := n.saveProgress(request, response, now)
	if response.Err == nil {
		n.isRefusingAll, n.failingUntil[request.Kind][request.Endpoint] = false, 0
	}
	if request.Kind == FetchHead {
		n.headerErrorCount++
		if request.IsFallback || response.StatusCode < StatusInternalError {
			n.headerErrorCount = 0
		}
	}
	hasValidatorIndices := request.Kind == ProbeRoot ||
		(request.Kind == FetchDuties && request.Endpoint != dutyset.ProposerEndpoint)
	switch {
	case response.isTooLarge():
		return n.splitBatches(request, response.FailedIDCount, now)
	case hasValidatorIndices && response.MayRejectValidator():
		return n.excludeValidators(request, response, now)
	case response.IsUnsupported():
		return n.switchVariant(request, now)
	case hasAdvanced:
		return Continue
	}
	return BackOff
}

// saveProgress reports whether response has more batches than any earlier attempt, or has searched further.
func (n *Negotiation) saveProgress(request *Request, response *Response, now time.Duration) bool {
	key, progress := getProgressKey(request), response.Progress
	if progress == nil {
		// A failed attempt that started without Progress leaves the saved progress, which its hedge may have made.
		if response.Err == nil || request.Progress != nil {
			delete(n.progressByKey, key)
		}
		return false
	}
	saved := n.findProgress(request)
	if saved != nil && saved.IDCount > progress.IDCount {
		return false
	}
	if n.progressByKey == nil {
		n.progressByKey = map[progressKey]savedProgress{}
	}
	failed := *request
	failed.Progress = progress
	n.progressByKey[key] = savedProgress{failed, now + NegotiationLifetime}
	return saved == nil || saved.IDCount < progress.IDCount || saved.Search.StepCount < progress.Search.StepCount
}

func (n *Negotiation) setVariant(request *Request, next variant, now time.Duration) {
	if n.variants == nil {
		n.variants = map[route]variant{}
	}
	next.expiresAt = now + NegotiationLifetime
	n.variants[getProgressKey(request).route] = next
}

func (n *Negotiation) splitBatches(request *Request, failedIDCount int, now time.Duration) Advice {
	if failedIDCount <= minSplitIDCount {
		// A batch of at most minSplitIDCount IDs was refused, so its size is not the cause: reset maxIDCount.
		n.setVariant(request, variant{isFallback: request.IsFallback}, now)
		return BackOff
	}
	key := getProgressKey(request).route
	if confirmed, exists := n.variants[key]; exists && request.MaxIDCount > 0 && failedIDCount > request.MaxIDCount {
		// The variant still expires, because the limit can have been raised to less than the full size.
		confirmed.maxIDCount, confirmed.limitConfirmedUntil = request.MaxIDCount, now+routeFailureLifetime
		n.variants[key] = confirmed
	} else {
		n.setVariant(request, variant{isFallback: request.IsFallback, maxIDCount: (failedIDCount + 1) / 2}, now)
	}
	return Continue
}

// switchVariant selects the fallback after the first variant is refused, and the first variant after the fallback is.
// A proxy can answer 404 to everything while its node restarts. That must not leave the lookup's fallback selected,
// which takes minutes for a long list.
func (n *Negotiation) switchVariant(request *Request, now time.Duration) Advice {
	isIdentity := request.Kind == FetchGenesis || request.Kind == FetchSpec
	if isIdentity || (request.IsFallback && request.Kind != FetchDuties) {
		n.isRefusingAll = true
		delete(n.variants, route{kind: LookUpValidators})
	}
	isProposerV2 := request.Kind == FetchDuties && !request.IsProposerV1()
	hasLookupFallback := request.Kind == LookUpValidators && !n.isRefusingAll
	hasFallback := request.Kind == FetchHead || hasLookupFallback || isProposerV2
	isFallbackNext := hasFallback && !request.IsFallback
	n.setVariant(request, variant{isFallback: isFallbackNext}, now)
	if isFallbackNext {
		return Continue
	}
	return BackOff
}

// excludeValidators first leaves out the validators that are known to be inactive, as a probe always does. If that
// request fails too, one may have exited since its lookup. An exit is scheduled five epochs ahead, so one lookup per
// epoch finds every exit in time.
func (n *Negotiation) excludeValidators(request *Request, response *Response, now time.Duration) Advice {
	if request.Kind == FetchDuties && !request.IsFallback {
		n.setVariant(request, variant{isFallback: true, maxIDCount: request.MaxIDCount}, now)
		return BackOff
	}
	// A 404 or 501 is not worth a lookup in each epoch, because the route can be missing.
	isRouteMissing := request.Kind == FetchDuties && response.StatusCode != StatusBadRequest &&
		response.StatusCode != StatusInternalError
	waitsForRecheck := n.waitsForRecheck(request)
	if waitsForRecheck {
		n.nextUnsearchedEpoch[request.Endpoint] = request.Epoch + 1
	}
	if !request.IsRouteFailing || (waitsForRecheck && !isRouteMissing) {
		n.failingUntil[request.Kind][request.Endpoint] = now + routeFailureLifetime
	}
	if isRouteMissing || request.Epoch < n.nextRecheckEpoch {
		return BackOff
	}
	n.nextRecheckEpoch = request.Epoch + 1
	return RecheckValidators
}
