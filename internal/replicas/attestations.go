package replicas

import (
	"maps"
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
)

// A replica fires one attestation per validator and epoch. One that has attested on a fork cannot vote for those
// validators until the next epoch, so it is no spare.

type slotRoot struct {
	slot duty.Slot
	root duty.Root
}

// GetAttestationOptions returns the subscription to the attestations of the epoch that precede a stream from firstSlot.
// ok is false if the epoch starts with that slot.
func GetAttestationOptions(spec *duty.ChainSpec, firstSlot duty.Slot) (options duty.SubscribeOptions, ok bool) {
	fromSlot := spec.FirstSlot(spec.EpochOf(firstSlot))
	return duty.SubscribeOptions{
		Name: "gateway attestations", FromSlot: &fromSlot, ToSlot: new(firstSlot - 1),
		Types: []duty.Type{duty.Attester}, OmitDefinitions: true,
	}, fromSlot < firstSlot
}

func (r Replayed) apply(m *Machine) {
	m.recordAttestation(&report{Voter: Voter{Index: r.Index}, Event: r.Event})
}

// recordAttestation ignores other epochs than the current and the next slot's, which bounds the memory on any clock.
func (m *Machine) recordAttestation(added *report) {
	isInRange := m.spec.EpochOf(added.Slot) >= m.spec.EpochOf(m.getCurrentSlot()) && added.Slot <= m.getCurrentSlot()+1
	if added.Type == duty.Attester && added.isVote() && isInRange {
		m.attesters[slotRoot{added.Slot, added.DependentRoot}] |= 1 << added.Index
	}
}

func (m *Machine) removeAttestationsBefore(epoch duty.Epoch) {
	maps.DeleteFunc(m.attesters, func(key slotRoot, _ replicaSet) bool { return m.spec.EpochOf(key.slot) < epoch })
	m.firedAttestations = slices.DeleteFunc(m.firedAttestations, func(fired firedAttestation) bool {
		return m.spec.EpochOf(fired.slot) < epoch
	})
}

type firedAttestation struct {
	slotRoot
	validators []duty.ValidatorIndex
}

func (m *Machine) recordFiredAttestations(records []record.Record) {
	for _, fired := range records {
		if header := &fired.Header; header.Type == duty.Attester {
			m.firedAttestations = append(m.firedAttestations,
				firedAttestation{slotRoot{header.Slot, header.DependentRoot}, fired.Rows.Validators})
		}
	}
}

// markSpentAttestations keeps this process from firing a second attestation in an epoch, for which a wiped replica with
// a wrong clock can vote. Under one root a validator has one slot, so an epoch without a reorg needs no comparison.
func (m *Machine) markSpentAttestations(counted *tally, vote *report) {
	for _, fired := range m.firedAttestations {
		if fired.root == vote.DependentRoot || m.spec.EpochOf(fired.slot) != m.spec.EpochOf(vote.Slot) {
			continue
		}
		remaining := fired.validators
		for _, validator := range vote.Validators {
			for len(remaining) > 0 && remaining[0] < validator {
				remaining = remaining[1:]
			}
			if len(remaining) > 0 && remaining[0] == validator {
				counted.spent = append(counted.spent, validator)
			}
		}
	}
	slices.Sort(counted.spent)
}

// hasAttestedOnFork reports whether r alone has attested in a slot of this epoch, under a root that it has since left.
func (m *Machine) hasAttestedOnFork(r *replica) bool {
	for key, attesters := range m.attesters {
		notice := r.epochs[epochKey{m.spec.EpochOf(key.slot), duty.Attester}]
		if attesters == 1<<r.Index && notice.status == duty.Resolved && notice.root != key.root {
			return true
		}
	}
	return false
}
