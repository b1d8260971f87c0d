package replicas

import (
	"cmp"
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
)

func (r StatusReport) apply(m *Machine) {
	m.effects.HasRegainedReplica = m.spec != nil && m.replicas[r.Index].status == nil && r.Status != nil
	m.replicas[r.Index].setStatus(r, new(ReadClock(m.now.Wall, m.config.MaxDrift)))
	m.clocks.setReplicaClock(&r, m.now.Sample)
	if m.spec != nil { // A replica with a right clock sends a slot's event at most 2 × MaxDrift after its start.
		m.replicas[r.Index].countLaggingPoll(m.spec.SlotAt(m.now.Earliest.Add(-2 * m.config.MaxDrift)))
	}
	m.hasChangedNotices = true
	var chains []Answer[*duty.ChainSpec]
	for index := range m.replicas {
		if polled := &m.replicas[index]; polled.status != nil && polled.status.Chain != nil {
			chains = append(chains, Answer[*duty.ChainSpec]{Voter{index, polled.statusID}, polled.status.Chain})
		}
	}
	if m.spec != nil {
		m.followForks(chains)
		m.updateClocks(m.spec)
	} else if spec, isAgreed := findFirstSpec(chains, m.now.Latest); isAgreed {
		m.updateClocks(spec)
		m.startChain(spec)
	}
}

func (m *Machine) updateClocks(spec *duty.ChainSpec) {
	m.clocks.setWindows(spec, spec.SlotAt(m.now.Wall))
	m.now = m.clocks.Read(m.now.Sample)
}

// startChain selects the first slot. No slot can be published twice, so it waits while two replicas' clocks are far
// behind this one and not confirmed: either side can be the wrong one.
func (m *Machine) startChain(spec *duty.ChainSpec) {
	firstSlot := spec.SlotAt(m.now.Latest)
	if latest, isAhead := m.isAheadOfReplicas(spec.SlotStart(firstSlot), isConfirmedClock); isAhead {
		firstSlot = spec.SlotAt(latest)
	} else if _, mayBeAhead := m.isAheadOfReplicas(spec.SlotStart(firstSlot), isKnownClock); mayBeAhead {
		return
	}
	m.spec = spec
	m.effects.Chain = spec
	m.startedAt = m.now.Wall
	m.firstSlot = firstSlot
	m.nextSlot = firstSlot
}

// findFirstSpec returns a spec on which two replicas agree. If they differ only in a future fork, it is the one whose
// slots advance more slowly, because a gateway can skip slots but cannot return to one.
func findFirstSpec(chains []Answer[*duty.ChainSpec], now time.Time) (*duty.ChainSpec, bool) {
	spec, isAgreed := findAgreement(chains, func(a, b *duty.ChainSpec) bool {
		return isSameChain(a, b) && hasSameForks(a, b)
	})
	if isAgreed {
		return spec, true
	}
	distantTime := now.AddDate(100, 0, 0)
	slices.SortStableFunc(chains, func(a, b Answer[*duty.ChainSpec]) int {
		return cmp.Compare(a.Value.SlotAt(distantTime), b.Value.SlotAt(distantTime))
	})
	return findAgreement(chains, func(a, b *duty.ChainSpec) bool { return isSameChain(a, b) && a.HasSameSlots(b, now) })
}

// followForks adopts the spec of two replicas of the chain in use, which changes when a fork is scheduled or begins,
// and with their duty-offsets.
func (m *Machine) followForks(chains []Answer[*duty.ChainSpec]) {
	chains = slices.DeleteFunc(chains, func(chain Answer[*duty.ChainSpec]) bool {
		return !isSameChain(chain.Value, m.spec)
	})
	for _, isEqual := range []func(a, b *duty.ChainSpec) bool{hasSameForksAndOffsets, hasSameForks} {
		if spec, isAgreed := findAgreement(chains, isEqual); isAgreed {
			if !isEqual(spec, m.spec) {
				m.spec = spec
				m.effects.Chain = spec
			}
			return
		}
	}
}

func hasSameForksAndOffsets(a, b *duty.ChainSpec) bool {
	return hasSameForks(a, b) && a.Offsets == b.Offsets && a.GloasOffsets == b.GloasOffsets
}

func hasSameForks(a, b *duty.ChainSpec) bool {
	hasSameSlots := a.SlotSchedule == b.SlotSchedule && a.SlotDuration == b.SlotDuration
	hasSameEpochs := a.AltairForkEpoch == b.AltairForkEpoch && a.FuluForkEpoch == b.FuluForkEpoch
	return hasSameSlots && hasSameEpochs && a.GloasForkEpoch == b.GloasForkEpoch
}

func isSameChain(a, b *duty.ChainSpec) bool {
	hasSameGenesis := a.GenesisTime.Equal(b.GenesisTime) && a.GenesisValidatorsRoot == b.GenesisValidatorsRoot
	return hasSameGenesis && a.GetSlotDuration(0) == b.GetSlotDuration(0) && a.SlotsPerEpoch == b.SlotsPerEpoch
}
