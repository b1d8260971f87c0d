package beacontest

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
	isProposerUpToFulu := dutyType == duty.Proposer && epoch <= c.config.FuluEpoch
	isFirstPTCEpoch := dutyType == duty.PayloadAttester && epoch == c.config.GloasEpoch
	isFirstSyncEpoch := dutyDomains[dutyType] == domainSync && epoch == c.config.AltairEpoch
	isFirstEpoch := epoch == 0 || isFirstPTCEpoch || isFirstSyncEpoch
	if isFirstEpoch || isProposerUpToFulu {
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

// GetCanonicalRoot returns the dependent root of dutyType in epoch that is canonical at time at.
func (c *Chain) GetCanonicalRoot(dutyType duty.Type, epoch duty.Epoch, at time.Duration) duty.Root {
	return c.GetDependentRoot(dutyType, epoch, c.GetHead(at))
}

// Duties is the assignment of one duty type in one epoch under one dependent root. It is a small value that computes
// each answer on demand.
type Duties struct {
	chain  *Chain
	domain uint64
	epoch  duty.Epoch
	// The members are the validators in the first positionCount positions of shuffling that are active in activeEpoch.
	// Positions are dealt round-robin to slots, and a slot's members round-robin to its committees.
	shuffling     permutation
	positionCount uint64
	activeEpoch   duty.Epoch
}

// GetDuties returns the duties of dutyType in epoch under dependentRoot. The root can be on any branch. For
// proposers it can also be R(epoch), which the v1 endpoint reports after Fulu too.
func (c *Chain) GetDuties(dutyType duty.Type, epoch duty.Epoch, dependentRoot duty.Root) Duties {
	config, blockHash := &c.config, binary.BigEndian.Uint64(dependentRoot[rootHashOffset:])
	if dutyType == duty.Proposer && c.GetEpoch(GetRootSlot(dependentRoot)) == c.GetDependentEpoch(dutyType, epoch) {
		blockHash = binary.BigEndian.Uint64(dependentRoot[rootBoundaryHashOffset:])
	}
	d := Duties{
		chain: c, domain: dutyDomains[dutyType], epoch: epoch, positionCount: config.ValidatorCount, activeEpoch: epoch,
	}
	key := computeHash(d.domain, uint64(epoch), blockHash)
	switch period := uint64(epoch) / config.EpochsPerSyncPeriod; {
	case !c.IsEnabled(dutyType, epoch):
		d.positionCount = 0
	case d.domain == domainPayload:
		d.positionCount = min(d.positionCount, config.PayloadCommitteeSize*config.SlotsPerEpoch)
	case d.domain == domainSync: // The committee is drawn one period ahead, so it can hold exited validators.
		key, d.positionCount = computeHash(domainSync, config.Seed, period), min(d.positionCount, config.SyncCommitteeSize)
		d.activeEpoch = duty.Epoch((max(period, 1) - 1) * config.EpochsPerSyncPeriod)
	}
	d.shuffling = newPermutation(key, config.ValidatorCount)
	return d
}

// selectSlot returns the duties that apply in slot. A sync committee member signs in slot s if it is in the committee
// of slot s+1.
func (d Duties) selectSlot(slot duty.Slot) Duties {
	if d.chain.GetEpoch(slot) != d.epoch || d.domain == domainProposer && slot == 0 {
		d.positionCount = 0
	} else if d.domain == domainSync && d.positionCount > 0 {
		return d.chain.GetDuties(duty.SyncMessage, d.chain.GetEpoch(slot+1), duty.Root{})
	}
	return d
}

func (d Duties) findPosition(index duty.ValidatorIndex) (position uint64, isMember bool) {
	if !d.chain.IsActive(index, d.activeEpoch) {
		return 0, false
	}
	position = d.shuffling.getPosition(uint64(index))
	return position, position < d.positionCount
}

// IsAssigned reports whether the validator at index has the duty in slot. Slot 0 holds the genesis block, and has no
// proposer.
func (d Duties) IsAssigned(slot duty.Slot, index duty.ValidatorIndex) bool {
	if d = d.selectSlot(slot); d.domain == domainProposer {
		proposer, ok := d.findProposer(slot)
		return ok && proposer == index
	}
	position, ok := d.findPosition(index)
	return ok && (d.domain == domainSync ||
		position%d.chain.config.SlotsPerEpoch == uint64(slot)%d.chain.config.SlotsPerEpoch)
}

// GetValidators yields every validator that has the duty in slot, in no particular order.
func (d Duties) GetValidators(slot duty.Slot) iter.Seq[duty.ValidatorIndex] {
	return func(yield func(duty.ValidatorIndex) bool) {
		d, stride := d.selectSlot(slot), d.chain.config.SlotsPerEpoch
		switch d.domain {
		case domainProposer:
			if proposer, ok := d.findProposer(slot); ok {
				yield(proposer)
			}
			return
		case domainSync:
			stride = 1
		}
		for position := uint64(slot) % stride; position < d.positionCount; position += stride {
			index := duty.ValidatorIndex(d.shuffling.getIndex(position))
			if d.chain.IsActive(index, d.activeEpoch) && !yield(index) {
				return
			}
		}
	}
}

// findProposer reports false if no validator is active.
func (d Duties) findProposer(slot duty.Slot) (duty.ValidatorIndex, bool) {
	start := computeHash(d.shuffling.key, uint64(slot)) % d.shuffling.size
	for attempt := range d.positionCount {
		index := duty.ValidatorIndex(d.shuffling.getIndex((start + attempt) % d.shuffling.size))
		if d.chain.IsActive(index, d.epoch) {
			return index, true
		}
	}
	return 0, false
}

// GetDefinition returns the definition of a duty for which IsAssigned is true.
func (d Duties) GetDefinition(slot duty.Slot, index duty.ValidatorIndex) duty.Definition {
	if d.domain == domainProposer {
		return duty.Definition{PublicKey: GetPublicKey(index), ValidatorIndex: index, Slot: slot}
	}
	definition, _ := d.selectSlot(slot).GetCommittee(index)
	return definition
}

// GetCommittee returns the one duty that the validator at index has in the epoch's attestation, payload or sync
// committees. It reports false if there is none.
func (d Duties) GetCommittee(index duty.ValidatorIndex) (duty.Definition, bool) {
	position, ok := d.findPosition(index)
	if !ok || d.domain == domainProposer {
		return duty.Definition{}, false
	}
	definition := duty.Definition{PublicKey: GetPublicKey(index), ValidatorIndex: index}
	if d.domain == domainSync {
		definition.SyncCommitteeIndices = []duty.SyncCommitteeIndex{duty.SyncCommitteeIndex(position)}
		return definition, true
	}
	slotsPerEpoch := d.chain.config.SlotsPerEpoch
	slotIndex, rank := position%slotsPerEpoch, position/slotsPerEpoch
	definition.Slot = d.chain.GetFirstSlot(d.epoch) + duty.Slot(slotIndex)
	if d.domain == domainAttester {
		slotMemberCount := (d.positionCount - slotIndex + slotsPerEpoch - 1) / slotsPerEpoch
		committeeCount := d.getCommitteeCount()
		definition.CommitteesAtSlot, definition.CommitteeIndex, definition.ValidatorCommitteeIndex = committeeCount, rank%committeeCount, rank/committeeCount
		definition.CommitteeLength = (slotMemberCount - rank%committeeCount + committeeCount - 1) / committeeCount
	}
	return definition, true
}

// getCommitteeCount returns the number of attestation committees in each slot.
func (d Duties) getCommitteeCount() uint64 {
	return min(max(d.positionCount/d.chain.config.SlotsPerEpoch/targetCommitteeSize, 1), maxCommitteesPerSlot)
}
