package inclusion

import "bifrost.internal/dutyd/duty"

// readProposals takes several outcomes, because a reorg can change the slot's proposer.
func (c *chain) readProposals(outcomes []*duty.Outcome) error {
	if c.head.Slot < c.slot {
		setRemaining(outcomes, duty.ChainOutcome{Status: duty.Pending, LastSlot: c.slot})
		return nil
	}
	blocks, err := c.fetchBranch(c.slot)
	if err != nil {
		return err
	}
	for _, outcome := range outcomes {
		outcome.Chain = c.findProposal(blocks, outcome)
		outcome.Chain.Finalized = blocks[0].isFinalized
	}
	return nil
}

func (c *chain) findProposal(blocks branch, outcome *duty.Outcome) duty.ChainOutcome {
	canonical, hasBlock := blocks.findBlock(c.slot)
	if hasBlock && canonical.proposer == *outcome.Validator {
		return duty.ChainOutcome{Status: duty.Included, Block: canonical.Block}
	}
	areOrphansKnown := c.hasFollowedEmptySlots(blocks, c.slot, c.slot)
	for _, block := range c.listOrphans(blocks, c.slot) {
		isOwnBlock := block.proposer == *outcome.Validator
		if block.isPruned { // One dependent root gives a slot one proposer.
			isOwnBlock = !block.proposerRoot.IsZero() && block.proposerRoot == outcome.Firing.DependentRoot
			areOrphansKnown = false
		}
		if isOwnBlock {
			return duty.ChainOutcome{Status: duty.Orphaned, Block: block.Block}
		}
	}
	if hasBlock {
		return duty.ChainOutcome{Status: duty.Reassigned}
	}
	return describeAbsence(areOrphansKnown)
}

// describeAbsence returns the outcome of a message that is in no canonical block and in no known orphan.
func describeAbsence(areOrphansKnown bool) duty.ChainOutcome {
	if areOrphansKnown {
		return duty.ChainOutcome{Status: duty.NeverSeen}
	}
	return duty.ChainOutcome{Status: duty.NotIncluded, Reason: duty.ReasonOrphansUnknown}
}
