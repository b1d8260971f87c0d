package chain

import (
	"encoding/binary"
	"iter"
	"time"

	"bifrost.internal/dutyd/duty"
)

const (
	targetCommitteeSize  = 128
	maxCommitteesPerSlot = 64
)

// dutyDomains maps duty types that share their assignments to one hash domain.
var dutyDomains = [duty.TypeCount]uint64{
	duty.Proposer:         domainProposer,
	duty.Attester:         domainAttester,
	duty.Aggregator:       domainAttester,
	duty.SyncMessage:      domainSync,
	duty.SyncContribution: domainSync,
	duty.PayloadAttester:  domainPayload,
}

// IsEnabled reports whether the fork of epoch has duties of dutyType.
func (c *Chain) IsEnabled(dutyType duty.Type, epoch duty.Epoch) bool {
	switch dutyDomains[dutyType] {
	case domainSync:
		return epoch >= c.config.AltairEpoch
	case domainPayload:
		return epoch >= c.config.GloasEpoch
	}
	return true
}

// GetDependentEpoch returns the epoch d for which R(d) determines the duties of dutyType in epoch.
func (c *Chain) GetDependentEpoch(dutyType duty.Type, epoch duty.Epoch) duty.Epoch {
	if epoch == 0 || dutyType == duty.Proposer && epoch <= c.config.FuluEpoch || dutyType == duty.PayloadAttester && epoch == c.config.GloasEpoch ||
		dutyDomains[dutyType] == domainSync && epoch == c.config.AltairEpoch {
		return epoch
	}
	return epoch - 1
}

// GetDependentRoot returns the root that determines the duties of dutyType in epoch, as seen from head.
// It is zero for the sync committee types, whose members are the same on every branch.
func (c *Chain) GetDependentRoot(dutyType duty.Type, epoch duty.Epoch, head Block) duty.Root {
	if dutyDomains[dutyType] == domainSync {
		return duty.Root{}
	}
	return c.GetBoundaryRoot(head, c.GetDependentEpoch(dutyType, epoch))
}

// GetCanonicalRoot returns the dependent root of dutyType in epoch that is canonical at the true time instant.
func (c *Chain) GetCanonicalRoot(dutyType duty.Type, epoch duty.Epoch, instant time.Time) duty.Root {
	return c.GetDependentRoot(dutyType, epoch, c.GetHead(instant))
}

// Duties is the assignment of one duty type in one epoch under one dependent root. It is a small value that computes
// each answer on demand.
type Duties struct {
	chain     *Chain
	domain    uint64
	epoch     duty.Epoch
	isEnabled bool
	shuffling permutation
}

// Committee locates a validator in an epoch's committees.
type Committee struct {
	Slot             duty.Slot
	Index            uint64
	Length           uint64
	CommitteesAtSlot uint64
	// MemberIndex is the Beacon API's validator_committee_index.
	MemberIndex uint64
}

// GetDuties returns the duties of dutyType in epoch under dependentRoot. For proposers it also accepts a descendant
// of the dependent block, since the v1 endpoint reports R(epoch) after Fulu too.
func (c *Chain) GetDuties(dutyType duty.Type, epoch duty.Epoch, dependentRoot duty.Root) Duties {
	if dutyType == duty.Proposer {
		if block, ok := c.FindBlock(dependentRoot); ok {
			dependentRoot = c.GetDependentRoot(dutyType, epoch, block)
		}
	}
	domain := dutyDomains[dutyType]
	key := computeHash(domain, uint64(epoch), binary.BigEndian.Uint64(dependentRoot[:]))
	return Duties{chain: c, domain: domain, epoch: epoch, isEnabled: c.IsEnabled(dutyType, epoch), shuffling: newPermutation(key, c.config.ValidatorCount)}
}

func (d Duties) coversSlot(slot duty.Slot) bool {
	return d.isEnabled && d.chain.GetEpoch(slot) == d.epoch
}

// IsAssigned reports whether the validator at index has the duty in slot. A sync committee member has it in slot s
// if it is in the committee of slot s+1.
func (d Duties) IsAssigned(slot duty.Slot, index duty.ValidatorIndex) bool {
	if !d.coversSlot(slot) {
		return false
	}
	switch d.domain {
	case domainProposer:
		proposer, ok := d.GetProposer(slot)
		return ok && proposer == index && slot != 0 // Slot 0 holds the genesis block.
	case domainSync:
		_, ok := d.chain.GetSyncCommitteeIndex(d.chain.GetEpoch(slot+1), index)
		return ok
	}
	committee, ok := d.GetCommittee(index)
	return ok && committee.Slot == slot
}

// GetValidators yields every validator that has the duty in slot, in no particular order.
func (d Duties) GetValidators(slot duty.Slot) iter.Seq[duty.ValidatorIndex] {
	return func(yield func(duty.ValidatorIndex) bool) {
		if !d.coversSlot(slot) {
			return
		}
		switch d.domain {
		case domainProposer:
			if proposer, ok := d.GetProposer(slot); ok && slot != 0 {
				yield(proposer)
			}
		case domainSync:
			d.chain.getSyncSelection(d.chain.GetEpoch(slot+1)).yieldMembers(0, 1, yield)
		default:
			slotsPerEpoch := d.chain.config.SlotsPerEpoch
			d.getSelection().yieldMembers(uint64(slot)%slotsPerEpoch, slotsPerEpoch, yield)
		}
	}
}

// GetDefinition returns the definition of a duty for which IsAssigned is true.
func (d Duties) GetDefinition(slot duty.Slot, index duty.ValidatorIndex) duty.Definition {
	definition := duty.Definition{PublicKey: GetPublicKey(index), ValidatorIndex: index, Slot: slot}
	switch d.domain {
	case domainAttester:
		committee, _ := d.GetCommittee(index)
		definition.CommitteeIndex, definition.CommitteeLength = committee.Index, committee.Length
		definition.CommitteesAtSlot, definition.ValidatorCommitteeIndex = committee.CommitteesAtSlot, committee.MemberIndex
	case domainSync:
		committeeIndex, _ := d.chain.GetSyncCommitteeIndex(d.chain.GetEpoch(slot+1), index)
		definition.Slot, definition.SyncCommitteeIndices = 0, []duty.SyncCommitteeIndex{duty.SyncCommitteeIndex(committeeIndex)}
	}
	return definition
}

// GetProposer returns the proposer of slot. It reports false for another duty type, for a slot of another epoch, and
// if no validator is active.
func (d Duties) GetProposer(slot duty.Slot) (duty.ValidatorIndex, bool) {
	if d.domain != domainProposer || !d.coversSlot(slot) {
		return 0, false
	}
	size := d.shuffling.size
	start := computeHash(d.shuffling.key, uint64(slot)) % size
	for attempt := range size {
		if index := duty.ValidatorIndex(d.shuffling.getIndex((start + attempt) % size)); d.chain.IsActive(index, d.epoch) {
			return index, true
		}
	}
	return 0, false
}

// GetCommittee returns the one attester, aggregator or payload attester duty that the validator at index has in the
// epoch. It reports false if there is none. For a payload attester only Slot is meaningful.
func (d Duties) GetCommittee(index duty.ValidatorIndex) (Committee, bool) {
	position, ok := d.getSelection().findPosition(index)
	if !ok {
		return Committee{}, false
	}
	// Positions are dealt round-robin to slots, and a slot's members round-robin to its committees.
	slotsPerEpoch := d.chain.config.SlotsPerEpoch
	slotIndex, rank := position%slotsPerEpoch, position/slotsPerEpoch
	slotMemberCount := (d.shuffling.size - slotIndex + slotsPerEpoch - 1) / slotsPerEpoch
	committeeCount := min(max(d.shuffling.size/slotsPerEpoch/targetCommitteeSize, 1), maxCommitteesPerSlot)
	return Committee{
		Slot:             d.chain.GetFirstSlot(d.epoch) + duty.Slot(slotIndex),
		Index:            rank % committeeCount,
		Length:           (slotMemberCount - rank%committeeCount + committeeCount - 1) / committeeCount,
		CommitteesAtSlot: committeeCount,
		MemberIndex:      rank / committeeCount,
	}, true
}

// GetSyncCommitteeIndex returns the position of the validator at index in the sync committee of epoch's period.
// It reports false for a validator that is not a member.
func (c *Chain) GetSyncCommitteeIndex(epoch duty.Epoch, index duty.ValidatorIndex) (uint64, bool) {
	return c.getSyncSelection(epoch).findPosition(index)
}
