package core

import (
	"iter"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/core/chainview"
	"bifrost.internal/dutyd/internal/core/dispatch"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/exchange"
)

// minOmissionCount is the number of lookups in a row that must omit a validator beside a backend that is behind.
// All of them come from the same one of two evenly used backends once in a million times.
const minOmissionCount = 20

// omissionCheck tests a lookup that has omitted a validator. The lookup names no state, so behind a balancer it can
// be that of a backend which froze before the deposit. The omitted validators are looked up again in the state of the
// view's head, which such a backend lacks. If that fails, a sample of the upstream's heads is used instead.
type omissionCheck struct {
	branchCheck
	upstream int
	// registry is the result of the lookup.
	registry *dutyset.Registry
	stage    omissionStage
	// block is the one whose state is named, or zero until the upstream has a head.
	block duty.Root
	// hasMissedState is true once the upstream has answered with status 404.
	hasMissedState bool
	// isRefuted is true if the named state has a validator that the lookup has omitted.
	isRefuted bool
}

type omissionStage uint8

const (
	omissionChecked omissionStage = iota
	omissionInState
	omissionBySample
)

// stateRoute says whether an upstream serves lookups in a named state. A refusal can have status 404 too.
type stateRoute uint8

const (
	stateRouteUnknown stateRoute = iota
	stateRouteServed
	stateRouteRefused
)

func (m *Machine) newOmissionCheck(attempt *dispatch.Attempt, registry *dutyset.Registry) *omissionCheck {
	upstream, u := attempt.Upstream, &m.upstreams[attempt.Upstream]
	c := &omissionCheck{upstream: upstream, registry: registry}
	c.since = m.now.Elapsed
	c.dueAt = m.now.Elapsed.Add(chainview.AnswerTimeout)
	hasOmission := registry.GetValidatorCount() > len(registry.GetIndices())
	if !hasOmission || attempt.Registry.IsLookupPending() {
		u.unconfirmedLookupCount = 0
	}
	hasHead := m.views != nil && m.views.HasHead(upstream)
	switch {
	case !hasOmission, attempt.HasOvertaken, u.unconfirmedLookupCount > 0:
	case hasHead && m.isOverAnEpochBehind(m.views.GetHead(upstream).Slot, m.getSlot()):
		c.headSlots = []duty.Slot{m.views.GetHead(upstream).Slot} // Such a lookup is polled anyway.
	default:
		c.stage = omissionInState
	}
	return c
}

// advanceOmissionCheck sets the requests that c needs next, and reports whether it has ended.
func (m *Machine) advanceOmissionCheck(c *omissionCheck) bool {
	if c.stage == omissionInState && !m.requestStateLookup(c) {
		query := checkQuery{request: exchange.Request{Kind: exchange.FetchHead}, unanswered: 1<<checkWidth - 1}
		query.isExpected = func(*exchange.Response) bool { return true }
		c.stage = omissionBySample
		c.branchCheck = branchCheck{since: m.now.Elapsed, queries: [2]checkQuery{query, query}}
		c.dueAt = m.now.Elapsed.Add(chainview.AnswerTimeout)
	}
	if c.stage == omissionBySample && (c.hasPassed() || m.now.Elapsed >= c.dueAt) {
		c.stage = omissionChecked
		c.queries = [2]checkQuery{}
	}
	return c.stage == omissionChecked
}

// requestStateLookup requests the header of c.block and then the lookup in its state. It returns false once either is
// unavailable.
func (m *Machine) requestStateLookup(c *omissionCheck) bool {
	route := &m.upstreams[c.upstream].stateRoute
	if m.now.Elapsed >= c.dueAt && c.hasMissedState && *route == stateRouteUnknown {
		*route = stateRouteRefused
	}
	if m.now.Elapsed >= c.dueAt || *route == stateRouteRefused {
		return false
	}
	if m.views == nil || !m.views.HasHead(c.upstream) {
		return true
	}
	if c.block.IsZero() {
		c.block = m.views.GetHead(c.upstream).Block
	}
	header, isKnown := m.blocks.FindHeader(c.block)
	if !isKnown {
		return m.requestHeader(c.upstream, c.block)
	}
	request := exchange.Request{Kind: exchange.LookUpInState, Registry: c.registry, StateRoot: header.State}
	c.queries[0] = checkQuery{request: request, unanswered: 1}
	return !header.State.IsZero()
}

// applyStateLookup applies the response to the checks that wait for it. After the first 404 they name the state of the
// parent block, because Prysm serves a state by its root only once it has a child.
func (m *Machine) applyStateLookup(attempt *dispatch.Attempt, response *exchange.Response) {
	for c := range m.listOmissionChecks(attempt.Upstream, omissionInState) {
		header, _ := m.blocks.FindHeader(c.block)
		switch {
		case c.registry != attempt.Registry:
		case response.Err == nil:
			m.upstreams[c.upstream].stateRoute = stateRouteServed
			c.stage = omissionChecked
			c.queries = [2]checkQuery{}
			c.headSlots = []duty.Slot{header.Slot}
			c.isRefuted = len(response.Registry.GetIndices()) > len(c.registry.GetIndices())
		case response.StatusCode != exchange.StatusNotFound:
			c.dueAt = m.now.Elapsed
		case !c.hasMissedState && !header.Parent.IsZero():
			c.hasMissedState = true
			c.block = header.Parent
			c.queries = [2]checkQuery{}
		}
	}
}

// endHeadSamples is called after a failed request for the head, so that no retries add to the load of an upstream.
func (m *Machine) endHeadSamples(upstream int) {
	for c := range m.listOmissionChecks(upstream, omissionBySample) {
		c.queries = [2]checkQuery{}
	}
}

func (m *Machine) listOmissionChecks(upstream int, stage omissionStage) iter.Seq[*omissionCheck] {
	return func(yield func(*omissionCheck) bool) {
		for _, h := range m.bufferedInputs {
			isListed := h.upstream == upstream && h.omissions != nil && h.omissions.stage == stage
			if isListed && !yield(h.omissions) {
				return
			}
		}
	}
}
