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
	maps.DeleteFunc(m.firedAttestations, func(key epochRoot, _ validatorBitset) bool { return key.epoch < epoch })
}

type epochRoot struct {
	epoch duty.Epoch
	root  duty.Root
}

func (m *Machine) recordFiredAttestations(records []record.Record) {
	for _, fired := range records {
		if header := &fired.Header; header.Type == duty.Attester {
			key := epochRoot{m.spec.EpochOf(header.Slot), header.DependentRoot}
			if m.firedAttestations[key] == nil {
				m.firedAttestations[key] = validatorBitset{}
			}
			m.firedAttestations[key].addValidators(fired.Rows.Validators)
		}
	}
}

// markSpentAttestations keeps this process from firing a second attestation in an epoch, for which a wiped replica with
// a wrong clock can vote. Under one root a validator has one slot, so an epoch without a reorg needs no comparison.
func (m *Machine) markSpentAttestations(counted *tally, vote *report) {
	for key, fired := range m.firedAttestations {
		if key.root != vote.DependentRoot && key.epoch == m.spec.EpochOf(vote.Slot) {
			counted.spent = fired.appendMembers(counted.spent, vote.Validators)
		}
	}
	slices.Sort(counted.spent)
}

// listConflictingVoters returns the replicas with which an attestation's vote is no quorum, because their clocks
// conflict and one of the two can have fenced the wrong epoch. That takes a start in about the vote's epoch, or a vote
// before that epoch, which a wipe can still precede. Once the wrong clock is corrected, only the replica's revocation
// shows it.
func (m *Machine) listConflictingVoters(vote *report) (voters replicaSet) {
	if sender := &m.replicas[vote.Index]; sender.statusID == vote.Voter.ID && sender.revokedUntil.After(vote.SlotStart) {
		return allReplicas
	}
	firstSlot := m.spec.FirstSlot(m.spec.EpochOf(vote.Slot))
	for index := range m.replicas {
		if m.replicas[index].requestedSlot+1 >= firstSlot {
			voters.add(index)
		}
	}
	if voters.has(vote.Index) || m.now.Earliest.Before(m.spec.SlotStart(firstSlot)) {
		voters = allReplicas
	}
	return voters & m.clocks.listConflictingClocks(vote.Index, m.now.Sample)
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
