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
	if len(nodes) == 0 {
		return
	}
	m.areParametersDisputed = slices.ContainsFunc(nodes, func(node *upstreamNode) bool { return *node.spec != *nodes[0].spec })
	// After an outage, the first node to return must not decide the forks, which would take the votes of all others.
	if slices.ContainsFunc(nodes, func(node *upstreamNode) bool {
		return m.claimsHealth(node) && m.waitUntil(node.healthySince+electionGrace)
	}) {
		nodes = slices.DeleteFunc(nodes, func(node *upstreamNode) bool { return !m.claimsHealth(node) })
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
	epoch := m.getEpoch()
	return (epoch >= m.spec.FuluForkEpoch) != (epoch >= node.spec.FuluForkEpoch) ||
		(epoch >= m.spec.GloasForkEpoch) != (epoch >= node.spec.GloasForkEpoch)
}
