package core

import (
	"fmt"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/core/dutytable"
	"bifrost.internal/dutyd/internal/record"
)

// chainSelectionTimeout is how long a node with an unbound store waits for a majority of its upstreams.
const chainSelectionTimeout = 3 * time.Second

// selectChain adopts the store's chain, or else the chain of most upstreams, with ties decided by preference.
func (m *Machine) selectChain() {
	if m.spec != nil {
		return
	}
	isBound := m.config.StoreChain != record.ChainID{}
	var best *duty.ChainSpec
	var bestCount, answerCount, failureCount int
	for _, node := range m.upstreams {
		if node.spec == nil {
			failureCount += min(node.specJob.failureCount+node.genesisJob.failureCount, 1)
			continue
		}
		answerCount++
		if count := m.countUpstreamsOnChain(node.spec); count > bestCount && (!isBound || record.NewChainID(node.spec) == m.config.StoreChain) {
			best, bestCount = node.spec, count
		}
	}
	if best == nil {
		if answerCount == len(m.upstreams) {
			stored, reported := m.config.StoreChain, record.NewChainID(m.upstreams[0].spec)
			m.effects.Fatal = fmt.Errorf("data-dir %w: it has genesis validators root %s and genesis time %d, but the beacon nodes report %s and %d",
				duty.ErrWrongChain, stored.GenesisValidatorsRoot, stored.GenesisUnixSeconds, reported.GenesisValidatorsRoot, reported.GenesisUnixSeconds)
		}
		return
	}
	if m.chainDeadline == 0 {
		m.chainDeadline = m.now.Monotonic + chainSelectionTimeout
	}
	if isBound || 2*bestCount > len(m.upstreams) || answerCount+failureCount == len(m.upstreams) || m.waitUntil(m.chainDeadline) {
		m.spec = m.applyOffsetOverrides(best)
		m.adoptParameters()
		if err := dutytable.CheckWindows(m.spec, m.config.MaxDrift); err != nil {
			// The upstreams that have yet to answer can outvote an offset.
			if m.spec = nil; answerCount+failureCount == len(m.upstreams) || m.waitUntil(m.chainDeadline) {
				m.effects.Fatal = err
			}
		}
	}
}

func (m *Machine) countUpstreamsOnChain(spec *duty.ChainSpec) int {
	count := 0
	for _, node := range m.upstreams {
		if isSameChain(node.spec, spec) {
			count++
		}
	}
	return count
}

func isSameChain(a, b *duty.ChainSpec) bool {
	return a != nil && b != nil && record.NewChainID(a) == record.NewChainID(b) && a.SlotDuration == b.SlotDuration && a.SlotsPerEpoch == b.SlotsPerEpoch
}

func (m *Machine) applyOffsetOverrides(reported *duty.ChainSpec) *duty.ChainSpec {
	spec := *reported
	for dutyType, offset := range m.config.DutyOffsets {
		spec.Offsets[dutyType], spec.GloasOffsets[dutyType] = offset, offset
	}
	return &spec
}
