package core

import (
	"fmt"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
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
	// lastFailure is cleared by the next success of the same request kind and endpoint.
	lastFailure failure
	// isDisconnected is true if the last request had no response.
	isDisconnected bool
	// unobservedUntil is the end of the last pause, or when the upstream last showed another chain. It can have been on
	// that chain while it answered an earlier request, and be back for the proof.
	unobservedUntil clock.Instant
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
	if readyAt, isPremature := m.checkPremature(attempt, response); isPremature {
		m.dispatcher.Postpone(m.now.Elapsed, attempt, readyAt)
		return
	}
	advice := m.dispatcher.Complete(m.now.Elapsed, attempt, response)
	m.noteOutcome(attempt, response, advice)
	if response.Err != nil {
		m.applyFailure(attempt, response, advice)
		return
	}
	upstream := attempt.Upstream
	switch attempt.Kind {
	case exchange.FetchGenesis:
		m.identity.ApplyGenesis(upstream, response.Genesis, attempt.SentAt)
	case exchange.FetchSpec:
		m.identity.ApplyParameters(upstream, response.Parameters, attempt.SentAt)
	case exchange.FetchHead:
		m.admitHeader(attempt, &response.Head)
	case exchange.FetchFinality:
		m.applyFinality(attempt, response)
	case exchange.ProbeRoot:
		m.admitRoot(attempt, attempt.Epoch-1, response.Root)
	case exchange.LookUpValidators:
		m.admitLookup(attempt, response.Registry)
	case exchange.FetchDuties:
		m.admitSet(attempt, response)
	}
	if m.identity.GetState(upstream) == identity.Foreign {
		m.upstreams[upstream].unobservedUntil = m.now.Elapsed
		m.views.RemoveView(upstream)
		m.clock.RemoveUpstream(upstream)
	}
}

// checkPremature reports whether the response is explained by an upstream whose clock had not reached the request's
// boundary: a refusal, or proposers that were predicted from the previous boundary. readyAt is when it may have.
func (m *Machine) checkPremature(attempt *dispatch.Attempt, response *exchange.Response) (readyAt clock.Instant, isPremature bool) {
	isRefusal := response.Err != nil && response.StatusCode != 0 && response.StatusCode != exchange.StatusTooManyRequests && response.RetryAfter == 0
	if m.spec == nil || (!isRefusal && !m.isPrediction(attempt, response.Set)) {
		return 0, false
	}
	start := m.spec.SlotStart(m.spec.FirstSlot(m.getRequestBoundary(&attempt.Request)))
	earliestAtSending := m.now.Earliest.Add(attempt.SentAt.Sub(m.now.Elapsed))
	return m.now.Elapsed.Add(start.Sub(m.now.Latest) - m.config.MaxDrift), earliestAtSending.Add(-m.config.MaxDrift).Before(start)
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

// isPrediction reports whether set, which can be nil, holds proposers without lookahead under the previous boundary's
// root. That is what an upstream answers before the epoch starts, and a reorg that empties the previous epoch would
// make the root match.
func (m *Machine) isPrediction(attempt *dispatch.Attempt, set *dutyset.Set) bool {
	if set == nil || attempt.Endpoint != dutyset.ProposerEndpoint || attempt.Epoch == 0 || m.getRequestBoundary(&attempt.Request) != attempt.Epoch {
		return false
	}
	previous := m.findVote(attempt.Epoch - 1)
	return previous != nil && set.DependentRoot == previous.choice.Root && set.DependentRoot != attempt.Root
}

// noteOutcome keeps the upstream's last failure for the status. A node that was disconnected has probably restarted.
func (m *Machine) noteOutcome(attempt *dispatch.Attempt, response *exchange.Response, advice exchange.Advice) {
	u := &m.upstreams[attempt.Upstream]
	if u.isDisconnected && response.Err == nil {
		u.stream.backoff = dispatch.Backoff{}
		m.identity.RequestSpec(attempt.Upstream, m.now.Elapsed)
	}
	u.isDisconnected = response.Err != nil && response.StatusCode == 0
	isSameRoute := u.lastFailure.kind == attempt.Kind && u.lastFailure.endpoint == attempt.Endpoint
	if (response.Err != nil && advice != exchange.Continue && (attempt.Kind != exchange.FetchFinality || !response.IsUnsupported())) || (response.Err == nil && isSameRoute) {
		u.lastFailure = failure{response.Err, attempt.Kind, attempt.Endpoint, m.now.Elapsed}
	}
}

func (m *Machine) applyFailure(attempt *dispatch.Attempt, response *exchange.Response, advice exchange.Advice) {
	if advice == exchange.RecheckValidators {
		m.schedule.RecheckValidators(m.schedule.GetRegistry().GetIndices())
	}
	switch kind := attempt.Kind; {
	case advice == exchange.Continue, kind == exchange.FetchDuties, kind == exchange.LookUpValidators:
	case kind == exchange.FetchFinality:
		if response.IsUnsupported() {
			m.applyFinality(attempt, response)
		}
	case response.StatusCode == exchange.StatusTooManyRequests:
		// A rate limit delays the answer, and a pending vote lasts long enough for the retry.
	default:
		m.identity.FailRequest(attempt.Upstream)
		if m.clock.RemoveUpstream(attempt.Upstream); m.views != nil {
			m.views.FailProbe(attempt.Upstream)
		}
	}
}

// admitHeader admits a probe's first response. Its block is used as a root only if it is known, so any proof will do.
func (m *Machine) admitHeader(attempt *dispatch.Attempt, header *exchange.HeadHeader) {
	upstream, sentAt := attempt.Upstream, attempt.SentAt
	if m.isRootKnown(header.Block) || m.isRootKnown(header.Parent) {
		m.identity.MarkShown(upstream, sentAt)
	}
	m.admitInput(heldInput{upstream: upstream, attempt: attempt, apply: func() {
		if m.isHeadEarly(clock.HeadReport{Upstream: upstream, Slot: header.Slot, SentAt: sentAt, Date: header.Date}) {
			m.views.FailProbe(upstream)
			return
		}
		m.views.ApplyHeader(upstream, header, sentAt)
		m.upstreams[upstream].stream.compareHeader(header.Slot, sentAt, m.now.Elapsed)
	}})
}

// admitRoot admits the root of boundary that a duty response names.
func (m *Machine) admitRoot(attempt *dispatch.Attempt, boundary duty.Epoch, root duty.Root) {
	upstream, sentAt, isProbe := attempt.Upstream, attempt.SentAt, attempt.Kind == exchange.ProbeRoot
	input := heldInput{upstream: upstream, since: m.now.Elapsed, apply: func() { m.views.ApplyServedRoot(upstream, boundary, root, sentAt, isProbe) }}
	if isProbe {
		input.attempt = attempt
	}
	if m.isRootKnown(root) {
		input.since = sentAt
		m.identity.MarkShown(upstream, sentAt)
	}
	if !m.admitInput(input) && m.views.GetReport(upstream, boundary).Standing == chainview.Leased {
		m.views.EndLeases(upstream, sentAt)
	}
}

// admitLookup admits a lookup once the head of its upstream is known, which tells how old a state has answered.
func (m *Machine) admitLookup(attempt *dispatch.Attempt, registry *dutyset.Registry) {
	m.admitInput(heldInput{
		upstream: attempt.Upstream, since: m.now.Elapsed, attempt: attempt,
		isReady: func() bool { return m.views.HasHead(attempt.Upstream) },
		apply: func() {
			m.schedule.ApplyLookup(attempt.Registry, registry, m.spec.EpochOf(m.getSlot()), m.spec.EpochOf(m.views.GetHead(attempt.Upstream).Slot))
		},
	})
}

// admitSet adds a set that names its root at once, since it is used only under that root. A sync committee names none,
// so it waits until its upstream has shown the chain and wins the vote.
func (m *Machine) admitSet(attempt *dispatch.Attempt, response *exchange.Response) {
	upstream, set := attempt.Upstream, response.Set
	dependency := dutytable.GetDependency(m.spec, attempt.Endpoint, attempt.Epoch)
	own, root := m.findVote(dependency.Boundary), set.DependentRoot
	switch {
	case dependency.IsRootless:
		m.admitInput(heldInput{
			upstream: upstream, since: m.now.Elapsed, attempt: attempt,
			isReady: func() bool { return m.getSupporters().Contains(upstream) && m.votes[0].choice.IsDecided },
			apply:   func() { m.schedule.AddSet(attempt.Endpoint, attempt.Epoch, set, false) },
		})
		return
	case own == nil, m.isPrediction(attempt, set):
		return
	case response.ProposerV1 && dependency.Boundary < attempt.Epoch:
		// The response names R(e), R(e-1) or the head, so it is evidence only where it contradicts all three.
		if report := m.views.GetReport(upstream, attempt.Epoch); report.IsFinal && root != report.Root && root != own.choice.Root && !m.isRootKnown(root) {
			m.views.EndLeases(upstream, attempt.SentAt)
		}
	case attempt.Endpoint == dutyset.PTCEndpoint && dependency.Boundary == attempt.Epoch:
		set = m.keyForkPTCSet(attempt, set)
	case dependency.Boundary == attempt.Epoch && m.views.GetHead(upstream).Slot < m.spec.FirstSlot(attempt.Epoch):
		// Until the upstream has a block of the epoch, the response can be a prediction under an earlier root.
	default:
		m.noteRootMismatch(attempt, dependency.Boundary, root)
		m.admitRoot(attempt, dependency.Boundary, root)
	}
	m.schedule.AddSet(attempt.Endpoint, attempt.Epoch, set, response.ProposerV1)
}

// keyForkPTCSet keys the PTC set of the Gloas fork epoch e by R(e), where the server has named R(e-1). That requires
// the upstream to hold both, with the R(e) for which the request was sent.
func (m *Machine) keyForkPTCSet(attempt *dispatch.Attempt, set *dutyset.Set) *dutyset.Set {
	earlier, later := m.views.GetReport(attempt.Upstream, attempt.Epoch-1), m.views.GetReport(attempt.Upstream, attempt.Epoch)
	if later.Standing == chainview.Leased && later.Root == attempt.Root && earlier.Root == set.DependentRoot {
		return set.ReplaceDependentRoot(later.Root)
	}
	return set
}

// noteRootMismatch reports an upstream whose duty endpoints contradict its own head.
func (m *Machine) noteRootMismatch(attempt *dispatch.Attempt, boundary duty.Epoch, root duty.Root) {
	if held := m.views.GetReport(attempt.Upstream, boundary).Root; held == attempt.Root && held != root && !held.IsZero() {
		err := fmt.Errorf("%s duties of epoch %d name dependent root %s, but the node's head names %s", attempt.Endpoint, attempt.Epoch, root, held)
		m.upstreams[attempt.Upstream].lastFailure = failure{err, attempt.Kind, attempt.Endpoint, m.now.Elapsed}
	}
}
