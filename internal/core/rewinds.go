package core

import (
	"math/bits"

	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core/dispatch"
	"bifrost.internal/dutyd/internal/core/quorum"
	"bifrost.internal/dutyd/internal/exchange"
)

// addRewindTasks checks, for each root that is unusable or that under half of the upstreams confirm, why the
// upstreams' heads have moved back.
func (m *Machine) addRewindTasks() {
	for index := range m.votes {
		v := &m.votes[index]
		isHeldByMinority := 2*bits.OnesCount32(uint32(v.choice.VotesFor)) < len(m.upstreams)
		needsChecks := isHeldByMinority || v.choice.State == quorum.EvidenceConflict
		for upstream := 0; upstream < len(m.upstreams) && needsChecks; upstream++ {
			requests := m.views.UpdateRewindCheck(upstream, v.boundary, m.getFinalRoot(v.boundary))
			m.requestHeader(upstream, requests.Ancestor)
			if !requests.Block.IsZero() {
				request := exchange.Request{Kind: exchange.FetchHeaderByRoot, BlockRoot: requests.Block}
				m.addTask(newUpstreamTask(upstream, request, 0, 0, true))
			}
			for repetition := range clock.Instant(requests.HeadCount) { // Each repetition has its own scope.
				request := exchange.Request{Kind: exchange.FetchHead}
				m.addTask(newUpstreamTask(upstream, request, requests.Since+repetition, 0, true))
			}
		}
	}
}

// applyRewindResponse applies any response to a request for a header by root. Failures other than a refusal are
// retried.
func (m *Machine) applyRewindResponse(attempt *dispatch.Attempt, response *exchange.Response) {
	if m.views != nil && (response.Err == nil || response.IsUnsupported()) {
		m.views.ApplyHeaderByRoot(attempt.Upstream, attempt.BlockRoot, response.Err == nil)
	}
}
