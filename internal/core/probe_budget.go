package core

import (
	"time"

	"bifrost.internal/dutyd/internal/core/dispatch"
	"bifrost.internal/dutyd/internal/exchange"
)

// A response that contradicts a view starts a new probe, which has no backoff. A load balancer with backends on two
// branches can do that without an end.
//
// Invariant: whatever an upstream answers, it gets probeBurstCount requests for its head or a root, one more per
// probeInterval, and those of one step.
const (
	// probeBurstCount covers several probes that need all their repetitions for both boundaries.
	probeBurstCount = 200
	probeInterval   = 100 * time.Millisecond
)

func isProbeRequest(kind exchange.RequestKind) bool {
	return kind == exchange.FetchHead || kind == exchange.ProbeRoot
}

// dispatchNeeds sends the requests for needs, apart from the probes of an upstream whose budget is spent.
func (m *Machine) dispatchNeeds(needs []dispatch.Need) {
	for index := range needs {
		if need := &needs[index]; isProbeRequest(need.Request.Kind) && len(need.Sources) > 0 {
			readyAt := m.upstreams[need.Scope.Upstream].probeBudgetFullAt.Add(-probeBurstCount * probeInterval)
			if m.now.Elapsed < readyAt {
				need.Sources = nil
				m.needs.deadline = min(m.needs.deadline, readyAt)
			}
		}
	}
	m.dispatcher.Dispatch(m.now.Elapsed, needs, &m.effects.Changes)
	for index := range m.effects.Requests {
		if request := &m.effects.Requests[index]; isProbeRequest(request.Kind) {
			u := &m.upstreams[request.Upstream]
			u.probeBudgetFullAt = max(u.probeBudgetFullAt, m.now.Elapsed).Add(probeInterval)
		}
	}
}
