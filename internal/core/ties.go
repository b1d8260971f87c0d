package core

import (
	"slices"

	"bifrost.internal/dutyd/duty"
)

// awaitTieBreak reports whether a tie between the root in use and a newer one waits for an upstream that has no vote.
// That upstream may have recovered unnoticed, and the newer root may be a minority fork's. So each such upstream is
// asked again at once, and awaited until it votes, is still unusable, or electionGrace is over.
func (m *Machine) awaitTieBreak(b *boundary) bool {
	isAbsent := func(node *upstreamNode) bool { return !m.isInElectorate(node, &b.reports[node.index]) }
	if !b.isTied {
		for _, node := range m.upstreams {
			if isAbsent(node) {
				m.resetSpecJobs(node)
				node.nextHealthAt, node.healthJob.retryAt, b.reports[node.index].probeJob.retryAt = m.now.Monotonic, 0, 0
				node.tieBreakDeadline = m.now.Monotonic + electionGrace
			}
		}
	}
	return slices.ContainsFunc(m.upstreams, func(node *upstreamNode) bool {
		return isAbsent(node) && !m.waitUntil(node.tieBreakDeadline)
	})
}

// hasUndecidedVoter reports whether a voter is leaving a third root, and so will break the tie with challenger.
func (m *Machine) hasUndecidedVoter(b *boundary, challenger duty.Root) bool {
	return slices.ContainsFunc(m.upstreams, func(node *upstreamNode) bool {
		r := &b.reports[node.index]
		return r.isUnsettled && r.root != b.root && r.root != challenger && m.isVoter(node) && m.isInElectorate(node, r)
	})
}
