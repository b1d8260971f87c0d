package core

import (
	"time"

	"bifrost.internal/dutyd/internal/core/dispatch"
	"bifrost.internal/dutyd/internal/exchange"
)

// A response that contradicts a view starts a new probe, which has no backoff. A load balancer with backends on two
// branches can do that without an end.
//
// Invariant: whatever an upstream answers, no probe is sent once its requests for the head or a root exceed
// probeBurstCount plus one per probeInterval.
const (
	// probeBurstCount covers several probes that need all their repetitions for both boundaries.
	probeBurstCount = 200
	probeInterval   = 100 * time.Millisecond
)

func isProbeRequest(kind exchange.RequestKind) bool {
	return kind == exchange.FetchHead || kind == exchange.ProbeRoot
}

// postponeProbes removes the sources of the probes among tasks whose upstream has spent its budget. It must not get the
// requests of a branch check: further responses would each add a check while those wait.
func (m *Machine) postponeProbes(tasks []dispatch.Task) {
	for index := range tasks {
		if task := &tasks[index]; isProbeRequest(task.Request.Kind) && len(task.Sources) > 0 {
			readyAt := m.upstreams[task.Scope.Upstream].probeBudgetFullAt.Add(-probeBurstCount * probeInterval)
			if m.now.Elapsed < readyAt {
				task.Sources = nil
				m.tasks.deadline = min(m.tasks.deadline, readyAt)
			}
		}
	}
}

// chargeProbeBudgets counts the requests of this step, those of branch checks too.
func (m *Machine) chargeProbeBudgets() {
	for index := range m.effects.Requests {
		if request := &m.effects.Requests[index]; isProbeRequest(request.Kind) {
			u := &m.upstreams[request.Upstream]
			u.probeBudgetFullAt = max(u.probeBudgetFullAt, m.now.Elapsed).Add(probeInterval)
		}
	}
}
