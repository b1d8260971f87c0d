package beacontest

import (
	"slices"

	"bifrost.internal/dutyd/duty"
)

// The highest shares of the online sync committee that sign a block's parent, if that is not the canonical head when
// their messages are due. Each branch and each late block draws its own share.
const (
	maxMinorityShare   = 0.3
	maxChallengerShare = 0.45 // The branch is canonical at another time.
	maxLateParentShare = 0.7
)

// getOnlineShare returns the share of the validators that are online in slot.
func (c *Chain) getOnlineShare(slot duty.Slot) float64 {
	share := 1.0
	for _, period := range c.config.Periods {
		switch {
		case slot < period.StartSlot || period.EndSlot <= slot:
		case period.BlockInterval > 1:
			share = min(share, 1/float64(period.BlockInterval))
		case period.Unjustified:
			share = min(share, (1+computeFraction(domainParticipation, c.config.Seed, uint64(period.StartSlot)))/3)
		}
	}
	return share
}

// getSyncShare returns the share of the sync committee that has signed the parent of block, in the slot before block. c
// must be the canonical chain. The canonical share is not reduced by those of other branches.
func (c *Chain) getSyncShare(block Block) float64 {
	slot, parent := max(block.Slot, 1)-1, c.GetParent(block)
	head, share := c.GetHead(c.GetDueTime(duty.SyncMessage, slot)), c.getOnlineShare(slot)
	switch fraction := computeFraction(domainParticipation, block.branch.id); {
	case head.Root == parent.Root:
		return share
	case block.branch.isMinority:
		return share * maxMinorityShare * fraction
	case head.Root == c.GetParent(parent).Root && c.GetHead(c.GetSlotStart(block.Slot+1)).branch == block.branch:
		return share * maxLateParentShare * computeFraction(domainParticipation, block.branch.id, uint64(slot))
	default:
		return share * maxChallengerShare * fraction
	}
}

// listSyncVotes returns the sync_committee_bits of block. A real committee fills whole bytes, so further seats follow
// the members of a smaller one.
func (s nodeState) listSyncVotes(block Block) []bool {
	slot := max(block.Slot, 1) - 1
	votes := s.chain.listVotes(block, slot, s.chain.listCommittees(duty.SyncMessage, slot, block)...)
	votes = append(votes, slices.Repeat([]bool{true}, -len(votes)&7)...)
	clear(votes[int(s.canonicalChain.getSyncShare(block)*float64(len(votes))+0.5):])
	return votes
}
