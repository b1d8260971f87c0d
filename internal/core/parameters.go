package core

import (
	"cmp"
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
)

// adoptParameters takes each parameter that can differ within one chain from most of the healthy upstreams. A tie goes
// to the earlier fork schedule, because an upstream that has not been upgraded does not know the next fork at all.
func (m *Machine) adoptParameters() {
	nodes := slices.DeleteFunc(slices.Clone(m.upstreams), func(node *upstreamNode) bool { return !isSameChain(node.spec, m.spec) })
	m.areParametersDisputed = slices.ContainsFunc(nodes, func(node *upstreamNode) bool { return *node.spec != *nodes[0].spec })
	if nodes = m.removeAbstainers(nodes); len(nodes) == 0 {
		return
	}
	slices.SortStableFunc(nodes, func(a, b *upstreamNode) int {
		return cmp.Or(cmp.Compare(a.spec.AltairForkEpoch, b.spec.AltairForkEpoch),
			cmp.Compare(a.spec.FuluForkEpoch, b.spec.FuluForkEpoch), cmp.Compare(a.spec.GloasForkEpoch, b.spec.GloasForkEpoch))
	})
	type offsets = [duty.TypeCount]time.Duration
	voted := *m.spec
	voted.EpochsPerSyncCommitteePeriod = selectParameter(nodes, func(s *duty.ChainSpec) uint64 { return s.EpochsPerSyncCommitteePeriod })
	voted.AltairForkEpoch = selectParameter(nodes, func(s *duty.ChainSpec) duty.Epoch { return s.AltairForkEpoch })
	voted.FuluForkEpoch = selectParameter(nodes, func(s *duty.ChainSpec) duty.Epoch { return s.FuluForkEpoch })
	voted.GloasForkEpoch = selectParameter(nodes, func(s *duty.ChainSpec) duty.Epoch { return s.GloasForkEpoch })
	voted.Offsets = selectParameter(nodes, func(s *duty.ChainSpec) offsets { return s.Offsets })
	voted.GloasOffsets = selectParameter(nodes, func(s *duty.ChainSpec) offsets { return s.GloasOffsets })
	if spec := m.applyOffsetOverrides(&voted); *spec != *m.spec {
		if m.spec = spec; len(m.boundaries) > 0 {
			m.addTracks(m.boundaries[len(m.boundaries)-1].epoch)
		}
	}
}

// removeAbstainers removes the nodes that have been unhealthy since another could decide without them. The first node
// to return after an outage cannot, nor can one that has missed a fork: it would take the votes of all others.
func (m *Machine) removeAbstainers(nodes []*upstreamNode) []*upstreamNode {
	canOneDecide := slices.ContainsFunc(nodes, func(node *upstreamNode) bool {
		return m.claimsHealth(node) && m.countStartedForks(node.spec) >= m.countStartedForks(m.spec) && m.waitUntil(node.healthySince+electionGrace)
	})
	return slices.DeleteFunc(nodes, func(node *upstreamNode) bool {
		node.isAbstaining = (node.isAbstaining || canOneDecide) && !m.claimsHealth(node)
		return node.isAbstaining
	})
}

// selectParameter returns the value that most nodes have last reported, or in a tie the first one.
func selectParameter[T comparable](nodes []*upstreamNode, getValue func(*duty.ChainSpec) T) T {
	counts := map[T]int{}
	for _, node := range nodes {
		counts[getValue(node.spec)]++
	}
	return getValue(slices.MaxFunc(nodes, func(a, b *upstreamNode) int { return counts[getValue(a.spec)] - counts[getValue(b.spec)] }).spec)
}

// isOnOtherFork reports whether the node disagrees on which forks have started, and so follows another chain.
func (m *Machine) isOnOtherFork(node *upstreamNode) bool {
	return m.countStartedForks(node.spec) != m.countStartedForks(m.spec)
}

// countStartedForks counts the forks that change a dependent root and, according to spec, have started.
func (m *Machine) countStartedForks(spec *duty.ChainSpec) (forkCount int) {
	for _, forkEpoch := range [...]duty.Epoch{spec.FuluForkEpoch, spec.GloasForkEpoch} {
		if m.getEpoch() >= forkEpoch {
			forkCount++
		}
	}
	return forkCount
}
