package core

import (
	"errors"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core/blocktree"
	"bifrost.internal/dutyd/internal/core/chainview"
	"bifrost.internal/dutyd/internal/core/dispatch"
	"bifrost.internal/dutyd/internal/core/dutytable"
	"bifrost.internal/dutyd/internal/core/identity"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/exchange"
)

// upstreamState is what no subpackage holds about an upstream.
type upstreamState struct {
	stream stream
	head   reportedHead
	// lastFailure is cleared by the next success of the same request kind and endpoint.
	lastFailure failure
	// isDisconnected is true if the last request had no response, and hasFailedHead if the last one for the head
	// failed.
	isDisconnected, hasFailedHead bool
	// chainUnverifiedUntil is the end of the last pause, or when the upstream last showed another chain. It can have
	// been on that chain while it answered an earlier request, and be back for the proof.
	chainUnverifiedUntil clock.Instant
	// otherChainAt is when the upstream last showed another chain. The saved batches of earlier attempts can be of that
	// chain.
	otherChainAt clock.Instant
	// streamClosedAt is when an open stream last closed, and switchedAt when the first of that series did.
	// switchProvenAt is when the upstream next showed this chain, or clock.Never until then.
	streamClosedAt, switchedAt, switchProvenAt clock.Instant
	// discardedResponses holds, for each kind of request, the last response that such a closed stream has discarded.
	discardedResponses [exchange.RequestKindCount]struct{ switchProvenAt, discardedAt clock.Instant }
	// rootsDiscardedAt is the last close of the stream that has discarded an unknown root.
	rootsDiscardedAt clock.Instant
	// isReturning is true from the loss of its vote on the attestations' root until it has a lease on every boundary.
	isReturning bool
	execution   executionStatus
	headerRoute headerRoute
	headerWalks headerWalks
	eventRoots  eventRoots
	headEpoch   headEpoch
	// validatedBlock is the last one whose header it has served by root without the optimistic flag.
	validatedBlock duty.Root
	// emptyCommittees is indexed by the epoch's parity.
	emptyCommittees [2]emptyCommittee
	// rateLimitedUntil is one lease duration after the last response with status 429. overloadedUntil also follows one
	// that was overdue.
	rateLimitedUntil, overloadedUntil clock.Instant
	// probeBudgetFullAt is when its budget of probes has been refilled.
	probeBudgetFullAt clock.Instant
	// claimsUnconfirmedUntil is one lease duration after its headers last refuted the root of a duty response. It is
	// zero once a later response has reported a tested root.
	claimsUnconfirmedUntil clock.Instant
	// unavailableAt is the last step in which it was failing or was not known to serve this chain.
	unavailableAt clock.Instant
	// failedCheckCount is the number of branch checks in a row that have failed.
	failedCheckCount int
	stateRoute       stateRoute
	// unconfirmedLookupCount is the number of lookups in a row whose omissions can be those of a backend that is
	// behind.
	unconfirmedLookupCount int
}

type failure struct {
	err      error
	kind     exchange.RequestKind
	endpoint dutyset.Endpoint
	at       clock.Instant
}

func (m *Machine) applyResponse(response *exchange.Response) {
	attempt := m.dispatcher.FindAttempt(response.RequestID)
	if attempt == nil {
		return
	}
	if readyAt, isPremature := m.getPrematureRetryTime(attempt, response); isPremature {
		m.dispatcher.PostponeAttempt(m.now.Elapsed, attempt, readyAt)
		return
	}
	advice := m.dispatcher.CompleteAttempt(m.now.Elapsed, attempt, response)
	isSlow := m.now.Elapsed > max(attempt.SentAt, m.resumeAt).Add(chainview.AnswerTimeout)
	if (response.StatusCode == exchange.StatusTooManyRequests || isSlow) && m.views != nil {
		m.upstreams[attempt.Upstream].overloadedUntil = m.now.Elapsed.Add(m.views.GetLeaseDuration())
	}
	if u := &m.upstreams[attempt.Upstream]; response.StatusCode == exchange.StatusTooManyRequests {
		u.rateLimitedUntil = u.overloadedUntil
	}
	if attempt.Kind == exchange.FetchHeaderByRoot { // A healthy upstream lacks the blocks of other branches.
		m.applyHeaderResponse(attempt, response)
		m.applyRewindResponse(attempt, response)
		return
	}
	if m.applyWalkStart(attempt, response) {
		return
	}
	if attempt.Kind == exchange.FetchBoundaryRoot {
		m.applyBoundaryRoot(attempt, response)
		return
	}
	if attempt.Kind == exchange.FetchParticipation {
		m.applyParticipation(attempt, response)
		return
	}
	if attempt.Kind == exchange.FetchExecutionStatus {
		m.applyExecutionStatus(attempt, response)
		return
	}
	if attempt.Kind == exchange.LookUpInState {
		m.applyStateLookup(attempt, response)
		return
	}
	m.recordRequestOutcome(attempt, response, advice)
	m.recordMissingRows(attempt, response, advice)
	if response.Err != nil {
		m.applyFailure(attempt, response, advice)
		return
	}
	head := &response.Head
	m.blocks.AddHeader(blocktree.Header{Slot: head.Slot, Block: head.Block, Parent: head.Parent, State: head.State})
	if m.applyCheckResponse(attempt, response) {
		return
	}
	upstream := attempt.Upstream
	switch attempt.Kind {
	case exchange.FetchGenesis:
		m.identity.ApplyGenesis(upstream, response.Genesis, attempt.SentAt)
	case exchange.FetchSpec:
		m.receiveParameters(attempt, response.Parameters)
	case exchange.FetchHead:
		m.identity.ApplyHead(upstream, response.Head.Slot, &m.now)
		m.receiveHeader(attempt, &response.Head)
	case exchange.FetchFinality:
		m.applyFinality(attempt, response)
	case exchange.ProbeRoot:
		m.receiveRoot(m.newClaim(attempt, attempt.Epoch-1, response.Root))
	case exchange.LookUpValidators:
		m.receiveLookup(attempt, response.Registry)
	case exchange.FetchDuties:
		m.receiveSet(attempt, response)
	}
	if m.identity.GetState(upstream) == identity.Foreign {
		m.upstreams[upstream].chainUnverifiedUntil, m.upstreams[upstream].otherChainAt = m.now.Elapsed, m.now.Elapsed
		m.views.RemoveView(upstream)
		m.clock.RemoveUpstream(upstream)
	}
}

// getPrematureRetryTime reports whether the response is explained by an upstream whose clock had not reached the
// request's boundary: a refusal, or proposers that were predicted from the previous boundary. readyAt is when it may
// have.
func (m *Machine) getPrematureRetryTime(
	attempt *dispatch.Attempt, response *exchange.Response,
) (readyAt clock.Instant, isPremature bool) {
	isRateLimit := response.StatusCode == exchange.StatusTooManyRequests || response.RetryAfter != 0
	isRefusal := response.Err != nil && response.StatusCode != 0 && !isRateLimit
	if m.spec == nil || (!isRefusal && !m.mayBePredictedProposerSet(attempt, response.Set)) {
		return 0, false
	}
	start := m.spec.EpochStart(m.getRequestBoundary(&attempt.Request))
	// Earliest precedes every boundary while the wall clock is hours slow, and no refusal would back off.
	earliest := m.now.Latest.Add(-min(m.now.Latest.Sub(m.now.Earliest), m.spec.SlotDuration))
	earliestAtSending := earliest.Add(attempt.SentAt.Sub(m.now.Elapsed))
	return m.now.GetInstant(m.now.Latest,
		start).Add(-m.config.MaxDrift), earliestAtSending.Add(-m.config.MaxDrift).Before(start)
}

// getRequestBoundary returns the epoch that must have started for an upstream to answer request.
func (m *Machine) getRequestBoundary(request *exchange.Request) duty.Epoch {
	switch request.Kind {
	case exchange.ProbeRoot:
		return request.Epoch - 1
	case exchange.FetchDuties:
		return dutytable.GetDependency(m.spec, request.Endpoint, request.Epoch).Boundary
	default:
		return 0
	}
}

// recordRequestOutcome keeps the upstream's last failure for the status. A node that was disconnected has probably
// restarted. Behind a proxy, that shows only as an error status for its head.
func (m *Machine) recordRequestOutcome(attempt *dispatch.Attempt, response *exchange.Response, advice exchange.Advice) {
	u := &m.upstreams[attempt.Upstream]
	if u.isDisconnected && response.Err == nil {
		u.stream.backoff = dispatch.Backoff{}
		m.identity.RequestSpec(attempt.Upstream, m.now.Elapsed)
	}
	if attempt.Kind == exchange.FetchHead && response.StatusCode != exchange.StatusTooManyRequests &&
		advice != exchange.Continue {
		if u.hasFailedHead && response.Err == nil {
			m.identity.RequestSpec(attempt.Upstream, m.now.Elapsed)
		}
		u.hasFailedHead = response.Err != nil
	}
	u.isDisconnected = response.Err != nil && response.StatusCode == 0
	isSameRoute := u.lastFailure.kind == attempt.Kind && u.lastFailure.endpoint == attempt.Endpoint
	isIgnorable := advice == exchange.Continue || (attempt.Kind == exchange.FetchFinality && response.IsUnsupported())
	isReported, clearsFailure := response.Err != nil && !isIgnorable, response.Err == nil && isSameRoute
	if isReported || clearsFailure {
		u.lastFailure = failure{response.Err, attempt.Kind, attempt.Endpoint, m.now.Elapsed}
	}
}

func (m *Machine) applyFailure(attempt *dispatch.Attempt, response *exchange.Response, advice exchange.Advice) {
	if advice == exchange.RecheckValidators {
		m.schedule.RecheckValidators(m.schedule.GetRegistry().GetIndices())
	}
	if errors.Is(response.Err, dutyset.ErrKeyMismatch) && attempt.Registry.HasSameMembers(m.schedule.GetRegistry()) {
		m.schedule.RecordKeyMismatch(attempt.Upstream)
	}
	if attempt.Kind == exchange.FetchHead && advice != exchange.Continue {
		m.endHeadSamples(attempt.Upstream)
	}
	switch kind := attempt.Kind; {
	case advice == exchange.Continue && kind == exchange.FetchHead && m.views != nil:
		m.views.RecordRefusedVariant(attempt.Upstream)
	case advice == exchange.Continue, kind == exchange.FetchDuties, kind == exchange.LookUpValidators:
	case kind == exchange.FetchFinality:
		if response.IsUnsupported() {
			m.applyFinality(attempt, response)
		}
	case kind == exchange.FetchSpec && m.identity.GetUpstreamSpec(attempt.Upstream) != nil:
		// The last spec stays in use.
	case response.StatusCode == exchange.StatusTooManyRequests:
		// A rate limit delays the answer, and a pending vote lasts long enough for the retry.
	default:
		m.identity.MarkRequestFailed(attempt.Upstream)
		m.clock.MarkUpstreamFailed(attempt.Upstream)
		if m.views == nil {
			return
		}
		if response.StatusCode == exchange.StatusServiceUnavailable { // The default status of nginx's rate limit.
			m.views.MarkProbeRefused(attempt.Upstream)
		} else {
			m.views.MarkProbeFailed(attempt.Upstream)
		}
	}
}
